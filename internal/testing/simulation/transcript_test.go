package simulation

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// observationPeriod is how long a transcript waits to see that something does not happen. It
// exceeds every timeout of the replica.
const observationPeriod = 20 * time.Second

// transcript is a cluster that a test drives step by step. The checker runs throughout.
type transcript struct {
	*cluster
	// a, b and c are nodes 1, 2 and 3, as far as they exist.
	a, b, c *node
	// savedCount entries of the last stream have receipts.
	savedCount int
}

// runTranscript runs script on a cluster that has just been started, for several seeds.
func runTranscript(t *testing.T, o options, script func(*transcript)) {
	t.Helper()
	testutil.SkipIfShort(t)
	if *isTracing {
		o.trace = os.Stdout
	}
	for o.seed = range uint64(3) {
		err := catchViolation(func() {
			s := &transcript{cluster: newCluster(o)}
			nodes := append(slices.Clone(s.nodes), nil, nil)
			s.a, s.b, s.c = nodes[0], nodes[1], nodes[2]
			script(s)
		})
		if err != nil {
			t.Errorf("seed %d: %v", o.seed, err)
			return
		}
	}
}

// catchViolation returns the violation that ends run, or nil.
func catchViolation(run func()) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			if _, isViolation := cause.(violation); !isViolation {
				panic(cause)
			}
			err = fmt.Errorf("%s", cause)
		}
	}()
	run()
	return nil
}

// runWithLeader runs script on a converged cluster that o.preferredLeader leads.
func runWithLeader(t *testing.T, o options, script func(*transcript)) {
	t.Helper()
	runTranscript(t, o, func(s *transcript) {
		s.waitUntilConverged()
		s.waitUntilLeads(s.getNode(o.preferredLeader))
		s.appendEntry()
		s.waitUntilConverged()
		script(s)
	})
}

func (s *transcript) waitUntil(description string, isDone func() bool) {
	if !s.runUntil(progressTimeout, isDone) {
		s.failf("timeout while waiting until %s", description)
	}
}

func (s *transcript) require(isTrue bool, format string, arguments ...any) {
	if !isTrue {
		s.failf(format, arguments...)
	}
}

func (s *transcript) requireNever(description string, isTrue func() bool) {
	s.require(!s.runUntil(observationPeriod, isTrue), "unexpectedly, %s", description)
}

func (s *transcript) waitUntilConverged() { s.waitUntil("the replicas converge", s.isConverged) }

func (s *transcript) waitUntilLeads(n *node) {
	s.waitUntil("the expected node leads", func() bool { return s.findLeader() == n })
}

func (s *transcript) waitUntilCurrent(n *node) {
	s.waitUntil("the replica is current", func() bool { return n.getStatus().State == replica.StateCurrent })
}

func (s *transcript) waitForResponse(r *request) response {
	s.waitUntil("the request is answered", func() bool { return r.isFinished })
	return r.response
}

// submitNext submits the first entry that has no receipt.
func (s *transcript) submitNext(n *node) *request {
	return n.submitEntry(streamCount-1, s.savedCount, func(response) {})
}

// appendEntry submits the next entry to each reachable leader until it has a receipt.
func (s *transcript) appendEntry() response {
	for deadline := s.now + progressTimeout; s.now < deadline; s.runFor(time.Millisecond) {
		if leader := s.findLeader(); leader != nil {
			r := s.submitNext(leader)
			s.runUntil(clientTimeout, func() bool { return r.isFinished || s.findLeader() != leader })
			if r.isSuccessful() {
				s.savedCount++
				return r.response
			}
		}
	}
	s.failf("timeout while appending entry %d", s.savedCount+1)
	return response{}
}

// measureReceiptGap returns the time from fault to the next receipt.
func (s *transcript) measureReceiptGap(fault func()) time.Duration {
	startedAt := s.now
	fault()
	s.appendEntry()
	return s.now - startedAt
}

func (s *transcript) requireRefusal(r *request, code entry.Code) {
	result := s.waitForResponse(r)
	s.require(result.err != nil && result.err.Code == code && !result.wasProposed, "response is %+v, expected %s without a proposal", result, code)
}

func (s *transcript) requireNoElection(nodes ...*node) {
	s.requireNever("a leader was elected", func() bool {
		return slices.ContainsFunc(nodes, func(n *node) bool { return n.getStatus().IsLeader })
	})
}

// requireRecovery ends all faults and requires a new receipt and every earlier one on all replicas.
func (s *transcript) requireRecovery() {
	s.network.restoreAllLinks()
	for _, n := range s.nodes {
		n.resume()
		n.start()
	}
	s.appendEntry()
	s.waitUntilConverged()
	s.require(len(s.checker.positions) >= s.savedCount, "the chain has %d entries, expected %d", len(s.checker.positions), s.savedCount)
}

func (s *transcript) rebootAll() {
	for _, n := range s.nodes {
		n.cutPower()
	}
	for _, n := range s.nodes {
		n.start()
	}
}
