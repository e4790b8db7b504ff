package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/view"
)

const (
	// snapshotPollInterval is how often the node looks for a replica that is due to copy snapshots.
	snapshotPollInterval = 250 * time.Millisecond
	// snapshotCopyInterval spaces the copies after the first, which fetch the uploads that a replica missed.
	snapshotCopyInterval = 5 * time.Minute
	// snapshotScanInterval spaces the verifications of a replica's chunks after the one at its start.
	snapshotScanInterval = time.Hour
	// maxSnapshotCopyAttempts bounds how long a failing peer delays a move. Snapshots can be recomputed.
	maxSnapshotCopyAttempts = 3
	snapshotRequestTimeout  = 15 * time.Second
	// snapshotCheckInterval is how often the node looks for views without a usable snapshot.
	snapshotCheckInterval = 10 * time.Second
)

// runSnapshotCopying lets each replica copy the snapshots that it lacks, once it has its whole history.
func (n *Node) runSnapshotCopying(ctx context.Context) error {
	scannedAt := map[entry.ShardName]time.Time{}
	for checkedAt := time.Now(); wait.Sleep(ctx, snapshotPollInterval); {
		if time.Since(checkedAt) >= snapshotCheckInterval {
			checkedAt = time.Now()
			n.checkSnapshotFreshness()
		}
		for _, hosted := range n.shards.Load().byName {
			if hosted.reads == nil || time.Now().Before(hosted.snapshotCopyAt) || !hosted.IsReady() {
				continue
			}
			if name := hosted.GetName(); time.Since(scannedAt[name]) >= snapshotScanInterval {
				scannedAt[name] = time.Now()
				if count, err := n.snapshots.RemoveDamagedChunks(ctx, name, hosted.GetStore()); count != 0 || err != nil && ctx.Err() == nil {
					n.logger.Warn("snapshot chunks failed verification; damaged ones are copied again", "shard", name, "damaged_count", count, "error", err)
				}
			}
			var err error
			for range maxSnapshotCopyAttempts {
				if err = n.copySnapshots(ctx, hosted); err == nil || !wait.Sleep(ctx, snapshotPollInterval) {
					break
				}
			}
			if err != nil && ctx.Err() == nil {
				hosted.ReportError(err)
				n.logger.Warn("some snapshots were not copied", "shard", hosted.GetName(), "error", err)
			}
			hosted.snapshotCopyAt = time.Now().Add(snapshotCopyInterval)
			hosted.hasCopiedSnapshots.Store(true)
		}
	}
	return nil
}

func (n *Node) checkSnapshotFreshness() {
	for name, hosted := range n.shards.Load().byName {
		if hosted.hasCopiedSnapshots.Load() && hosted.IsReady() {
			hosted.SetSnapshotProblem(n.snapshots.CheckFreshness(name, hosted.GetStore(), view.DefaultMaxReplayLength))
		}
	}
}

// copySnapshots copies from every live node that holds or held the shard.
func (n *Node) copySnapshots(ctx context.Context, hosted *hostedShard) (err error) {
	for _, node := range hosted.ListLivePeers() {
		copyErr := n.snapshots.CopyFrom(ctx, peerSnapshots{n.env.GetPeerClient(node)}, hosted.GetName(), hosted.GetStore())
		if copyErr != nil {
			err = errors.Join(err, fmt.Errorf("node %s: %w", node.Name, copyErr))
		}
	}
	return err
}

// getGrant is snapshotstore.Host.GetGrant.
func (n *Node) getGrant(name entry.ShardName, position uint64) entry.GrantState {
	if hosted := n.shards.Load().byName[name]; hosted != nil {
		return hosted.GetGrantState(position)
	}
	return entry.GrantState{}
}

// listAttestGrants is snapshotstore.Host.ListAttestGrants.
func (n *Node) listAttestGrants(name entry.ShardName, key entry.PublicKey) []uint64 {
	if hosted := n.shards.Load().byName[name]; hosted != nil {
		return hosted.ListGrants(key, entry.PermissionAttest)
	}
	return nil
}

// peerSnapshots is another node as a snapshotstore.Source.
type peerSnapshots struct{ client apiconnect.PeerServiceClient }

// ListManifests implements snapshotstore.Source.
func (p peerSnapshots) ListManifests(ctx context.Context, name entry.ShardName) ([]entry.Hash, error) {
	ctx, cancel := context.WithTimeout(ctx, snapshotRequestTimeout)
	defer cancel()
	response, err := p.client.ListSnapshots(ctx, connect.NewRequest(&api.ListSnapshotsRequest{Shard: string(name)}))
	if err != nil {
		return nil, err
	}
	return transport.DecodeHashes("manifest_hashes", response.Msg.ManifestHashes)
}

// ReadManifest implements snapshotstore.Source.
func (p peerSnapshots) ReadManifest(ctx context.Context, name entry.ShardName, hash entry.Hash) ([]byte, error) {
	return p.fetchFile(ctx, &api.FetchSnapshotFileRequest{Shard: string(name), Hash: hash[:], IsManifest: true})
}

// ReadChunk implements snapshotstore.Source.
func (p peerSnapshots) ReadChunk(ctx context.Context, name entry.ShardName, hash entry.Hash) ([]byte, error) {
	return p.fetchFile(ctx, &api.FetchSnapshotFileRequest{Shard: string(name), Hash: hash[:]})
}

func (p peerSnapshots) fetchFile(ctx context.Context, request *api.FetchSnapshotFileRequest) ([]byte, error) {
	response, err := transport.CallWithTimeout(ctx, snapshotRequestTimeout, p.client.FetchSnapshotFile, request)
	return response.GetData(), err
}

// ListSnapshots implements apiconnect.PeerServiceHandler. A node that has deleted its replica has none.
func (s *peerService) ListSnapshots(ctx context.Context, request *connect.Request[api.ListSnapshotsRequest]) (*connect.Response[api.ListSnapshotsResponse], error) {
	hosted, err := s.findReplica(ctx, request.Msg.Shard)
	var hashes []entry.Hash
	if err == nil {
		hashes, err = s.snapshots.ListManifests(ctx, hosted.GetName())
	} else if entry.GetCode(err) == entry.CodeUnavailable {
		err = nil
	}
	return newResponse(&api.ListSnapshotsResponse{ManifestHashes: transport.EncodeHashes(hashes)}, err)
}

// FetchSnapshotFile implements apiconnect.PeerServiceHandler.
func (s *peerService) FetchSnapshotFile(ctx context.Context, request *connect.Request[api.FetchSnapshotFileRequest]) (*connect.Response[api.FetchSnapshotFileResponse], error) {
	hosted, err := s.findReplica(ctx, request.Msg.Shard)
	if err != nil {
		return nil, err
	}
	hash, err := transport.DecodeHash("hash", request.Msg.Hash)
	if err != nil {
		return nil, err
	}
	var data []byte
	if request.Msg.IsManifest {
		data, err = s.snapshots.ReadManifest(ctx, hosted.GetName(), hash)
	} else {
		data, err = s.snapshots.ReadErasedChunk(ctx, hosted.GetName(), hosted.GetStore(), hash)
	}
	return newResponse(&api.FetchSnapshotFileResponse{Data: data}, err)
}
