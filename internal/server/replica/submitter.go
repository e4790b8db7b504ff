package replica

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// forwardTimeout is how long a replica that does not lead waits for the commit of its oldest bundle, from the commit
// of the previous one. While bundles commit, the others are queued and not lost, and a failure would only add copies.
const forwardTimeout = 2 * time.Second

// Submission is one signed entry to append.
type Submission struct {
	// The Replica takes ownership of Prepared.
	Prepared *verifier.Prepared
	// Condition is nil for an unconditional entry. Otherwise the entry has events or is a tombstone.
	Condition *Condition
	// ForPort, if set, is the port after whose split the entry must not be saved.
	ForPort entry.ShardName
	// Tag, unless nil, is returned exactly once, in a Failure or a Result.
	Tag any
}

// submitter takes this replica's submissions to whichever replica leads, and recognizes them in the
// committed log, so that their Results come from this replica's own Applier.
//
// A bundle goes to the leader of each term at most once, and only after the log has shown that the
// copies of earlier terms can never commit. So at most one copy of it can still commit.
type submitter struct {
	// pending holds the uncommitted bundles in order. The first dispatchedCount have gone to the
	// leader of dispatchTerm, which commits them in that order.
	pending         []*pendingBundle
	dispatchedCount int
	dispatchTerm    uint64
	dispatchNode    NodeID
	lastNumber      uint64
	resends         resendFilter
}

type pendingBundle struct {
	*bundle
	number uint64
	tags   []any
	// waitStart is the time of the submission, or of the later commit of the previous bundle.
	submittedAt, waitStart time.Duration
	// lossCount is that of the leader's Peer at the last dispatch.
	lossCount uint64
	// afterIndex precedes the entry that will hold the bundle.
	afterIndex uint64
	// copyCount counts the copies that were dispatched and not refused.
	copyCount int
}

// Submit queues entries for the next proposals, in order. Any replica takes them.
func (r *Replica) Submit(submissions ...Submission) {
	r.now = r.config.Clock()
	s, now := &r.submitter, r.now.Monotonic
	for submissions = insertPrefixElements(r.failResends(submissions)); len(submissions) > 0; {
		s.lastNumber++
		added := &pendingBundle{bundle: newBundle(r.config.Node, submissions), number: s.lastNumber, submittedAt: now, waitStart: now}
		added.tags = make([]any, added.entryCount)
		for i := range added.tags {
			added.tags[i] = submissions[i].Tag
		}
		s.pending, submissions = append(s.pending, added), submissions[added.entryCount:]
	}
	r.dispatchSubmissions()
}

// canForward reports whether a replica that does not lead can expect to apply new entries soon.
func (r *Replica) canForward() bool {
	return r.canServe() && r.snapshot == nil && (r.leader != raft.None || r.hasLiveQuorum())
}

// dispatchSubmissions passes the pending bundles to the leader. They wait during an election.
func (r *Replica) dispatchSubmissions() {
	s := &r.submitter
	if len(s.pending) == 0 {
		return
	}
	waitTime := r.now.Monotonic - s.pending[0].waitStart
	if !r.isLeader() && (!r.canForward() || waitTime >= forwardTimeout) && (waitTime >= lateLinkTimeout || !r.hasBundlesInLateLink()) {
		r.failSubmissions()
		return
	}
	if r.leader == raft.None || s.dispatchTerm != r.state.term && s.dispatchedCount > 0 && !r.hasCommittedInTerm() {
		return
	}
	if s.dispatchTerm != r.state.term {
		s.dispatchTerm, s.dispatchNode, s.dispatchedCount = r.state.term, getNode(r.leader), 0
	}
	for s.dispatchedCount < len(s.pending) {
		next := s.pending[s.dispatchedCount]
		next.afterIndex, next.lossCount = r.log.getLastIndex(), r.getPeer(s.dispatchNode).lossCount
		next.copyCount++
		s.dispatchedCount++
		if r.isLeader() {
			r.queueBundle(queuedBundle{bundle: next.bundle, number: next.number})
		} else {
			r.sendBundle(next)
		}
	}
}

