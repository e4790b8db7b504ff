package node

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/revocations"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// maxRevocationWait is how long ListRevocations waits for a new one.
	maxRevocationWait = 5 * time.Second
	// revocationRetryInterval follows a failed ListRevocations.
	revocationRetryInterval = 500 * time.Millisecond
)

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
	var isPolled sync.Map
	for {
		version := n.registry.GetVersion()
		for _, node := range version.ListNodes() {
			if node.Number == n.env.Self || version.GetFeatureLevel() < entry.KindRevokeKey.GetFeatureLevel() {
				continue
			}
			if _, wasPolled := isPolled.Swap(node.Number, true); !wasPolled {
				pollers.Go(func() {
					defer isPolled.Delete(node.Number)
					n.pollRevocations(ctx, node.Number)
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
	follower := revocations.NewFollower(n.env.Revocations)
	defer follower.EndBacklog()
	for request := new(api.ListRevocationsRequest); ctx.Err() == nil; {
		node, isListed := n.registry.GetVersion().GetNode(number)
		if !isListed {
			return
		}
		target := getTarget(node)
		callCtx, cancel := transport.WithResponseTimeout(ctx, 2*maxRevocationWait)
		response, err := transport.Call(callCtx, transport.NewPeerClient(n.credentials.getHTTPClient(target, false), target.GetURL()).ListRevocations, request)
		if cancel(nil); err != nil {
			follower.EndBacklog()
			wait.Sleep(ctx, revocationRetryInterval)
			continue
		}
		follower.AddPage(response)
		request = &api.ListRevocationsRequest{PoolId: response.GetNext().GetPoolId(), Offset: response.GetNext().GetOffset()}
	}
}
