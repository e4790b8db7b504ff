package revocations

import (
	"errors"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestSuspensionEndsOnlyWhileTheHolderHasAnEqualGrantFromTheSameIssuer(t *testing.T) {
	f, scannerKey := newCopyFixture(t), logtest.NewSigner("scanner").GetPublicKey()
	f.broker.Rotate(f.broker, logtest.NewSigner("successor"))
	f.revokeInSource(f.broker.GetPublicKey())
	tracker := NewCopyTracker(f.pool)
	requireSuspension := func(expected bool) {
		t.Helper()
		if f.compareCopies(tracker) == nil {
			t.Fatal("the copy is not reported")
		}
		if err := tracker.CheckAdmission(f.state, &entry.Entry{Kind: entry.KindEvents, Grant: f.copyPosition}); expected {
			testutil.RequireCode(t, err, entry.CodeNotReady)
		} else if err != nil {
			t.Fatalf("the entry is refused: %v", err)
		}
	}
	requireSuspension(true)
	if tracker.HasPermission(f.state, scannerKey, entry.PermissionAppend, 0) {
		t.Fatal("the suspended copy gives a permission")
	}
	if err := tracker.CheckAdmission(f.state, &entry.Entry{Kind: entry.KindRevoke, Grant: f.copyPosition}); err != nil {
		t.Fatalf("the holder cannot revoke its copy: %v", err)
	}

	equal := entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend}
	f.destination.Admin.Delegate(entry.Grant{Subject: "rival", Permissions: entry.PermissionGrant | entry.PermissionAppend, Depth: 1}).Delegate(equal)
	f.destination.Admin.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionRead})
	if requireSuspension(true); !tracker.HasPermission(f.state, scannerKey, entry.PermissionRead, 0) {
		t.Fatal("the key's other grant gives no permission")
	}
	reissued := f.destination.Admin.Delegate(equal)
	requireSuspension(false)
	f.destination.Admin.Revoke(reissued)
	requireSuspension(true)
}

func TestReplacedKeyOfAnEndedBrokerIsNoIssuerKey(t *testing.T) {
	f, successor := newCopyFixture(t), logtest.NewSigner("successor")
	f.source.Admin.Rotate(f.broker, successor)
	f.source.Admin.Revoke(f.broker)
	for _, includesFormerKeys := range []bool{false, true} {
		originals := readHistory(f.source).ListOriginals(f.source.CopyVerifier(), includesFormerKeys)
		if len(originals) != 1 || len(originals[0].IssuerKeys) != 1 || originals[0].IssuerKeys[0] != successor.GetPublicKey() {
			t.Errorf("with includesFormerKeys %t the originals are %v, expected one with only the successor's key", includesFormerKeys, originals)
		}
	}
}

func TestOpeningPortSuspendsTheCopyThatItsCountryHasSuspended(t *testing.T) {
	f := newCopyFixture(t)
	f.broker.Rotate(f.broker, logtest.NewSigner("successor"))
	f.destination.AppendData(f.revokeInSource(f.broker.GetPublicKey()).Encode())
	if country := NewCopyTracker(f.pool); f.compareCopies(country) == nil || !f.isCopySuspended(country) {
		t.Fatal("the country's shard has not suspended the copy")
	}
	port, tracker := f.destination.OpenPort("nl/rtm"), NewCopyTracker(f.pool)
	state := port.CopyVerifier()
	if tracker.CheckCopies(state, 0) == nil {
		t.Fatal("CheckCopies passes before the comparison")
	}
	inherited := port.GetInheritedWriter(f.destination.NewWriter(f.copyPosition)).Grant
	testutil.RequireCode(t, tracker.CheckAdmission(state, &entry.Entry{Kind: entry.KindEvents, Grant: inherited}), entry.CodeNotReady)
}

