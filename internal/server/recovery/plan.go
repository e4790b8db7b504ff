package recovery

import (
	"fmt"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Base says which of a node's own records a Plan keeps.
type Base int

const (
	// BaseLog keeps the applied records and, without an extension, the Raft log.
	BaseLog Base = iota
	// BaseApplied keeps the applied records, but not the unapplied entries.
	BaseApplied
	// BaseSalvaged keeps the verified prefix of the salvaged records in place of both.
	BaseSalvaged
	// BaseIntactPrefix keeps the applied records before a damaged one.
	BaseIntactPrefix
)

// Plan is how a node resumes a shard.
type Plan struct {
	// History is what the shard resumes with.
	History
	Base  Base
	Local Prefix
	// Extension continues Local, or is nil.
	Extension *Extension
	// CommittedPosition ends the records that are known to be committed, so every receipt through it is kept.
	// The later entries of History may be the last copies of receipts, or may have been overwritten on the lost replicas.
	CommittedPosition uint64
	// DiscardedPosition ends the positions after History that the node has records or entries for, or is 0.
	DiscardedPosition uint64
	// StoreErr, unless nil, is why the object store may hold records after History that the node cannot use.
	StoreErr error
	// StoredPosition ends the longest history of the store's owner of which History lacks records, or is 0.
	StoredPosition uint64
}

// KeepsLog reports whether the replica resumes from its Raft log as it is.
func (p *Plan) KeepsLog() bool { return p.Base == BaseLog && p.Extension == nil }

// GetVerifier returns the state at the end of the plan's History. The caller must not modify it.
func (p *Plan) GetVerifier() *verifier.Verifier { return p.state }

// EncodeLostEntries returns a page with each signed entry of logged, once, whose sequence number the plan's History has not reached.
func (p *Plan) EncodeLostEntries(logged []entry.Record) (page []byte) {
	isAdded := map[string]bool{}
	for _, record := range logged {
		decoded, err := entry.Decode(record.Data)
		if err != nil || decoded.Kind == entry.KindGenesis || decoded.Sequence == 0 || isAdded[string(record.Data)] {
			continue
		}
		stream, hasGrant := p.state.GetStream(decoded.Grant, decoded.Stream)
		// A grant that a checkpoint has pruned authorizes no later entry.
		if decoded.Grant > p.Position || hasGrant && decoded.Sequence > stream.LastSequence {
			page, isAdded[string(record.Data)] = entry.AppendRecord(page, record), true
		}
	}
	return page
}

// ListSteps describes for an operator what the plan changes.
func (p *Plan) ListSteps() (steps []string) {
	if repairs := p.Local.Repairs; len(repairs) > 0 {
		recordCounts := map[string]uint64{}
		for _, repair := range repairs {
			for _, run := range repair.Runs {
				recordCounts[run.Source] += run.To - run.From + 1
			}
		}
		step := fmt.Sprintf("repair the damage in positions %d to %d", repairs[0].Start.Position+1, repairs[len(repairs)-1].End.Position)
		for _, name := range slices.Sorted(maps.Keys(recordCounts)) {
			step += fmt.Sprintf(", with %d records from %s", recordCounts[name], name)
		}
		steps = append(steps, step)
	}
	if p.Base == BaseSalvaged {
		steps = append(steps, fmt.Sprintf("reuse positions 1 to %d of the damaged store", p.Local.Position))
	}
	if p.Extension != nil {
		steps = append(steps, fmt.Sprintf("take positions %d to %d from %s", p.Local.Position+1, p.Position, p.Extension.Source))
	}
	if gap := p.Local.Gap; gap != nil {
		steps = append(steps, fmt.Sprintf("serve none of positions 1 to %d until another node has them", gap.To))
	}
	if p.CommittedPosition < p.Position {
		steps = append(steps, fmt.Sprintf("keep the entries at positions %d to %d, which are not known to be committed; if this recovery accepts a loss, any receipt after position %d may be lost",
			p.CommittedPosition+1, p.Position, p.CommittedPosition))
	}
	if p.DiscardedPosition != 0 {
		steps = append(steps, fmt.Sprintf("give up positions %d to %d", p.Position+1, p.DiscardedPosition))
	}
	if p.StoredPosition != 0 {
		steps = append(steps, fmt.Sprintf("give up the history in the object store that ends at position %d", p.StoredPosition))
	}
	if p.StoreErr != nil {
		steps = append(steps, fmt.Sprintf("use nothing that the object store may hold after position %d: %v", p.Position, p.StoreErr))
	}
	return steps
}
