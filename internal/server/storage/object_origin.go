package storage

import (
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// ObjectOrigin is the relation of an object in a store to a replica's history.
type ObjectOrigin int

const (
	// OriginUnreadable means that the replica cannot tell. Such an object is never relied on, reported as foreign or deleted.
	OriginUnreadable ObjectOrigin = iota
	// OriginOwn means that all that the object claims is of the replica's history.
	OriginOwn
	// OriginForeign means that the object claims a record which that history lacks.
	OriginForeign
)

// ObjectClaim is what an object says of its history.
type ObjectClaim struct {
	// Position and ChainHash are those of its last record.
	Position  uint64
	ChainHash entry.Hash
	// Head is its signed head, or has size 0 if only its name was read. An abandoned history can share the records, but not the head.
	Head proof.Head
	// CitedPosition is that of the last tombstone which its stubs cite, or 0.
	CitedPosition uint64
}

// ClassifyObject returns the origin of an object, with an error exactly for OriginUnreadable. It calls hasCaughtUp, which
// is like that of ArchiveConfig, only for a claim beyond the replica's records. If that fails, the error is ErrReplicaIsBehind.
func (s *ShardStore) ClassifyObject(claim ObjectClaim, hasCaughtUp func() bool) (ObjectOrigin, error) {
	if end := max(claim.Position, claim.Head.Size, claim.CitedPosition); end > s.GetPosition() {
		if !hasCaughtUp() {
			return OriginUnreadable, ErrReplicaIsBehind
		}
		if end > s.GetPosition() {
			return OriginForeign, nil
		}
	}
	chainHash, err := s.GetChainHash(claim.Position)
	root := claim.Head.Root
	if err == nil && claim.Head.Size > 0 {
		root, err = s.GetRoot(claim.Head.Size)
	}
	switch {
	case err != nil:
		return OriginUnreadable, err
	case chainHash != claim.ChainHash || root != claim.Head.Root:
		return OriginForeign, nil
	}
	return OriginOwn, nil
}
