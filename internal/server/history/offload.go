package history

import (
	"context"
	"errors"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// offloadInterval follows a call of storage.ShardStore.Offload that failed or had nothing to do.
const offloadInterval = 5 * time.Second

// runOffload moves old checkpoint states and index runs to the object store until ctx ends. It has its
// own goroutine, because a merge of the index can take minutes.
func (a *Archive) runOffload(ctx context.Context) {
	for delay := offloadInterval; wait.Sleep(ctx, delay); {
		if delay = offloadInterval; a.getOwnershipError() != nil {
			continue
		}
		hasProgressed, err := a.config.Store.Offload(ctx)
		switch {
		case ctx.Err() != nil || errors.Is(err, storage.ErrClosed):
		case err != nil:
			a.config.ReportError(err)
			if a.offloadProblem.Swap(newArchiveFailure(err)) == nil {
				a.config.Logger.Warn("moving checkpoint states or index runs to the object store failed and is retried", "error", err)
			}
		default:
			if a.offloadProblem.Store(nil); hasProgressed {
				delay = 0
			}
		}
	}
}

func newArchiveFailure(cause error) *api.Problem {
	return &api.Problem{Code: "archive_failed", Message: cause.Error(), Remedy: "repair the object store before this node's disk fills; the replica retries by itself"}
}
