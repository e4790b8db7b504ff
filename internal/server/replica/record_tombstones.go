package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// ListRecordTombstones returns the tombstones that the Raft entries of a WAL record propose, without their verdicts.
func ListRecordTombstones(data []byte) (tombstones []*entry.Tombstone) {
	record, err := decodeRecord(data)
	if err != nil {
		return nil
	}
	for _, proposal := range record.entries {
		d := newDecoder(proposal.GetData())
		for _, _, count := d.readProposalHeader(); count > 0 && proposal.GetType() == raftpb.EntryNormal; count-- {
			if decoded, err := entry.Decode(d.ReadBytes()); err == nil && decoded.Tombstone != nil {
				tombstones = append(tombstones, decoded.Tombstone)
			}
		}
	}
	return tombstones
}
