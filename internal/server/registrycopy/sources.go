package registrycopy

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// sourceTimeout bounds a round of requests to all sources.
const sourceTimeout = 3 * time.Second

// UpdateFromSources asks every source once, since abandoned records may have moved the registry's replicas. It returns
// early once the copy is superseded, or half of the other replicas have answered, which includes one of every majority.
func (c *Copy) UpdateFromSources(ctx context.Context, sources Sources) {
	var group sync.WaitGroup
	ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	replicas, others := c.listTargets(sources)
	var answerCount atomic.Int64
	for index, target := range slices.Concat(replicas, others) {
		group.Go(func() {
			client := sources.GetClient(target)
			response, err := client.GetHead(ctx, connect.NewRequest(&api.GetHeadRequest{Shard: string(c.name)}))
			if err == nil {
				err = c.extend(ctx, response.Msg.Head, c.readFromNode(client))
			}
			if c.IsSuperseded() || err == nil && index < len(replicas) && 2*int(answerCount.Add(1)) >= len(replicas) {
				cancel()
			}
		})
	}
	group.Wait()
}

// FetchLatestSize returns the largest unverified size of the registry that a source reports, or 0 if none answers.
func (c *Copy) FetchLatestSize(ctx context.Context, sources Sources) uint64 {
	ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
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
	return c.pollSource(ctx, client, 0)
}
