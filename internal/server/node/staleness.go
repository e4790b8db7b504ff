package node

import (
	"context"
	"encoding/binary"
	"math"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/shard"
	"github.com/ridgeway-exchange/chainlog/internal/staleness"
)

// startStalenessMonitor must precede the opening of the replicas.
func (n *Node) startStalenessMonitor() {
	monitor, limit := staleness.NewMonitor((*stalenessCluster)(n)), time.Duration(n.config.MaxStaleness)
	monitor.SetLimit(limit)
	// The uptime shows nothing across a reboot, after which only a trusted disk serves without its peers.
	n.env.Staleness, n.env.MayHaveClockRegressed = monitor, n.recordBootTime() || n.config.TrustDiskAfterReboot
	n.env.RegistryClock = monitor.TrackShard(n.registry.GetVersion().GetName(), time.Now(), func() uint64 { return math.MaxUint64 })
	n.startTask(func(ctx context.Context) error {
		monitor.Run(ctx)
		return nil
	})
	if n.config.path == "" {
		return
	}
	n.startTask(func(ctx context.Context) error {
		staleness.FollowSetting(ctx, limit, func() (time.Duration, error) {
			config, err := LoadConfig(n.config.path)
			return time.Duration(config.MaxStaleness), err
		}, monitor.SetLimit, n.logger)
		return nil
	})
}

// recordBootTime reports whether the wall clock has been set back since an earlier call, of any process.
func (n *Node) recordBootTime() (hasClockRegressed bool) {
	// In this order, a pause between the readings records nothing.
	now, uptime := time.Now(), unix.Timespec{}
	if unix.ClockGettime(uptimeClock, &uptime) != nil {
		return true
	}
	bootTime := now.Add(-time.Duration(uptime.Nano())).Unix()
	return n.env.Log.RaiseBootTime(bootTime) > bootTime+1 // both are truncated to seconds
}

// ReportPositions implements readservice.Backend. It wakes no replica.
func (b *readBackend) ReportPositions(request *api.GetPositionsRequest) *api.GetPositionsResponse {
	response := &api.GetPositionsResponse{
		Nonce: request.Nonce, Positions: make([]uint64, len(request.ShardIdPrefixes)),
		RestrictionPositions: make([]uint64, len(request.ShardIdPrefixes)),
		ErasureDeadlineMs:    uint64(time.Duration(b.config.ErasureDeadline).Milliseconds()),
		Clock:                time.Now().UnixMicro(),
	}
	if !b.health.hasProblem(problemRegistryWithheld) {
		response.RegistryRestrictionsHash = b.registry.GetVersion().GetRestrictions().ComputeHash()
	}
	shards := b.shards.Load()
	var shardID entry.Hash
	for index, prefix := range request.ShardIdPrefixes {
		binary.BigEndian.PutUint64(shardID[:], prefix)
		if hosted := shards.byGroup[shard.ComputeGroup(shardID)]; hosted != nil {
			response.Positions[index] = hosted.GetReportedPosition()
			response.RestrictionPositions[index] = hosted.GetLastRestriction(response.Positions[index])
		}
	}
	return response
}

// stalenessCluster is a Node as a staleness.Cluster.
type stalenessCluster Node

// GetRegistry implements staleness.Cluster.
func (c *stalenessCluster) GetRegistry(context.Context, string) (*registry.State, error) {
	return c.registry.GetVersion().State, nil
}

// GetPositions implements staleness.Cluster.
func (c *stalenessCluster) GetPositions(ctx context.Context, _ string, node entry.Node, request *api.GetPositionsRequest) (*api.GetPositionsResponse, error) {
	if node.Number == c.env.Self {
		return (*readBackend)(c).ReportPositions(request), nil
	}
	target := getTarget(node)
	return transport.Call(ctx, transport.NewReadClient(c.credentials.getHTTPClient(target, false), target.GetURL()).GetPositions, request)
}
