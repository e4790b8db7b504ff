package memorysource

import (
	"bytes"
	"context"
	"sync"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// PutBlob stores a manifest or a chunk under any hash. Nil data removes it.
func (s *Source) PutBlob(hash entry.Hash, data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.blobs[hash] = data
}

// GetBlob returns the manifest or chunk stored under hash.
func (s *Source) GetBlob(hash entry.Hash) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.blobs[hash] == nil {
		return nil, entry.Errorf(entry.CodeNotFound, "no manifest or chunk has hash %s", hash)
	}
	return s.blobs[hash], nil
}

// FindRecords implements viewsource.Source.
func (s *Source) FindRecords(_ context.Context, kind entry.Kind, from, to uint64) ([]client.Record, error) {
	return s.findRecords(kind, from, to), nil
}

// FindPositions implements viewsource.Source.
func (s *Source) FindPositions(_ context.Context, kind entry.Kind, from, to uint64) (positions []uint64, _ error) {
	for _, record := range s.findRecords(kind, from, to) {
		positions = append(positions, record.Position)
	}
	return positions, nil
}

// GetManifest implements viewsource.Source.
func (s *Source) GetManifest(_ context.Context, hash entry.Hash) (*snapshot.Manifest, error) {
	data, err := s.GetBlob(hash)
	if err != nil {
		return nil, err
	}
	return viewsource.DecodeManifest(data, hash)
}

// EnsureCheckpoint implements viewsource.Source. Only the log's owner appends to it.
func (s *Source) EnsureCheckpoint(context.Context, uint64) (uint64, error) {
	return 0, entry.Errorf(entry.CodeUnavailable, "a log in memory appends no checkpoint on request")
}

// AwaitSnapshot implements viewsource.Source. The Source has no uploads in progress.
func (s *Source) AwaitSnapshot(context.Context, entry.Hash, uint64) (viewsource.UploadProgress, error) {
	return viewsource.UploadProgress{}, nil
}

// GetAwaitedCheckpoint implements viewsource.Upload.
func (s *Source) GetAwaitedCheckpoint() uint64 { return 0 }

// OpenDownload implements viewsource.Source.
func (s *Source) OpenDownload(entry.Hash) viewsource.Download { return s }

// FetchChunk implements viewsource.Download.
func (s *Source) FetchChunk(_ context.Context, hash entry.Hash, check func([]byte) error) ([]byte, error) {
	data, err := s.GetBlob(hash)
	if err != nil {
		return nil, err
	}
	return data, check(data)
}

// GetPublicKey implements viewsource.Source.
func (s *Source) GetPublicKey() entry.PublicKey { return entry.PublicKey{} }

// ListOwnGrants implements viewsource.Source.
func (s *Source) ListOwnGrants(context.Context) ([]entry.Grant, error) { return nil, nil }

// OpenUpload implements viewsource.Source.
func (s *Source) OpenUpload(context.Context, *snapshot.Manifest) (viewsource.Upload, error) {
	return s, nil
}

// StageChunk implements viewsource.Upload.
func (s *Source) StageChunk(_ context.Context, reference snapshot.ChunkReference, data []byte, _ int64) (sentBytes int, _ error) {
	if stored, _ := s.GetBlob(reference.Hash); stored != nil {
		return 0, nil
	}
	s.PutBlob(reference.Hash, bytes.Clone(data))
	return len(data), nil
}

// PublishSnapshot implements viewsource.Source. It stores the snapshot and attests nothing.
func (s *Source) PublishSnapshot(_ context.Context, _ uint64, manifest *snapshot.Manifest, encodeChunks viewsource.ChunkEncoder) error {
	missing := map[entry.Hash]bool{}
	for _, reference := range manifest.Chunks {
		if _, err := s.GetBlob(reference.Hash); err != nil {
			missing[reference.Hash] = true
		}
	}
	for data, err := range encodeChunks(missing) {
		if err != nil {
			return err
		}
		chunk, err := snapshot.DecodeChunk(data)
		if err != nil {
			return err
		}
		s.PutBlob(chunk.Hash, data)
	}
	s.PutBlob(snapshot.HashManifest(manifest.Encode()), manifest.Encode())
	return nil
}

// Attester is a Source seen with a key that attests.
type Attester struct {
	*Source
	Writer *logtest.Writer
	// writerMutex orders the attestations of a snapshot's parts.
	writerMutex sync.Mutex
}

// GetPublicKey implements viewsource.Source.
func (a *Attester) GetPublicKey() entry.PublicKey { return a.Writer.Signers[0].GetPublicKey() }

// ListOwnGrants implements viewsource.Source.
func (a *Attester) ListOwnGrants(context.Context) ([]entry.Grant, error) {
	grant, _ := a.Log.CopyVerifier().GetGrant(a.Writer.Grant)
	return []entry.Grant{grant.Grant}, nil
}

// PublishSnapshot implements viewsource.Source.
func (a *Attester) PublishSnapshot(ctx context.Context, grant uint64, manifest *snapshot.Manifest, encodeChunks viewsource.ChunkEncoder) error {
	if err := a.Source.PublishSnapshot(ctx, grant, manifest, encodeChunks); err != nil {
		return err
	}
	a.writerMutex.Lock()
	defer a.writerMutex.Unlock()
	a.Writer.Append(viewsource.NewAttestation(manifest))
	a.Publish()
	return nil
}
