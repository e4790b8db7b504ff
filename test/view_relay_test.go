package test

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/klauspost/compress/s2"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport/transporttest"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/view"
)

// newReader returns the client of a new key with the read permission.
func (c viewCluster) newReader() *client.Client {
	c.t.Helper()
	config, err := client.LoadConfig(c.ConfigPath)
	testutil.RequireNoError(c.t, err)
	options, err := client.LoadOptions(config)
	testutil.RequireNoError(c.t, err)
	options.Signer = entry.GenerateSigner()
	c.MustRun("", "grant", "nl/rtm", "--public-key", options.Signer.GetPublicKey().String(), "--subject", "reader", "--allow", "read")
	reader, err := client.New(options)
	testutil.RequireNoError(c.t, err)
	c.t.Cleanup(func() { reader.Close() })
	return reader
}

// openView opens a custody view in the test's process.
func (c viewCluster) openView(reader *client.Client, options view.Options) *view.View {
	c.t.Helper()
	options.Logger = slog.New(slog.DiscardHandler)
	opened, err := view.Open(harness.NewContext(c.t), reader, custody.NewDefinition(), []entry.ShardName{"nl/rtm"}, options)
	testutil.RequireNoError(c.t, err)
	c.t.Cleanup(func() { _ = opened.Close() })
	return opened
}

// requireRestored is requireCurrent for views that must have started from checkpoint.
func (c viewCluster) requireRestored(checkpoint uint64, views ...*view.View) {
	c.t.Helper()
	c.requireCurrent(views...)
	for index, opened := range views {
		if restoredFrom := opened.GetStatus()[0].RestoredFrom; restoredFrom != checkpoint {
			c.t.Fatalf("view %d started from checkpoint %d, expected %d", index, restoredFrom, checkpoint)
		}
	}
}

// requireCurrent fails the test unless each view has the attesters' state at the head.
func (c viewCluster) requireCurrent(views ...*view.View) {
	c.t.Helper()
	ctx := harness.NewContext(c.t)
	head, err := c.Client.GetConfirmedHead(ctx, "nl/rtm", 0)
	testutil.RequireNoError(c.t, err)
	expected := c.getDigest(c.Views[0]).StateDigest
	for index, opened := range views {
		digest, err := opened.ComputeDigest(ctx, "nl/rtm", head.Size)
		testutil.RequireNoError(c.t, err)
		if digest.StateDigest.String() != expected {
			c.t.Fatalf("view %d has digest %s, expected %s", index, digest.StateDigest, expected)
		}
	}
}

// listSnapshotServices returns each replica's snapshot API, as caller sees it.
func (c viewCluster) listSnapshotServices(caller *client.Client) (services []apiconnect.SnapshotServiceClient) {
	endpoints, err := caller.ListEndpoints(harness.NewContext(c.t), "nl/rtm")
	testutil.RequireNoError(c.t, err)
	for _, endpoint := range endpoints {
		services = append(services, transport.NewSnapshotClient(endpoint.HTTPClient, endpoint.URL))
	}
	return services
}

// offerRelay gives the relay at address, whose key is owner's, the same index in every replica's chunk tree.
func (c viewCluster) offerRelay(owner *client.Client, address string, manifestHash entry.Hash) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	testutil.RequireNoError(c.t, err)
	for _, service := range c.listSnapshotServices(owner) {
		_, err := service.AssignChunkSource(harness.NewContext(c.t), connect.NewRequest(&api.AssignChunkSourceRequest{
			Shard: "nl/rtm", ManifestHash: manifestHash[:], RelayOffer: &api.RelayOffer{Port: uint32(resolved.Port)},
		}))
		testutil.RequireNoError(c.t, err)
	}
}

// findFirstChunk returns the request for a snapshot's first chunk, and the chunk.
func (c viewCluster) findFirstChunk(manifestHash entry.Hash) (*api.GetChunkRequest, []byte) {
	request := &api.GetChunkRequest{Shard: "nl/rtm", ManifestHash: manifestHash[:]}
	var chunk []byte
	harness.WaitUntil(c.t, "the first replica has the snapshot", func() bool {
		service := c.listSnapshotServices(c.Client)[0]
		encoded, err := service.GetManifest(c.t.Context(), connect.NewRequest(&api.GetManifestRequest{Shard: request.Shard, ManifestHash: request.ManifestHash}))
		if err != nil {
			return false
		}
		manifest, err := snapshot.DecodeManifest(encoded.Msg.Manifest)
		testutil.RequireNoError(c.t, err)
		request.ChunkHash = manifest.Chunks[0].Hash[:]
		response, err := service.GetChunk(c.t.Context(), connect.NewRequest(request))
		if err == nil {
			chunk = response.Msg.Chunk
		}
		return err == nil
	})
	return request, chunk
}

