package replica

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// ListUnlinkedNodes returns the nodes that have set aside entries which may be receipts, but follow the end of the log after a gap.
// A replica deletes them when it joins the recovered shard.
func (r *RecoveryReview) ListUnlinkedNodes() []NodeID {
	if len(r.plan.damagedQuorum) == 0 {
		return nil
	}
	return slices.Clone(r.plan.unlinkedNodes)
}

// EncodeLoggedEntries returns a page with the unapplied entries and those that are set aside, which may repeat them.
// Each has the timestamp of its proposal.
func (r *Replica) EncodeLoggedEntries() (page []byte) {
	proposals := slices.Clone(r.listUnappliedEntries())
	for _, fragment := range r.fragments {
		proposals = append(proposals, fragment.log.entries...)
	}
	for i, proposal := range proposals {
		_, timestamp, _ := newDecoder(proposal.GetData()).readProposalHeader()
		visitProposedEntries(proposals[i:i+1], func(encoded []byte, _ *entry.Entry) {
			page = entry.AppendRecord(page, entry.Record{Timestamp: timestamp, Data: encoded})
		})
	}
	return page
}
