package feed

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/code"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/stripe"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// placement is a replica's part of a code that the stripes of any majority complete.
type placement struct {
	code.Layout
	// firstStripe is negative if the replica has none.
	firstStripe   int
	maySubstitute bool
}

func getPlacement(replica Replica) placement {
	index, count := replica.GetSetIndex()
	return placement{
		Layout:      code.Layout{NeededCount: (count/2 + 1) * code.StripesPerReplica, FragmentCount: count * code.StripesPerReplica},
		firstStripe: index * code.StripesPerReplica, maySubstitute: index >= 0 && replica.GetFeatureLevel() >= entry.FeatureLevelCustodyControls,
	}
}

// broadcaster sends a replica's stripes. Each replica has its own members, trees and epochs, so
// replicas agree on nothing but the bytes of a page.
type broadcaster struct {
	feed        *Feed
	memberCount atomic.Int64
	// membersChanged wakes the goroutine that runs while there are members.
	membersChanged  wait.Signal
	hasProbeResults atomic.Bool

	mutex     sync.Mutex
	isRunning bool
	memberSet memberSet
}

func (b *broadcaster) initialize(feed *Feed) {
	b.feed, b.membersChanged = feed, wait.NewSignal()
	b.memberSet = memberSet{shard: feed.shard, budget: feed.server.budget, members: map[uint64]*member{}, machineMemberCounts: map[string]int{}}
}

