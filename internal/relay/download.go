package relay

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

// relayChunkTimeout bounds a relay's answer, which may wait for the relays above it.
const relayChunkTimeout = 10 * time.Second

// Download fetches the chunks of one manifest: from the relays that a replica
// assigns, and from the replicas once those have failed. It is safe for concurrent use.
type Download struct {
	client       *client.Client
	shard        entry.ShardName
	manifestHash entry.Hash
	// relayed is nil unless the caller relays the shard.
	relayed *Shard
	flights singleflight.Group

	mutex      sync.Mutex
	isAssigned bool
	// sources are the assigned relays that have not failed, nearest first.
	sources []*chunkSource
}

type chunkSource struct {
	service apiconnect.SnapshotServiceClient
}

// NewDownload returns the download of a manifest. If relayed is not nil, the
// caller joins the distribution tree, and shares each fetch with its subscribers.
func NewDownload(logClient *client.Client, shard entry.ShardName, manifestHash entry.Hash, relayed *Shard) *Download {
	download := &Download{client: logClient, shard: shard, manifestHash: manifestHash, relayed: relayed}
	if relayed == nil {
		return download
	}
	relayed.mutex.Lock()
	defer relayed.mutex.Unlock()
	if relayed.download == nil || relayed.download.manifestHash != manifestHash {
		relayed.download = download
	}
	return relayed.download
}

// FetchChunk returns the first copy of a chunk that check accepts. Calls of one check never overlap.
func (d *Download) FetchChunk(ctx context.Context, hash entry.Hash, check func(chunk []byte) error) ([]byte, error) {
	if d.relayed != nil {
		if chunk := d.relayed.chunks.getChunk(hash); chunk != nil && check(chunk) == nil {
			return chunk, nil
		}
	}
	isOwnFlight := false
	shared, err, _ := d.flights.Do(string(hash[:]), func() (any, error) {
		isOwnFlight = true
		return d.fetchAndKeep(ctx, hash, check)
	})
	chunk := shared.([]byte)
	if isOwnFlight || (err == nil && check(chunk) == nil) {
		return chunk, err
	}
	// The other caller was cancelled, or its check was weaker.
	return d.fetchAndKeep(ctx, hash, check)
}

func (d *Download) fetchAndKeep(ctx context.Context, hash entry.Hash, check func(chunk []byte) error) ([]byte, error) {
	chunk, err := d.fetchFromSources(ctx, hash, check)
	if err == nil && d.relayed != nil {
		d.relayed.chunks.addChunk(hash, chunk)
	}
	return chunk, err
}

func (d *Download) fetchFromSources(ctx context.Context, hash entry.Hash, check func(chunk []byte) error) ([]byte, error) {
	// accepted keeps a slower replica's copy from reaching check after one has passed.
	var checkMutex sync.Mutex
	var accepted []byte
	fetch := func(ctx context.Context, service apiconnect.SnapshotServiceClient) ([]byte, error) {
		response, err := service.GetChunk(ctx, connect.NewRequest(&api.GetChunkRequest{Shard: string(d.shard), ManifestHash: d.manifestHash[:], ChunkHash: hash[:]}))
		if err != nil {
			return nil, excludeSourceIfMissing(err)
		}
		checkMutex.Lock()
		defer checkMutex.Unlock()
		if accepted == nil && ctx.Err() == nil {
			if err := check(response.Msg.Chunk); err != nil {
				return nil, entry.Errorf(entry.CodeInvalidSnapshot, "chunk %s: %v", hash, err)
			}
			accepted = response.Msg.Chunk
		}
		return accepted, ctx.Err()
	}
	for source := d.getSource(ctx); source != nil; source = d.getSource(ctx) {
		relayContext, cancel := context.WithTimeout(ctx, relayChunkTimeout)
		chunk, err := fetch(relayContext, source.service)
		cancel()
		if err == nil || ctx.Err() != nil {
			return chunk, err
		}
		d.removeSource(source)
	}
	return client.CallReplicas(ctx, d.client, d.shard, func(ctx context.Context, endpoint client.Endpoint) ([]byte, error) {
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

// getSource returns the nearest relay that has not failed, or nil. The first call asks a replica for them.
func (d *Download) getSource(ctx context.Context) *chunkSource {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isAssigned {
		d.isAssigned = true
		for _, relay := range d.requestAssignment(ctx) {
			if len(relay.PublicKey) == len(entry.PublicKey{}) {
				// The connection closes by itself once it is idle.
				target := transport.Target{Address: relay.Address, PublicKey: entry.PublicKey(relay.PublicKey)}
				httpClient := transport.NewHTTPClient(d.client.GetCertificate(), target)
				d.sources = append(d.sources, &chunkSource{transport.NewSnapshotClient(httpClient, target.GetURL())})
			}
		}
	}
	if len(d.sources) == 0 {
		return nil
	}
	return d.sources[0]
}

// requestAssignment returns no relay if the call fails, which leaves the replicas.
func (d *Download) requestAssignment(ctx context.Context) []*api.Relay {
	request := &api.AssignChunkSourceRequest{Shard: string(d.shard), ManifestHash: d.manifestHash[:]}
	if offer := d.relayed.GetOffer(); offer != nil {
		request.RelayOffer = &api.RelayOffer{Port: uint32(offer.Port), Id: offer.ID}
	}
	response, err := client.CallReplicas(ctx, d.client, d.shard, func(ctx context.Context, endpoint client.Endpoint) (*connect.Response[api.AssignChunkSourceResponse], error) {
		return transport.NewSnapshotClient(endpoint.HTTPClient, endpoint.URL).AssignChunkSource(ctx, connect.NewRequest(request))
	})
	if err != nil {
		return nil
	}
	return response.Msg.Relays
}

func (d *Download) removeSource(failed *chunkSource) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.sources = slices.DeleteFunc(d.sources, func(source *chunkSource) bool { return source == failed })
}
