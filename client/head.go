package client

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/proof"
)

const (
	// confirmTimeout is how long GetHead tries to reach a majority. It outlasts several elections.
	confirmTimeout = 3 * time.Second
	// registryCatchUpTimeout bounds the registry update that a source asks for with a head.
	registryCatchUpTimeout = 2 * time.Second
)

// GetHead returns a majority-signed head of shard whose size is at least minPosition. If
// isConfirmed, a majority of the replicas each vouched that it covers every entry acknowledged before
// the call. Otherwise it is the latest head of a reachable replica.
func (c *Client) GetHead(ctx context.Context, shard entry.ShardName, minPosition uint64) (head proof.Head, isConfirmed bool, err error) {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	if _, err := c.cluster.resolveShard(ctx, shard); err != nil {
		return proof.Head{}, false, err
	}
	deadline, _ := ctx.Deadline()
	confirmCtx, cancelConfirm := context.WithTimeout(ctx, min(confirmTimeout, time.Until(deadline)/2))
	defer cancelConfirm()
	head, latestSize, err := c.confirmHead(confirmCtx, shard)
	isConfirmed = err == nil
	confirmedSize := head.Size
	if isConfirmed && head.Size >= minPosition {
		return head, true, nil
	}
	if err != nil && !retry.IsRetriable(entry.GetCode(err)) {
		return proof.Head{}, false, err
	}
	head, err = CallReplicas(ctx, c, shard, func(ctx context.Context, endpoint Endpoint) (proof.Head, error) {
		head, _, err := c.fetchHead(ctx, endpoint, shard, max(minPosition, latestSize), false)
		return head, err
	})
	if minPosition > 0 && retry.IsRetriable(entry.GetCode(err)) && entry.GetCode(err) != entry.CodeCanceled {
		cause := entry.AsError(err).Message
		if isConfirmed {
			cause = fmt.Sprintf("it was at position %d", confirmedSize)
		}
		err = entry.Errorf(entry.CodePositionNotReached, "shard %s did not reach position %d before the deadline (%s)", shard, minPosition, cause)
	}
	return head, isConfirmed && err == nil, err
}

