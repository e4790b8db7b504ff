package replica

import (
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// recoverySurvey holds the answers to a request with IsSurvey, so that a RecoveryReview can judge other histories than the log.
type recoverySurvey struct {
	// refusal holds for any history.
	refusal *entry.Error
	own     report
	answers []*report
	// restored is the plan that this replica would have after BeginRestore.
	restored *RecoveryPlan
}

func (c *reportCollector) buildSurveyPlan() *RecoveryPlan {
	own := c.buildReport()
	plan := c.buildRecoveryPlan(own)
	for _, node := range c.findQuorumNodes(own, mayHaveLostData) {
		if hasLostData(node, c.getReport(node, own)) {
			plan.emptiedNodes = append(plan.emptiedNodes, node)
		} else {
			plan.rebootedNodes = append(plan.rebootedNodes, node)
		}
	}
	restored := own.copyAsRestored(own.position)
	if slices.ContainsFunc(plan.entries, isProposal) {
		restored.fragmentEnd = plan.version
	}
	plan.survey = &recoverySurvey{refusal: c.checkAnswers(own), own: *own, answers: c.listReports(), restored: c.buildRecoveryPlan(restored)}
	plan.survey.restored.isRestored = true
	return plan
}

// copyAsRestored returns the sender's report after a restore of the records through position.
func (p *report) copyAsRestored(position uint64) *report {
	return &report{id: p.id, position: position, applied: logVersion{last: getInitialID(position)}, fragmentEnd: p.fragmentEnd}
}

// GetPlan returns the plan that was reviewed.
func (r *RecoveryReview) GetPlan() *RecoveryPlan { return r.plan }

// IsOf reports whether the review also holds for plan.
func (r *RecoveryReview) IsOf(plan *RecoveryPlan) bool { return r.plan.isEqual(plan) }

// GetVerifier returns the state at EndPosition. The caller must not modify it.
func (r *RecoveryReview) GetVerifier() *verifier.Verifier { return r.state }

// GetUnappliedChainHash returns the chain hash that an unapplied entry produces at position, which must not exceed EndPosition.
func (r *RecoveryReview) GetUnappliedChainHash(position uint64) (_ entry.Hash, isUnapplied bool) {
	if appliedCount := r.log.frontier.GetSize(); position > appliedCount {
		return r.log.chainHashes[position-appliedCount-1], true
	}
	return entry.Hash{}, false
}

// ListPeerPositions returns the last position that each other node has applied.
func (r *RecoveryReview) ListPeerPositions() (positions []uint64) {
	for _, peer := range r.plan.peers {
		positions = append(positions, peer.position)
	}
	return positions
}

// GetSalvagedPosition returns the last position that node has set aside and not applied, or 0 if it has none or is named as lost.
func (r *RecoveryReview) GetSalvagedPosition(node NodeID) uint64 {
	for _, peer := range r.plan.peers {
		if peer.node == node && peer.salvagedPosition > peer.position && !slices.Contains(r.request.LostNodes, node) {
			return peer.salvagedPosition
		}
	}
	return 0
}

// GetCopiedPosition returns the last position at which another node, not named as lost, has the log's root.
func (r *RecoveryReview) GetCopiedPosition() (position uint64) {
	for _, peer := range r.plan.peers {
		if peer.position > position && peer.position <= r.EndPosition && !slices.Contains(r.request.LostNodes, peer.node) {
			if root, err := r.log.computeRoot(peer.position); err == nil && root == peer.root {
				position = peer.position
			}
		}
	}
	return position
}

// The following methods need the plan of a request with IsSurvey.

// CheckAnswers fails if the shard must not resume here with any history.
func (r *RecoveryReview) CheckAnswers() error { return convertRefusal(r.plan.survey.refusal) }

// CheckLogRecency fails if another node holds more recent data than the log.
func (r *RecoveryReview) CheckLogRecency() error {
	own := r.plan.survey.own
	own.endPosition, own.hasEndPosition = r.EndPosition, true
	_, refusal := r.request.checkRecency(&own, r.plan.survey.answers)
	return convertRefusal(refusal)
}

// CheckRestoredRecency is CheckLogRecency for restored records through position.
func (r *RecoveryReview) CheckRestoredRecency(position uint64) error {
	_, refusal := r.request.checkRecency(r.plan.survey.own.copyAsRestored(position), r.plan.survey.answers)
	return convertRefusal(refusal)
}

// CheckLog fails if resuming from the log may lose a receipt whose loss is not accepted. appliedRoots
// maps sizes to roots of the applied records, which damage may keep the History from computing.
func (r *RecoveryReview) CheckLog(appliedRoots map[uint64]entry.Hash) error {
	return convertRefusal(r.plan.checkLog(knownRoots{r.EndPosition, appliedRoots, r.log}, &r.request))
}

// CheckRestored is CheckLog for restored records through position. roots has those at the sizes of the heads and peers.
func (r *RecoveryReview) CheckRestored(position uint64, roots map[uint64]entry.Hash) error {
	return convertRefusal(r.plan.survey.restored.checkLog(knownRoots{position, roots, nil}, &r.request))
}

// CheckPeersOfRestored is the part of CheckRestored that no accepted position overrides: the data of the other nodes.
func (r *RecoveryReview) CheckPeersOfRestored(position uint64, roots map[uint64]entry.Hash) error {
	return convertRefusal(r.plan.survey.restored.checkPeers(knownRoots{position, roots, nil}, &r.request))
}

// CheckUnappliedEntries fails if another node, not named as lost, has entries that a prefix of the log may lack.
func (r *RecoveryReview) CheckUnappliedEntries() error {
	for _, peer := range r.plan.peers {
		if peer.hasUnappliedEntries && !slices.Contains(r.request.LostNodes, peer.node) {
			return entry.Errorf(entry.CodeUnsafeChange, "node %[1]s holds entries after position %[3]d that the intact records on node %[2]s may lack; "+
				"to discard them add --lost-node %[1]s, or to keep them stop %[2]s and add --lost-node %[2]s", r.request.formatNodes(peer.node), r.request.formatNodes(r.plan.node), peer.position)
		}
	}
	return nil
}

func convertRefusal(refusal *entry.Error) error {
	if refusal == nil {
		return nil
	}
	return refusal
}

// resumedChain is a history that a recovery may continue.
type resumedChain interface {
	getEndPosition() uint64
	// getStoredPosition returns the last position that does not come from an unapplied entry.
	getStoredPosition() uint64
	computeRoot(size uint64) (entry.Hash, error)
}

// knownRoots is a resumedChain. fallback, which may be nil, has the sizes that roots lacks.
type knownRoots struct {
	endPosition uint64
	roots       map[uint64]entry.Hash
	fallback    *replayedLog
}

func (k knownRoots) getEndPosition() uint64 { return k.endPosition }

func (k knownRoots) getStoredPosition() uint64 {
	if k.fallback != nil {
		return k.fallback.getStoredPosition()
	}
	return k.endPosition
}

func (k knownRoots) computeRoot(size uint64) (entry.Hash, error) {
	if root, isKnown := k.roots[size]; isKnown {
		return root, nil
	} else if k.fallback != nil {
		return k.fallback.computeRoot(size)
	}
	return entry.Hash{}, fmt.Errorf("the records up to position %d cannot be read", size)
}
