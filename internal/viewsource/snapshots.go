package viewsource

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/relay"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// maxConcurrentUploads bounds the chunks in flight to one replica.
	maxConcurrentUploads = 4
	// maxUploadRounds bounds how often one replica may report missing chunks.
	maxUploadRounds = 3
	// An upload shares its links with appends and pages, so it sends uploadBytesPerSecond to a
	// replica, or as much more as it needs to end within maxUploadSpread.
	uploadBytesPerSecond = 8 << 20
	maxUploadSpread      = 10 * time.Second
)

func newSnapshotService(endpoint client.Endpoint) apiconnect.SnapshotServiceClient {
	return transport.NewSnapshotClient(endpoint.HTTPClient, endpoint.URL)
}

// FindRecords implements Source. The result is complete unless no majority can search the range: a view
// must start then too, and an omitted attestation or checkpoint cannot change its rows.
func (c *Cluster) FindRecords(ctx context.Context, kind entry.Kind, from, to uint64) ([]client.Record, error) {
	var records []client.Record
	for record, err := range c.streamRecords(ctx, kind, from, to) {
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

func (c *Cluster) streamRecords(ctx context.Context, kind entry.Kind, from, to uint64) iter.Seq2[client.Record, error] {
	return func(yield func(client.Record, error) bool) {
		query := client.Query{Kind: kind, From: from, To: to, AllowIncomplete: c.lacksMajority.Load()}
		for record, err := range c.Client.FindRecords(ctx, c.Shard, query) {
			// A replica that is still copying history confirms heads, but cannot search that history.
			if entry.GetCode(err) == entry.CodeRangeUnavailable && !query.AllowIncomplete && ctx.Err() == nil {
				c.lacksMajority.Store(true)
				query.AllowIncomplete = true
				c.Client.FindRecords(ctx, c.Shard, query)(yield)
				return
			}
			if !yield(record, err) {
				return
			}
			query.From = record.Position + 1
		}
	}
}

// FindPositions implements Source.
func (c *Cluster) FindPositions(ctx context.Context, kind entry.Kind, from, to uint64) (positions []uint64, _ error) {
	for list, err := range c.Client.FindPositions(ctx, c.Shard, client.Query{Kind: kind, From: from, To: to}) {
		if err != nil {
			return nil, err
		}
		positions = append(positions, list.Positions...)
	}
	return positions, nil
}

// EnsureCheckpoint implements Source.
func (c *Cluster) EnsureCheckpoint(ctx context.Context, afterPosition uint64) (uint64, error) {
	receipt, err := c.Client.EnsureCheckpoint(ctx, c.Shard, afterPosition)
	return receipt.Position, err
}

// AwaitSnapshot implements Source.
func (c *Cluster) AwaitSnapshot(ctx context.Context, baseManifestHash entry.Hash, minCheckpoint uint64) (UploadProgress, error) {
	return client.CallReplicas(ctx, c.Client, c.Shard, func(ctx context.Context, endpoint client.Endpoint) (progress UploadProgress, _ error) {
		response, err := newSnapshotService(endpoint).AwaitSnapshot(ctx, connect.NewRequest(&api.AwaitSnapshotRequest{
			Shard: string(c.Shard), BaseManifestHash: baseManifestHash[:], MinCheckpoint: minCheckpoint,
		}))
		if err != nil {
			return progress, err
		}
		progress.ChunkCount = response.Msg.GetChunkCount()
		for _, chunk := range response.Msg.GetStoredChunks() {
			hash, err := transport.DecodeHash("stored_chunks.hash", chunk.GetHash())
			if err != nil {
				return progress, err
			}
			progress.StoredChunks = append(progress.StoredChunks, snapshot.ChunkReference{Page: chunk.GetPage(), RowCount: chunk.GetRowCount(), Hash: hash})
		}
		return progress, nil
	})
}

// GetManifest implements Source.
func (c *Cluster) GetManifest(ctx context.Context, hash entry.Hash) (*snapshot.Manifest, error) {
	return client.CallReplicas(ctx, c.Client, c.Shard, func(ctx context.Context, endpoint client.Endpoint) (*snapshot.Manifest, error) {
		response, err := newSnapshotService(endpoint).GetManifest(ctx, connect.NewRequest(&api.GetManifestRequest{Shard: string(c.Shard), ManifestHash: hash[:]}))
		if err != nil {
			return nil, err
		}
		return DecodeManifest(response.Msg.GetManifest(), hash)
	})
}

// OpenDownload implements Source.
func (c *Cluster) OpenDownload(manifestHash entry.Hash) Download {
	return relay.NewDownload(c.Client, c.Shard, manifestHash, c.Relayed)
}

// PublishSnapshot implements Source. It returns once every upload has ended, so
// that a slow replica delays no attestation and still gets its copy.
func (c *Cluster) PublishSnapshot(ctx context.Context, grant uint64, manifest *snapshot.Manifest, encodeChunks ChunkEncoder) error {
	encoded := manifest.Encode()
	if len(encoded) > snapshot.MaxManifestSize {
		return entry.Errorf(entry.CodeLimitExceeded, "the manifest has %d chunks and %d bytes, the maximum is %d; let rows expire", len(manifest.Chunks), len(encoded), snapshot.MaxManifestSize)
	}
	endpoints, err := c.Client.ListEndpoints(ctx, c.Shard)
	if err != nil {
		return err
	}
	waitForAll, err := uploadToMajority(endpoints, func(index int) error {
		return c.uploadSnapshot(ctx, endpoints[index], encoded, encodeChunks)
	})
	defer waitForAll()
	if err != nil {
		return err
	}
	return c.appendAttestation(ctx, grant, manifest)
}

func (c *Cluster) uploadSnapshot(ctx context.Context, endpoint client.Endpoint, manifest []byte, encodeChunks ChunkEncoder) error {
	manifestHash := snapshot.HashManifest(manifest)
	for range maxUploadRounds {
		missing, err := c.putManifest(ctx, endpoint, manifest)
		if err != nil || len(missing) == 0 {
			return err
		}
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(maxConcurrentUploads)
		dueTime := time.Now()
		for chunk, err := range encodeChunks(missing) {
			wait.Sleep(ctx, time.Until(dueTime))
			dueTime = dueTime.Add(min(time.Duration(len(chunk))*time.Second/uploadBytesPerSecond, maxUploadSpread/time.Duration(len(missing))))
			if err = errors.Join(err, ctx.Err()); err != nil {
				return errors.Join(group.Wait(), err)
			}
			group.Go(func() error {
				ctx, httpClient, cancel := withUploadTimeout(ctx, endpoint.HTTPClient)
				defer cancel()
				_, err := transport.NewSnapshotClient(httpClient, endpoint.URL).PutChunk(ctx, connect.NewRequest(&api.PutChunkRequest{Shard: string(c.Shard), ManifestHash: manifestHash[:], Chunk: chunk}))
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return fmt.Errorf("chunks are still missing after %d rounds", maxUploadRounds)
}

// putManifest returns the chunks that the replica lacks.
func (c *Cluster) putManifest(ctx context.Context, endpoint client.Endpoint, manifest []byte) (map[entry.Hash]bool, error) {
	ctx, httpClient, cancel := withUploadTimeout(ctx, endpoint.HTTPClient)
	defer cancel()
	response, err := transport.NewSnapshotClient(httpClient, endpoint.URL).PutManifest(ctx, connect.NewRequest(&api.PutManifestRequest{Shard: string(c.Shard), Manifest: manifest}))
	if err != nil {
		return nil, err
	}
	hashes, err := transport.DecodeHashes("missing_chunk_hashes", response.Msg.GetMissingChunkHashes())
	missing := make(map[entry.Hash]bool, len(hashes))
	for _, hash := range hashes {
		missing[hash] = true
	}
	return missing, err
}

func (c *Cluster) appendAttestation(ctx context.Context, grant uint64, manifest *snapshot.Manifest) error {
	writer := c.Client.NewWriter(c.Shard, client.WriterOptions{Grant: grant})
	defer writer.Close()
	results := make(chan error, 1)
	if err := writer.AppendEntryAsync(ctx, NewAttestation(manifest), func(result client.Result) { results <- result.Err }); err != nil {
		return err
	}
	select {
	case err := <-results:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
