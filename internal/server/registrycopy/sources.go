package registrycopy

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/proof"
)

const (
	// sourceTimeout bounds a request to one source.
	sourceTimeout = 3 * time.Second
	// maxConfirmationCount bounds the requests for a confirmed head to one source. Together they outlast an election.
	maxConfirmationCount = 3
)

// Relation is what other nodes hold of the copy's records.
type Relation int

const (
	// RelationUnknown covers no answer, an unconfirmed head, and a history that an epoch orders against the copy.
	RelationUnknown Relation = iota
	// RelationIncluded means a head that equals or extends the copy.
	RelationIncluded
	// RelationExcluded means a confirmed head that lacks records of the copy, but cannot replace it. A recovery
	// causes that if it recorded no epoch, or if the copy has retired its signers.
	RelationExcluded
)

// UpdateFromSources asks every source, since abandoned records may have moved the registry's replicas. It returns early
// once the copy is superseded, or with RelationIncluded once half of the other replicas, and so one of every
// majority, include it. Otherwise one source suffices for RelationExcluded.
func (c *Copy) UpdateFromSources(ctx context.Context, sources Sources) (result Relation) {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replicas, others := c.listTargets(sources)
	relations := make(chan Relation, len(replicas)+len(others))
	for index, target := range slices.Concat(replicas, others) {
		group.Go(func() {
			relation := c.updateFromSource(ctx, sources.GetClient(target))
			if relation == RelationIncluded && index >= len(replicas) || target.Unauthenticated {
				relation = RelationUnknown
			}
			relations <- relation
		})
	}
	includingCount := 0
	for range cap(relations) {
		switch relation := <-relations; {
		case c.IsSuperseded():
			return RelationUnknown
		case relation == RelationExcluded:
			result = relation
		case relation == RelationIncluded:
			if includingCount++; 2*includingCount >= len(replicas) {
				return relation
			}
		}
	}
	return result
}

// updateFromSource extends the copy to a source's head. Only a head that lacks records of the copy needs a confirmation.
func (c *Copy) updateFromSource(ctx context.Context, client apiconnect.ReadServiceClient) Relation {
	for attempt := range 1 + maxConfirmationCount {
		if relation, isConfirmed := c.compareWithSource(ctx, client, attempt > 0); relation != RelationExcluded || isConfirmed {
			return relation
		}
	}
	return RelationUnknown
}

func (c *Copy) compareWithSource(ctx context.Context, client apiconnect.ReadServiceClient, confirm bool) (_ Relation, isConfirmed bool) {
	ctx, cancel := transport.WithResponseTimeout(ctx, sourceTimeout)
	defer cancel(nil)
	version := c.GetVersion() // A confirmation covers only the records that precede its request.
	response, err := client.GetHead(ctx, connect.NewRequest(&api.GetHeadRequest{Shard: string(c.name), Confirm: confirm}))
	if err != nil {
		return RelationUnknown, false
	}
	head, err := proof.ParseHead(response.Msg.Head)
	if err == nil {
		err = c.extend(ctx, response.Msg.Head, c.readFromNode(client))
	}
	switch {
	case entry.GetCode(err) == entry.CodeForkDetected:
	case err != nil || !c.includesHead(head) || head.Size < version.GetEpochPosition():
		return RelationUnknown, false
	case head.Size >= version.Size:
		return RelationIncluded, false
	}
	return RelationExcluded, response.Msg.Confirmed
}

func (c *Copy) includesHead(head proof.Head) bool {
	if head.Size > c.GetVersion().Size {
		return false
	}
	root, err := c.store.GetRoot(head.Size)
	return err == nil && root == head.Root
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
