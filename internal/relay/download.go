package relay

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

const (
	// relayChunkTimeout bounds a relay's answer, which may wait for the relays above it.
	relayChunkTimeout = 10 * time.Second
	// chosenReplicaTimeout bounds the answer of the one replica that is asked before all are.
	chosenReplicaTimeout = 2 * time.Second
	// maxExcessRequests is how many more open requests a stripe's source may have than another's.
	maxExcessRequests = 2
	// maxSharedDownloads covers a snapshot's states and two payload parts, which subscribers may fetch at the same time.
	maxSharedDownloads = 3
)

// Download fetches the chunks of one manifest: from the relays that a replica
// assigns, and from the replicas once those have failed. It is safe for concurrent use.
type Download struct {
	client       *client.Client
	shard        entry.ShardName
	manifestHash entry.Hash
	// relayed is nil unless the caller relays the shard.
	relayed *RelayedShard
	flights singleflight.Group

	mutex      sync.Mutex
	isAssigned bool
	// treeIndex is that of api.GetChunkRequest.
	treeIndex uint32
	// stripes holds each stripe's sources: its relays, nearest first, and one replica. It is constant once isAssigned is set.
	stripes [][]*chunkSource
}

// NewDownload returns the download of a manifest. If relayed is not nil, the
// caller joins the distribution tree, and shares each fetch with its subscribers.
func NewDownload(logClient *client.Client, shard entry.ShardName, manifestHash entry.Hash, relayed *RelayedShard) *Download {
	download := &Download{client: logClient, shard: shard, manifestHash: manifestHash, relayed: relayed}
	if relayed == nil {
		return download
	}
	relayed.mutex.Lock()
	defer relayed.mutex.Unlock()
	if index := slices.IndexFunc(relayed.downloads, func(other *Download) bool { return other.manifestHash == manifestHash }); index >= 0 {
		return relayed.downloads[index]
	}
	relayed.downloads = append(relayed.downloads[max(0, len(relayed.downloads)+1-maxSharedDownloads):], download)
	return download
}

// FetchChunk returns the first copy of a chunk that check accepts. Calls of one check never overlap.
func (d *Download) FetchChunk(ctx context.Context, hash entry.Hash, check func(chunk []byte) error) ([]byte, error) {
	chunk, err := d.fetchShared(ctx, hash, check)
	return chunk.data, err
}

func (d *Download) fetchShared(ctx context.Context, hash entry.Hash, check func(chunk []byte) error) (fetchedChunk, error) {
	if d.relayed != nil {
		if response := d.relayed.chunks.getChunk(hash); response != nil {
			if chunk, err := checkResponse(response, check); err == nil {
				return chunk, nil
			}
		}
	}
	isOwnFlight := false
	shared, err, _ := d.flights.Do(string(hash[:]), func() (any, error) {
		isOwnFlight = true
		return d.fetchAndKeep(ctx, hash, check)
	})
	chunk := shared.(fetchedChunk)
	if isOwnFlight || (err == nil && check(chunk.data) == nil) {
		return chunk, err
	}
	// The other caller was cancelled, or its check was weaker.
	return d.fetchAndKeep(ctx, hash, check)
}

func (d *Download) fetchAndKeep(ctx context.Context, hash entry.Hash, check func(chunk []byte) error) (fetchedChunk, error) {
	if d.relayed == nil {
		return d.fetchFromSources(ctx, hash, check)
	}
	clearCount := d.relayed.chunks.getClearCount()
	chunk, err := d.fetchFromSources(ctx, hash, check)
	if err == nil {
		d.relayed.chunks.addChunk(hash, chunk.response, clearCount)
	}
	return chunk, err
}

func (d *Download) fetchFromSources(ctx context.Context, hash entry.Hash, check func(chunk []byte) error) (fetchedChunk, error) {
	treeIndex := d.assignSources(ctx)
	// accepted keeps a slower replica's copy from reaching check after one has passed.
	var checkMutex sync.Mutex
	var accepted fetchedChunk
	fetch := func(ctx context.Context, service apiconnect.SnapshotServiceClient) (fetchedChunk, error) {
		response, err := service.GetChunk(ctx, connect.NewRequest(&api.GetChunkRequest{Shard: string(d.shard), ManifestHash: d.manifestHash[:], ChunkHash: hash[:], AcceptsCompressed: true, TreeIndex: treeIndex}))
		if err != nil {
			return fetchedChunk{}, excludeSourceIfMissing(err)
		}
		checkMutex.Lock()
		defer checkMutex.Unlock()
		if accepted.response == nil && ctx.Err() == nil {
			if accepted, err = checkResponse(response.Msg, check); err != nil {
				return fetchedChunk{}, entry.Errorf(entry.CodeInvalidSnapshot, "chunk %s: %v", hash, err)
			}
		}
		// The time that check takes does not count against the source.
		if accepted.response != nil {
			return accepted, nil
		}
		return accepted, ctx.Err()
	}
	for source := d.acquireSource(ctx, hash); source != nil; source = d.acquireSource(ctx, hash) {
		sourceContext, cancel := context.WithTimeout(ctx, source.timeout)
		go d.watchRequest(sourceContext, source, cancel)
		chunk, err := fetch(sourceContext, source.service)
		cancel()
		source.requestCount.Add(-1)
		if err == nil || ctx.Err() != nil {
			return chunk, err
		}
		source.markFailed()
	}
	return client.CallReplicas(ctx, d.client, d.shard, func(ctx context.Context, endpoint client.Endpoint) (fetchedChunk, error) {
		return fetch(ctx, transport.NewSnapshotClient(endpoint.HTTPClient, endpoint.URL))
	})
}