// confirmHead returns the largest of the heads that a majority of an open replica set confirm, so a
// replica that lies cannot pass off an old one. latestSize is the largest size in any answer.
func (c *Client) confirmHead(ctx context.Context, shard entry.ShardName) (largest proof.Head, latestSize uint64, err error) {
	var mutex sync.Mutex
	var seenSize uint64
	fetchConfirmed := func(ctx context.Context, endpoint Endpoint) (proof.Head, error) {
		head, isConfirmed, err := c.fetchHead(ctx, endpoint, shard, 0, true)
		if err != nil {
			return head, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if seenSize = max(seenSize, head.Size); !isConfirmed {
			return head, entry.Errorf(entry.CodeNoQuorum, "node %s reaches no majority of shard %s", endpoint.Node.Name, shard)
		}
		return head, nil
	}
	current, err := c.cluster.resolveShard(ctx, shard)
	for confirmers := map[string]bool{}; err == nil && !current.hasMajority(confirmers); {
		asked, nodes := current, current.listReplicas()
		err = collectAnswers(ctx, c, shard, shuffleNodes(nodes), len(nodes)/2+1, fetchConfirmed, func(nodeName string, head proof.Head) bool {
			if confirmers[nodeName] = true; head.Size > largest.Size {
				largest = head
			}
			// Verifying the head may have updated the registry, and with it the replicas to ask.
			if updated, err := c.cluster.resolveShard(ctx, shard); err == nil {
				current = updated
			}
			return current.hasMajority(confirmers) || current.registrySnapshot != asked.registrySnapshot
		}, asked.registrySnapshot)
		if errors.Is(err, errRegistryChanged) {
			current, err = c.cluster.resolveShard(ctx, shard)
		}
	}
	mutex.Lock()
	defer mutex.Unlock()
	return largest, seenSize, err
}

// hasMajority reports whether nodeNames include a majority of one of the shard's open replica sets.
func (r route) hasMajority(nodeNames map[string]bool) bool {
	definition, _ := r.state.GetShard(r.shard)
	return slices.ContainsFunc(definition.ListOpenSets(), func(set registry.ReplicaSet) bool {
		count := 0
		for _, number := range set.Nodes {
			if member, found := r.state.GetNode(number); found && nodeNames[member.Name] {
				count++
			}
		}
		return count > len(set.Nodes)/2
	})
}

// GetConfirmedHead is GetHead that waits for a majority. Without one at the deadline, the error has
// entry.CodeNoQuorum, or entry.CodePositionNotReached if no replica has minPosition.
func (c *Client) GetConfirmedHead(ctx context.Context, shard entry.ShardName, minPosition uint64) (proof.Head, error) {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	for latestSize := uint64(0); ; {
		head, isConfirmed, err := c.GetHead(ctx, shard, minPosition)
		switch {
		case err == nil && !isConfirmed && ctx.Err() == nil:
			latestSize = head.Size
		case isConfirmed || (err != nil && (latestSize == 0 || entry.GetCode(err).IsIntegrityFailure() || errors.Is(ctx.Err(), context.Canceled))):
			return head, err
		default:
			return proof.Head{}, entry.Errorf(entry.CodeNoQuorum,
				"no majority of shard %s confirmed its head before the deadline; the latest signed head has size %d; check it with 'chainlog status'", shard, max(latestSize, head.Size))
		}
	}
}

func (c *Client) fetchHead(ctx context.Context, endpoint Endpoint, shard entry.ShardName, minPosition uint64, confirm bool) (proof.Head, bool, error) {
	return c.requestHead(ctx, endpoint, &api.GetHeadRequest{Shard: string(shard), MinPosition: minPosition, Confirm: confirm})
}

func (c *Client) requestHead(ctx context.Context, endpoint Endpoint, request *api.GetHeadRequest) (proof.Head, bool, error) {
	response, err := endpoint.newReadService().GetHead(ctx, connect.NewRequest(request))
	if err != nil {
		return proof.Head{}, false, err
	}
	head, err := c.VerifyHead(ctx, entry.ShardName(request.Shard), response.Msg.GetHead(), response.Msg.GetRegistryPosition())
	if err == nil {
		err = checkHeadSize(head, request.MinPosition)
	}
	return head, response.Msg.GetConfirmed(), err
}

func checkHeadSize(head proof.Head, minPosition uint64) error {
	if head.Size < minPosition {
		return entry.Errorf(entry.CodePositionNotReached, "the head has size %d, expected at least %d", head.Size, minPosition)
	}
	return nil
}

// VerifyHead parses a signed note, and checks that a majority of shard's replicas signed it.
// registryPosition is the size of the registry at the note's source; the Client's own copy is
// brought up to it first.
func (c *Client) VerifyHead(ctx context.Context, shard entry.ShardName, note []byte, registryPosition uint64) (proof.Head, error) {
	head, err := proof.ParseHead(note)
	if err != nil {
		return proof.Head{}, err
	}
	snapshot, err := c.cluster.getRegistryForHead(ctx, shard, registryPosition)
	if err == nil {
		err = snapshot.state.VerifyHead(shard, head)
	}
	if err != nil {
		return proof.Head{}, err
	}
	return head, nil
}

// getRegistryForHead returns the registry by which to judge a head whose source has registryPosition.
func (c *cluster) getRegistryForHead(ctx context.Context, shard entry.ShardName, registryPosition uint64) (*registrySnapshot, error) {
	c.followRegistry(ctx, shard.GetCountry())
	return c.loadRegistryForHead(ctx, shard, registryPosition)
}

// loadRegistryForHead is getRegistryForHead without the start of long polls.
func (c *cluster) loadRegistryForHead(ctx context.Context, shard entry.ShardName, registryPosition uint64) (*registrySnapshot, error) {
	snapshot, err := c.loadRegistry(ctx, shard.GetCountry(), 0)
	if err != nil || snapshot.reaches(registryPosition) {
		return snapshot, err
	}
	ctx, cancel := context.WithTimeout(ctx, registryCatchUpTimeout)
	defer cancel()
	return c.loadRegistry(ctx, shard.GetCountry(), registryPosition)
}

// CompareHeads checks that two verified heads of shard belong to one history. It returns evidence
// if they do not, nil if they do, and an error if no replica supplies a proof either way.
func (c *Client) CompareHeads(ctx context.Context, shard entry.ShardName, a, b proof.Head) (*proof.ForkEvidence, error) {
	if a.Size == b.Size {
		return proof.CompareHeads(a, b, nil)
	}
	if a.Size > b.Size {
		a, b = b, a
	}
	return CallReplicas(ctx, c, shard, func(ctx context.Context, endpoint Endpoint) (*proof.ForkEvidence, error) {
		path, err := fetchConsistencyPath(ctx, endpoint, shard, a.Size, b.Size)
		if err != nil {
			return nil, err
		}
		evidence, err := proof.CompareHeads(a, b, path)
		if err == nil || a.Size&(a.Size-1) != 0 {
			return evidence, err
		}
		// For a power of two the path omits the prefix's root, which evidence needs.
		prefixRoot, rootErr := fetchPrefixRoot(ctx, endpoint, shard, a.Size)
		if rootErr != nil {
			return nil, err
		}
		return proof.CompareHeads(a, b, append([]entry.Hash{prefixRoot}, path...))
	})
}

// fetchPrefixRoot returns the unverified root of endpoint's tree at size, which is a power of two.
func fetchPrefixRoot(ctx context.Context, endpoint Endpoint, shard entry.ShardName, size uint64) (entry.Hash, error) {
	// In the inclusion path of position size+1, that root is the only sibling on the left. It is
	// followed by one sibling for each doubling of the tree beyond 2*size.
	response, err := endpoint.newReadService().GetRecords(ctx, connect.NewRequest(&api.GetRecordsRequest{Shard: string(shard), Positions: []uint64{size + 1}}))
	if err != nil {
		return entry.Hash{}, err
	}
	if head, err := proof.ParseHead(response.Msg.GetHead()); err == nil && head.Size > size && len(response.Msg.GetRecords()) == 1 {
		path := response.Msg.GetRecords()[0].GetInclusionProof()
		if index := len(path) - 1 - (bits.Len64(head.Size-1) - bits.Len64(size)); index >= 0 {
			return transport.DecodeHash("inclusion_proof", path[index])
		}
	}
	return entry.Hash{}, entry.Errorf(entry.CodeInvalidProof, "node %s sent no inclusion proof of position %d", endpoint.Node.Name, size+1)
}

func fetchConsistencyPath(ctx context.Context, endpoint Endpoint, shard entry.ShardName, oldSize, newSize uint64) ([]entry.Hash, error) {
	response, err := endpoint.newReadService().GetConsistencyProof(ctx, connect.NewRequest(&api.GetConsistencyProofRequest{
		Shard: string(shard), OldSize: oldSize, NewSize: newSize,
	}))
	if err != nil {
		return nil, err
	}
	return transport.DecodeProofPath("hashes", response.Msg.GetHashes())
}
