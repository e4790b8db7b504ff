package staleness

import (
	"bytes"
	"context"
	"crypto/rand"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

const (
	roundTimeout = 5 * time.Second
	// maxShardsPerRequest keeps a request below the transport's limit for small requests.
	maxShardsPerRequest = 4096
)

// report is one node's answer about one shard.
type report struct {
	position        uint64
	erasureDeadline time.Duration
}

// shardPoll collects one round's reports for one Tracker.
type shardPoll struct {
	tracker    *Tracker
	definition registry.ShardDefinition
	startedAt  time.Time

	mutex sync.Mutex
	// reports and clocks are keyed by node number.
	reports map[uint16]report
	clocks  map[uint16]offsetRange
	// latestClockOffset is the Tracker's by these clocks, or nil before a majority has answered.
	latestClockOffset *int64
}

// runRound sends one request to each node that replicates a shard of trackers.
func runRound(ctx context.Context, cluster Cluster, trackers []*Tracker) {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	type destination struct {
		country string
		node    entry.Node
	}
	startedAt, pollsByNode := time.Now(), map[destination][]*shardPoll{}
	for _, tracker := range trackers {
		country := tracker.shard.GetCountry()
		state, err := cluster.GetRegistry(ctx, country)
		if err != nil {
			continue
		}
		poll := &shardPoll{tracker: tracker, startedAt: startedAt, reports: map[uint16]report{}, clocks: map[uint16]offsetRange{}}
		defer poll.publishLatestClock()
		poll.definition, _ = state.GetShard(tracker.shard)
		for _, node := range state.ListReplicaNodes(tracker.shard) {
			key := destination{country, node}
			pollsByNode[key] = append(pollsByNode[key], poll)
		}
	}
	var requests sync.WaitGroup
	for key, polls := range pollsByNode {
		for chunk := range slices.Chunk(polls, maxShardsPerRequest) {
			requests.Go(func() { pollNode(ctx, cluster, key.country, key.node, chunk) })
		}
	}
	requests.Wait()
}

// pollNode ignores a failed request: the other nodes may form a majority, and later rounds repeat it.
func pollNode(ctx context.Context, cluster Cluster, country string, node entry.Node, polls []*shardPoll) {
	request := &api.GetPositionsRequest{Nonce: []byte(rand.Text()), ShardIdPrefixes: make([]uint64, len(polls))}
	for index, poll := range polls {
		request.ShardIdPrefixes[index] = GetIDPrefix(poll.definition.ID)
	}
	response, err := cluster.GetPositions(ctx, country, node, request)
	if err != nil || !bytes.Equal(response.Nonce, request.Nonce) || len(response.Positions) != len(polls) || len(response.RestrictionPositions) != len(polls) {
		return
	}
	erasureDeadline := time.Duration(min(response.ErasureDeadlineMs, uint64(math.MaxInt64/time.Millisecond))) * time.Millisecond
	hasSameRestrictions := matchesRestrictions(ctx, cluster, country, response.RegistryRestrictionsHash)
	for index, position := range response.Positions {
		if response.Clock > 0 {
			polls[index].addClock(node.Number, newOffsetRange(response.Clock, polls[index].startedAt))
		}
		if position == 0 || !hasSameRestrictions {
			continue
		}
		if polls[index].tracker.needsOnlyRestrictions.Load() {
			position = response.RestrictionPositions[index]
		}
		polls[index].addReport(node.Number, report{position, max(erasureDeadline, MinLimit)})
	}
}

// matchesRestrictions reports whether the process applies the allowlist and the removals of nodes with hash, which may be empty.
// So a change that a majority of a shard's replicas has applied bounds the staleness too, without the registry's majority.
func matchesRestrictions(ctx context.Context, cluster Cluster, country string, hash []byte) bool {
	state, err := cluster.GetRegistry(ctx, country)
	return len(hash) == 0 || err == nil && bytes.Equal(hash, state.GetRestrictions().ComputeHash())
}

// addReport confirms the lowest position that a majority of an open replica set does not exceed. So
// a minority can neither confirm an old position nor withhold a confirmation by overstating its own.
func (p *shardPoll) addReport(nodeNumber uint16, received report) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.reports[nodeNumber] = received
	for _, set := range p.definition.ListOpenSets() {
		var positions []uint64
		var deadlines []time.Duration
		for _, number := range set.Nodes {
			if known, found := p.reports[number]; found {
				positions, deadlines = append(positions, known.position), append(deadlines, known.erasureDeadline)
			}
		}
		majorityIndex := len(set.Nodes) / 2
		if len(positions) <= majorityIndex {
			continue
		}
		slices.Sort(positions)
		slices.Sort(deadlines)
		p.tracker.AddConfirmation(p.startedAt, positions[majorityIndex])
		p.tracker.answeredAt.Store(new(p.startedAt))
		previousLimit := p.tracker.getServingLimit()
		if p.tracker.erasureDeadline.Store(int64(deadlines[majorityIndex])); p.tracker.getServingLimit() < previousLimit {
			p.tracker.monitor.limitChanges.Notify()
		}
	}
}
