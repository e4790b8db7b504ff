package relay

import (
	"context"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/api"
)

// treeNode is a replica or a relay in a testTree.
type treeNode struct {
	server  *Server
	feed    *Feed
	host    netip.Addr
	address string
	parent  *treeNode
	// stream is the node's subscription at its parent.
	stream *subscriber
}

// testTree builds a tree of sources on separate machines, without connections.
type testTree struct {
	t       *testing.T
	replica *treeNode
	relays  map[string]*treeNode
}

func newTreeNode(hostNumber, port int, options FeedOptions) *treeNode {
	node := &treeNode{server: NewServer(0), host: netip.AddrFrom4([4]byte{192, 0, 2, byte(hostNumber)})}
	node.feed, node.address = node.server.AddFeed("nl/rtm", options), fmt.Sprintf("%s:%d", node.host, port)
	return node
}

func newTestTree(t *testing.T) *testTree {
	readPage := func(context.Context, uint64, uint64) (*api.Page, error) { return nil, context.Canceled }
	return &testTree{t: t, replica: newTreeNode(0, 1, FeedOptions{ReadPage: readPage}), relays: map[string]*treeNode{}}
}

func (tree *testTree) addRelay(hostNumber, port int, failedRelays ...string) *treeNode {
	node := newTreeNode(hostNumber, port, FeedOptions{})
	tree.relays[node.address] = node
	tree.subscribeNode(node, failedRelays...)
	return node
}

// subscribeNode asks the replica, and follows its redirects.
func (tree *testTree) subscribeNode(node *treeNode, failedRelays ...string) {
	node.parent = tree.replica
	for range 16 {
		node.stream = &subscriber{
			host: host{address: node.host}, isLocal: node.host == node.parent.host, failedRelays: failedRelays,
			relay: &api.Relay{Address: node.address}, offer: &api.RelayOffer{}, congested: make(chan struct{}),
		}
		relays := node.parent.server.admitSubscriber(node.parent.feed, node.stream, feedState{})
		if relays == nil {
			return
		}
		node.parent = tree.relays[relays[0].Address]
	}
	tree.t.Fatalf("relay %s was redirected 16 times", node.address)
}

func TestIdleTreeIsBalancedWithOneStreamToEachHost(t *testing.T) {
	const hostCount, relaysPerHost, expectedDepth = 30, 7, 4
	tree := newTestTree(t)
	for port := range relaysPerHost {
		for hostNumber := 1; hostNumber <= hostCount; hostNumber++ {
			tree.addRelay(hostNumber, port)
		}
	}
	incomingCounts, outgoingCounts := map[netip.Addr]int{}, map[netip.Addr]int{}
	for _, relay := range tree.relays {
		if relay.stream.crossesNetwork() {
			incomingCounts[relay.host]++
			outgoingCounts[relay.parent.host]++
		}
		depth := 0
		for node := relay; node.parent != nil; node = node.parent {
			if node.stream.crossesNetwork() {
				depth++
			}
		}
		if depth > expectedDepth {
			t.Errorf("relay %s is %d network hops from the replica, expected at most %d", relay.address, depth, expectedDepth)
		}
	}
	for address, count := range incomingCounts {
		if count != 1 || outgoingCounts[address] > minFanOut {
			t.Errorf("host %s receives %d streams and sends %d, expected 1 and at most %d", address, count, outgoingCounts[address], minFanOut)
		}
	}
}

func TestHostReplacesItsFailedRelay(t *testing.T) {
	tree := newTestTree(t)
	failed := tree.addRelay(1, 1)
	tree.replica.server.removeSubscriber(tree.replica.feed, failed.stream)
	successor := tree.addRelay(1, 2, failed.address)
	if other := tree.addRelay(1, 3); successor.parent != tree.replica || other.parent != successor {
		t.Fatalf("the sources are %s and %s, expected the replica and %s", successor.parent.address, other.parent.address, successor.address)
	}
}

func TestCongestedSourceDropsOneStreamAndTakesNoOther(t *testing.T) {
	tree := newTestTree(t)
	first, second := tree.addRelay(1, 1), tree.addRelay(2, 1)
	dropSubscriber := func(node *treeNode, now time.Time) bool {
		node.parent.server.dropCongestedSubscriber(node.parent.feed, node.stream, now)
		return node.stream.element == nil
	}
	now := time.Now()
	second.stream.subscribedAt, second.stream.minDuration = now, time.Minute
	if dropSubscriber(second, now) {
		t.Fatal("a stream was dropped before its minDuration")
	}
	if second.stream.minDuration = 0; !dropSubscriber(first, now) || dropSubscriber(second, now.Add(dropInterval/2)) {
		t.Fatal("expected the first stream to be dropped, and the second to stay")
	}
	if tree.subscribeNode(first); first.parent != second {
		t.Fatalf("the dropped relay reads from %s, expected %s", first.parent.address, second.address)
	}
}

func TestOnlyAStandingQueueIsCongestion(t *testing.T) {
	// The feed grows by 40 records each millisecond. getDelay is in milliseconds.
	for _, test := range []struct {
		name                string
		getDelay            func(millisecond int) int
		isExcused, expected bool
	}{
		{"long round trip", func(int) int { return 150 }, false, false},
		{"bursts that drain", func(at int) int { return 3 + max(0, 400-at%1000) }, false, false},
		{"catching up, with setbacks", func(at int) int { return 5000 + at/10 }, false, false},
		{"link 10% too slow", func(at int) int { return 3 + at/10 }, false, true},
		{"link without reserve", func(at int) int { return 3 + min(at/1000, 1)*80 }, false, true},
		{"slow subscriber", func(at int) int { return 3 + at/10 }, true, false},
	} {
		var meter congestionMeter
		isCongested := false
		for at := 0; at < 5000 && !isCongested; at += 8 {
			isCongested = meter.isCongested(time.UnixMilli(int64(at)), uint64(40*at), uint64(40*test.getDelay(at)), test.isExcused)
		}
		if isCongested != test.expected {
			t.Errorf("%s: congestion is %t, expected %t", test.name, isCongested, test.expected)
		}
	}
}

func TestOnlyLiveRelaysOnOtherHostsOfABusyFeedAreAdvisedAStandby(t *testing.T) {
	tree := newTestTree(t)
	gateway := tree.addRelay(1, 1)
	local := tree.addRelay(1, 2)
	isAdvised := func(node *treeNode, bytesPerSecond float64) bool {
		node.parent.feed.subscribers.bytesPerSecond = bytesPerSecond
		node.parent.feed.updateStandbyAdvice()
		return node.stream.needsStandby.Load()
	}
	const rate = minStandbyBytesPerSecond
	advice := []bool{isAdvised(local, rate), isAdvised(gateway, rate*0.9), isAdvised(gateway, rate), isAdvised(gateway, rate*0.9), isAdvised(gateway, rate*0.4)}
	tree.replica.feed.Advance(2 * catchUpLag)
	if actual, expected := fmt.Sprint(append(advice, isAdvised(gateway, rate))), "[false false true true false false]"; actual != expected {
		t.Fatalf("the advice is %s, expected %s", actual, expected)
	}
}
