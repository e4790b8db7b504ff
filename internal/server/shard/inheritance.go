package shard

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// maxImportBatchEntries bounds the inherit entries that are proposed and not applied.
	maxImportBatchEntries = 4096
	importPollInterval    = 20 * time.Millisecond
	maxImportRetryDelay   = time.Second
)

// builtImport has the inherit entries for one encoded state of the predecessor. It outlasts a failed attempt,
// since under overload, fetching and building them can take longer than a replica stays the leader.
type builtImport struct {
	state   []byte
	entries [][]byte
}

// runImport makes a pending port inherit its country's grants whenever this replica leads. It returns once the port is open.
func (s *Runner) runImport(ctx context.Context) {
	defer s.problems.setError(problemImportFailed, nil)
	var built builtImport
	for backoff := (retry.Backoff{MaxDelay: maxImportRetryDelay}); s.isPending.Load() && ctx.Err() == nil; {
		if !s.status.Load().IsLeader || s.GetApplied().Position < entry.GenesisPosition {
			s.problems.setError(problemImportFailed, nil)
			wait.Sleep(ctx, importPollInterval)
		} else if err := s.importGrants(ctx, &built); err != nil {
			s.problems.setError(problemImportFailed, err)
			wait.Sleep(ctx, backoff.GetNextDelay(retry.ConvertError(err)))
		}
	}
}

// importGrants proposes the inherit entries that the port lacks. The verifier refuses those that another leader has committed meanwhile.
func (s *Runner) importGrants(ctx context.Context, built *builtImport) error {
	// The split redirects the writers, so the port must have a majority first.
	if _, err := s.ConfirmPosition(ctx); err != nil || !s.isPending.Load() {
		return err
	}
	definition, _ := s.env.GetRegistry().GetShard(s.name)
	source, err := s.env.FetchInheritance(ctx, definition, built.state)
	if err != nil {
		return err
	}
	if !bytes.Equal(source.State, built.state) {
		entries, err := verifier.BuildInheritance(source)
		if err != nil {
			return err
		}
		*built = builtImport{source.State, entries}
	}
	entries, importedCount := built.entries, 0
	(*commitTarget)(s).UseVerifier(func(state *verifier.Verifier) { importedCount = state.CountImported(entries) })
	if importedCount == 0 {
		// The first entry discards a partial import. A port that does not prove its facts refuses it after one of the same state.
		if err := s.proposeDerived(ctx, entries[:1]); err != nil && entry.GetCode(err) != entry.CodeInvalidInheritance {
			return err
		}
	}
	(*commitTarget)(s).UseVerifier(func(state *verifier.Verifier) {
		entries = entries[min(state.GetInheritance().NextIndex, len(entries)):]
	})
	for encodings := range slices.Chunk(entries, maxImportBatchEntries) {
		if err := s.proposeDerived(ctx, encodings); err != nil && s.isPending.Load() {
			return err
		}
	}
	return nil
}

// proposeDerived returns the verdict on the last of encodings, which is valid only after all the others.
func (s *Runner) proposeDerived(ctx context.Context, encodings [][]byte) error {
	prepared, submissions := verifier.Prepare(s.id, encodings), make([]replica.Submission, len(encodings))
	for i := range prepared {
		submissions[i].Prepared = &prepared[i]
	}
	_, err := s.callReplica(ctx, func(tag any) {
		submissions[len(submissions)-1].Tag = tag
		s.replica.Submit(submissions...)
	})
	return err
}

// IsImportPending implements replica.ImportGuard.
func (s *Runner) IsImportPending() bool { return s.isPending.Load() }

// CheckInheritedHead implements replica.ImportGuard.
func (s *Runner) CheckInheritedHead(start *entry.InheritStart) error {
	return verifier.VerifyInheritedHead(s.env.GetRegistry(), start)
}

// checkFetchedHeads is CheckInheritedHead for the records of a catch-up, whose root only the leader has stated.
func (s *Runner) checkFetchedHeads(records []verifier.Record) error {
	for i := range records {
		if inherit := records[i].Entry.Inherit; inherit != nil && inherit.Start != nil {
			if err := s.CheckInheritedHead(inherit.Start); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkOpen fails with entry.CodePortPending until this replica has applied the end of the import.
func (s *Runner) checkOpen() error {
	if !s.isPending.Load() {
		return nil
	}
	return entry.Errorf(entry.CodePortPending, "port %s has not inherited the grants of shard %s yet; if that persists, see 'chainlog status'", s.name, s.name.GetCountry())
}

// ConfirmOpen fails with entry.CodePortPending if a majority confirms that the port has not inherited its country's grants yet.
func (s *Runner) ConfirmOpen(ctx context.Context) error {
	if s.isPending.Load() {
		if err := s.confirmPositionOrPending(ctx); err != nil {
			return err
		}
	}
	return s.checkOpen()
}

// ListPortsWithoutSplit returns the ports that inherit from this country's shard, and whose split it has not applied.
func (s *Runner) ListPortsWithoutSplit() []registry.ShardDefinition {
	ports := s.env.GetRegistry().ListShards()
	s.verifierMutex.Lock()
	defer s.verifierMutex.Unlock()
	return slices.DeleteFunc(ports, func(port registry.ShardDefinition) bool {
		_, hasSplit := s.applier.GetVerifier().GetSplit(port.ID)
		return hasSplit || port.PlannedSplit == nil
	})
}

// checkRoute fails unless the shard takes entries for forPort, or its own if that is empty.
func (s *Runner) checkRoute(forPort entry.ShardName) error {
	s.verifierMutex.Lock()
	defer s.verifierMutex.Unlock()
	if err := replica.CheckNotSplit(s.applier.GetVerifier(), forPort); err != nil {
		return err
	}
	return s.checkOpen()
}
