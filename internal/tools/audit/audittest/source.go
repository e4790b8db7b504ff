// Package audittest serves a logtest.Log to the audit package, for tests.
package audittest

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Source is an audit.OnlineSource that serves a test log as honest replicas would, except where its hooks interfere.
type Source struct {
	log             *logtest.Log
	PageRecordCount uint64
	// AlterRecords, if set, replaces or refuses the records of each page.
	AlterRecords func(records []entry.Record) ([]entry.Record, error)
	// States overrides or adds the verifier states of checkpoints.
	States map[uint64][]byte
}

// NewSource returns an honest source of log.
func NewSource(log *logtest.Log) *Source { return &Source{log: log, PageRecordCount: 4} }

// NewTrust returns the trust that pins log's registry.
func NewTrust(log *logtest.Log) verifier.Trust {
	return verifier.Trust{RegistryIDs: map[string]entry.Hash{log.Country.Code: log.Country.Registry.ID}}
}

// GetHead implements audit.OnlineSource.
func (s *Source) GetHead(context.Context) (proof.Head, error) { return s.log.GetHead(), nil }

// VerifyHead implements audit.OnlineSource.
func (s *Source) VerifyHead(_ context.Context, head proof.Head) error {
	return s.log.Country.GetRegistry().VerifyHead(s.log.Name, head)
}

// ReadPage implements audit.OnlineSource.
func (s *Source) ReadPage(_ context.Context, from, to uint64, accept func(audit.Page) error) (err error) {
	to = min(to, from+s.PageRecordCount-1)
	records := s.log.ListRecords(from, to)
	if s.AlterRecords != nil {
		if records, err = s.AlterRecords(records); err != nil {
			return err
		}
	}
	head := s.log.GetHead()
	return accept(audit.Page{FirstPosition: from, Records: EncodeRecords(records), Head: head, ConsistencyPath: s.log.ProveConsistency(to, head.Size)})
}

// EncodeRecords returns the page encoding of records.
func EncodeRecords(records []entry.Record) (page []byte) {
	for _, record := range records {
		page = entry.AppendRecord(page, record)
	}
	return page
}

// GetRecord implements audit.OnlineSource.
func (s *Source) GetRecord(_ context.Context, position uint64, _ proof.Head) (entry.Record, error) {
	return s.log.GetRecord(position), nil
}

func (s *Source) getState(position uint64) []byte {
	if state, found := s.States[position]; found {
		return state
	}
	return s.log.GetVerdict(position).State
}

// ListCheckpoints implements audit.OnlineSource.
func (s *Source) ListCheckpoints(_ context.Context, from, to uint64) (positions []uint64, _ error) {
	for position := from; position <= to; position++ {
		if s.getState(position) != nil {
			positions = append(positions, position)
		}
	}
	return positions, nil
}

// GetCheckpointState implements audit.OnlineSource.
func (s *Source) GetCheckpointState(_ context.Context, position uint64) ([]byte, error) {
	if state := s.getState(position); state != nil {
		return state, nil
	}
	return nil, entry.Errorf(entry.CodeNotFound, "no checkpoint at position %d", position)
}

// ProveConsistency implements audit.OnlineSource.
func (s *Source) ProveConsistency(_ context.Context, oldSize, newSize uint64) ([]entry.Hash, error) {
	return s.log.ProveConsistency(oldSize, newSize), nil
}

// GetRegistry implements audit.Source.
func (s *Source) GetRegistry(context.Context) (*verifier.Registry, error) {
	return s.log.Country.GetRegistry(), nil
}

// GetRegistryLog implements audit.OnlineSource.
func (s *Source) GetRegistryLog(context.Context) (verifier.RegistryLog, error) {
	return s.log.Country.GetRegistryLog(), nil
}

// ProveRecords implements audit.OnlineSource.
func (s *Source) ProveRecords(_ context.Context, positions []uint64, head proof.Head) (records []verifier.ProvedRecord, _ error) {
	for _, position := range positions {
		records = append(records, s.log.ProveRecord(position, head.Size))
	}
	return records, nil
}

// EnsureCheckpoint implements audit.OnlineSource.
func (s *Source) EnsureCheckpoint(ctx context.Context, position uint64, _ proof.Head) (uint64, error) {
	if positions, _ := s.ListCheckpoints(ctx, position+1, s.log.GetPosition()); len(positions) > 0 {
		return positions[0], nil
	}
	return s.log.AppendCheckpoint(), nil
}
