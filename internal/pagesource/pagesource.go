// Package pagesource reads ranges of a shard's records from the nodes' read API.
package pagesource

import (
	"cmp"
	"context"
	"log/slog"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// Replicas is a shard's replicas, as a client reaches them.
type Replicas struct {
	Client *client.Client
	Shard  entry.ShardName
	// Logger is told of each replica whose records do not verify.
	Logger *slog.Logger
	// MinPosition is what a replica must have reached, so that no page has content that a tombstone up to it erases.
	MinPosition uint64

	// pageBytes is the requested size of a page. 0 selects the server's default.
	pageBytes uint32
	// excludedNodes are never asked.
	excludedNodes []string
}

// ReadPage is a batch.PageSource whose anchors are majority-signed heads. It offers each replica's copy
// until one is accepted, and otherwise returns the first refusal.
func (r Replicas) ReadPage(ctx context.Context, from, to uint64, accept func(batch.Page) error) error {
	page, err := r.fetchFirstCopy(ctx, from, to)
	if err != nil {
		return err
	}
	return r.offerCopies(ctx, from, to, page, accept)
}

// offerCopies is ReadPage with page as the first copy.
func (r Replicas) offerCopies(ctx context.Context, from, to uint64, page nodePage, accept func(batch.Page) error) error {
	faultyNodes := r.excludedNodes
	var firstErr error
	for {
		err := accept(page.Page)
		if !entry.GetCode(err).IsIntegrityFailure() {
			return err
		}
		r.Logger.Warn("a replica's records do not verify", "shard", r.Shard, "node", page.node, "error", err)
		faultyNodes, firstErr = append(slices.Clip(faultyNodes), page.node), cmp.Or(firstErr, err)
		if page, err = r.fetchPage(ctx, from, to, faultyNodes); err != nil {
			return firstErr
		}
	}
}

type nodePage struct {
	batch.Page
	node string
	// recordCount is as the node declares it.
	recordCount uint32
}

func (r Replicas) fetchFirstCopy(ctx context.Context, from, to uint64) (nodePage, error) {
	return r.fetchPage(ctx, from, to, r.excludedNodes)
}

func (r Replicas) fetchPage(ctx context.Context, from, to uint64, faultyNodes []string) (nodePage, error) {
	return client.CallReplicas(ctx, r.Client, r.Shard, func(ctx context.Context, endpoint client.Endpoint) (nodePage, error) {
		if slices.Contains(faultyNodes, endpoint.Node.Name) {
			return nodePage{}, entry.Errorf(entry.CodeChainMismatch, "its page from position %d did not verify", from)
		}
		request := &api.ReadRequest{Shard: string(r.Shard), FromPosition: from, ToPosition: to, MinPosition: max(to, r.MinPosition), MaxBytes: r.pageBytes}
		message, release, err := transport.ReadPage(ctx, endpoint.HTTPClient, endpoint.URL, request)
		if err != nil {
			return nodePage{}, err
		}
		page := batch.Page{FirstPosition: message.GetFirstPosition(), Records: message.GetRecords(), Release: release}
		if page.Head, err = r.Client.VerifyHead(ctx, r.Shard, message.GetHead(), message.GetRegistryPosition()); err != nil {
			return nodePage{}, err
		}
		page.ConsistencyPath, err = transport.DecodeProofPath("consistency_proof", message.GetConsistencyProof())
		return nodePage{page, endpoint.Node.Name, message.GetRecordCount()}, err
	})
}

// ListSources returns ReadPage, followed by a source without each of the replicas. They suit a caller
// that detects a faulty page only after it has accepted it.
func (r Replicas) ListSources(ctx context.Context) ([]batch.PageSource, error) {
	sources := []batch.PageSource{r.ReadPage}
	endpoints, err := r.Client.ListEndpoints(ctx, r.Shard)
	for _, endpoint := range endpoints {
		r.excludedNodes = []string{endpoint.Node.Name}
		sources = append(sources, r.ReadPage)
	}
	return sources, err
}
