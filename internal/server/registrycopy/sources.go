package registrycopy

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// FetchLatestSize returns the largest unverified size of the registry that a source reports, or 0 if none answers.
func (c *Copy) FetchLatestSize(ctx context.Context, sources Sources) uint64 {
	const timeout = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	targets := slices.Concat(c.listTargets(sources))
	sizes := make([]uint64, len(targets))
	var group sync.WaitGroup
	for index, target := range targets {
		group.Go(func() {
			if response, err := sources.GetClient(target).GetHead(ctx, connect.NewRequest(&api.GetHeadRequest{Shard: string(c.name)})); err == nil {
				head, _ := proof.ParseHead(response.Msg.Head) // A head that does not parse counts as no answer.
				sizes[index] = head.Size
			}
		})
	}
	group.Wait()
	return slices.Max(append(sizes, 0))
}

// ExtendFromNode copies the records that one other node has beyond the copy.
func (c *Copy) ExtendFromNode(ctx context.Context, client apiconnect.ReadServiceClient) error {
	return c.pollSource(ctx, client)
}
