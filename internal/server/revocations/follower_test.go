package revocations

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// backlogFixture has the pool of a node, and the tracker of a shard that has all of encodings.
type backlogFixture struct {
	t         *testing.T
	log       *logtest.Log
	pool      *Pool
	tracker   *Tracker
	encodings [][]byte
}

func newBacklogFixture(t *testing.T) *backlogFixture {
	f := &backlogFixture{t: t, log: logtest.NewCountry(t, "nl").CreateShard("nl")}
	f.pool = NewPool(f.log.Country.Registry.ID)
	f.tracker = NewTracker(f.pool)
	for index := range 6 {
		f.encodings = append(f.encodings, f.log.Admin.SignRevocation(logtest.NewSigner(fmt.Sprint("scanner ", index)).GetPublicKey()).Encode())
		f.log.AppendData(f.encodings[index])
	}
	return f
}

// buildPage returns the page from start to end of a peer that has the first poolSize of encodings.
func (f *backlogFixture) buildPage(start, end, poolSize uint64) *api.ListRevocationsResponse {
	return &api.ListRevocationsResponse{Entries: f.encodings[start:end], Next: &api.ListRevocationsRequest{Offset: end}, PoolSize: poolSize}
}

func (f *backlogFixture) requireBacklog(expected bool) {
	f.t.Helper()
	f.tracker.ListMissing(f.log.CopyVerifier(), 0)
	isSettled := f.tracker.IsSettled()
	if _, err := f.tracker.ListPrerequisites(f.log.CopyVerifier(), 0); isSettled == expected || (err != nil) != expected {
		f.t.Fatalf("IsSettled is %t and the error is %v, expected a backlog: %t", isSettled, err, expected)
	} else if expected {
		testutil.RequireCode(f.t, err, entry.CodeNotReady)
	}
}

func TestNoEntryIsTakenWhileThePoolHasABacklog(t *testing.T) {
	f := newBacklogFixture(t)
	peer, follower := NewPool(f.pool.RegistryID), NewFollower(f.pool)
	for index := range maxBatchSize + 1 {
		addEntries(peer, f.log.Admin.SignRevocation(logtest.NewSigner(fmt.Sprint("scanner ", index)).GetPublicKey()).Encode())
	}
	first := peer.ListPage(t.Context(), &api.ListRevocationsRequest{})
	follower.AddPage(first)
	f.requireBacklog(true)
	if follower.AddPage(peer.ListPage(t.Context(), first.Next)); f.pool.hasBacklog() {
		t.Fatal("the pool has a backlog after the last page")
	}
}

func TestLaterPageBeginsABacklogThatAnyPeerCanEnd(t *testing.T) {
	f := newBacklogFixture(t)
	slow := NewFollower(f.pool)
	slow.AddPage(f.buildPage(0, 1, 1))
	f.requireBacklog(false)
	slow.AddPage(f.buildPage(1, 3, 6))
	f.requireBacklog(true)
	NewFollower(f.pool).AddPage(f.buildPage(0, 6, 6))
	f.requireBacklog(false)
}

func TestPeerWithOnlyKnownRevocationsCausesNoBacklog(t *testing.T) {
	f := newBacklogFixture(t)
	addEntries(f.pool, f.encodings...)
	NewFollower(f.pool).AddPage(f.buildPage(0, 2, 6))
	f.requireBacklog(false)
}

func TestSmallerPoolWithUnknownRevocationsCausesABacklog(t *testing.T) {
	f := newBacklogFixture(t)
	addEntries(f.pool, f.encodings[2:]...)
	follower := NewFollower(f.pool)
	follower.AddPage(f.buildPage(0, 1, 2))
	f.requireBacklog(true)
	follower.AddPage(f.buildPage(1, 2, 2))
	f.requireBacklog(false)
}

func TestBacklogsOfOnePeerHaveATotalLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newBacklogFixture(t)
		follower := NewFollower(f.pool)
		for _, isExpected := range []bool{true, false} {
			follower.AddPage(f.buildPage(0, 1, 6))
			f.requireBacklog(true)
			time.Sleep(maxBacklogDuration * 2 / 3)
			f.requireBacklog(isExpected)
			follower.EndBacklog()
			f.requireBacklog(false)
		}
		follower.AddPage(f.buildPage(0, 1, 6))
		f.requireBacklog(false)
	})
}

func TestLimitOfBacklogsIsRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newBacklogFixture(t)
		follower := NewFollower(f.pool)
		for range 2 {
			follower.AddPage(f.buildPage(0, 1, 6))
			f.requireBacklog(true)
			time.Sleep(maxBacklogDuration + time.Second)
			f.requireBacklog(false)
			follower.EndBacklog()
			time.Sleep(time.Hour)
		}
	})
}

// checkEntriesWait fails if the shard takes entries.
func (f *backlogFixture) checkEntriesWait() error {
	if _, err := f.tracker.ListPrerequisites(f.log.CopyVerifier(), 0); err == nil {
		return errors.New("the shard takes entries")
	}
	return nil
}

func TestEntriesWaitForTheSecondPageOfASmallerPool(t *testing.T) {
	f := newBacklogFixture(t)
	peer := NewPool(f.pool.RegistryID)
	for index := range maxBatchSize + 1 {
		data := f.log.Admin.SignRevocation(logtest.NewSigner(fmt.Sprint("known ", index)).GetPublicKey()).Encode()
		addEntries(peer, data)
		addEntries(f.pool, data)
	}
	addEntries(f.pool, f.encodings[1:]...)
	requireBacklog := func(expected bool) {
		t.Helper()
		if f.pool.hasBacklog() != expected {
			t.Fatalf("hasBacklog is %t, expected %t", !expected, expected)
		}
	}
	NewFollower(f.pool).AddPage(peer.ListPage(t.Context(), &api.ListRevocationsRequest{}))
	requireBacklog(false)

	addEntries(peer, f.encodings[0])
	NewFollower(f.pool).AddPage(peer.ListPage(t.Context(), &api.ListRevocationsRequest{PoolId: peer.id, NeedsFingerprints: true}))
	NewFollower(f.pool).AddPage(peer.ListPage(t.Context(), &api.ListRevocationsRequest{}))
	testutil.RequireNoError(t, f.checkEntriesWait())
	// Any source of the lacked revocation ends both backlogs.
	addEntries(f.pool, f.encodings[0])
	requireBacklog(false)
}

func TestEntriesWaitForASlowPeerBeyondTheLimitOfBacklogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newBacklogFixture(t)
		follower := NewFollower(f.pool)
		follower.AddPage(f.buildPage(0, 1, 6))
		time.Sleep(maxBacklogDuration + time.Second)
		follower.AddPage(f.buildPage(1, 2, 6))
		testutil.ExpectFailure(t, "the shard takes entries", f.checkEntriesWait())
	})
}

func TestPeerThatMisstatesItsPoolSizeStopsNoShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newBacklogFixture(t)
		addEntries(f.pool, f.encodings...)
		NewFollower(f.pool).AddPage(f.buildPage(0, 6, 1000))
		_, err := f.tracker.ListPrerequisites(f.log.CopyVerifier(), 0)
		testutil.ExpectFailure(t, string(entry.CodeNotReady), err)
	})
}
