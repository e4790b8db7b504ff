package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// ListRecordTombstones returns the tombstones that the Raft entries of a WAL record propose, without their verdicts.
// It omits those whose encoded entry satisfies isExcluded.
func ListRecordTombstones(data []byte, isExcluded func([]byte) bool) (tombstones []*entry.Tombstone) {
	record, err := decodeRecord(data)
	if err != nil {
		return nil
	}
	visitProposedEntries(record.entries, func(encoded []byte, decoded *entry.Entry) {
		if decoded.Tombstone != nil && !isExcluded(encoded) {
			tombstones = append(tombstones, decoded.Tombstone)
		}
	})
	return tombstones
}

// ListUnappliedKeys returns the keys of the events that a rewrite of the replica's Raft log keeps.
func (r *Replica) ListUnappliedKeys() (keys []string) {
	addKeys := func(_ []byte, decoded *entry.Entry) {
		for _, event := range decoded.Events {
			keys = append(keys, string(event.Key))
		}
	}
	visitProposedEntries(r.listUnappliedEntries(), addKeys)
	for _, fragment := range r.fragments {
		visitProposedEntries(fragment.log.entries, addKeys)
	}
	return keys
}

// visitProposedEntries calls visit for each entry in proposals that decodes.
func visitProposedEntries(proposals []*raftpb.Entry, visit func(encoded []byte, decoded *entry.Entry)) {
	for _, proposal := range proposals {
		d := newDecoder(proposal.GetData())
		for _, _, count := d.readProposalHeader(); count > 0 && proposal.GetType() == raftpb.EntryNormal; count-- {
			encoded := d.ReadBytes()
			if decoded, err := entry.Decode(encoded); err == nil {
				visit(encoded, decoded)
			}
		}
	}
}
