package snapshotstore

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	// spaceDivisor divides the space that the log leaves into shares. The snapshots that rest on one
	// attester alone may take one share, and all snapshots two: the latest one and its successor.
	spaceDivisor = 3
	// unknownGrant owns the snapshots whose uploader is not known. They count against every attester.
	unknownGrant = 0
)

// usage is the size of a shard's files at the last measurement, plus that of the later uploads.
type usage struct {
	mutex      sync.Mutex
	totalBytes int64
	// grantBytes holds, by manifestOwner.grant, the size of the snapshots that are not fully attested.
	grantBytes map[uint64]int64
}

func (u *usage) addFile(owner manifestOwner, byteCount int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.totalBytes += int64(byteCount); owner.level != fullyAttested {
		u.grantBytes[owner.grant] += int64(byteCount)
	}
}

// getBytes returns the size of all files, and of those that count against grants.
func (u *usage) getBytes(grants []uint64) (totalBytes, ownedBytes int64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for grant, byteCount := range u.grantBytes {
		if grant == unknownGrant || slices.Contains(grants, grant) {
			ownedBytes += byteCount
		}
	}
	return u.totalBytes, ownedBytes
}

// measureUsage sets s.usage from the files that can be examined.
func (s *shardStore) measureUsage() {
	sizes, totalBytes := map[entry.Hash]int64{}, int64(0)
	for _, subdirectory := range []string{manifestDirectoryName, compositeDirectoryName, chunkDirectoryName} {
		files, _ := os.ReadDir(filepath.Join(s.directory, subdirectory)) // It does not exist before the first upload.
		for _, file := range files {
			if info, err := file.Info(); err == nil {
				hash, _ := entry.ParseHash(file.Name()) // A temporary file belongs to no snapshot.
				sizes[hash], totalBytes = info.Size(), totalBytes+info.Size()
			}
		}
	}
	// A chunk counts once for each grant that lists it, unless a fully attested snapshot needs it anyway.
	ownedFiles := map[manifestOwner]map[entry.Hash]struct{}{}
	for hash, manifest := range s.manifests {
		owner := s.getOwner(manifest)
		if ownedFiles[owner] == nil {
			ownedFiles[owner] = map[entry.Hash]struct{}{}
		}
		ownedFiles[owner][hash] = struct{}{}
		s.addFileHashes(ownedFiles[owner], manifest)
	}
	for hash := range ownedFiles[manifestOwner{level: fullyAttested}] {
		delete(sizes, hash)
	}
	grantBytes := map[uint64]int64{}
	for owner, hashes := range ownedFiles {
		for hash := range hashes {
			grantBytes[owner.grant] += sizes[hash]
		}
	}
	s.usage.mutex.Lock()
	defer s.usage.mutex.Unlock()
	s.usage.totalBytes, s.usage.grantBytes = totalBytes, grantBytes
}

// spaceUse is the space of a node's snapshots after an upload.
type spaceUse struct{ storedBytes, attesterBytes, shareBytes int64 }

// checkSpace refuses uploadBytes more if that would exceed a limit of spaceDivisor. Past the first
// share it evicts spare snapshots. listGrants returns the attester's grants in a shard, and is nil
// for a fully attested snapshot.
func (s *Store) checkSpace(uploadBytes int, listGrants func(entry.ShardName) []uint64) error {
	shards := s.copyShards()
	use, err := s.computeSpaceUse(shards, uploadBytes, listGrants)
	if err != nil || use.storedBytes <= use.shareBytes {
		return err
	}
	for _, shard := range shards {
		if err := shard.evictSpares(); err != nil {
			return err
		}
	}
	switch use, err = s.computeSpaceUse(shards, uploadBytes, listGrants); {
	case err != nil:
		return err
	case use.storedBytes > 2*use.shareBytes:
		return entry.Errorf(entry.CodeLimitExceeded,
			"with %d bytes more, this node's snapshots would have %d, and its free bytes allow %d; grow its disk, or revoke unused attesters",
			uploadBytes, use.storedBytes, 2*use.shareBytes)
	case listGrants != nil && use.attesterBytes > use.shareBytes:
		return entry.Errorf(entry.CodeLimitExceeded,
			"with %d bytes more, this attester's snapshots without a second attestation would have %d on this node, and the limit is %d; run a second attester, or grow the disk",
			uploadBytes, use.attesterBytes, use.shareBytes)
	}
	return nil
}

func (s *Store) computeSpaceUse(shards map[entry.ShardName]*shardStore, uploadBytes int, listGrants func(entry.ShardName) []uint64) (spaceUse, error) {
	use := spaceUse{storedBytes: int64(uploadBytes), attesterBytes: int64(uploadBytes)}
	for name, shard := range shards {
		var grants []uint64
		if listGrants != nil {
			grants = listGrants(name)
		}
		totalBytes, ownedBytes := shard.usage.getBytes(grants)
		use.storedBytes, use.attesterBytes = use.storedBytes+totalBytes, use.attesterBytes+ownedBytes
	}
	freeBytes, err := s.host.GetFreeBytes()
	use.shareBytes = (freeBytes + use.storedBytes - int64(uploadBytes)) / spaceDivisor
	return use, err
}

// hasSpareSpace reports whether the snapshots are within their first share.
func (s *Store) hasSpareSpace() bool {
	use, err := s.computeSpaceUse(s.copyShards(), 0, nil)
	return err == nil && use.storedBytes <= use.shareBytes
}

func (s *Store) copyShards() map[entry.ShardName]*shardStore {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.shards)
}
