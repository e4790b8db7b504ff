package objectstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"strconv"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// The owner of a scope is the last of its numbered records. Each is written once, by Bucket.Create, so of
// two claims to succeed a record exactly one does.
const (
	ownersPrefix  = "owners/"
	maxOwnerBytes = 4096
	// secondStoreName is an empty object beside the records, so that reading the owner finds it too.
	secondStoreName = "second-store"
)

// ErrNotOwner means that a store belongs to another cluster or epoch.
var ErrNotOwner = errors.New("this cluster does not own the object store, and only reads it")

// ErrOwnerDamaged means that the last record of a scope is invalid, so its owner is unknown.
var ErrOwnerDamaged = errors.New("the record of the object store's owner is damaged")

// Owner identifies one history of a shard or of a registry.
type Owner struct {
	ShardID entry.Hash `json:"shard_id"`
	Epoch   uint64     `json:"epoch"`
	// FeatureLevel is set only for a registry. It distinguishes a restored one that is too old to record epochs.
	FeatureLevel entry.FeatureLevel `json:"feature_level,omitempty"`
	// UpgradeHash is the chain hash of the record that raised FeatureLevel, or zero. It distinguishes that registry once it is upgraded too.
	UpgradeHash entry.Hash `json:"upgrade_hash,omitzero"`
}

func (o Owner) String() string {
	switch {
	case o == Owner{}:
		return "no owner"
	case o.FeatureLevel == 0:
		return fmt.Sprintf("epoch %d", o.Epoch)
	case o.UpgradeHash != entry.Hash{}:
		return fmt.Sprintf("%s since record %x", Owner{ShardID: o.ShardID, Epoch: o.Epoch, FeatureLevel: o.FeatureLevel}, o.UpgradeHash[:8])
	}
	return fmt.Sprintf("epoch %d of registry %x at feature level %d", o.Epoch, o.ShardID[:8], o.FeatureLevel)
}

// ownerRecord is an Owner in a store. Earlier releases write neither Nonce nor Checksum, and ignore both.
type ownerRecord struct {
	Owner
	// Nonce tells a record from one with the same number in a store that this one has replaced.
	Nonce    string `json:"nonce"`
	Checksum string `json:"checksum,omitempty"`
}

// appendChecksum completes the start of a JSON object by the CRC-32 of its bytes.
func appendChecksum(members []byte) []byte {
	return fmt.Appendf(bytes.Clone(members), `,"checksum":"%08x"}`, crc32.ChecksumIEEE(members))
}

func decodeOwnerRecord(content []byte) (record ownerRecord, isValid bool) {
	members, _, hasChecksum := bytes.Cut(content, []byte(`,"checksum":`))
	if json.Unmarshal(content, &record) != nil || hasChecksum && !bytes.Equal(content, appendChecksum(members)) {
		return ownerRecord{}, false
	}
	return record, true
}

// Ownership is the last record of a scope. It is comparable, and differs for each record with a checksum.
type Ownership struct {
	// Owner is the zero value if there is no record, or if it is damaged.
	Owner
	scope, nonce           string
	sequence               uint64
	hasChecksum, isDamaged bool
	// HasSecondStore means that MarkSecondStore was called.
	HasSecondStore bool
}

// IsRecorded reports whether the scope has a record.
func (o Ownership) IsRecorded() bool { return o.sequence > 0 }

// GetSequence returns the number of the record, or 0.
func (o Ownership) GetSequence() uint64 { return o.sequence }

// HasChecksum is false for a record of an earlier release, whose damage may go unnoticed.
func (o Ownership) HasChecksum() bool { return o.hasChecksum }

func getOwnerName(scope string, sequence uint64) string {
	return fmt.Sprintf("%s%s/%020d", ownersPrefix, scope, sequence)
}

// GetSecondStoreMarker returns the name of the object that MarkSecondStore creates for scope.
func GetSecondStoreMarker(scope string) string { return ownersPrefix + scope + "/" + secondStoreName }

// ReadOwnership returns the last record of scope, which has no slash. bucket must be a single store.
func ReadOwnership(ctx context.Context, bucket Bucket, scope string) (Ownership, error) {
	prefix, ownership := ownersPrefix+scope+"/", Ownership{scope: scope}
	records, err := bucket.List(ctx, prefix)
	var last Object
	for _, record := range records {
		if sequence, err := strconv.ParseUint(strings.TrimPrefix(record.Name, prefix), 10, 63); err == nil && sequence > ownership.sequence {
			last, ownership.sequence = record, sequence
		}
		ownership.HasSecondStore = ownership.HasSecondStore || record.Name == GetSecondStoreMarker(scope)
	}
	var content []byte
	if err == nil && last.Size > 0 && last.Size <= maxOwnerBytes {
		content, err = bucket.ReadRange(ctx, last.Name, 0, last.Size)
	}
	if err == nil && ownership.IsRecorded() {
		record, isValid := decodeOwnerRecord(content)
		ownership.Owner, ownership.nonce, ownership.hasChecksum, ownership.isDamaged = record.Owner, record.Nonce, record.Checksum != "", !isValid
	}
	return ownership, err
}

// ShowsLossOf reports whether the store has lost the record of previous. A handover only adds records.
func (o Ownership) ShowsLossOf(previous Ownership) bool {
	return o.sequence < previous.sequence || o.sequence == previous.sequence && o.nonce != previous.nonce
}

// TransferTo records owner as the successor of o, unless another has succeeded it. It returns the resulting ownership.
func (o Ownership) TransferTo(ctx context.Context, bucket Bucket, owner Owner) (Ownership, error) {
	content, err := json.Marshal(ownerRecord{Owner: owner, Nonce: rand.Text()})
	if err == nil && owner.FeatureLevel >= entry.FeatureLevelProvedFacts {
		err = bucket.PutMarker(ctx, getLevelMarker(owner.FeatureLevel), nil)
	}
	if err == nil {
		err = bucket.Create(ctx, getOwnerName(o.scope, o.sequence+1), appendChecksum(bytes.TrimSuffix(content, []byte("}"))))
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return o, fmt.Errorf("record the owner in %s: %w", getOwnerName(o.scope, o.sequence+1), err)
	}
	return ReadOwnership(ctx, bucket, o.scope)
}

// MarkSecondStore records in bucket, from which o was read, that another store has the same history.
func (o Ownership) MarkSecondStore(ctx context.Context, bucket Bucket) error {
	if o.HasSecondStore {
		return nil
	}
	return bucket.PutMarker(ctx, GetSecondStoreMarker(o.scope), nil)
}

// CheckIntegrity fails with ErrOwnerDamaged if the record is invalid.
func (o Ownership) CheckIntegrity() error {
	if !o.isDamaged {
		return nil
	}
	return fmt.Errorf("%w: %s; run `chainlog store take-over` on the cluster that owns the store", ErrOwnerDamaged, getOwnerName(o.scope, o.sequence))
}

// RequireOwner fails unless o names expected: like CheckIntegrity, or with ErrNotOwner.
func (o Ownership) RequireOwner(expected Owner) error {
	if err := o.CheckIntegrity(); err != nil || o.Owner == expected {
		return err
	}
	return fmt.Errorf("%w: %s%s names %s, expected %s", ErrNotOwner, ownersPrefix, o.scope, o.Owner, expected)
}