func TestViewRelaysChunksAndPagesOnlyToReadersAndOnlyUntilErasure(t *testing.T) {
	c := startViewCluster(t)
	c.MustRun(harness.FormatEvents("key", 300), "append", "nl/rtm")
	c.appendEvent("marker-key", "loaded", `{}`)
	created := c.createSnapshot()
	request, chunk := c.findFirstChunk(created.ManifestHash)
	owner, reader, listener := c.newReader(), c.newReader(), transporttest.Listen(t)
	target := transport.Target{Address: listener.Addr().String(), PublicKey: owner.GetSigner().GetPublicKey()}
	c.offerRelay(owner, target.Address, created.ManifestHash)
	upstream := c.openView(owner, view.Options{Listener: listener, CacheDirectory: t.TempDir()})
	c.requireRestored(created.Checkpoint, upstream)

	downstream := c.openView(reader, view.Options{Relays: []string{target.Address}})
	c.requireRestored(created.Checkpoint, downstream)
	if relayedBytes, chunkBytes := upstream.GetRelayedBytes(), len(s2.Encode(nil, chunk)); relayedBytes < uint64(chunkBytes) {
		t.Errorf("the upstream view relayed %d bytes, expected the %d of the compressed chunk", relayedBytes, chunkBytes)
	}
	// The relay keeps pages for seconds, so on a slow machine the first ones come from a replica.
	harness.WaitUntil(t, "the upstream view relays a page", func() bool {
		const payloadBytes = 100_000
		relayedBytes := upstream.GetRelayedBytes()
		c.appendEvent("large", "loaded", `"`+harness.GenerateRandomText(payloadBytes)+`"`)
		c.requireRestored(created.Checkpoint, upstream, downstream)
		return upstream.GetRelayedBytes() > relayedBytes+payloadBytes/2
	})

	fetchChunk := func(signer *entry.Signer) ([]byte, error) {
		service := transport.NewSnapshotClient(transporttest.NewHTTPClient(t, signer, target), target.GetURL())
		response, err := service.GetChunk(harness.NewContext(t), connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		return response.Msg.Chunk, nil
	}
	if _, err := fetchChunk(entry.GenerateSigner()); entry.GetCode(err) != entry.CodePermissionDenied {
		t.Errorf("a key without a grant got error %v, expected %s", err, entry.CodePermissionDenied)
	}
	if relayed, err := fetchChunk(reader.GetSigner()); !bytes.Contains(relayed, []byte("marker-key")) {
		t.Fatalf("before the erasure, the relayed chunk lacks the marker; the error is %v", err)
	}
	c.MustRun("", "erase", "nl/rtm", "--key", "marker-key")
	c.MustRun("", "compact", "nl/rtm")
	c.requireRestored(created.Checkpoint, upstream, downstream)
	if relayed, err := fetchChunk(reader.GetSigner()); err != nil || bytes.Contains(relayed, []byte("marker-key")) {
		t.Errorf("after the erasure, the relay sent the marker or failed; the error is %v", err)
	}

	testutil.RequireNoError(c.t, upstream.Close())
	c.appendEvent("after", "loaded", `{}`)
	c.requireRestored(created.Checkpoint, downstream, c.openView(c.newReader(), view.Options{}))
}

// falseChunkRelay answers every request for a chunk with its present bytes.
type falseChunkRelay struct {
	apiconnect.UnimplementedSnapshotServiceHandler
	chunk atomic.Pointer[[]byte]
}

func (r *falseChunkRelay) GetChunk(context.Context, *connect.Request[api.GetChunkRequest]) (*connect.Response[api.GetChunkResponse], error) {
	return connect.NewResponse(&api.GetChunkResponse{Chunk: *r.chunk.Load()}), nil
}

func TestViewRestoresFromReplicasWhenItsRelaySendsFalseChunks(t *testing.T) {
	c := startViewCluster(t)
	c.appendEvent("box", "loaded", `{"holder":"carrier"}`)
	created := c.createSnapshot()
	_, honest := c.findFirstChunk(created.ManifestHash)
	c.appendEvent("other", "loaded", `{}`)
	otherTombstone := harness.DecodeLine[harness.ResultLine](t, c.MustRun("", "erase", "nl/rtm", "--key", "other")).Position
	withholdRow := func(citedPosition uint64) []byte {
		chunk, err := snapshot.DecodeChunk(honest)
		testutil.RequireNoError(c.t, err)
		chunk.Rows[0].ErasedBy = citedPosition
		return chunk.Encode()
	}
	owner, reader, falseRelay := c.newReader(), c.newReader(), &falseChunkRelay{}
	_, handler := apiconnect.NewSnapshotServiceHandler(falseRelay, transport.HandlerOptions)
	address := transporttest.StartServer(t, owner.GetSigner(), handler, nil).Address
	for name, chunk := range map[string][]byte{
		"altered row":                         bytes.Replace(honest, []byte("carrier"), []byte("CARRIER"), 1),
		"truncated chunk":                     honest[:len(honest)-1],
		"empty response":                      nil,
		"stub citing another key's tombstone": withholdRow(otherTombstone),
		"stub beyond the head":                withholdRow(1 << 60),
	} {
		falseRelay.chunk.Store(&chunk)
		c.offerRelay(owner, address, created.ManifestHash)
		var alarmCount atomic.Int64
		c.requireRestored(created.Checkpoint, c.openView(reader, view.Options{OnAlarm: func(entry.ShardName, *entry.Error) { alarmCount.Add(1) }}))
		if alarmCount.Load() == 0 {
			t.Errorf("%s: the view raised no alarm", name)
		}
	}
}

func TestPublicRegistryGivesNoAccessToTheChunkTreeOfAShard(t *testing.T) {
	t.Parallel()
	c := viewCluster{harness.StartCluster(t, devcluster.Options{}), t}
	manifestHash := entry.Hash{1}
	c.offerRelay(c.Client, "127.0.0.1:1", manifestHash)
	outsider := c.newReader()
	c.MustRun("", "revoke", "nl/rtm", "--public-key", outsider.GetSigner().GetPublicKey().String())
	for _, service := range c.listSnapshotServices(outsider) {
		response, err := service.AssignChunkSource(harness.NewContext(t), connect.NewRequest(&api.AssignChunkSourceRequest{
			Shard: "nl/_registry", ManifestHash: manifestHash[:], RelayOffer: &api.RelayOffer{Port: 2},
		}))
		if entry.GetCode(err) != entry.CodeInvalidArgument {
			t.Errorf("got %v and error %v, expected %s", response, err, entry.CodeInvalidArgument)
		}
	}
}
