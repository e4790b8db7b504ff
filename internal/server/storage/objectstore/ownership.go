package objectstore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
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
)

// ErrNotOwner means that a store belongs to another cluster or epoch.
var ErrNotOwner = errors.New("this cluster does not own the object store, and only reads it")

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

// Ownership is the last record of a scope.
type Ownership struct {
	// Owner is the zero value if there is no record, or if it is damaged.
	Owner
	scope    string
	sequence uint64
	// lacksCopy is Object.LacksCopy of the record.
	lacksCopy bool
}

// IsRecorded reports whether the scope has a record.
func (o Ownership) IsRecorded() bool { return o.sequence > 0 }

func getOwnerName(scope string, sequence uint64) string {
	return fmt.Sprintf("%s%s/%020d", ownersPrefix, scope, sequence)
}

// ReadOwnership returns the last record of scope, which has no slash.
func ReadOwnership(ctx context.Context, bucket Bucket, scope string) (Ownership, error) {
	prefix, ownership := ownersPrefix+scope+"/", Ownership{scope: scope}
	records, err := bucket.List(ctx, prefix)
	var last Object
	for _, record := range records {
		if sequence, err := strconv.ParseUint(strings.TrimPrefix(record.Name, prefix), 10, 63); err == nil && sequence > ownership.sequence {
			last, ownership.sequence, ownership.lacksCopy = record, sequence, record.LacksCopy
		}
	}
	if err != nil || last.Size == 0 || last.Size > maxOwnerBytes {
		return ownership, err
	}
	content, err := bucket.ReadRange(ctx, last.Name, 0, last.Size)
	if err == nil && json.Unmarshal(content, &ownership.Owner) != nil {
		ownership.Owner = Owner{}
	}
	return ownership, err
}

// TransferTo records owner as the successor of o, unless another has succeeded it. It returns the resulting ownership.
func (o Ownership) TransferTo(ctx context.Context, bucket Bucket, owner Owner) (Ownership, error) {
	content, err := json.Marshal(owner)
	if err == nil {
		err = bucket.Create(ctx, getOwnerName(o.scope, o.sequence+1), content)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return o, fmt.Errorf("record the owner in %s: %w", getOwnerName(o.scope, o.sequence+1), err)
	}
	return ReadOwnership(ctx, bucket, o.scope)
}

// CompleteCopies gives the record to a store of a mirror that lacks it. A handover of that store alone
// would otherwise get a lower number, which the former owner would ignore.
func (o Ownership) CompleteCopies(ctx context.Context, bucket Bucket) error {
	mirrored, isMirror := bucket.(*mirror)
	if !isMirror || !o.lacksCopy {
		return nil
	}
	content, err := json.Marshal(o.Owner)
	if err == nil {
		err = mirrored.createWhereMissing(ctx, getOwnerName(o.scope, o.sequence), content)
	}
	return err
}

// RequireOwner fails with ErrNotOwner unless o names expected.
func (o Ownership) RequireOwner(expected Owner) error {
	if o.Owner == expected {
		return nil
	}
	return fmt.Errorf("%w: %s%s names %s, expected %s", ErrNotOwner, ownersPrefix, o.scope, o.Owner, expected)
}
