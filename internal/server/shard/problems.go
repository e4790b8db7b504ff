package shard

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// The codes of the problems that background tasks record.
const (
	problemSyncFailed        = "sync_failed"
	problemCatchUpFailed     = "catch_up_failed"
	problemCompactionFailed  = "compaction_failed"
	problemBackfillFailed    = "backfill_failed"
	problemNoUsableSnapshot  = "no_usable_snapshot"
	problemImportFailed      = "import_failed"
	problemCorruptData       = "corrupt_data"
	problemRevocationMissing = "revocation_missing"
)

// remedies holds the advice for each problem that a background task records.
var remedies = map[string]string{
	problemSyncFailed:        "free disk space on this node; the replica retries by itself",
	problemCatchUpFailed:     "check that the shard's other replicas are running and reachable; the replica retries by itself. After a recovery that lost its entries, save this disk and replace it",
	problemCompactionFailed:  "free disk space on this node, then run `chainlog compact`",
	problemBackfillFailed:    "keep the replica that this one replaces running; the replica retries by itself",
	problemNoUsableSnapshot:  "run two attesters of the view, check their logs, and run `chainlog checkpoint`; to retire a view, revoke its attesters",
	problemImportFailed:      "restore the majority of the country's shard; the port retries by itself. If that shard refused the split, run `chainlog shard create` again",
	problemCorruptData:       "start the shard's other replicas so that this one can repair itself, and check this node's disk",
	problemRevocationMissing: "restore the shard's majority, and it appends them by itself; end each listed grant with `chainlog revoke SHARD --grant POSITION`, signed by a current issuer",
}

// problemSet keeps the error that each background task last met. It is safe for concurrent use.
type problemSet struct {
	logger *slog.Logger
	// isClosed is set once the tasks are being stopped, whose errors are then expected.
	isClosed atomic.Bool
	messages sync.Map
}

// setError keeps err under code, or clears that problem if err is nil.
func (p *problemSet) setError(code string, err error) {
	if err == nil {
		p.messages.Delete(code)
	} else if !p.isClosed.Load() {
		if _, isKnown := p.messages.Swap(code, err.Error()); !isKnown {
			p.logger.Warn("background task failed", "problem", code, "error", err)
		}
	}
}

func (p *problemSet) hasCode(code string) bool {
	_, found := p.messages.Load(code)
	return found
}

func (p *problemSet) appendTo(problems []*api.Problem) []*api.Problem {
	for _, code := range slices.Sorted(maps.Keys(remedies)) {
		if message, found := p.messages.Load(code); found {
			problems = append(problems, &api.Problem{Code: code, Message: message.(string), Remedy: remedies[code]})
		}
	}
	return problems
}

// SetSnapshotProblem reports err as the reason why views cannot start quickly, or clears that problem if err is nil.
func (r *Runner) SetSnapshotProblem(err error) { r.problems.setError(problemNoUsableSnapshot, err) }
