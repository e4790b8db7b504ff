package wait

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// VisitConcurrently calls visit with each index below count, at most limit at a time. The first error
// ends the context of the other calls, and is returned when all have ended.
func VisitConcurrently(ctx context.Context, count, limit int, visit func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for index := range count {
		group.Go(func() error { return visit(ctx, index) })
	}
	return group.Wait()
}
