package node

import (
	"context"
	"path/filepath"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/revocations"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// maxRevocationWait is how long ListRevocations waits for a new one.
	maxRevocationWait = 5 * time.Second
	// revocationRetryInterval follows a failed ListRevocations.
	revocationRetryInterval = 500 * time.Millisecond
	// refreshRetryInterval replaces it while a refresh is pending.
	refreshRetryInterval = 50 * time.Millisecond
	revocationsFileName  = "revocations"
)

// startRevocationPool must precede the opening of the replicas.
func (n *Node) startRevocationPool() {
	pool := revocations.NewPool(getRegistryID(n.registry.GetVersion().State))
	pool.GetRegistryState = n.registry.GetVerifier
	pool.VisitShardStates = func(visit func(*verifier.Verifier)) {
		for _, hosted := range n.listShards() {
			hosted.UseVerifier(visit)
		}
	}
	file := revocations.OpenFile(pool, filepath.Join(n.config.DataDirectory, revocationsFileName), n.logger)
	pool.Refresher = revocations.NewRefresher(func() map[replica.NodeID]replica.Peer {
		peers := map[replica.NodeID]replica.Peer{}
		for _, number := range n.listPolledNodes(n.registry.GetVersion().State) {
			peers[number] = n.env.Monitor.GetPeer(number)
		}
		return peers
	}, n.env.Monitor.GetPeer)
	n.env.Revocations = pool
	n.startTask(func(ctx context.Context) error {
		file.Run(ctx, n.logger)
		return nil
	})
}

func (n *Node) listPolledNodes(state *registry.State) (numbers []uint16) {
	for _, node := range state.ListNodes() {
		if node.Number != n.env.Self {
			numbers = append(numbers, node.Number)
		}
	}
	return numbers
}

// ListRevocations implements apiconnect.PeerServiceHandler.
func (s *peerService) ListRevocations(ctx context.Context, request *connect.Request[api.ListRevocationsRequest]) (*connect.Response[api.ListRevocationsResponse], error) {
	caller := transport.GetPeer(ctx)
	if err := (*Node)(s).authenticateNode(caller); err != nil {
		return nil, err
	}
	if !s.env.AllowsAddress(caller.Address) {
		return nil, entry.Errorf(entry.CodeNetworkNotAllowed, "address %s is outside the networks to which revocations are served", caller.Address)
	}
	ctx, cancel := context.WithTimeout(ctx, maxRevocationWait)
	defer cancel()
	return newResponse(s.env.Revocations.ListPage(ctx, request.Msg), nil)
}

// runRevocationPolling follows the pool of every other node in the registry.
func (n *Node) runRevocationPolling(ctx context.Context) error {
	var pollers sync.WaitGroup
	defer pollers.Wait()
	pollers.Go(func() { n.env.Revocations.Refresher.Run(ctx) })
	var isPolled sync.Map
	for {
		version := n.registry.GetVersion()
		for _, number := range n.listPolledNodes(version.State) {
			if _, wasPolled := isPolled.Swap(number, true); !wasPolled {
				pollers.Go(func() {
					defer isPolled.Delete(number)
					n.pollRevocations(ctx, number)
				})
			}
		}
		select {
		case <-version.Replaced:
		case <-ctx.Done():
			return nil
		}
	}
}

// pollRevocations copies the pool of the node with number until the registry no longer lists it.
func (n *Node) pollRevocations(ctx context.Context, number uint16) {
	follower, refresher := revocations.NewFollower(n.env.Revocations), n.env.Revocations.Refresher
	defer follower.EndBacklog()
	// answered is the last refresh for which the peer has sent its last page.
	var answered *revocations.Refresh
	for next := new(api.ListRevocationsRequest); ctx.Err() == nil; {
		node, isListed := n.registry.GetVersion().GetNode(number)
		if !isListed {
			return
		}
		refresh, httpClient := refresher.GetRefresh(), n.credentials.getPeerClient(getTarget(node), false)
		response, err := fetchRevocations(ctx, httpClient, node, next, refresh, refresh == answered)
		if err != nil && httpClient.ctx.Err() != nil {
			continue // The peer has reconnected, so the failure says nothing about it.
		} else if err != nil {
			follower.EndBacklog()
			retryInterval := revocationRetryInterval
			if refresher.RecordResult(refresh, number, false) {
				retryInterval = refreshRetryInterval
			}
			select {
			case <-time.After(retryInterval):
			case <-refresh.Context.Done():
			case <-ctx.Done():
			}
			continue
		}
		follower.AddPage(response)
		next = &api.ListRevocationsRequest{PoolId: response.GetNext().GetPoolId(), Offset: response.GetNext().GetOffset()}
		if response.GetPoolSize() > next.Offset {
			answered = nil
		} else {
			answered, next.NeedsFingerprints = refresh, true
			refresher.RecordResult(refresh, number, true)
		}
	}
}

// fetchRevocations returns the page of node for request. With mayWait, it waits for a new revocation until refresh is replaced.
func fetchRevocations(ctx context.Context, httpClient peerClient, node entry.Node, request *api.ListRevocationsRequest, refresh *revocations.Refresh, mayWait bool) (*api.ListRevocationsResponse, error) {
	ctx, cancel := transport.WithResponseTimeout(ctx, 2*maxRevocationWait)
	defer cancel(nil)
	if mayWait {
		defer context.AfterFunc(refresh.Context, func() { cancel(nil) })()
	} else {
		request = revocations.RewindRequest(request)
	}
	defer context.AfterFunc(httpClient.ctx, func() { cancel(nil) })()
	return transport.Call(ctx, transport.NewPeerClient(httpClient.Client, getTarget(node).GetURL()).ListRevocations, request)
}
