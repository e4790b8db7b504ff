package snapshotstore

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// chunkUpload is a chunk of a stored manifest, from an attester or a peer.
type chunkUpload struct {
	manifestHash entry.Hash
	// changed is the whole chunk if there are no unchangedKeys. Otherwise it may be nil.
	changed *snapshot.Chunk
	// unchangedKeys are those of its further rows, which the manifest's base has.
	unchangedKeys []entry.KeyHash
	// chunkHash is required only with unchangedKeys.
	chunkHash entry.Hash
	// mayReuseRows is false if the node has no space for the superseded rows that layers retain.
	mayReuseRows bool
}

// putChunk stores an upload. Its erased rows never reach the disk.
func (s *shardStore) putChunk(log *storage.ShardStore, upload chunkUpload) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	manifest := s.manifests[upload.manifestHash]
	if manifest == nil {
		return entry.Errorf(entry.CodeNotFound, "manifest %s is not stored; call PutManifest first", upload.manifestHash)
	}
	chunk, base, err := s.assembleUpload(manifest, upload)
	if err == nil {
		err = manifest.checkStubs(log, upload.changed)
	}
	if err != nil {
		return err
	}
	writeMutex := &s.chunkMutexes[int(chunk.Hash[0])%len(s.chunkMutexes)]
	writeMutex.Lock()
	defer writeMutex.Unlock()
	if s.hasChunk(chunk.Hash) {
		return nil
	}
	composite, remaining := base.planComposite(chunk)
	if !upload.mayReuseRows || len(composite.Layers) == 0 {
		err = s.writeChunkFile(log, manifest, chunk)
	} else {
		err = s.writeComposite(log, manifest, chunk.Hash, composite, remaining)
	}
	if err == nil && manifest.isStaged {
		s.announceChunk(manifest, chunk)
	}
	return err
}

// assembleUpload returns the upload's chunk, which manifest lists, and the base's rows in its range.
func (s *shardStore) assembleUpload(manifest *storedManifest, upload chunkUpload) (chunk *snapshot.Chunk, base baseRows, err error) {
	if len(upload.unchangedKeys) == 0 {
		chunk, upload.chunkHash = upload.changed, upload.changed.Hash
	}
	s.stagingMutex.Lock()
	page, found := manifest.chunkPages[upload.chunkHash]
	s.stagingMutex.Unlock()
	if !found {
		return nil, base, entry.Errorf(entry.CodeInvalidArgument, "manifest %s does not list chunk %s", upload.manifestHash, upload.chunkHash)
	}
	keyHashes := slices.Clone(upload.unchangedKeys)
	var rows []snapshot.RowReference
	for index := 0; upload.changed != nil && index < len(upload.changed.Rows); index++ {
		rows = append(rows, snapshot.RowReference{Chunk: upload.changed, Index: index})
		keyHashes = append(keyHashes, upload.changed.Rows[index].KeyHash)
	}
	base = s.readBaseRows(manifest, page, slices.MinFunc(keyHashes, compareKeyHashes), slices.MaxFunc(keyHashes, compareKeyHashes))
	if chunk != nil {
		return chunk, base, nil
	}
	for _, keyHash := range upload.unchangedKeys {
		if row, found := base.latest[keyHash]; found {
			rows = append(rows, row)
		}
	}
	if chunk, err = snapshot.AssembleChunk(rows); err != nil || chunk.Hash != upload.chunkHash {
		return nil, base, entry.Errorf(entry.CodeNotFound, "this replica's rows do not complete chunk %s; send it without unchanged_key_hashes", upload.chunkHash)
	}
	return chunk, base, nil
}

func (s *shardStore) writeChunkFile(log *storage.ShardStore, manifest *storedManifest, chunk *snapshot.Chunk) error {
	if s.hasChunkFile(chunk.Hash) {
		return nil
	}
	data, err := manifest.stubUpload(log, chunk.Encode())
	if err != nil {
		return err
	}
	s.usage.addFile(s.getOwner(manifest), len(data))
	defer s.unreadableChunks.Delete(chunk.Hash)
	return fileutil.WriteOwnFile(s.getChunkPath(chunk.Hash), data, 0o600)
}

// writeComposite stores composite with a further layer of the remaining rows.
func (s *shardStore) writeComposite(log *storage.ShardStore, manifest *storedManifest, hash entry.Hash, composite compositeChunk, remaining []snapshot.RowReference) error {
	if len(remaining) != 0 {
		delta, err := snapshot.AssembleChunk(remaining)
		if err != nil {
			return err
		}
		composite.Layers = append(composite.Layers, layerSelection{delta.Hash, slices.Repeat([]byte{0xff}, (len(delta.Rows)+7)/8)})
		// Erasure must find the new layer even if a write fails.
		s.composites.Store(hash, composite)
		if err := s.writeChunkFile(log, manifest, delta); err != nil {
			return err
		}
	}
	s.composites.Store(hash, composite)
	data, err := fileutil.EncodeCheckedJSON(composite)
	if err != nil {
		return err
	}
	s.usage.addFile(s.getOwner(manifest), len(data))
	return fileutil.WriteOwnFile(s.getCompositePath(hash), data, 0o600)
}
