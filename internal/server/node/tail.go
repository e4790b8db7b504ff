package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/compaction"
	"github.com/ridgeway-exchange/chainlog/internal/server/history"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// maxArchiveAge is the archive.Status.Age above which a replica reports a problem.
const maxArchiveAge = 10 * time.Second

func (n *Node) newTailUploader(hosted *hostedShard) *archive.UploaderGroup {
	return archive.NewUploaderGroup(archive.Config{
		Location: archive.Location{Bucket: n.objects, Shard: hosted.GetName(), ShardID: hosted.GetStore().GetShardID()},
		Store:    hosted.GetStore(), GetHead: hosted.GetHead, ConfirmPosition: hosted.ConfirmPosition,
		VerifyHead: func(head proof.Head) error { return n.registry.GetVersion().VerifyHead(hosted.GetName(), head) },
		IsLeader:   hosted.LeadsShard, Registry: n.newTailRegistry(hosted.GetName()),
		HasSegmentFailure: func() bool { return hosted.archive != nil && hosted.archive.HasStoreFailure() }, ReportError: hosted.ReportError,
		ErasureInterval: n.env.ErasureDeadline / compaction.CyclesPerDeadline, Logger: n.logger.With("shard", hosted.GetName()),
	}, func(ctx context.Context, store objectstore.Bucket) error {
		return n.checkOwnershipOf(ctx, hosted, store)
	})
}

// newTailRegistry returns archive.Config.Registry for the shard called name.
func (n *Node) newTailRegistry(name entry.ShardName) *archive.Registry {
	if name.IsRegistry() {
		return nil
	}
	state := n.registry.GetVersion().State
	return &archive.Registry{
		Store: n.registry.GetStore(),
		GetHead: func() (uint64, []byte) {
			if version := n.registry.GetVersion(); n.checkAllowlistIsKnown() == nil {
				return version.Size, version.Note
			}
			return 0, nil
		},
		Name: state.GetName(), ID: getRegistryID(state), GetChainHash: n.registry.GetStore().GetChainHash,
		GetPosition: func() uint64 { return n.registry.GetVersion().GetPosition() },
		FindUploaders: func() *archive.UploaderGroup {
			if hosted := n.findRegistryReplica(); hosted != nil {
				return hosted.tail
			}
			return nil
		},
	}
}

func (h *hostedShard) listTailProblems() (problems []*api.Problem) {
	for index, status := range h.tail.ListStatuses() {
		problems = append(problems, listStoreProblems(h.GetName(), [...]string{"the object store", "the second object store"}[index], status)...)
	}
	return problems
}

// listStoreProblems attributes all problems to another owner for as long as the uploader does, which can outlast a handover.
func listStoreProblems(shard entry.ShardName, storeName string, status archive.Status) (problems []*api.Problem) {
	if max(status.Age, status.UnverifiedAge, status.RegistryAge) > maxArchiveAge || status.IsRefilling || status.IsUnlisted {
		message := fmt.Sprintf("%s has lacked the records after position %d for %s, so the loss of all disks would lose them", storeName, status.Position, status.Age.Round(time.Second))
		switch {
		case status.IsUnlisted:
			message = "the replica has not been able to list " + storeName + " since its start, so that may lack records"
		case status.Age > maxArchiveAge:
		case status.IsRefilling:
			message = storeName + " has been emptied or replaced, and may still lack records that it had"
		case status.RegistryAge > maxArchiveAge:
			message = fmt.Sprintf("%s has lacked the registry that verifies the shard's records for %s (%v)", storeName, status.RegistryAge.Round(time.Second), status.RegistryErr)
		default:
			message = fmt.Sprintf("%s or the shard's history changed %s ago, and the replica has not yet verified its records", storeName, status.UnverifiedAge.Round(time.Second))
		}
		if status.Err != nil {
			message += ": " + status.Err.Error()
		}
		problems = append(problems, &api.Problem{Code: "archive_behind", Message: message, Remedy: "check that the object store responds, and that the shard has a leader; the replicas retry by themselves"})
	}
	if status.IsErasureLate {
		problems = append(problems, &api.Problem{
			Code: "archive_failed", Message: fmt.Sprintf("the newest records in %s may hold erased content: %v", storeName, status.Err), Remedy: "repair the object store; the replica retries by itself",
		})
	}
	if len(status.UnknownNames) > 0 {
		problems = append(problems, history.NewUnknownObjectsProblem(status.UnknownNames))
	}
	if len(problems) > 0 && errors.Is(status.Err, objectstore.ErrNotOwner) {
		return []*api.Problem{history.NewNotOwnedProblem(shard, status.Err)}
	}
	return problems
}

// eraseTail returns once no tail object holds content that a tombstone up to position erases.
func (h *hostedShard) eraseTail(ctx context.Context, position uint64) error {
	if err := h.tail.EraseThrough(ctx, position); err != nil {
		return entry.Errorf(entry.CodeUnavailable, "the object store may still hold erased content: %v", err)
	}
	if names := h.tail.ListUnknownNames(); len(names) > 0 {
		return entry.Errorf(entry.CodeAlreadyExists, "%d objects, such as %s, are not of this shard's history, and may hold erased content; move or delete them", len(names), names[0])
	}
	return nil
}

// StoreRecords implements apiconnect.AdminServiceHandler.
func (s *adminService) StoreRecords(ctx context.Context, request *connect.Request[api.StoreRecordsRequest]) (*connect.Response[api.StoreRecordsResponse], error) {
	var response api.StoreRecordsResponse
	if s.objects == nil {
		return newResponse(&response, nil)
	}
	hosted, err := s.authorizeOperator(ctx, request.Msg.Shard, entry.PermissionConfigure, entry.PermissionErase)
	if err != nil {
		return nil, err
	}
	if hosted.GetName().IsRegistry() {
		// Compact reads the tail of every other shard. As there, only the caller bounds the time, which grows with the tail.
		err = hosted.tail.RepairThrough(ctx, request.Msg.MinPosition)
	} else {
		ctx, cancel := context.WithTimeout(ctx, maxArchiveAge)
		defer cancel()
		err = hosted.tail.StoreThrough(ctx, request.Msg.MinPosition)
	}
	switch {
	case errors.Is(err, objectstore.ErrNotOwner):
		response.Problem = &api.Problem{Code: "store_not_owned", Message: err.Error()}
	case err != nil:
		response.Problem = &api.Problem{Code: "archive_behind", Message: err.Error()}
	}
	return newResponse(&response, nil)
}