// serveMember keeps conn's peer in the trees until it leaves or may no longer read.
func (b *broadcaster) serveMember(ctx context.Context, conn *transport.Conn, request *api.TailRequest) error {
	if b.feed.options.Replica == nil {
		return entry.Errorf(entry.CodeInvalidArgument, "a relay of shard %s has no trees; join a replica's", b.feed.shard)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	joined := newMember(conn.Peer, request.RelayOffer, b.feed.getCounters().position+1, cancel)
	joined.verifiedPosition.Store(max(request.FromPosition, 1) - 1)
	joined.relay = b.feed.relays.acquireRelay(request, conn.Peer)
	defer b.feed.relays.releaseRelay(joined.relay)
	if joined.relay != nil {
		defer joined.relay.setReportDelay(0)
	}
	if request.AnswersProbes {
		joined.probes, joined.isNew = make(chan *api.Relay, transport.MaxOpenProbes), true
	}
	b.changeMembers(func() { b.memberSet.addMember(joined) })
	defer b.changeMembers(func() { b.memberSet.removeMember(joined) })
	b.startDueProbes()
	go func() {
		defer cancel(nil)
		for err := error(nil); err == nil; {
			err = b.readMemberFrame(conn, joined)
		}
	}()
	for {
		select {
		case <-joined.hasAssignment:
			if err := conn.WriteMessage(transport.FrameTreeAssignment, joined.assignment.Load()); err != nil {
				return err
			}
		case relay := <-joined.probes:
			if err := conn.WriteMessage(transport.FrameRelayProbe, &api.RelayProbe{Relay: relay}); err != nil {
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (b *broadcaster) readMemberFrame(conn *transport.Conn, sender *member) error {
	frameType, payload, err := conn.ReadFrame()
	if err != nil {
		return err
	}
	if frameType == transport.FrameRelayProbe {
		var probe api.RelayProbe
		if err = transport.DecodeFrame(payload, &probe); err == nil && b.feed.relays.recordProbe(&probe, sender) {
			b.hasProbeResults.Store(true)
		}
		return err
	}
	report := new(api.TreeReport)
	if err := cmp.Or(transport.CheckFrameType(frameType, transport.FrameTreeReport), transport.DecodeFrame(payload, report)); err != nil {
		return err
	}
	sender.storeReport(report)
	b.feed.relays.recordFailures(report.UnreachableParents)
	return nil
}

// maintainProbes applies the results for new members, and the latest ones of an idle feed, all in one reshape, and starts the due probes.
func (b *broadcaster) maintainProbes() {
	hasResults := b.hasProbeResults.Swap(false)
	b.mutex.Lock()
	for _, current := range b.memberSet.members {
		hasResults, current.isNew = hasResults || current.isNew, false
	}
	b.mutex.Unlock()
	if hasResults {
		b.membersChanged.Notify()
	}
	b.startDueProbes()
}

func (b *broadcaster) startDueProbes() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var probers []*member
	for _, current := range b.memberSet.members {
		if current.probes != nil && !current.isSilent {
			probers = append(probers, current)
		}
	}
	b.feed.relays.startDueProbes(probers)
}

// getSentCopyCount returns the egress of the stripes, in copies of the feed.
func (b *broadcaster) getSentCopyCount() float64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isRunning {
		return 0
	}
	return b.memberSet.sentCopyCount
}

func (b *broadcaster) changeMembers(change func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	change()
	b.memberCount.Store(int64(len(b.memberSet.members)))
	if b.membersChanged.Notify(); !b.isRunning {
		b.isRunning = true
		go b.sendWhileMembersRemain(b.feed.getCounters().position + 1)
	}
}

func (b *broadcaster) sendWhileMembersRemain(next uint64) {
	trees := make([]*tree, treeCount)
	for index := range trees {
		trees[index] = &tree{id: rand.Uint64() | 1, stripe: noStripe}
		defer b.feed.server.Stripes.AddBuffer(stripe.Key{Shard: b.feed.shard, TreeID: trees[index].id}, &trees[index].buffer)()
	}
	var detector stallDetector
	var group pageGroup
	idleTimer := time.NewTimer(groupInterval)
	defer idleTimer.Stop()
	for isIdle := false; ; {
		changed, own := b.feed.changed.GetChannel(), getPlacement(b.feed.options.Replica)
		pages := b.feed.listPages(next, math.MaxInt)
		b.mutex.Lock()
		pages, next = b.memberSet.skipDeliveredPages(pages, next, b.feed.getCounters().position)
		isRunning := len(b.memberSet.members) > 0
		b.isRunning = isRunning
		b.mutex.Unlock()
		// A member that joins from now on belongs to the trees of the next goroutine.
		if !isRunning {
			return
		}

		// The members are checked after the pages were chosen, so the epoch reflects every revocation in them.
		// Pages that only extend the open group need no check yet.
		hasStripedPages, sentPosition := slices.ContainsFunc(pages, func(added *page) bool { return added.isStriped }), next-1
		updateEpoch := sync.OnceValue(func() uint64 { return b.updateTrees(trees, own, &detector, hasStripedPages, sentPosition) })
		if !hasStripedPages {
			updateEpoch()
		}
		send := func() {
			if group.last <= detector.position {
				return
			}
			// A group that does not encode reaches the subscribers by their repair.
			if epoch := updateEpoch(); own.firstStripe >= 0 && group.addFragments(trees, own, epoch) == nil {
				detector.position = group.last
			}
		}
		for _, added := range pages {
			group.addPage(added, send)
			next = added.last + 1
		}
		if len(pages) > 0 {
			idleTimer.Reset(groupInterval)
		} else if isIdle {
			// The other replicas may not be idle, so the group stays open and is sent again if it grows.
			send()
		}
		isIdle = false
		select {
		case <-changed:
		case <-b.membersChanged:
		case <-idleTimer.C:
			isIdle = true
		}
	}
}

// updateTrees removes the members that may no longer read, reshapes trees, and returns the epoch.
func (b *broadcaster) updateTrees(trees []*tree, own placement, detector *stallDetector, hasStripedPages bool, sentPosition uint64) uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.memberSet.removeUnauthorized(func(peer transport.Peer) error { return b.feed.options.Authorize(b.feed.ctx, peer) })
	// Trees without fragments would only occupy relays, and would change with each member that reconnects.
	if !b.memberSet.hasCaughtUp {
		detector.duePosition = 0
		return b.memberSet.epoch
	}
	b.memberSet.updateReachabilities(sentPosition)
	// Lone pages use no tree, and tell nothing about one.
	if hasStripedPages {
		if position, isDue := detector.getDuePosition(time.Now()); isDue {
			b.memberSet.penalizeStalledMembers(trees, position)
		}
	}
	b.memberSet.assignStripes(trees, own)
	b.memberSet.reshapeTrees(trees, own, sentPosition)
	return b.memberSet.epoch
}

// stallDetector tells when to check the members, and which position they should have by then.
type stallDetector struct {
	// position is the last one that was striped, and duePosition was that at checkedAt.
	position, duePosition uint64
	checkedAt             time.Time
}

func (d *stallDetector) getDuePosition(now time.Time) (position uint64, isDue bool) {
	if now.Sub(d.checkedAt) < stallTimeout {
		return 0, false
	}
	position, d.duePosition, d.checkedAt = d.duePosition, d.position, now
	return position, true
}
