package commit

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/staleness"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// checkAttempts finishes the attempts whose entries must not reach the log, and returns the others.
// That includes an entry that is saved already, whose content may have been erased since.
func (q *Queue) checkAttempts(attempts []*attempt) []*attempt {
	prepared := q.prepareAttempts(attempts)
	var failed []*attempt
	valid, timestamp, featureLevel := attempts[:0], q.shard.GetLatestTime(), q.shard.GetFeatureLevel()
	q.shard.UseVerifier(func(state *verifier.Verifier) {
		for i, pending := range attempts {
			result := &pending.result
			if result.Prepared, result.Err = &prepared[i], prepared[i].CheckSubmission(); result.Err != nil {
				pending.outcome, failed = api.Outcome_OUTCOME_REFUSED, append(failed, pending)
			} else if result.Err = checkFeatureLevel(&result.Prepared.Entry, featureLevel); result.Err != nil {
				pending.outcome, failed = api.Outcome_OUTCOME_REFUSED, append(failed, pending)
			} else if result.Err = q.checkAuthorityFields(&result.Prepared.Entry); result.Err != nil {
				pending.outcome, failed = outcomeRejected, append(failed, pending)
			} else if result.Err = checkCondition(pending.condition.getProposed(), &result.Prepared.Entry); result.Err != nil {
				pending.outcome, failed = api.Outcome_OUTCOME_REFUSED, append(failed, pending)
			} else if result.Err = q.checkAuthority(state, result.Prepared, timestamp); result.Err != nil {
				pending.outcome, failed = outcomeUnconfirmed, append(failed, pending)
				if result.Err.Code == entry.CodeSequenceUsed {
					pending.outcome = outcomeRejected
				}
			} else if result.Err = q.checkLevelSupport(&result.Prepared.Entry, state.GetRegistry()); result.Err != nil {
				pending.outcome, failed = outcomeUnconfirmed, append(failed, pending)
			} else if result.Err = q.checkAliasesExist(state, pending); result.Err != nil {
				pending.outcome, failed = outcomeUnconfirmed, append(failed, pending)
			} else if result.Err = checkCanonicalKeys(&result.Prepared.Entry); result.Err != nil {
				pending.outcome, failed = api.Outcome_OUTCOME_REFUSED, append(failed, pending)
			} else if pending.condition != nil && pending.condition.lookupErr != nil {
				result.Err, pending.outcome, failed = pending.condition.lookupErr, api.Outcome_OUTCOME_REFUSED, append(failed, pending)
			} else {
				valid = append(valid, pending)
			}
		}
	})
	finishAttempts(failed)
	return valid
}

// prepareAttempts decodes the entries of attempts, and checks their signatures.
func (q *Queue) prepareAttempts(attempts []*attempt) []verifier.Prepared {
	data := make([][]byte, len(attempts))
	for i, pending := range attempts {
		data[i] = pending.data
	}
	return verifier.Prepare(q.shardID, data)
}

// checkAuthority judges prepared by state and by the revocations of other shards, at timestamp or else at the log's time.
func (q *Queue) checkAuthority(state *verifier.Verifier, prepared *verifier.Prepared, timestamp int64) *entry.Error {
	timestamp = max(timestamp, state.GetTimestamp())
	if err := state.CheckAuthority(prepared, timestamp); err != nil {
		return err
	}
	return q.shard.CheckPooledRevocations(state, prepared, timestamp)
}

// checkAuthorityFields refuses a grant whose types restrict too little, and a revocation for another cluster's country.
func (q *Queue) checkAuthorityFields(e *entry.Entry) *entry.Error {
	switch {
	case e.Kind == entry.KindGrant:
		return e.NewGrant.CheckTypePrefixes()
	case e.Kind == entry.KindRevokeKey && e.RevokeKey.Country != "" && e.RevokeKey.ScopeID != q.shard.GetRegistryID():
		return entry.Errorf(entry.CodeInvalidTarget, "the revocation is for registry %s, and that of shard %s is %s", e.RevokeKey.ScopeID, q.name, q.shard.GetRegistryID())
	}
	return nil
}

// confirmRejections judges the attempts with outcomeUnconfirmed again, by a state and a time that a
// majority has confirmed. This replica may have lagged, or the clocks may disagree.
func (q *Queue) confirmRejections(attempts []*attempt) {
	var unconfirmed []*attempt
	for _, finished := range attempts {
		if finished.outcome == outcomeUnconfirmed {
			unconfirmed = append(unconfirmed, finished)
		}
	}
	if len(unconfirmed) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), headTimeout)
	defer cancel()
	var timestamp int64
	var err error
	if !slices.ContainsFunc(unconfirmed, func(rejected *attempt) bool { return rejected.result.Err.Code == entry.CodeGrantExpired }) {
		_, err = q.shard.ConfirmPosition(ctx)
	} else {
		timestamp, err = q.shard.ConfirmTimestamp(ctx)
	}
	if err != nil {
		markFailed(unconfirmed, api.Outcome_OUTCOME_REFUSED, entry.Errorf(entry.CodeNoQuorum, "this replica of shard %s cannot confirm the signer's authority: %v", q.name, err))
		return
	}
	q.shard.UseVerifier(func(state *verifier.Verifier) {
		for i, rejected := range unconfirmed {
			wasExpired := rejected.result.Err.Code == entry.CodeGrantExpired
			rejected.outcome, rejected.result.Err = outcomeRejected, q.checkAuthority(state, rejected.result.Prepared, timestamp)
			if rejected.result.Err == nil && wasExpired {
				markFailed(unconfirmed[i:i+1], api.Outcome_OUTCOME_REFUSED, staleness.NewDisputedExpiryError(q.name))
			} else if rejected.result.Err == nil {
				markFailed(unconfirmed[i:i+1], api.Outcome_OUTCOME_REFUSED, q.newAuthorityChangedError())
			}
		}
	})
}

func (q *Queue) newAuthorityChangedError() *entry.Error {
	return entry.Errorf(entry.CodeNotReady, "this replica of shard %s has only now learned of the signer's authority; send the same entry again", q.name)
}
