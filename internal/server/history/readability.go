package history

import (
	"context"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// monitorReads keeps a.readProblem current until ctx ends. It runs beside the steps, so that a hanging read delays no upload.
func (a *Archive) monitorReads(ctx context.Context) {
	var probedAt time.Time
	for delay := archiveInterval; wait.Sleep(ctx, delay); {
		if time.Since(probedAt) > a.config.ListingInterval {
			a.config.Store.ProbeObjects(ctx)
			probedAt = time.Now()
		}
		switch err := a.config.Store.RetryFailedReads(ctx); {
		case err == nil:
			a.readProblem.Store(nil)
			delay = archiveInterval
		case ctx.Err() == nil:
			problem := &api.Problem{
				Code: "object_unreadable", Message: err.Error(),
				Remedy: "check that the object store responds, that this node may read it, and that no lifecycle rule archives its objects; the replica retries by itself",
			}
			if a.readProblem.Swap(problem) == nil {
				a.config.Logger.Warn("reading an object failed and is retried", "error", err)
			}
			delay = min(2*delay, maxArchiveInterval)
		}
	}
}

func (a *Archive) listReadProblems() []*api.Problem {
	if problem := a.readProblem.Load(); problem != nil {
		return []*api.Problem{problem}
	}
	return nil
}
