package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// node is a server and how to authenticate it.
type node struct {
	entry.Node
	target transport.Target
}

// Endpoint is an authenticated HTTP connection to a node, for calls to its Connect API.
type Endpoint struct {
	Node       entry.Node
	HTTPClient *http.Client
	URL        string
}

func newEndpoint(certificate *tls.Certificate, server node) Endpoint {
	return Endpoint{Node: server.Node, HTTPClient: transport.NewHTTPClient(certificate, server.target), URL: server.target.GetURL()}
}

func (e Endpoint) newReadService() apiconnect.ReadServiceClient {
	return transport.NewReadClient(e.HTTPClient, e.URL)
}

func (e Endpoint) newAppendService() apiconnect.AppendServiceClient {
	return transport.NewAppendClient(e.HTTPClient, e.URL)
}

// endpointPool holds one connection for each node.
type endpointPool struct {
	certificate *tls.Certificate

	mutex     sync.Mutex
	endpoints map[transport.Target]Endpoint
	// preferredNodes holds the name of the node that last answered for each shard.
	preferredNodes map[entry.ShardName]string
}

func (p *endpointPool) getEndpoint(server node) Endpoint {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	endpoint, found := p.endpoints[server.target]
	if !found {
		if p.endpoints == nil {
			p.endpoints, p.preferredNodes = map[transport.Target]Endpoint{}, map[entry.ShardName]string{}
		}
		endpoint = newEndpoint(p.certificate, server)
		p.endpoints[server.target] = endpoint
	}
	endpoint.Node = server.Node
	return endpoint
}

func (p *endpointPool) setPreferredNode(shard entry.ShardName, name string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.preferredNodes[shard] = name
}

func (p *endpointPool) getPreferredNode(shard entry.ShardName) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.preferredNodes[shard]
}

// sortByPreference moves the node that last answered for shard to the front.
func (p *endpointPool) sortByPreference(shard entry.ShardName, nodes []node) []node {
	moveToFront(nodes, p.getPreferredNode(shard))
	return nodes
}

// moveToFront swaps the node with name, if there is one, with the first.
func moveToFront(nodes []node, name string) {
	if index := slices.IndexFunc(nodes, func(server node) bool { return server.Name == name }); index > 0 {
		nodes[0], nodes[index] = nodes[index], nodes[0]
	}
}

func (p *endpointPool) closeConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, endpoint := range p.endpoints {
		endpoint.HTTPClient.CloseIdleConnections()
	}
}

// GetEndpoint returns the Client's connection to a registered node.
func (c *Client) GetEndpoint(ctx context.Context, country, nodeName string) (Endpoint, error) {
	snapshot, err := c.cluster.getRegistry(ctx, country, 0)
	if err != nil {
		return Endpoint{}, err
	}
	registered, found := snapshot.state.FindNodeByName(nodeName)
	if !found {
		return Endpoint{}, entry.Errorf(entry.CodeNotFound, "country %s has no node %q; 'chainlog status' lists the nodes", country, nodeName)
	}
	return c.endpoints.getEndpoint(snapshot.convertNode(registered)), nil
}

// ListEndpoints returns the Client's connections to a shard's replicas, the preferred one first.
func (c *Client) ListEndpoints(ctx context.Context, shard entry.ShardName) ([]Endpoint, error) {
	route, err := c.cluster.resolveShard(ctx, shard)
	if err != nil {
		return nil, err
	}
	var endpoints []Endpoint
	for _, replica := range c.endpoints.sortByPreference(shard, shuffleNodes(route.listReplicas())) {
		endpoints = append(endpoints, c.endpoints.getEndpoint(replica))
	}
	return endpoints, nil
}

// CallReplicas returns the first successful result of call on a replica of shard. It adds the next
// replica when one fails or is slow, so calls can overlap, and it retries transient errors. An
// error with an integrity code or entry.CodeRangeUnavailable excludes that replica; any other
// permanent error is returned once a majority has given one.
func CallReplicas[T any](ctx context.Context, c *Client, shard entry.ShardName, call func(context.Context, Endpoint) (T, error)) (result T, _ error) {
	ctx, cancel := c.withResponseTimeout(ctx)
	defer cancel()
	for {
		route, err := c.cluster.resolveShard(ctx, shard)
		if err != nil {
			return result, err
		}
		err = collectAnswers(ctx, c, shard, shuffleNodes(route.listReplicas()), 1, call, func(_ string, value T) bool {
			result = value
			return true
		}, route.registrySnapshot)
		if !errors.Is(err, errRegistryChanged) {
			return result, err
		}
	}
}

