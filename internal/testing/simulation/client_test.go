package simulation

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	streamCount      = 4
	entriesPerStream = 400
	clientTimeout    = 700 * time.Millisecond
)

// fixture holds the keys and signed entries that all runs share. It is immutable.
type fixture struct {
	id          entry.Hash
	origin      string
	genesis     []byte
	nodeSigners map[replica.NodeID]*entry.Signer
	nodeKeys    map[replica.NodeID]entry.PublicKey
	streams     [streamCount][][]byte
	prepared    map[string]verifier.Prepared
}

var getFixture = sync.OnceValue(func() *fixture {
	admin := logtest.NewSigner("admin")
	// The nonce fixes the shard ID, and with it the campaign order that the transcripts expect.
	genesis, shardID, err := entry.BuildGenesis(entry.Genesis{
		Name: "nl", Nonce: [16]byte{1}, Roots: entry.NewRoots(1, logtest.NewSigner("root").GetPublicKey()),
		Creator: entry.Grant{Subject: "admin", Permissions: entry.AllPermissions, ExpiresAt: logtest.StartTimestamp + (365 * 24 * time.Hour).Microseconds()},
	}, admin)
	if err != nil {
		panic(err)
	}
	f := &fixture{
		id: shardID, origin: proof.FormatOrigin("nl", shardID), genesis: genesis, prepared: map[string]verifier.Prepared{},
		nodeSigners: map[replica.NodeID]*entry.Signer{}, nodeKeys: map[replica.NodeID]entry.PublicKey{},
	}
	for id := replica.NodeID(1); id <= maxNodeCount; id++ {
		f.nodeSigners[id] = logtest.NewSigner(fmt.Sprint("node ", id))
		f.nodeKeys[id] = f.nodeSigners[id].GetPublicKey()
	}
	for stream := range f.streams {
		for index := range entriesPerStream {
			e := entry.Entry{
				Kind: entry.KindEvents, Grant: entry.GenesisPosition, Stream: uint8(stream), Sequence: uint64(index + 1),
				Events: []entry.Event{{Type: "scanned", Key: fmt.Appendf(nil, "shipment %d", index), Salt: [16]byte{1, byte(stream), byte(index)}}},
			}
			e.Sign(shardID, admin)
			f.streams[stream] = append(f.streams[stream], e.Encode())
		}
		for _, prepared := range verifier.Prepare(shardID, f.streams[stream]) {
			f.prepared[string(prepared.Data)] = prepared
		}
	}
	return f
})

// prepare is verifier.Prepare with a cache for the clients' entries.
func (f *fixture) prepare(data []byte) *verifier.Prepared {
	if prepared, isCached := f.prepared[string(data)]; isCached {
		return &prepared
	}
	return &verifier.Prepare(f.id, [][]byte{data})[0]
}

type response struct {
	position  uint64
	chainHash entry.Hash
	err       *entry.Error
	// conditionErr is set if position holds the fallback of a conditional entry.
	conditionErr *entry.Error
	wasProposed  bool
	bestNode     replica.NodeID
	plan         *replica.RecoveryPlan
}

// request is the tag of a call into a Replica.
type request struct {
	process    *process
	condition  *replica.Condition
	isFinished bool
	response   response
	onFinish   func(response)
}

func (r *request) finish(result response) {
	if r.isFinished {
		r.process.node.cluster.failf("a request was answered twice: %+v and %+v", r.response, result)
	}
	r.isFinished, r.response = true, result
	r.onFinish(result)
}

func (r *request) isSuccessful() bool { return r.isFinished && r.response.err == nil }

// sendRequest calls the node's Replica. The request is never answered if the node is down.
func (n *node) sendRequest(call func(*replica.Replica, *request), onFinish func(response)) *request {
	r := &request{onFinish: onFinish}
	if p := n.process; p != nil {
		p.run(func() {
			if p.replica != nil {
				r.process = p
				n.cluster.checker.requests = append(n.cluster.checker.requests, r)
				call(p.replica, r)
			}
		})
	}
	return r
}

// submitEntry appends one of the fixture's entries through this node and checks the answer.
func (n *node) submitEntry(stream, index int, onFinish func(response)) *request {
	if n.cluster.options.usesConditions {
		return n.submitConditionalEntry(stream, index, onFinish)
	}
	data := getFixture().streams[stream][index]
	return n.sendRequest(func(target *replica.Replica, tag *request) {
		n.cluster.checker.openSubmissions[string(data)]++
		target.Submit(replica.Submission{Prepared: getFixture().prepare(data), Tag: tag})
	}, func(result response) {
		n.cluster.checker.checkAnswer(n, data, result)
		onFinish(result)
	})
}