// hasBundlesInLateLink reports whether the dispatched bundles wait in the queue of a connection to this term's leader.
// A congested connection stalls at times, and its peer then counts as dead although it loses nothing.
func (r *Replica) hasBundlesInLateLink() bool {
	s := &r.submitter
	return s.dispatchedCount > 0 && s.dispatchTerm == r.state.term && r.snapshot == nil &&
		r.getPeer(s.dispatchNode).lossCount == s.pending[0].lossCount && r.config.Monitor.hadLateLink(s.dispatchNode)
}

// failSubmissions answers every submission that is not committed. The replica must not lead.
func (r *Replica) failSubmissions() {
	s := &r.submitter
	for _, failed := range s.pending {
		r.failBundle(failed, r.checkAcceptsAppends())
	}
	s.pending, s.dispatchedCount = nil, 0
}

// handleRefusal answers the bundle with number, which the leader of the current term will not propose.
func (r *Replica) handleRefusal(number uint64, reason *entry.Error) {
	s := &r.submitter
	index, isFound := findBundle(s.pending[:s.dispatchedCount], number)
	if isFound && s.dispatchTerm == r.state.term {
		s.pending[index].copyCount--
		r.failBundle(s.pending[index], reason)
		s.pending, s.dispatchedCount = slices.Delete(s.pending, index, index+1), s.dispatchedCount-1
	}
}

func findBundle(pending []*pendingBundle, number uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(pending, number, func(b *pendingBundle, number uint64) int { return cmp.Compare(b.number, number) })
}

// withdrawUnproposed takes back the bundles from firstNumber on, which this replica had queued as
// the leader and has not proposed.
func (s *submitter) withdrawUnproposed(firstNumber uint64) {
	for ; s.dispatchedCount > 0 && s.pending[s.dispatchedCount-1].number >= firstNumber; s.dispatchedCount-- {
		s.pending[s.dispatchedCount-1].copyCount--
	}
}

func (r *Replica) failBundle(failed *pendingBundle, reason *entry.Error) {
	if failed.copyCount > 0 {
		reason = r.newUnknownOutcomeError()
	}
	for _, tag := range failed.tags {
		if tag != nil {
			r.failSubmission(tag, reason, failed.copyCount > 0)
		}
	}
}

func (r *Replica) newUnknownOutcomeError() *entry.Error {
	return entry.Errorf(entry.CodeOutcomeUnknown, "node %d did not see the entry commit after it reached the shard's leader; send the same entry again", r.config.Node)
}

// takeTags removes the pending bundles that the committed proposal e holds. It returns a tag or nil
// for each entry of e, or nil if there are none.
func (s *submitter) takeTags(e *raftpb.Entry, now time.Duration) (tags []any) {
	if s.dispatchedCount == 0 || e.GetTerm() != s.dispatchTerm {
		return nil
	}
	d := newDecoder(e.GetData())
	_, _, entryCount := d.readProposalHeader()
	for index := 0; index < entryCount && s.dispatchedCount > 0 && d.GetError() == nil; {
		count := 1
		if first := s.pending[0]; first.afterIndex < e.GetIndex() && first.entryCount <= entryCount-index && bytes.HasPrefix(e.GetData()[d.GetOffset():], first.data) {
			if tags == nil {
				tags = make([]any, entryCount)
			}
			count = copy(tags[index:], first.tags)
			s.pending[0], s.pending, s.dispatchedCount = nil, s.pending[1:], s.dispatchedCount-1
			if len(s.pending) > 0 {
				s.pending[0].waitStart = now
			}
		}
		for index += count; count > 0; count-- {
			d.ReadBytes()
		}
	}
	return tags
}