// withResponseTimeout is withTimeout, except that the default timeout spares a response that is still arriving.
func (c *Client) withResponseTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return c.withTimeout(ctx)
	}
	ctx, cancel := transport.WithResponseTimeout(ctx, c.cluster.timeout)
	stop := context.AfterFunc(c.ctx, func() { cancel(context.Cause(c.ctx)) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

func callNodes[T any](ctx context.Context, c *Client, shard entry.ShardName, nodes []node, call func(context.Context, Endpoint) (T, error)) (result T, err error) {
	err = collectAnswers(ctx, c, shard, nodes, 1, call, func(_ string, value T) bool {
		result = value
		return true
	}, nil)
	return result, err
}

var errRegistryChanged = errors.New("the registry lists other replicas")

// collectAnswers starts call on initialCount nodes, and on one more after each failure or retry.HedgeDelay.
// It passes each node's successful result to accept, until that returns true.
// If nodes are the replicas in listedBy, a failure after they have changed gives errRegistryChanged.
func collectAnswers[T any](ctx context.Context, c *Client, shard entry.ShardName, nodes []node, initialCount int,
	call func(context.Context, Endpoint) (T, error), accept func(nodeName string, value T) (isDone bool), listedBy *registrySnapshot,
) error {
	// The calls may outlast this function, and the caller may then reorder its slice.
	nodes = slices.Clone(c.endpoints.sortByPreference(shard, nodes))
	callUntilFinal := func(ctx context.Context, index int, send func(T, error)) {
		endpoint := c.endpoints.getEndpoint(nodes[index])
		for delays := (retry.Backoff{}); ; {
			value, err := call(ctx, endpoint)
			if send(value, err); err == nil {
				return
			}
			if failure := retry.ConvertError(err); !retry.IsRetriable(failure.Code) || !wait.Sleep(ctx, delays.GetNextDelay(failure)) {
				return
			}
		}
	}
	var failure *entry.Error
	refusalCount := 0
	for answer := range retry.Hedge(ctx, len(nodes), initialCount, callUntilFinal) {
		nodeName := nodes[answer.ServerIndex].Name
		if answer.Err == nil {
			if accept(nodeName, answer.Value) {
				c.endpoints.setPreferredNode(shard, nodeName)
				return nil
			}
			continue
		}
		latest := retry.ConvertError(answer.Err)
		if latest.Code == entry.CodeCanceled && ctx.Err() != nil {
			break
		}
		if listedBy != nil && !slices.Equal(listedBy.state.ListReplicaNodes(shard), c.cluster.countries[shard.GetCountry()].current.Load().state.ListReplicaNodes(shard)) {
			return errRegistryChanged
		}
		if listedBy != nil && latest.Code == entry.CodeUnknownShard {
			// That code is final only from the registry, which lists this shard.
			latest = entry.Errorf(entry.CodeUnavailable, "node %s: %s", nodeName, latest.Message)
		}
		failure = retry.SelectFailure(failure, latest)
		if latest.Code.IsIntegrityFailure() {
			c.cluster.logger.Warn("a node's answer does not verify", "shard", shard, "node", nodeName, "error", latest)
		} else if !retry.IsRetriable(latest.Code) && latest.Code != entry.CodeRangeUnavailable {
			if refusalCount++; refusalCount > len(nodes)/2 {
				return failure
			}
		}
	}
	if ctx.Err() != nil {
		return explainContextError(ctx, shard, failure)
	}
	return failure
}

// explainContextError returns the error of a call whose ctx ended after failure, which may be nil.
func explainContextError(ctx context.Context, shard entry.ShardName, failure *entry.Error) *entry.Error {
	cause := getContextError(ctx)
	switch {
	case cause.Code != entry.CodeTimeout:
		return cause
	case failure != nil && retry.RankFailure(failure) > 0:
		return failure
	}
	return newTimeoutError(shard)
}

func newTimeoutError(shard entry.ShardName) *entry.Error {
	return entry.Errorf(entry.CodeTimeout, "shard %s did not answer before the deadline; check it with 'chainlog status'", shard)
}
