package checker

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/test/promises/spec"
)

// grantTable models who may sign the next entry.
type grantTable struct {
	grants        map[uint64]*grant
	rootThreshold int
	rootKeys      []spec.PublicKey

	isTrackingKeys, hasHoldRule bool
	// isPending is true for a port until its import ends.
	isPending bool
	imported  *grantImport
}

type grant struct {
	spec.Grant
	parent    *grant
	isRevoked bool
	sequences map[byte]uint64

	formerKeys         []spec.PublicKey
	isRevokedAtOpening bool
}

var requiredPermissions = map[byte]uint64{
	spec.KindGrant: spec.PermissionGrant, spec.KindTombstone: spec.PermissionErase, spec.KindAttest: spec.PermissionAttest,
	spec.KindSplit: spec.PermissionConfigure,
}

func newGrantTable() *grantTable {
	table := &grantTable{grants: map[uint64]*grant{}}
	table.addGrant(0, spec.Grant{Permissions: 0xff}, nil)
	return table
}

func (t *grantTable) addGrant(position uint64, fields spec.Grant, parent *grant) {
	t.grants[position] = &grant{Grant: fields, parent: parent, sequences: map[byte]uint64{}}
}

func (t *grantTable) applyGenesis(e *spec.Entry, position uint64) {
	t.rootThreshold, t.rootKeys, t.isPending = e.RootThreshold, e.RootKeys, e.HasPredecessor
	t.isTrackingKeys = e.ProvesFacts && position == 1 // An inherited genesis creates only grants.
	t.hasHoldRule = e.HasHoldRule
	t.addGrant(position, e.NewGrant, t.grants[0])
}

// applyEntry returns the reason for which the entry is not authorized, if any. It assumes that the
// signatures are valid.
func (t *grantTable) applyEntry(e *spec.Entry, position uint64, timestamp int64) error {
	switch {
	case (e.Kind == spec.KindGenesis) != (position == 1):
		return errors.New("the genesis must be at position 1 and nowhere else")
	case e.Kind == spec.KindGenesis:
		t.applyGenesis(e, position)
		return nil
	case e.Kind == spec.KindCheckpoint, e.Kind == spec.KindEpoch:
		return nil
	case e.Kind == spec.KindInherit:
		return t.applyInherit(e.Inherit, position)
	case t.isPending:
		return errors.New("the port has not finished its import")
	case e.Kind == spec.KindRevokeKey:
		return t.revokeKey(e)
	case e.Kind == spec.KindTrackKeys, e.Kind == spec.KindBackfill: // The keys in a backfill are not modelled.
		t.isTrackingKeys = true
		return nil
	}
	signer := t.grants[e.Grant]
	if signer == nil || !t.hasRequiredKeys(e, signer) {
		return fmt.Errorf("the signing keys do not hold grant %d", e.Grant)
	}
	if lastSequence := signer.sequences[e.Stream]; e.Sequence == lastSequence+1 {
		signer.sequences[e.Stream] = e.Sequence
	} else if e.Kind != spec.KindSplit || e.Sequence != 0 {
		return fmt.Errorf("stream %d of grant %d has sequence number %d after %d", e.Stream, e.Grant, e.Sequence, lastSequence)
	}
	for ancestor := signer; ancestor != nil; ancestor = ancestor.parent {
		if err := cmp.Or(ancestor.checkAllows(e, timestamp), t.checkHoldTypes(e, ancestor)); err != nil {
			return fmt.Errorf("grant %d or an ancestor %w", e.Grant, err)
		}
	}
	switch e.Kind {
	case spec.KindGrant:
		t.addGrant(position, e.NewGrant, signer)
	case spec.KindRevoke, spec.KindRotate:
		return t.changeGrant(e, signer)
	case spec.KindHoldRule:
		return t.startHoldRule(e)
	}
	return nil
}

func (t *grantTable) hasRequiredKeys(e *spec.Entry, signer *grant) bool {
	keys, requiredCount := []spec.PublicKey{signer.Key}, 1
	if e.Grant == 0 {
		keys, requiredCount = t.rootKeys, t.rootThreshold
	}
	for _, key := range keys {
		if slices.ContainsFunc(e.Signatures, func(signature spec.Signature) bool { return signature.Key == key }) {
			requiredCount--
		}
	}
	return requiredCount <= 0
}

func (g *grant) checkAllows(e *spec.Entry, timestamp int64) error {
	required := requiredPermissions[e.Kind]
	if len(e.Events) > 0 {
		required = spec.PermissionAppend
	}
	switch {
	case g.isRevoked:
		return errors.New("is revoked")
	case g.ExpiresAt != 0 && timestamp >= g.ExpiresAt:
		return fmt.Errorf("expired at %d", g.ExpiresAt)
	case g.Permissions&required != required:
		return fmt.Errorf("lacks permission %d", required)
	}
	for _, event := range e.Events {
		if len(g.TypePrefixes) > 0 && !slices.ContainsFunc(g.TypePrefixes, func(prefix string) bool { return strings.HasPrefix(event.Type, prefix) }) {
			return fmt.Errorf("does not allow type %q", event.Type)
		}
	}
	return nil
}

// changeGrant applies a revocation or a rotation.
func (t *grantTable) changeGrant(e *spec.Entry, signer *grant) error {
	target := t.grants[e.TargetGrant]
	for ancestor := target; ancestor != signer; ancestor = ancestor.parent {
		if ancestor == nil {
			return fmt.Errorf("grant %d does not descend from grant %d", e.TargetGrant, e.Grant)
		}
	}
	switch {
	case e.Kind == spec.KindRevoke:
		target.isRevoked = true
	case e.TargetGrant == 0:
		t.rootThreshold, t.rootKeys = e.RootThreshold, e.RootKeys
	default:
		t.recordRotation(target, signer)
		target.Key = e.NewGrant.Key
	}
	return nil
}
