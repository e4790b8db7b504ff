package checker

import (
	"errors"
	"fmt"

	"github.com/ridgeway-exchange/chainlog/test/promises/spec"
)

// grantImport is the table that a pending port builds from its predecessor's signed records.
type grantImport struct {
	*grantTable
	bySourcePosition map[uint64]*grant
	portPositions    map[uint64]uint64
}

func (t *grantTable) applyInherit(inherit *spec.Inherit, position uint64) error {
	if !t.isPending || t.imported == nil && inherit.Part != spec.PartStart {
		return errors.New("an inherit entry needs a pending port whose import has started")
	}
	switch {
	case inherit.Part == spec.PartStart:
		t.imported = &grantImport{newGrantTable(), map[uint64]*grant{}, map[uint64]uint64{}}
	case inherit.Part == spec.PartRecord:
		return t.imported.applyRecord(inherit, position)
	case inherit.FactType == spec.FactTracksKeys:
		t.imported.isTrackingKeys = true
	case inherit.FactType == spec.FactFormerKeys:
		target := t.imported.bySourcePosition[inherit.SourcePosition]
		if target == nil {
			return fmt.Errorf("grant %d of the predecessor is not imported", inherit.SourcePosition)
		}
		target.formerKeys = inherit.FormerKeys
	case inherit.Part == spec.PartEnd:
		*t = *t.imported.grantTable
		for _, inherited := range t.grants {
			clear(inherited.sequences)
			inherited.isRevoked = inherited.isRevokedAtOpening
		}
	}
	return nil
}

func (i *grantImport) applyRecord(inherit *spec.Inherit, position uint64) error {
	record := inherit.Record
	for _, signature := range record.Signatures {
		if !spec.IsValidSignature(signature.Key, record.Digest[:], signature.Value) {
			return fmt.Errorf("the inherited record has an invalid signature of key %x", signature.Key)
		}
	}
	if record.Kind == spec.KindGenesis {
		i.applyGenesis(record, position)
	} else {
		if signer := i.grants[record.Grant]; signer != nil {
			signer.sequences[record.Stream] = record.Sequence - 1 // An import omits the stream's other entries.
		}
		for index, named := range record.NamedGrants {
			record.NamedGrants[index] = i.portPositions[named] // It is 0 for a grant that is not imported.
		}
		if err := i.applyEntry(record, position, inherit.Timestamp); err != nil {
			return err
		}
	}
	if created := i.grants[position]; created != nil {
		i.bySourcePosition[inherit.SourcePosition], created.isRevokedAtOpening = created, inherit.IsRevoked
		i.portPositions[inherit.SourcePosition] = position
	}
	return nil
}
