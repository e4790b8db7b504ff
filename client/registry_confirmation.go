package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// A copy of a registry proves that what it lists exists. Only a majority of the registry's replicas can
// confirm that nothing else does, since the node that supplied the copy may be behind.

// GetConfirmedRegistry returns a country's registry with every change that was acknowledged before the
// call. If no majority confirms that within Options.Timeout, the error has entry.CodeNoQuorum.
func (c *Client) GetConfirmedRegistry(ctx context.Context, country string) (*Registry, error) {
	snapshot, err := c.cluster.confirmRegistry(ctx, country, func(*Registry) bool { return false })
	if err != nil {
		return nil, err
	}
	return snapshot.state, nil
}

// confirmRegistry updates the copy of a registry until isSufficient accepts it or a majority confirms it.
func (c *cluster) confirmRegistry(ctx context.Context, code string, isSufficient func(*Registry) bool) (*registrySnapshot, error) {
	snapshot, err := c.loadRegistry(ctx, code, 0)
	if err != nil || isSufficient(snapshot.state) {
		return snapshot, err
	}
	ctx, cancel := joinContexts(ctx, c.root.ctx, time.Now().Add(c.timeout))
	defer cancel()
	for ctx.Err() == nil {
		var isConfirmed bool
		if snapshot, isConfirmed, err = c.refreshRegistry(ctx, code); err != nil || isConfirmed || isSufficient(snapshot.state) {
			return snapshot, err
		}
	}
	if errors.Is(ctx.Err(), context.Canceled) {
		return nil, getContextError(ctx)
	}
	return nil, entry.Errorf(entry.CodeNoQuorum, "no majority of registry %s confirmed that position %d is its latest; check it with 'chainlog status'",
		snapshot.state.GetName(), snapshot.log.Head.Size)
}

// refreshRegistry returns the copy that a majority confirms, or else the longest that a reachable node has.
func (c *cluster) refreshRegistry(ctx context.Context, code string) (_ *registrySnapshot, isConfirmed bool, _ error) {
	if _, err := c.getRegistry(ctx, code, 0); err != nil {
		return nil, false, err
	}
	country := c.countries[code]
	// The replicas that the copy lists may all have been replaced.
	defer time.AfterFunc(retry.HedgeDelay, func() { country.checkAllSources(ctx, country.listSources(), nil) }).Stop()
	headCtx, cancel := context.WithTimeout(ctx, min(2*confirmTimeout, c.timeout))
	defer cancel()
	head, isConfirmed, err := c.root.GetHead(headCtx, country.name, 0)
	if err == nil {
		_, err = c.getRegistry(ctx, code, head.Size)
	}
	if err == nil {
		err = country.reconcileWithHead(headCtx, head)
	}
	// Unreachable replicas of the registry must not block the other shards.
	if err != nil && !retry.IsRetriable(entry.GetCode(err)) {
		return nil, false, err
	}
	return country.current.Load(), isConfirmed && err == nil, nil
}

// headRequest is a call of fetchHead that overlaps the first fetch of the registry.
type headRequest struct {
	// done is closed once head and err are set.
	done chan struct{}
	head proof.Head
	err  error
}

// requestHeads returns a running headRequest for the address of each of sources.
func (c *country) requestHeads(sources []node) map[string]*headRequest {
	requests, root := map[string]*headRequest{}, c.cluster.root
	for _, source := range sources {
		request := &headRequest{done: make(chan struct{})}
		requests[source.Address] = request
		go func() {
			defer close(request.done)
			ctx, cancel := context.WithTimeout(root.ctx, registryCatchUpTimeout)
			defer cancel()
			endpoint := newEndpoint(root.certificate, source)
			defer endpoint.HTTPClient.CloseIdleConnections()
			request.head, request.err = c.fetchHead(ctx, endpoint)
		}()
	}
	return requests
}

// waitForSuccess is false for a nil request.
func (r *headRequest) waitForSuccess() bool {
	if r != nil {
		<-r.done
	}
	return r != nil && r.err == nil
}

// checkAllSources applies the entries that any of sources has. If ctx ends first, it continues in the background.
func (c *country) checkAllSources(ctx context.Context, sources []node, requests map[string]*headRequest) {
	root := c.cluster.root
	checkCtx, cancel := context.WithCancel(root.ctx)
	go func() {
		defer cancel()
		var group sync.WaitGroup
		for _, source := range sources {
			group.Go(func() {
				endpoint := newEndpoint(root.certificate, source)
				defer endpoint.HTTPClient.CloseIdleConnections()
				// A source that fails adds nothing to the copy.
				if request := requests[source.Address]; request.waitForSuccess() {
					_ = c.advanceToHead(checkCtx, endpoint, request.head)
				} else {
					_ = c.checkSource(checkCtx, endpoint)
				}
			})
		}
		group.Wait()
	}()
	select {
	case <-checkCtx.Done():
	case <-ctx.Done():
	}
}
