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
	// attesterSpaceDivisor limits the snapshots that rest on one attester alone to that fraction of the
	// space that the log leaves.
	attesterSpaceDivisor = 8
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
	for _, subdirectory := range []string{manifestDirectoryName, chunkDirectoryName} {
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
		owner := manifest.getOwner()
		if ownedFiles[owner] == nil {
			ownedFiles[owner] = map[entry.Hash]struct{}{}
		}
		ownedFiles[owner][hash] = struct{}{}
		maps.Copy(ownedFiles[owner], manifest.chunkHashes)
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

// checkSpace refuses uploadBytes more if the snapshots would then take over half of the space that the
// log leaves, or if one attester's would exceed its part. listGrants returns that attester's grants in
// a shard, and is nil for a fully attested snapshot.
func (s *Store) checkSpace(uploadBytes int, listGrants func(entry.ShardName) []uint64) error {
	freeBytes, err := s.host.GetFreeBytes()
	if err != nil {
		return err
	}
	s.mutex.Lock()
	shards := maps.Clone(s.shards)
	s.mutex.Unlock()
	var storedBytes, attesterBytes int64
	for name, shard := range shards {
		var grants []uint64
		if listGrants != nil {
			grants = listGrants(name)
		}
		totalBytes, ownedBytes := shard.usage.getBytes(grants)
		storedBytes, attesterBytes = storedBytes+totalBytes, attesterBytes+ownedBytes
	}
	if storedBytes+int64(uploadBytes) > freeBytes-int64(uploadBytes) {
		return entry.Errorf(entry.CodeLimitExceeded,
			"this node's snapshots have %d bytes, and with %d more would exceed its %d free bytes; grow its disk, or revoke unused attesters",
			storedBytes, uploadBytes, freeBytes)
	}
	if limit := (freeBytes + storedBytes) / attesterSpaceDivisor; listGrants != nil && attesterBytes+int64(uploadBytes) > limit {
		return entry.Errorf(entry.CodeLimitExceeded,
			"this attester's snapshots without a second attestation have %d bytes on this node, and with %d more would exceed the limit of %d; run a second attester, or grow the disk",
			attesterBytes, uploadBytes, limit)
	}
	return nil
}
