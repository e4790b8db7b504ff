package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/compaction"
	"github.com/ridgeway-exchange/chainlog/internal/server/history"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

// openObjectStore returns nil if the configuration has none.
func (c Config) openObjectStore() (objectstore.Bucket, error) {
	if c.ObjectStore == "" {
		return nil, nil
	}
	first, err := objectstore.Open(c.ObjectStore)
	if err != nil || c.SecondObjectStore == "" {
		return first, err
	}
	second, err := objectstore.Open(c.SecondObjectStore)
	if err != nil {
		return nil, fmt.Errorf("second_object_store: %w", err)
	}
	return objectstore.NewMirror(first, second), nil
}

// attachArchive gives a replica that is not started its archive. The registry is small, so all its records are its tail.
func (n *Node) attachArchive(hosted *hostedShard) {
	if n.config.ObjectStore == "" {
		return
	}
	if hosted.tail = n.newTailUploader(hosted); hosted.GetName().IsRegistry() {
		return
	}
	hosted.archive = history.NewArchive(history.ArchiveConfig{
		Shard: hosted.GetName(), Store: hosted.GetStore(), ConfirmPosition: hosted.ConfirmPosition, ReportError: hosted.ReportError,
		CheckOwnership: func(ctx context.Context, maxAge time.Duration) error {
			return n.checkStoreOwnership(ctx, hosted, maxAge)
		},
		ReadSegmentEnd: archive.Location{Bucket: n.objects, Shard: hosted.GetName(), ShardID: hosted.GetStore().GetShardID()}.ReadSegmentEnd,
		PrepareObject:  hosted.tail.PrepareObject, EraseTail: hosted.eraseTail,
		SyncTombstones:  hosted.SyncTombstones,
		ListMembers:     func() ([]history.RemotePeer, int, bool) { return n.listMembers(hosted) },
		IsLeader:        func() bool { return hosted.Runner.GetStatus().Leader == n.config.Name },
		ListingInterval: n.env.ErasureDeadline / compaction.CyclesPerDeadline, Logger: n.logger.With("shard", hosted.GetName()),
	})
}

// startArchive runs the replica's archive, if it has one, until stopArchive.
func (h *hostedShard) startArchive() {
	if h.tail == nil {
		return
	}
	var ctx context.Context
	ctx, h.cancelArchive = context.WithCancel(context.Background())
	h.archiveTask.Go(func() { h.tail.Run(ctx) })
	if h.archive != nil {
		h.archiveTask.Go(func() { h.archive.Run(ctx) })
	}
}

func (h *hostedShard) stopArchive() {
	if h.cancelArchive != nil {
		h.cancelArchive()
		h.archiveTask.Wait()
	}
}

func (h *hostedShard) addArchiveStatus(status *api.ShardStatus) {
	status.Problems = append(status.Problems, h.listSupersessionProblems()...)
	status.HasObjects = h.GetStore().HasObjects()
	if status.EvictedPosition = h.GetStore().GetEvictedPosition(); h.archive != nil {
		status.Problems = append(status.Problems, h.archive.ListProblems()...)
	} else if status.HasObjects {
		status.Problems = append(status.Problems, &api.Problem{
			Code: "archive_failed", Message: "the replica has segments in an object store, but the node has no object_store", Remedy: "set object_store again, and restart the node",
		})
	}
	if h.tail != nil {
		for _, problem := range h.listTailProblems() {
			// Each code is one series of the metrics.
			if !slices.ContainsFunc(status.Problems, func(other *api.Problem) bool { return other.Code == problem.Code }) {
				status.Problems = append(status.Problems, problem)
			}
		}
	}
}

// listMembers is history.ArchiveConfig.ListMembers.
func (n *Node) listMembers(hosted *hostedShard) (peers []history.RemotePeer, memberCount int, isMember bool) {
	definition, _ := n.registry.GetVersion().GetShard(hosted.GetName())
	sets := definition.ListOpenSets()
	members := sets[len(sets)-1].Nodes
	for _, node := range slices.DeleteFunc(hosted.ListLivePeers(), func(node entry.Node) bool { return !slices.Contains(members, node.Number) }) {
		peers = append(peers, history.RemotePeer{NodeName: node.Name, Shard: hosted.GetName(), Service: n.env.GetPeerClient(node)})
	}
	return peers, len(members), slices.Contains(members, n.env.Self)
}

// ConfirmObject implements apiconnect.PeerServiceHandler.
func (s *peerService) ConfirmObject(ctx context.Context, request *connect.Request[api.ConfirmObjectRequest]) (*connect.Response[api.ConfirmObjectResponse], error) {
	var response api.ConfirmObjectResponse
	hosted, err := s.findReplica(ctx, request.Msg.Shard)
	if err != nil || hosted.archive == nil {
		return newResponse(&response, err)
	}
	reference, err := storage.DecodeReference(request.Msg.Reference)
	if err != nil {
		return nil, err
	}
	if response.IsConfirmed, err = hosted.GetStore().ConfirmObject(reference.Object); !response.IsConfirmed {
		hosted.archive.RequestStep()
	}
	return newResponse(&response, err)
}

// RecheckObject implements apiconnect.PeerServiceHandler.
func (s *peerService) RecheckObject(ctx context.Context, request *connect.Request[api.RecheckObjectRequest]) (*connect.Response[api.RecheckObjectResponse], error) {
	hosted, err := s.findReplica(ctx, request.Msg.Shard)
	if err == nil {
		err = hosted.GetStore().RecheckObject(request.Msg.Position)
	}
	return newResponse(&api.RecheckObjectResponse{}, err)
}

// ListReferences implements apiconnect.PeerServiceHandler.
func (s *peerService) ListReferences(ctx context.Context, request *connect.Request[api.ListReferencesRequest]) (*connect.Response[api.ListReferencesResponse], error) {
	hosted, err := s.findReplica(ctx, request.Msg.Shard)
	if err != nil {
		return nil, err
	}
	references, evictedPosition, err := hosted.GetStore().ListReferences(request.Msg.FromPosition)
	response := &api.ListReferencesResponse{EvictedPosition: evictedPosition, ObjectStoreCount: uint32(hosted.GetStore().GetObjectStoreCount())}
	for i := range references {
		response.References = append(response.References, references[i].Encode())
	}
	return newResponse(response, err)
}

func collectArchive(out sampler, hosted *hostedShard) {
	if name := string(hosted.GetName()); hosted.tail != nil {
		status := slices.MinFunc(hosted.tail.ListStatuses(), func(a, b archive.Status) int {
			return cmp.Or(cmp.Compare(a.Position, b.Position), cmp.Compare(b.Age, a.Age))
		})
		out.emitGauge("shard_archived_position", "Position up to which each object store alone restores the shard.", float64(status.Position), "shard", name)
		out.emitGauge("shard_archive_age_seconds", "Age of the oldest signed record that this replica has not seen in the object store.", status.Age.Seconds(), "shard", name)
	}
	if name := string(hosted.GetName()); hosted.archive != nil {
		out.emitGauge("shard_evicted_position", "Position up to which the records are only in the object store.", float64(hosted.GetStore().GetEvictedPosition()), "shard", name)
		out.emitGauge("shard_local_history_bytes", "Size of the sealed segments on this node.", float64(hosted.GetStore().GetLocalHistoryBytes()), "shard", name)
		out.emitGauge("shard_archive_pending_segments", "Sealed segments that await an upload, a check or a confirmation.", float64(hosted.archive.GetStatus().PendingCount), "shard", name)
	}
}