// requestRead checks that a successful read covers every earlier receipt.
func (n *node) requestRead() *request {
	minPosition := n.cluster.checker.lastReceiptPosition
	return n.sendRequest(func(target *replica.Replica, tag *request) { target.RequestRead(tag) }, func(result response) {
		if result.err == nil && result.position < minPosition {
			n.cluster.failf("stale read: node %d answered position %d after a receipt for %d", n.id, result.position, minPosition)
		}
	})
}

func (n *node) requestCheckpoint() *request {
	return n.sendRequest(func(target *replica.Replica, tag *request) { target.RequestCheckpoint(tag) }, func(result response) {
		if result.err == nil {
			n.cluster.checker.checkReceipt(n, nil, result)
		}
	})
}

// requestRecovery runs recoverHere, and again on the node that it names. options may be nil.
func (n *node) requestRecovery(options *replica.RecoveryRequest) *request {
	return n.recoverHere(options, func(result response) {
		if result.bestNode != 0 {
			n.cluster.schedule(time.Millisecond, func() { n.cluster.getNode(result.bestNode).requestRecovery(options) })
		}
	})
}

// recoverHere runs Recover, and again with the review of each plan. options may be nil.
func (n *node) recoverHere(options *replica.RecoveryRequest, onFinish func(response)) *request {
	c, outcome, arguments := n.cluster, &request{onFinish: onFinish}, *cmp.Or(options, &replica.RecoveryRequest{})
	c.tracef("the operator runs recover on node %d", n.id)
	arguments.Shard, arguments.GetNodeName = "nl", func(id replica.NodeID) string { return fmt.Sprint("nl-", id) }
	var send func()
	send = func() {
		n.sendRequest(func(target *replica.Replica, tag *request) { target.Recover(tag, arguments) }, func(result response) {
			if result.plan == nil {
				c.tracef("recover on node %d returned %v", n.id, result.err)
				outcome.finish(result)
				return
			}
			applier, err := replica.NewApplier(getFixture().id, n.process.applier.EncodeState())
			if err == nil {
				arguments.Review, err = applier.ReviewRecovery(result.plan, arguments, n.process)
			}
			if err != nil {
				c.failf("node %d cannot review its recovery: %v", n.id, err)
			}
			c.schedule(time.Millisecond, send)
		})
	}
	send()
	return outcome
}

// writer sends one stream's entries, a few at a time, and retries each until it has a receipt.
type writer struct {
	cluster  *cluster
	stream   int
	interval time.Duration
	target   *node
	// savedCount entries have receipts. The writer stops at limit.
	savedCount, limit int
	// attempt invalidates the callbacks of earlier attempts.
	attempt int
}

// startWriter starts a writer that waits up to interval after each receipt.
func (c *cluster) startWriter(interval time.Duration) *writer {
	w := &writer{cluster: c, stream: len(c.writers), interval: interval, target: c.nodes[0], limit: entriesPerStream}
	c.writers = append(c.writers, w)
	w.scheduleAttempt(0)
	return w
}

func (w *writer) scheduleAttempt(delay time.Duration) {
	w.attempt++
	attempt := w.attempt
	w.cluster.schedule(delay, func() {
		if attempt == w.attempt && w.savedCount < w.limit {
			w.sendEntries()
		}
	})
}

func (w *writer) sendEntries() {
	c, attempt, target := w.cluster, w.attempt, w.target
	end := min(w.savedCount+1+c.random.IntN(3), w.limit)
	c.schedule(clientTimeout, func() {
		if attempt == w.attempt {
			w.target = drawElement(c, c.nodes)
			w.scheduleAttempt(0)
		}
	})
	for index := w.savedCount; index < end; index++ {
		target.submitEntry(w.stream, index, func(result response) {
			if result.err == nil {
				w.savedCount = max(w.savedCount, index+1)
			}
			switch {
			case attempt != w.attempt:
			case result.err != nil:
				if w.target = drawElement(c, c.nodes); target.getStatus().Leader != 0 {
					w.target = c.getNode(target.getStatus().Leader)
				}
				w.scheduleAttempt(c.drawDuration(time.Millisecond, 50*time.Millisecond))
			case index == end-1:
				w.scheduleAttempt(c.drawDuration(0, w.interval))
			}
		})
	}
}