func TestReplicaRefusesACopyThatAPeerSuspendsOnlyUntilItsOwnComparison(t *testing.T) {
	f := newCopyFixture(t)
	f.broker.Rotate(f.broker, logtest.NewSigner("successor"))
	f.revokeInSource(f.broker.GetPublicKey())
	if peerTracker := NewCopyTracker(f.pool); f.compareCopies(peerTracker) == nil || !f.isCopySuspended(peerTracker) {
		t.Fatal("the peer has not suspended the copy")
	}
	pool := NewPool(f.pool.RegistryID)
	tracker, follower := NewCopyTracker(pool), NewFollower(pool)
	requireRefusal := func(position uint64, expected bool) {
		t.Helper()
		if err := tracker.CheckAdmission(f.state, &entry.Entry{Kind: entry.KindEvents, Grant: position}); (err != nil) != expected || expected && err.Code != entry.CodeNotReady {
			t.Fatalf("the admission under grant %d returned %v, expected not_ready: %t", position, err, expected)
		}
	}
	first := f.pool.ListPage(t.Context(), &api.ListRevocationsRequest{})
	follower.AddPage(first)
	requireRefusal(f.copyPosition, true)

	repeated := f.pool.ListPage(t.Context(), RewindRequest(first.Next))
	if follower.AddPage(repeated); len(repeated.SuspendedCopies) > 0 || tracker.CheckCopies(f.state, 0) == nil {
		t.Fatalf("the peer has repeated %d fingerprints, or no comparison is pending", len(repeated.SuspendedCopies))
	}
	requireRefusal(f.copyPosition, true)
	requireRefusal(entry.GenesisPosition, false)
	if passedOn := pool.ListPage(t.Context(), &api.ListRevocationsRequest{}); len(passedOn.SuspendedCopies) > 0 {
		t.Fatal("the node passes on its peer's report")
	}

	// The replica's own comparison refutes the peer.
	tracker.RecordComparison(tracker.GetPendingComparison(), nil)
	requireRefusal(f.copyPosition, false)

	tracker = NewCopyTracker(pool)
	requireRefusal(f.copyPosition, true)
	follower.Close()
	requireRefusal(f.copyPosition, false)
}

func TestNodesThatHaveAllRestartedRefuseTheCopyThatTheySuspended(t *testing.T) {
	f := newCopyFixture(t)
	f.broker.Rotate(f.broker, logtest.NewSigner("successor"))
	f.revokeInSource(f.broker.GetPublicKey())
	if tracker := NewCopyTracker(f.pool); f.compareCopies(tracker) == nil || !f.isCopySuspended(tracker) {
		t.Fatal("the copy is not suspended")
	}
	// The node's file has only the revocations.
	pool := NewPool(f.pool.RegistryID)
	pool.addPage(f.pool.buildPage(0), true)
	var failure error
	if NewCopyTracker(pool).CheckAdmission(f.state, &entry.Entry{Kind: entry.KindEvents, Grant: f.copyPosition}) == nil {
		failure = errors.New("the replica admits the copy's entry before its comparison")
	}
	testutil.ExpectFailure(t, "admits the copy's entry", failure)
}

func TestCopySurvivesTheRevocationOfAReplacedKeyWhereItsBrokerHasNoGrant(t *testing.T) {
	f := newCopyFixture(t)
	replacedKey := f.broker.GetPublicKey()
	f.source.Admin.Rotate(f.broker, logtest.NewSigner("replacement"))
	f.destination.AppendData(f.revokeInSource(replacedKey).Encode())
	if !f.source.CopyVerifier().HasPermission(logtest.NewSigner("scanner").GetPublicKey(), entry.PermissionAppend, 0) {
		t.Fatal("the original has ended")
	}
	var failure error
	if _, isLive := f.destination.CopyVerifier().FindLiveGrant(f.copyPosition); !isLive {
		failure = errors.New("the copy of a live original has ended")
	}
	testutil.ExpectFailure(t, "has ended", failure)
}

func TestPoolThatOperatorsFilledTakesTheRevocationOfAShardsOwnOperator(t *testing.T) {
	country := logtest.NewCountry(t, "nl")
	pool, log := NewPool(country.Registry.ID), country.CreateShard("nl")
	pool.byteCount, pool.GetRegistryState = maxPoolBytes, country.Registry.CopyVerifier
	pool.VisitShardStates = func(visit func(*verifier.Verifier)) {
		pool.ListRevocationsOf(entry.PublicKey{}) // The holder of a state uses the pool's mutex.
		visit(verifier.New(log.ID))
		visit(log.CopyVerifier())
	}
	operator := log.Root.Delegate(entry.Grant{Subject: "operator", Permissions: entry.PermissionGrant | entry.PermissionAppend, Depth: 2})
	broker := operator.Delegate(entry.Grant{Subject: "broker", Permissions: entry.PermissionGrant | entry.PermissionAppend, Depth: 1})
	scanner := broker.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend})
	isTaken := func(signer *logtest.Writer, key entry.PublicKey) bool {
		addEntries(pool, signer.SignRevocation(key).Encode())
		return len(pool.ListRevocationsOf(key)) > 0
	}
	if !isTaken(operator, logtest.NewSigner("stolen").GetPublicKey()) || !isTaken(broker, scanner.GetPublicKey()) || pool.hasOverflowed.Load() {
		t.Fatal("the pool has dropped the revocation of an operator, or one that ends a live grant")
	}
	if isTaken(scanner, broker.GetPublicKey()) {
		t.Fatal("the pool has taken a revocation without authority")
	}
	var failure error
	if !isTaken(broker, logtest.NewSigner("key without a grant").GetPublicKey()) {
		failure = errors.New("the pool has dropped the revocation")
	}
	testutil.ExpectFailure(t, "has dropped", failure)
}
