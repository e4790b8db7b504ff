package shard

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/recovery"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

// loggedEntriesTimeout bounds the wait for one response of FetchLoggedEntries.
const loggedEntriesTimeout = 15 * time.Second

// EncodeLoggedEntries is [replica.Replica.EncodeLoggedEntries].
func (s *Runner) EncodeLoggedEntries(ctx context.Context) ([]byte, error) {
	var page []byte
	if _, err := s.callReplica(ctx, func(tag any) {
		page = s.replica.EncodeLoggedEntries()
		answerRequest(tag, answer{})
	}); err != nil {
		return nil, err
	}
	return page, nil
}

func (s *Runner) fetchLoggedEntries(ctx context.Context, number replica.NodeID) (page []byte, _ error) {
	if number == s.env.Self {
		return s.EncodeLoggedEntries(ctx)
	}
	node, _ := s.env.GetRegistry().GetNode(number)
	for service := s.env.GetPeerClient(node); ; {
		response, err := transport.CallWithTimeout(ctx, loggedEntriesTimeout, service.FetchLoggedEntries, &api.FetchLoggedEntriesRequest{Shard: string(s.name), Offset: uint64(len(page))})
		if err != nil || len(response.Records) == 0 {
			return page, err
		}
		page = append(page, response.Records...)
	}
}

func newLoggedEntriesRefusal(nodeName string, cause error) error {
	code, remedy := entry.CodeUnavailable, "run recover again"
	if connect.CodeOf(cause) == connect.CodeUnimplemented {
		code, remedy = entry.CodeUnsafeChange, "upgrade that node"
	}
	return entry.Errorf(code, "cannot copy the entries that the recovery gives up from the write-ahead log of node %[1]s: %[2]v; %[3]s, or to discard them add --lost-node %[1]s", nodeName, cause, remedy)
}

// quarantineLostEntries keeps the entries of the write-ahead logs that plan gives up. It must precede recovery.Apply.
func (s *Runner) quarantineLostEntries(ctx context.Context, plan *recovery.Plan, request replica.RecoveryRequest) error {
	numbers := request.Review.ListUnlinkedNodes()
	if request.Review.EndPosition > plan.Position && !slices.Contains(numbers, s.env.Self) {
		numbers = append(numbers, s.env.Self)
	}
	var logged []entry.Record
	for _, number := range numbers {
		page, err := s.fetchLoggedEntries(ctx, number)
		var records []entry.Record
		if err == nil {
			records, err = entry.DecodeRecords(entry.GenesisPosition, page)
		}
		if err != nil && !slices.Contains(request.LostNodes, number) {
			return newLoggedEntriesRefusal(s.getNodeName(number), err)
		}
		logged = append(logged, records...)
	}
	page := plan.EncodeLostEntries(logged)
	if len(page) == 0 {
		return nil
	}
	s.logger.Warn("the recovery gives up entries of the write-ahead logs, which are copied to the quarantine", "bytes", len(page))
	err := s.store.QuarantineEntries(page, plan.Position)
	s.failIfFatal(err)
	return err
}
