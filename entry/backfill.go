package entry

import (
	"cmp"
	"encoding/binary"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// KindBackfill is the kind of an entry that records what the state lacks about grants from feature level 1.
const KindBackfill Kind = 16

// Limits of a backfill entry.
const (
	MaxBackfillGrants = 1000
	MaxFormerKeys     = 4096
	MaxIssuerKeys     = MaxDepth
)

// Backfill is derived by replicas from the history. One without grants is a shard's final backfill: no IssuerKeys may
// follow it, and later revocations are charged to accounts.
type Backfill struct {
	// Grants are in ascending order of position.
	Grants []BackfilledGrant `json:"grants,omitempty"`
}

// BackfilledGrant has the missing keys of the grant at Position.
type BackfilledGrant struct {
	Position uint64 `json:"position"`
	// FormerKeys are those that rotations replaced before track_keys, oldest first. ReplacedCount counts those that
	// preceded the last rotation by an ancestor.
	FormerKeys    []PublicKey `json:"former_keys,omitempty"`
	ReplacedCount uint64      `json:"replaced_count,omitempty"`
	// IssuerKeys belong to a flattened copy. They control the ancestors of its original in another shard.
	IssuerKeys []PublicKey `json:"issuer_keys,omitempty"`
}

func appendPublicKey(buffer []byte, key PublicKey) []byte { return append(buffer, key[:]...) }

func (b *Backfill) appendEncoding(buffer []byte) []byte {
	return codec.AppendList(buffer, b.Grants, func(buffer []byte, grant BackfilledGrant) []byte {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, grant.Position), grant.ReplacedCount)
		return codec.AppendList(codec.AppendList(buffer, grant.FormerKeys, appendPublicKey), grant.IssuerKeys, appendPublicKey)
	})
}

func readBackfill(reader *codec.Reader) *Backfill {
	return &Backfill{Grants: codec.ReadList(reader, MaxBackfillGrants, func(reader *codec.Reader) BackfilledGrant {
		return BackfilledGrant{
			Position: reader.ReadUvarint(), ReplacedCount: reader.ReadUvarint(),
			FormerKeys: codec.ReadList(reader, MaxFormerKeys, readPublicKey), IssuerKeys: codec.ReadList(reader, MaxIssuerKeys, readPublicKey),
		}
	})}
}

func (b *Backfill) validate() error {
	previousPosition := uint64(RootGrant)
	for _, grant := range b.Grants {
		if grant.Position <= previousPosition || grant.ReplacedCount > uint64(len(grant.FormerKeys)) {
			return newMalformedError("backfilled grant %d is not after %d, or has more replaced keys than former keys", grant.Position, previousPosition)
		}
		if err := cmp.Or(validateCount("former key", len(grant.FormerKeys), 0, MaxFormerKeys), validateCount("issuer key", len(grant.IssuerKeys), 0, MaxIssuerKeys)); err != nil {
			return err
		}
		previousPosition = grant.Position
	}
	return validateCount("backfilled grant", len(b.Grants), 0, MaxBackfillGrants)
}
