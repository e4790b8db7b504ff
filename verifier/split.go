package verifier

import (
	"encoding/binary"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// maxSplits bounds the splits in the state of a country's shard.
const maxSplits = 1 << 16

// Split is an accepted split entry of a country's shard.
type Split struct {
	Port     entry.ShardName
	PortID   entry.Hash
	Position uint64
}

// splitTable holds a shard's splits. The zero value is empty.
type splitTable struct {
	ordered  []Split // in ascending order of position
	byPortID map[entry.Hash]Split
	hasPort  map[entry.ShardName]bool
}

func (t *splitTable) addSplit(split Split) {
	if t.byPortID == nil {
		t.byPortID, t.hasPort = map[entry.Hash]Split{}, map[entry.ShardName]bool{}
	}
	t.ordered, t.byPortID[split.PortID], t.hasPort[split.Port] = append(t.ordered, split), split, true
}

func (t *splitTable) getLastPosition() uint64 {
	if len(t.ordered) == 0 {
		return 0
	}
	return t.ordered[len(t.ordered)-1].Position
}

// GetSplit returns the split of the port whose shard ID is portID.
func (v *Verifier) GetSplit(portID entry.Hash) (Split, bool) {
	split, found := v.splits.byPortID[portID]
	return split, found
}

// HasSplit reports whether the shard has a split of the named port.
func (v *Verifier) HasSplit(port entry.ShardName) bool { return v.splits.hasPort[port] }

// ListSplits returns the shard's splits in ascending order of position. The caller must not modify them.
func (v *Verifier) ListSplits() []Split { return slices.Clip(v.splits.ordered) }

// checkSplit checks a split whose signer has the authority for it.
func (v *Verifier) checkSplit(split *entry.Split) *entry.Error {
	if country := split.Port.GetCountry(); string(v.name) != country {
		return entry.Errorf(entry.CodeInvalidTarget, "the split of %s belongs in shard %s, not in %s", split.Port, country, v.name)
	}
	if earlier, found := v.GetSplit(split.PortID); found {
		return entry.Errorf(entry.CodeInvalidTarget, "shard %s already has the split of %s at position %d", v.name, earlier.Port, earlier.Position)
	}
	if len(v.splits.ordered) >= maxSplits {
		return entry.Errorf(entry.CodeLimitExceeded, "shard %s has %d splits, the limit", v.name, maxSplits)
	}
	return nil
}

func (v *Verifier) encodeSplits() []byte {
	if len(v.splits.ordered) == 0 {
		return nil
	}
	return codec.AppendList(nil, v.splits.ordered, func(buffer []byte, split Split) []byte {
		return binary.AppendUvarint(append(codec.AppendBytes(buffer, split.Port), split.PortID[:]...), split.Position)
	})
}

func (v *Verifier) readSplits(reader *codec.Reader) {
	for count := reader.ReadCount(maxSplits); count > 0 && reader.GetError() == nil; count-- {
		split := Split{Port: entry.ShardName(reader.ReadString())}
		reader.ReadInto(split.PortID[:])
		split.Position = reader.ReadUvarint()
		if _, isRepeated := v.GetSplit(split.PortID); isRepeated || split.Position <= v.splits.getLastPosition() || split.Position > v.GetPosition() {
			reader.Fail("split at position %d is repeated or out of order", split.Position)
		}
		v.splits.addSplit(split)
	}
}
