package registrycopy

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
)

const (
	// pollTimeout is how long one source is waited on for a new entry before the next is asked. It
	// bounds the delay that a paused or cut-off source causes.
	pollTimeout = time.Second
	// retryDelay follows a source that failed at once.
	retryDelay = 50 * time.Millisecond
	// otherSourceInterval is how many polls go to the registry's replicas for one that goes to
	// another node or a seed, which helps when all the replicas that the copy lists are gone.
	otherSourceInterval = 4
)

// Sources gives a Copy access to other nodes.
type Sources struct {
	// Self is the node's own key.
	Self entry.PublicKey
	// SeedAddresses lists nodes that the copy may not know yet.
	SeedAddresses []string
	// GetClient returns the ReadService of a target.
	GetClient func(transport.Target) apiconnect.ReadServiceClient
}

// Follow extends the copy from other nodes until ctx ends or it is superseded. It fails only if a write does.
func (c *Copy) Follow(ctx context.Context, sources Sources) error {
	for turn := rand.N(1 << 16); ctx.Err() == nil && !c.IsSuperseded(); turn++ {
		replicas, others := c.listTargets(sources)
		targets, index := replicas, turn-turn/otherSourceInterval
		if len(others) > 0 && (len(replicas) == 0 || turn%otherSourceInterval == 0) {
			targets, index = others, rand.N(len(others))
		}
		delay := pollTimeout
		if len(targets) > 0 {
			target, version := targets[index%len(targets)], c.GetVersion()
			// Only the first request finds another history that is no longer than the copy.
			err := c.pollSource(ctx, sources.GetClient(target), 0)
			if err == nil {
				err = c.pollSource(ctx, sources.GetClient(target), c.GetVersion().Size+1)
			}
			if errors.Is(err, storage.ErrFailed) {
				return err
			}
			if entry.GetCode(err).IsIntegrityFailure() {
				c.logger.Error("a node sent registry records that do not verify", "address", target.Address, "error", err)
			} else if delay = retryDelay; c.GetVersion() != version {
				continue
			}
		}
		wait.Sleep(ctx, delay)
	}
	return nil
}

// listTargets returns the other replicas of the registry, and the remaining nodes and seeds.
func (c *Copy) listTargets(sources Sources) (replicas, others []transport.Target) {
	version := c.GetVersion()
	replicaNodes := version.ListReplicaNodes(c.name)
	for _, node := range version.ListNodes() {
		target := transport.Target{Address: node.Address, PublicKey: node.PublicKey}
		switch {
		case node.PublicKey == sources.Self:
		case slices.Contains(replicaNodes, node):
			replicas = append(replicas, target)
		default:
			others = append(others, target)
		}
	}
	for _, address := range sources.SeedAddresses {
		others = append(others, transport.Target{Address: address, Unauthenticated: true})
	}
	return replicas, others
}

// pollSource waits for a head of at least size from, and extends the copy to it.
func (c *Copy) pollSource(ctx context.Context, client apiconnect.ReadServiceClient, from uint64) error {
	pollContext, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	response, err := client.GetHead(pollContext, connect.NewRequest(&api.GetHeadRequest{Shard: string(c.name), MinPosition: from}))
	if err != nil {
		return err
	}
	head, err := proof.ParseHead(response.Msg.Head)
	if err != nil {
		return err
	}
	if head.Size < from {
		return fmt.Errorf("received a head of size %d, expected at least %d", head.Size, from)
	}
	return c.extend(ctx, response.Msg.Head, c.readFromNode(client))
}

func (c *Copy) readFromNode(client apiconnect.ReadServiceClient) sourceOpener {
	return func(proof.Head) batch.PageSource { return transport.NewPageSource(client, c.name) }
}
