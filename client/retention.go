package client

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// RetentionStatus is a shard's retention policy and its progress.
type RetentionStatus struct {
	Shard entry.ShardName `json:"shard"`
	// EraseAfter is 0 if the shard keeps its events for good.
	EraseAfter entry.RetentionPeriod `json:"erase_after_seconds"`
	// PolicyPosition is 0 if no policy was ever set. The later fields are then zero too.
	PolicyPosition uint64 `json:"policy_position,omitempty"`
	// RecoveryPosition is that of an epoch entry that has suspended the policy, or 0.
	RecoveryPosition uint64 `json:"recovery_position,omitempty"`
	// Clock is the time by which the last sweep measured ages.
	Clock time.Time `json:"clock,omitzero"`
	// The events up to CutoffPosition were due at that time. Those up to SweptPosition are erased or held.
	CutoffPosition uint64 `json:"cutoff_position"`
	SweptPosition  uint64 `json:"swept_position"`
}

// NewRetentionPolicy returns the entry, for AppendEntries or Prepare, that has a shard erase each event at the age eraseAfter, or never
// if that is 0. It carries this machine's clock, from which the shard measures ages unless its own time is earlier.
func NewRetentionPolicy(eraseAfter entry.RetentionPeriod) entry.Entry {
	return entry.Entry{Kind: entry.KindRetention, Retention: &entry.Retention{EraseAfter: eraseAfter, SignerTime: time.Now().UnixMicro()}}
}

// GetRetention returns the status after every entry acknowledged before the call. It needs the read permission.
func (c *Client) GetRetention(ctx context.Context, shard entry.ShardName) (RetentionStatus, error) {
	status := RetentionStatus{Shard: shard}
	if hasPolicies, err := c.hasFeatureLevel(ctx, shard, entry.KindRetention.GetFeatureLevel()); err != nil || !hasPolicies {
		return status, err
	}
	head, err := c.GetConfirmedHead(ctx, shard, 0)
	if err != nil {
		return status, err
	}
	policy, err := c.findLastRecord(ctx, shard, Query{Kind: entry.KindRetention, To: head.Size})
	if err != nil || policy == nil {
		return status, err
	}
	status.EraseAfter, status.PolicyPosition = policy.Entry.Retention.EraseAfter, policy.Position
	if epoch, err := c.findLastRecord(ctx, shard, Query{Kind: entry.KindEpoch, From: policy.Position, To: head.Size}); err != nil {
		return status, err
	} else if epoch != nil && status.EraseAfter != 0 {
		status.RecoveryPosition = epoch.Position
	}
	clock := min(policy.Entry.Retention.SignerTime, policy.Timestamp)
	last, err := c.findLastRecord(ctx, shard, Query{Kind: entry.KindCutoff, From: policy.Position, To: head.Size})
	if last != nil {
		cutoff := last.Entry.Cutoff
		clock, status.CutoffPosition, status.SweptPosition = min(cutoff.Clock, last.Timestamp), cutoff.Position, cutoff.SweptPosition
	}
	status.Clock = time.UnixMicro(clock).UTC()
	return status, err
}

// findLastRecord returns the last match of a query by kind, or nil.
func (c *Client) findLastRecord(ctx context.Context, shard entry.ShardName, query Query) (*Record, error) {
	var position uint64
	for list, err := range c.FindPositions(ctx, shard, query) {
		if err != nil {
			return nil, err
		} else if len(list.Positions) > 0 {
			position = list.Positions[len(list.Positions)-1]
		}
	}
	if position == 0 {
		return nil, nil
	}
	record, err := c.GetRecord(ctx, shard, position)
	if err != nil {
		return nil, err
	} else if record.Rejected != nil || record.Entry.Kind != query.Kind {
		return nil, entry.Errorf(entry.CodeInvalidProof, "the listed record at position %d is not a valid %s entry", position, query.Kind)
	}
	return &record, nil
}

// ApplyRetention returns once the shard has a tombstone for every event that is due under its retention policy, if it has one.
func (c *Client) ApplyRetention(ctx context.Context, shard entry.ShardName) error {
	if hasPolicies, err := c.hasFeatureLevel(ctx, shard, entry.KindRetention.GetFeatureLevel()); err != nil || !hasPolicies {
		return err
	}
	_, err := callOneReplica(ctx, c, shard, func(ctx context.Context, endpoint Endpoint) (struct{}, error) {
		service := transport.NewAdminClient(endpoint.HTTPClient, endpoint.URL)
		_, err := service.ApplyRetention(ctx, connect.NewRequest(&api.ApplyRetentionRequest{Shard: string(shard)}))
		if connect.CodeOf(err) == connect.CodeUnimplemented {
			err = nil // A node from before retention policies cannot have accepted one.
		}
		return struct{}{}, err
	})
	return err
}
