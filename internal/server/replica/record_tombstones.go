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
	for _, proposal := range record.entries {
		d := newDecoder(proposal.GetData())
		for _, _, count := d.readProposalHeader(); count > 0 && proposal.GetType() == raftpb.EntryNormal; count-- {
			encoded := d.ReadBytes()
			if decoded, err := entry.Decode(encoded); err == nil && decoded.Tombstone != nil && !isExcluded(encoded) {
				tombstones = append(tombstones, decoded.Tombstone)
			}
		}
	}
	return tombstones
}
