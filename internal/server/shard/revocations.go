package shard

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// revocationRetryInterval separates the attempts of a replica that lacks a revocation.
const revocationRetryInterval = 100 * time.Millisecond

// unansweredTag is the tag of a submission whose result nobody waits for.
type unansweredTag struct{}

// handleAuthorityChange requires verifierMutex.
func (s *Runner) handleAuthorityChange() {
	s.permissions.Store(&sync.Map{})
	s.revocations.Invalidate()
	s.updateBackfillStatus()
	s.authorityChanges.Notify()
}

// getExpiryTime returns the time by which a new proposal would judge expiry. It requires verifierMutex.
func (s *Runner) getExpiryTime() int64 {
	return max(s.getClock().GetTime(), s.applier.GetVerifier().GetTimestamp())
}

// prependKeyEntries puts the revocations that the shard lacks before submissions, and track_keys before a shard's first rotation.
// If those revocations are too many, it refuses the submissions.
func (s *Runner) prependKeyEntries(submissions []replica.Submission) []replica.Submission {
	hasRotation := slices.ContainsFunc(submissions, func(submission replica.Submission) bool {
		submitted := &submission.Prepared.Entry
		return submitted.Kind == entry.KindRotate && submitted.Rotate.Grant != entry.RootGrant
	})
	if len(submissions) == 0 || !hasRotation && s.revocations.IsSettled() {
		return submissions
	}
	s.verifierMutex.Lock()
	state := s.applier.GetVerifier()
	encodings, err := s.revocations.ListPrerequisites(state, s.getExpiryTime())
	if hasRotation && !state.GetRevocations().IsTrackingKeys() {
		encodings = append(encodings, (&entry.Entry{Kind: entry.KindTrackKeys}).Encode())
	}
	s.verifierMutex.Unlock()
	if err != nil {
		s.failSubmissions(submissions, err)
		return nil
	}
	return slices.Concat(s.prepareUnanswered(encodings), submissions)
}

func (s *Runner) prepareUnanswered(encodings [][]byte) []replica.Submission {
	prepared, submissions := verifier.Prepare(s.id, encodings), make([]replica.Submission, len(encodings))
	for index := range prepared {
		submissions[index] = replica.Submission{Prepared: &prepared[index], Tag: unansweredTag{}}
	}
	return submissions
}

// runRevocationExchange gives the shard's revocations to the node's pool, and appends those that the shard lacks.
func (s *Runner) runRevocationExchange(ctx context.Context) {
	for ctx.Err() == nil {
		hasPoolGrown := s.env.Revocations.Growth.GetChannel()
		s.verifierMutex.Lock()
		state, timestamp := s.applier.GetVerifier(), s.getExpiryTime()
		recorded, missing := s.revocations.TakeRecorded(state), s.revocations.ListMissing(state, timestamp)
		problem := s.revocations.CheckConvergence(timestamp)
		s.verifierMutex.Unlock()
		s.env.Revocations.AddRecorded(recorded)
		if len(missing) > 0 {
			s.problems.setError(problemRevocationMissing, s.appendRevocations(ctx, missing))
			wait.Sleep(ctx, revocationRetryInterval)
			continue
		}
		s.problems.setError(problemRevocationMissing, problem)
		select {
		case <-hasPoolGrown:
		case <-s.authorityChanges:
		case <-ctx.Done():
		}
	}
}

// appendRevocations appends encodings if this replica leads. It fails if that does, or if no replica leads.
func (s *Runner) appendRevocations(ctx context.Context, encodings [][]byte) error {
	switch current := s.status.Load(); {
	case current.IsLeader:
		submissions := s.prepareUnanswered(encodings)
		_, err := s.callReplica(ctx, func(tag any) {
			submissions[len(submissions)-1].Tag = tag
			s.replica.Submit(submissions...)
		})
		// That code means that another copy came first.
		if err != nil && entry.GetCode(err) != entry.CodeInvalidTarget {
			return fmt.Errorf("append %d revocations of other shards: %w", len(encodings), err)
		}
	case current.Leader == 0:
		return fmt.Errorf("the shard lacks %d revocations of other shards, and has no leader to append them", len(encodings))
	}
	return nil
}

// listMissedGrants returns the grants that the problem revocation_missing names.
func (s *Runner) listMissedGrants() []uint64 {
	s.verifierMutex.Lock()
	defer s.verifierMutex.Unlock()
	return s.revocations.ListMissedGrants(s.applier.GetVerifier(), s.getExpiryTime())
}

// AwaitsRevocations implements commit.Target.
func (t *commitTarget) AwaitsRevocations() bool {
	return !t.env.Revocations.Refresher.IsCurrent(t.status.Load().Voters, t.commitTask)
}

// CheckPooledRevocations implements commit.Target.
func (t *commitTarget) CheckPooledRevocations(state *verifier.Verifier, prepared *verifier.Prepared, timestamp int64) *entry.Error {
	return cmp.Or(t.migration.checkEntry(state, &prepared.Entry), t.env.Revocations.CheckAdmission(state, prepared, timestamp))
}

// GetRegistryID implements commit.Target.
func (t *commitTarget) GetRegistryID() entry.Hash { return t.env.Revocations.RegistryID }

// UseVerifier calls use with the applied state, under its lock.
func (s *Runner) UseVerifier(use func(*verifier.Verifier)) { (*commitTarget)(s).UseVerifier(use) }
