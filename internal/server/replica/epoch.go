package replica

import (
	"encoding/binary"
	"math"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// A recovery puts its Epoch in the new generation's membership, so it survives restarts and elections. It becomes
// a record with the generation's first proposal, which needs a majority. A recovery that no majority joins thus
// leaves no record that would conflict with a further one.

// Epoch holds the fields of an entry.Epoch that a recovery chooses. It is immutable, and nil stands for none.
type Epoch struct {
	Number uint64
	// LostNodes are strictly ascending.
	LostNodes []NodeID
}

func (e *Epoch) getNumber() uint64 {
	if e == nil {
		return 0
	}
	return e.Number
}

// appendEpoch appends nothing for nil, so a flag must precede it.
func appendEpoch(buffer []byte, epoch *Epoch) []byte {
	if epoch == nil {
		return buffer
	}
	return codec.AppendList(appendNumbers(buffer, epoch.Number), epoch.LostNodes, binary.BigEndian.AppendUint16)
}

func (d *decoder) readEpoch(isPresent bool) *Epoch {
	if !isPresent {
		return nil
	}
	epoch := &Epoch{Number: d.ReadUvarint()}
	for count := d.ReadCount(math.MaxUint16); count > 0 && d.GetError() == nil; count-- {
		epoch.LostNodes = append(epoch.LostNodes, d.ReadUint16())
	}
	return epoch
}

// selectEpoch returns the epoch of a generation that starts now: that of the recovery, raised above every
// known number, or else the one that this replica's log has or still awaits.
func (c *reportCollector) selectEpoch() *Epoch {
	latest := c.applied.membership.epoch
	reports := []*report{c.buildReport()}
	if c.recovery != nil {
		// The recovery may continue an earlier one that only a peer has joined.
		reports = append(reports, c.listReports()...)
	}
	for _, p := range reports {
		if p.membership.epoch.getNumber() > latest.getNumber() {
			latest = p.membership.epoch
		}
	}
	if c.recovery == nil || c.recovery.request.Epoch == nil {
		return latest
	}
	requested := c.recovery.request.Epoch
	// The lower median of the live replicas' clocks orders this epoch after those of which no record is reachable.
	_, median := c.listEpochClocks()
	milliseconds := uint64(max(median.UnixMilli(), 0))
	return &Epoch{Number: min(max(requested.Number, latest.getNumber()+1, milliseconds), entry.MaxEpochNumber), LostNodes: requested.LostNodes}
}

// getPendingEpoch returns the generation's epoch, or nil if the Applier has reported its record.
func (s *localState) getPendingEpoch() *Epoch {
	if s.membership.epoch.getNumber() > s.pipeline.epochNumber {
		return s.membership.epoch
	}
	return nil
}

// proposeEpoch proposes no entries, only the pending epoch, once in each term.
func (r *Replica) proposeEpoch() {
	if l := &r.leadership; r.getPendingEpoch() != nil && !l.hasProposedEpoch && r.canPropose() {
		l.hasProposedEpoch = r.propose(nil, nil)
	}
}

// appendEpochRecord does nothing if epoch is nil or recorded, or precedes the genesis.
func (a *Applier) appendEpochRecord(epoch *Epoch, timestamp int64, builder *batch.Builder) {
	if epoch == nil {
		return
	}
	if prepared := a.verifier.BuildEpoch(epoch.Number, epoch.LostNodes); prepared != nil {
		a.appendEntry(prepared, timestamp, builder)
	}
}
