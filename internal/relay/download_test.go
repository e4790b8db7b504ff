package relay

import (
	"bytes"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestOtherParentsTakeOverFromASlowOneAndFallbacksDoNot(t *testing.T) {
	slow, fast, fallback := &chunkSource{}, &chunkSource{}, &chunkSource{}
	download := &Download{isAssigned: true, stripes: [][]*chunkSource{{slow, fallback}, {fast, fallback}}}
	counts := map[*chunkSource]int{}
	for index := range byte(100) {
		source := download.acquireSource(t.Context(), entry.Hash{index})
		if counts[source]++; source == fast {
			source.requestCount.Add(-1)
		}
	}
	if counts[slow] != maxExcessRequests+1 || counts[fallback] != 0 {
		t.Errorf("the slow parent got %d requests and the fallback %d, expected %d and 0", counts[slow], counts[fallback], maxExcessRequests+1)
	}
}

func TestCompressedChunkReachesEitherCallerAndBadOnesAreRefused(t *testing.T) {
	chunk := bytes.Repeat([]byte("row"), 1000)
	compressed := NewChunkResponse(&api.GetChunkRequest{AcceptsCompressed: true}, chunk)
	for _, acceptsCompressed := range []bool{false, true} {
		response := testutil.Must(convertResponse(&api.GetChunkRequest{AcceptsCompressed: acceptsCompressed}, compressed))
		if !bytes.Equal(testutil.Must(decompressChunk(response)), chunk) || (len(response.Chunk) < len(chunk)) != acceptsCompressed {
			t.Errorf("with AcceptsCompressed %t, the response of %d bytes has another chunk or form", acceptsCompressed, len(response.Chunk))
		}
	}
	oversize := NewChunkResponse(&api.GetChunkRequest{AcceptsCompressed: true}, make([]byte, snapshot.MaxChunkSize+1))
	for _, data := range [][]byte{nil, compressed.Chunk[:len(compressed.Chunk)-1], oversize.Chunk} {
		if _, err := decompressChunk(&api.GetChunkResponse{Chunk: data, IsCompressed: true}); err == nil {
			t.Errorf("an invalid block of %d bytes was accepted", len(data))
		}
	}
}

func TestAllViewsAskOneReplicaForTheTreeOfAManifest(t *testing.T) {
	for _, names := range []string{"abc", "cab", "bac"} {
		endpoints, order := make([]client.Endpoint, len(names)), ""
		for index, name := range names {
			endpoints[index].Node.Name = string(name)
		}
		for _, endpoint := range orderEndpoints(endpoints, entry.Hash{1}) {
			order += endpoint.Node.Name
		}
		if order != "bca" {
			t.Errorf("a view that lists the replicas as %s asks them in the order %s, expected bca", names, order)
		}
	}
}
