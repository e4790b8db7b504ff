package viewservice

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// authorizationLifetime bounds how long a Client starts calls to a view whose key has lost its grant.
const authorizationLifetime = 10 * time.Second

// connectionKey has an address, and the shards that the key of each server at that address must be able to read.
// Calls that wait have their own connection, which a load balancer can give to another view.
type connectionKey struct {
	address, shards string
	onlyIfCurrent   bool
}

func newConnectionKey(address string, query Query) connectionKey {
	key := connectionKey{address, string(query.Shard), query.onlyIfCurrent}
	for _, shard := range query.otherShards {
		key.shards += " " + string(shard)
	}
	return key
}

// viewConnection leads only to views that may read the shards of its connectionKey.
// It expires unless a current view answers through it, so a load balancer then chooses again.
type viewConnection struct {
	httpClient *http.Client
	service    apiconnect.ViewServiceClient
	authorize  func(transport.Peer) error

	mutex sync.Mutex // guards the fields below
	// peer is the view of the latest of dialCount dials. A replica has confirmed each connected view at or after authorizedAt.
	peer         transport.Peer
	dialCount    int
	authorizedAt time.Time
	// isRenewing stays set after a failed renewal.
	isRenewing bool
}

func (c *Client) getConnection(address string, query Query) *viewConnection {
	key := newConnectionKey(address, query)
	stored, found := c.connections.Load(key)
	if found && stored.(*viewConnection).isAuthorized() {
		return stored.(*viewConnection)
	}
	c.connections.CompareAndDelete(key, stored)
	stored, _ = c.connections.LoadOrStore(key, c.newConnection(address, append([]entry.ShardName{query.Shard}, query.otherShards...)))
	return stored.(*viewConnection)
}

// isSilent reports whether the connection with key has received nothing for silenceTimeout.
func (c *Client) isSilent(key connectionKey) bool {
	stored, found := c.connections.Load(key)
	return !found || !transport.HasReceivedSince(stored.(*viewConnection).httpClient, time.Now().Add(-silenceTimeout))
}

func (c *Client) newConnection(address string, shards []entry.ShardName) *viewConnection {
	connection := &viewConnection{authorizedAt: time.Now(), authorize: func(view transport.Peer) error {
		return cmp.Or(client.MapShards(shards, func(shard entry.ShardName) error { return authorizeView(c.Log, view, shard) })...)
	}}
	connection.httpClient = transport.NewAuthorizingClient(c.Log.GetCertificate(), address, connection.authorizeDial)
	connection.service = newServiceClient(connection.httpClient, transport.Target{Address: address}.GetURL(), c.maxRowsBytes)
	return connection
}

func (c *viewConnection) authorizeDial(view transport.Peer) error {
	c.mutex.Lock()
	c.peer, c.dialCount = view, c.dialCount+1
	c.mutex.Unlock()
	return c.authorize(view)
}

func (c *viewConnection) isAuthorized() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.authorizedAt) < authorizationLifetime
}

// renewAuthorization checks the peer again in the background, once half of authorizationLifetime has passed.
// A connection that has been dialed again may lead to several views, and expires instead.
func (c *viewConnection) renewAuthorization() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isRenewing || c.dialCount != 1 || time.Since(c.authorizedAt) < authorizationLifetime/2 {
		return
	}
	c.isRenewing = true
	go func(view transport.Peer, startTime time.Time) {
		if c.authorize(view) == nil {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.authorizedAt, c.isRenewing = startTime, false
		}
	}(c.peer, time.Now())
}

// authorizeView fails unless a replica confirms that the TLS key of view may read the shard.
func authorizeView(logClient *client.Client, view transport.Peer, shard entry.ShardName) error {
	request := &api.CheckReadPermissionRequest{Shard: string(shard), PublicKey: view.PublicKey[:], Address: view.Address.String()}
	// A dial serves every waiting request, so only the client's timeout ends it.
	_, err := client.CallReplicas(context.Background(), logClient, shard, func(ctx context.Context, endpoint client.Endpoint) (any, error) {
		return transport.NewReadClient(endpoint.HTTPClient, endpoint.URL).CheckReadPermission(ctx, connect.NewRequest(request))
	})
	if err != nil {
		refusal := entry.AsError(err)
		return entry.Errorf(refusal.Code, "check the key of the view: %s", refusal.Message)
	}
	return nil
}