// excludeSourceIfMissing makes CallReplicas try every replica, since one copy is enough.
func excludeSourceIfMissing(err error) error {
	if coded := entry.AsError(err); coded.Code == entry.CodeNotFound {
		return &entry.Error{Code: entry.CodeInvalidSnapshot, Message: coded.Message}
	}
	return err
}

// assignSources returns d.treeIndex. The first call asks a replica for the sources.
func (d *Download) assignSources(ctx context.Context) uint32 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isAssigned {
		d.isAssigned = true
		d.stripes, d.treeIndex = d.listSources(ctx)
	}
	return d.treeIndex
}

// acquireSource counts a request to the nearest source of a chunk that has not failed, or returns nil.
//
// Each source gets every chunk for itself, so one stripe's can take over from another's. Otherwise one
// slow link would set the pace of all views below it.
func (d *Download) acquireSource(ctx context.Context, hash entry.Hash) *chunkSource {
	d.assignSources(ctx)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.stripes) == 0 {
		return nil
	}
	chosen := d.findStripeSource(int(hash[0]) % len(d.stripes))
	if chosen == nil {
		return nil
	}
	limit := chosen.requestCount.Load() - maxExcessRequests
	for index := range d.stripes {
		if other := d.findStripeSource(index); other != nil && other.requestCount.Load() < limit {
			chosen, limit = other, other.requestCount.Load()
		}
	}
	chosen.requestCount.Add(1)
	return chosen
}

// findStripeSource returns the stripe's nearest source that has not failed, or nil. If all its relays
// have failed, another stripe's relay precedes its replica. Every relay joined before the caller, so that forms no cycle.
func (d *Download) findStripeSource(stripeIndex int) *chunkSource {
	own := findWorkingSource(d.stripes[stripeIndex])
	if own.isRelay() || !d.stripes[stripeIndex][0].isRelay() {
		return own
	}
	for offset := range d.stripes {
		if other := findWorkingSource(d.stripes[(stripeIndex+offset)%len(d.stripes)]); other.isRelay() {
			return other
		}
	}
	return own
}

// watchRequest calls cancel once source has failed. While the request is late, it pings all relays at once, so
// that the fallbacks which are unreachable too cost no further timeout. It returns when ctx ends.
func (d *Download) watchRequest(ctx context.Context, source *chunkSource, cancel context.CancelFunc) {
	for ctx.Err() == nil {
		waitContext, endWait := context.WithTimeout(ctx, pingInterval)
		hasFailed := source.failed.WaitUntil(waitContext, source.hasFailed.Load)
		if endWait(); hasFailed {
			cancel()
		} else if ctx.Err() == nil {
			for _, listed := range slices.Concat(d.stripes...) {
				listed.startPingIfDue()
			}
		}
	}
}

// createRelaySources returns one source for each relay, however many stripes list it.
func (d *Download) createRelaySources(assigned []*api.ChunkStripe) [][]*chunkSource {
	stripes, sources := make([][]*chunkSource, cmp.Or(len(assigned), chunkStripeCount)), map[transport.Target]*chunkSource{}
	for index, stripe := range assigned {
		for _, relay := range stripe.GetRelays() {
			if len(relay.PublicKey) != len(entry.PublicKey{}) {
				continue
			}
			target := transport.Target{Address: relay.Address, PublicKey: entry.PublicKey(relay.PublicKey)}
			if sources[target] == nil {
				sources[target] = newRelaySource(d.client.GetCertificate(), target)
			}
			stripes[index] = append(stripes[index], sources[target])
		}
	}
	return stripes
}

// listSources asks the replicas in an order that the manifest sets, so that all views join the same
// trees. It returns nothing if none answers, which leaves client.CallReplicas.
func (d *Download) listSources(ctx context.Context) (_ [][]*chunkSource, treeIndex uint32) {
	request := &api.AssignChunkSourceRequest{Shard: string(d.shard), ManifestHash: d.manifestHash[:]}
	if d.relayed != nil {
		request.RelayOffer, _ = d.relayed.GetOffer()
	}
	for replicas := d.listReplicas(ctx); len(replicas) != 0; replicas = replicas[1:] {
		callContext, cancel := context.WithTimeout(ctx, chosenReplicaTimeout)
		response, err := replicas[0].service.AssignChunkSource(callContext, connect.NewRequest(request))
		if cancel(); err != nil {
			treeIndex++
			continue
		}
		stripes := d.createRelaySources(response.Msg.GetStripes())
		for index := range stripes {
			stripes[index] = append(stripes[index], replicas[index%len(replicas)])
		}
		return stripes, treeIndex
	}
	return nil, treeIndex
}

func (d *Download) listReplicas(ctx context.Context) (replicas []*chunkSource) {
	endpoints, _ := d.client.ListEndpoints(ctx, d.shard) // client.CallReplicas reports the error.
	for _, endpoint := range orderEndpoints(endpoints, d.manifestHash) {
		replicas = append(replicas, &chunkSource{service: transport.NewSnapshotClient(endpoint.HTTPClient, endpoint.URL), timeout: chosenReplicaTimeout})
	}
	return replicas
}

// orderEndpoints returns an order that depends only on manifestHash. Views that took their
// parents from different replicas' trees could wait for each other.
func orderEndpoints(endpoints []client.Endpoint, manifestHash entry.Hash) []client.Endpoint {
	slices.SortFunc(endpoints, func(a, b client.Endpoint) int { return cmp.Compare(a.Node.Name, b.Node.Name) })
	first := int(manifestHash[0]) % max(len(endpoints), 1)
	return slices.Concat(endpoints[first:], endpoints[:first])
}
