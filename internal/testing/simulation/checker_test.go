package simulation

import (
	"bytes"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// checker observes every replica and client, and fails the run at the first broken promise.
type checker struct {
	// chain holds the first record that any replica applied at each position, and roots its root.
	chain    []verifier.Record
	roots    []entry.Hash
	frontier proof.Frontier
	// positions maps each saved entry to its position.
	positions map[string]uint64
	// openSubmissions counts each entry's submissions that were not refused as never proposed.
	openSubmissions     map[string]int
	lastReceiptPosition uint64
	// leaders maps a generation and term to the Raft ID that led it.
	leaders  map[[2]uint64]uint64
	requests []*request
	// checkedSignatures holds the head signatures that are known to be valid.
	checkedSignatures map[string]bool
	conditions        conditionChecker
}

func newChecker() checker {
	return checker{
		positions: map[string]uint64{}, openSubmissions: map[string]int{},
		leaders: map[[2]uint64]uint64{}, checkedSignatures: map[string]bool{},
	}
}

func (k *checker) getSize() uint64 { return uint64(len(k.chain)) }

// checkRecord checks that there is one chain, on which each submitted entry appears at most once.
func (k *checker) checkRecord(n *node, record verifier.Record) {
	c := n.cluster
	if record.Position <= k.getSize() {
		if expected := k.chain[record.Position-1].ChainHash; record.ChainHash != expected {
			c.failf("fork: node %d applied %s at position %d, another replica %s", n.id, record.ChainHash, record.Position, expected)
		}
		return
	}
	if record.Position != k.getSize()+1 {
		c.failf("gap: node %d applied position %d after %d", n.id, record.Position, k.getSize())
	}
	if trueTime := logtest.StartTimestamp + (c.now + c.skippedTime).Microseconds(); record.Timestamp > trueTime {
		c.failf("position %d has timestamp %d, after the true time %d", record.Position, record.Timestamp, trueTime)
	}
	if record.Entry.Kind == entry.KindEvents && c.options.usesConditions {
		k.conditions.checkRecord(c, record)
	} else if record.Entry.Kind == entry.KindEvents {
		if earlier := k.positions[string(record.Data)]; earlier != 0 {
			c.failf("duplicate: one entry has positions %d and %d", earlier, record.Position)
		}
		if k.openSubmissions[string(record.Data)] == 0 {
			c.failf("position %d holds an entry whose every submission was refused as not proposed", record.Position)
		}
		k.positions[string(record.Data)] = record.Position
	}
	k.frontier.Append(record.ChainHash)
	k.chain, k.roots = append(k.chain, record), append(k.roots, k.frontier.ComputeRoot())
}

func (k *checker) checkAnswer(n *node, data []byte, result response) {
	switch {
	case result.err == nil:
		k.checkReceipt(n, data, result)
	case !slices.Contains([]entry.Code{
		entry.CodeNotLeader, entry.CodeNoQuorum, entry.CodeOverloaded, entry.CodeOutcomeUnknown, entry.CodeSequenceGap,
	}, result.err.Code):
		n.cluster.failf("node %d refused a valid entry: %v", n.id, result.err)
	case !result.wasProposed:
		k.openSubmissions[string(data)]--
	}
}

// checkReceipt checks a receipt for data, or for a checkpoint if data is nil, against the chain.
func (k *checker) checkReceipt(n *node, data []byte, result response) {
	record := k.chain[result.position-1]
	isSameEntry := bytes.Equal(record.Data, data) || data == nil && record.Entry.Kind == entry.KindCheckpoint
	if !isSameEntry || record.ChainHash != result.chainHash {
		n.cluster.failf("node %d issued a receipt for position %d that is not on the chain", n.id, result.position)
	}
	k.lastReceiptPosition = max(k.lastReceiptPosition, result.position)
}

func (k *checker) checkStatus(n *node) {
	status := n.getStatus()
	if !status.IsLeader {
		return
	}
	key := [2]uint64{status.Generation, status.Term}
	if other, isTaken := k.leaders[key]; isTaken && other != status.RaftID {
		n.cluster.failf("two leaders: Raft IDs %x and %x in term %d", other, status.RaftID, status.Term)
	}
	k.leaders[key] = status.RaftID
}

// checkHead checks that a published head is on the chain, covers only applied records, and has the
// signatures of a majority of a set that the registry allows for its size.
func (k *checker) checkHead(p *process, head proof.Head) {
	c := p.node.cluster
	if head.Size < p.publishedSize || head.Size > uint64(len(p.records)) || head.Root != k.roots[head.Size-1] {
		c.failf("node %d published a wrong head of size %d after %d", p.node.id, head.Size, p.publishedSize)
	}
	isValid := slices.ContainsFunc(c.placement.Sets, func(set replica.ReplicaSet) bool {
		signers := slices.DeleteFunc(slices.Clone(set.Nodes), func(id replica.NodeID) bool { return !k.isSignedBy(head, id) })
		return head.Size >= set.StartPosition && (set.EndPosition == 0 || head.Size <= set.EndPosition) && len(signers) > len(set.Nodes)/2
	})
	if !isValid {
		c.failf("node %d published a head of size %d without a valid majority", p.node.id, head.Size)
	}
}

func (k *checker) isSignedBy(head proof.Head, id replica.NodeID) bool {
	key := getFixture().nodeKeys[id]
	keyID := proof.NewSignature(head.Origin, key, [64]byte{}).KeyID
	return slices.ContainsFunc(head.Signatures, func(signature proof.Signature) bool {
		if signature.KeyID != keyID {
			return false
		}
		cacheKey := string(head.Root[:]) + string(signature.Value)
		k.checkedSignatures[cacheKey] = k.checkedSignatures[cacheKey] || head.IsSignedBy(key)
		return k.checkedSignatures[cacheKey]
	})
}

// hasUnansweredRequests reports whether a running process still owes an answer.
func (k *checker) hasUnansweredRequests() bool {
	k.requests = slices.DeleteFunc(k.requests, func(r *request) bool {
		return r.isFinished || r.process.node.process != r.process
	})
	return len(k.requests) > 0
}
