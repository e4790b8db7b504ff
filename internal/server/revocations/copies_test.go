package revocations

import (
	"maps"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func readHistory(log *logtest.Log) keyhistory.History {
	history := keyhistory.History{}
	for position := uint64(entry.GenesisPosition); position <= log.GetPosition(); position++ {
		history.AddRecord(position, 0, testutil.Must(entry.Decode(log.GetRecord(position).Data)))
	}
	return history
}

// copyFixture has a broker with a scanner in source, and a backfilled copy of the scanner's grant in destination.
type copyFixture struct {
	source, destination *logtest.Log
	broker              *logtest.Writer
	copyPosition        uint64
	pool                *Pool
	// state is the verifier of destination, as a replica keeps it.
	state *verifier.Verifier
}

func newCopyFixture(t *testing.T) *copyFixture {
	country := logtest.NewCountry(t, "nl")
	f := &copyFixture{destination: country.CreateShard("nl"), source: country.CreateShard("nl/ams"), pool: NewPool(country.Registry.ID)}
	f.source.TrackKeys()
	f.broker = f.source.Admin.Delegate(entry.Grant{Subject: "broker", Permissions: entry.PermissionGrant | entry.PermissionAppend, Depth: 1})
	issued := entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: logtest.NewSigner("scanner").GetPublicKey(), Subject: "scanner", Permissions: entry.PermissionAppend}}
	f.broker.Append(issued)
	f.destination.Admin.Append(issued)
	f.copyPosition = f.destination.GetPosition()
	for _, data := range readHistory(f.destination).BuildIssuerKeys(f.destination.CopyVerifier(), readHistory(f.source).ListOriginals(f.source.CopyVerifier(), true)) {
		f.destination.AppendData(data)
	}
	f.state = f.destination.CopyVerifier()
	return f
}

// findMissedCopies compares f.source with shard, which is f.destination or its port.
func (f *copyFixture) findMissedCopies(shard *logtest.Log, revocations []*verifier.Revocation) keyhistory.MissedCopies {
	logs, sourceState := map[entry.ShardName]*logtest.Log{f.source.Name: f.source, f.destination.Name: f.destination}, f.source.CopyVerifier()
	getTimestamp := keyhistory.NewRevocationClock(func(name entry.ShardName, position uint64) (int64, error) {
		return logs[name].GetRecord(position).Timestamp, nil
	}, f.destination.CopyVerifier(), sourceState)
	return testutil.Must(readHistory(shard).FindMissedCopies(shard.CopyVerifier(), sourceState, readHistory(f.source), revocations, getTimestamp))
}

// isCopySuspendedInPort opens a port of f.destination, and compares its copy.
func (f *copyFixture) isCopySuspendedInPort() bool {
	port, tracker := f.destination.OpenPort("nl/rtm"), NewCopyTracker(f.pool)
	state := port.CopyVerifier()
	_ = tracker.CheckCopies(state, 0)
	comparison := tracker.GetPendingComparison()
	tracker.RecordComparison(comparison, f.findMissedCopies(port, comparison.Revocations))
	return tracker.CheckGrant(state, port.GetInheritedWriter(f.destination.NewWriter(f.copyPosition)).Grant) != nil
}

// compareCopies updates f.state, runs the pending comparison of tracker, and returns its problem.
func (f *copyFixture) compareCopies(tracker *CopyTracker) error {
	for f.state.GetPosition() < f.destination.GetPosition() {
		record := f.destination.GetRecord(f.state.GetPosition() + 1)
		f.state.Apply(&verifier.Prepare(f.destination.ID, [][]byte{record.Data})[0], record.Timestamp)
	}
	_ = tracker.CheckCopies(f.state, 0)
	comparison := tracker.GetPendingComparison()
	tracker.RecordComparison(comparison, f.findMissedCopies(f.destination, comparison.Revocations))
	return tracker.CheckCopies(f.state, 0)
}

func (f *copyFixture) isCopySuspended(tracker *CopyTracker) bool {
	return tracker.CheckGrant(f.state, f.copyPosition) != nil
}

// revokeInSource returns the revocation of key that the operator has appended to the source, and that the pool has.
func (f *copyFixture) revokeInSource(key entry.PublicKey) *entry.Entry {
	signed := f.source.Admin.SignRevocation(key)
	f.source.AppendData(signed.Encode())
	addEntries(f.pool, signed.Encode())
	return signed
}

func TestComparisonFindsOnlyTheCopiesBelowARevokedKey(t *testing.T) {
	successor := logtest.NewSigner("successor")
	for _, test := range []struct {
		name                  string
		isMissed, isSuspended bool
		prepare               func(*copyFixture)
	}{
		{"pruned rotation", true, true, func(f *copyFixture) {
			f.broker.Rotate(f.broker, successor)
			f.revokeInSource(successor.GetPublicKey())
			f.source.AppendCheckpoint()
		}},
		{"source lacks the revocation", true, true, func(f *copyFixture) {
			f.broker.Rotate(f.broker, successor)
			f.broker.Rotate(f.broker, logtest.NewSigner("thief"))
			addEntries(f.pool, f.source.Admin.SignRevocation(successor.GetPublicKey()).Encode())
		}},
		{"replaced key", false, false, func(f *copyFixture) {
			f.broker.Rotate(f.broker, successor)
			f.source.Admin.Rotate(f.broker, logtest.NewSigner("replacement"))
			f.revokeInSource(successor.GetPublicKey())
		}},
		{"signer was replaced in the source", true, false, func(f *copyFixture) {
			f.broker.Rotate(f.broker, successor)
			addEntries(f.pool, f.source.Admin.SignRevocation(successor.GetPublicKey()).Encode())
			f.source.Root.Rotate(f.source.Admin, logtest.NewSigner("new operator"))
		}},
		{"replaced signer has a grant from a broker in the destination", true, false, func(f *copyFixture) {
			f.broker.Rotate(f.broker, successor)
			f.destination.Root.Rotate(f.destination.Admin, logtest.NewSigner("new operator"))
			accomplice := f.destination.Admin.Delegate(entry.Grant{Subject: "accomplice", Permissions: entry.PermissionGrant, Depth: 2})
			accomplice.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: f.source.Admin.GetPublicKey(), Subject: "thief", Permissions: entry.PermissionGrant, Depth: 1}})
			f.destination.AppendData(f.revokeInSource(successor.GetPublicKey()).Encode())
			f.state = f.destination.CopyVerifier()
		}},
		{"key was reinstated through a substitute", false, false, func(f *copyFixture) {
			lacked := f.source.Admin.SignRevocation(successor.GetPublicKey())
			addEntries(f.pool, lacked.Encode())
			f.source.Admin.Rotate(f.source.Admin, logtest.NewSigner("new operator"))
			f.source.Admin.Reinstate(f.revokeInSource(entry.GetSubstituteKey(lacked.ComputeDigest(entry.Hash{}))))
			f.broker.Rotate(f.broker, successor)
		}},
		{"other grant expired before the revocation", true, true, func(f *copyFixture) {
			f.broker.Rotate(f.broker, successor)
			f.source.Admin.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionRead, ExpiresAt: f.source.GetClock() + time.Hour.Microseconds()})
			f.destination.AdvanceClock(2 * time.Hour)
			signed := f.source.Admin.SignRevocation(successor.GetPublicKey())
			f.destination.AppendData(signed.Encode())
			addEntries(f.pool, signed.Encode())
		}},
		{"other grant expired while the source lacked the revocation", false, false, func(f *copyFixture) {
			f.broker.Rotate(f.broker, successor)
			f.source.Admin.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionRead, ExpiresAt: f.source.GetClock() + time.Hour.Microseconds()})
			f.source.AdvanceClock(2 * time.Hour)
			f.destination.AppendData(f.revokeInSource(successor.GetPublicKey()).Encode())
		}},
		{"reinstated key", false, false, func(f *copyFixture) {
			f.source.Admin.Reinstate(f.revokeInSource(successor.GetPublicKey()))
			f.broker.Rotate(f.broker, successor)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newCopyFixture(t)
			tracker := NewCopyTracker(f.pool)
			testutil.RequireNoError(t, tracker.CheckCopies(f.state, 0))
			test.prepare(f)
			state := f.state
			if tracker.CheckCopies(state, 0) == nil {
				t.Fatal("CheckCopies passes before the comparison")
			}
			comparison, expected := tracker.GetPendingComparison(), keyhistory.MissedCopies{}
			if test.isMissed {
				expected[f.copyPosition] = keyhistory.MissedCopy{RevokedKey: successor.GetPublicKey(), IsAuthorized: test.isSuspended}
			}
			missed := f.findMissedCopies(f.destination, comparison.Revocations)
			if !maps.Equal(missed, expected) {
				t.Fatalf("the missed copies are %v, expected %v", missed, expected)
			}
			tracker.RecordComparison(comparison, missed)
			if err := tracker.CheckCopies(state, 0); (err != nil) != test.isMissed {
				t.Fatalf("CheckCopies returned %v with isMissed %t", err, test.isMissed)
			}
			if f.isCopySuspended(tracker) != test.isSuspended {
				t.Fatalf("isCopySuspended is %t, expected the opposite", !test.isSuspended)
			}
			if f.isCopySuspendedInPort() != test.isSuspended {
				t.Fatalf("isCopySuspendedInPort is %t, expected the opposite", !test.isSuspended)
			}
		})
	}
}

func TestComparisonCoversNeitherALaterRevocationNorAnotherVerifier(t *testing.T) {
	f := newCopyFixture(t)
	tracker, state := NewCopyTracker(f.pool), f.destination.CopyVerifier()
	addEntries(f.pool, f.broker.SignRevocation(logtest.NewSigner("scanner").GetPublicKey()).Encode())
	testutil.RequireNoError(t, tracker.CheckCopies(state, 0)) // No copy is below a broker.
	for _, invalidate := range []func(){
		func() { f.revokeInSource(logtest.NewSigner("later").GetPublicKey()) },
		func() { state = f.destination.CopyVerifier() },
	} {
		f.revokeInSource(logtest.NewSigner("stolen").GetPublicKey())
		_ = tracker.CheckCopies(state, 0)
		comparison := tracker.GetPendingComparison()
		invalidate()
		_ = tracker.CheckCopies(state, 0)
		if tracker.RecordComparison(comparison, nil); tracker.CheckCopies(state, 0) == nil {
			t.Fatal("CheckCopies passes after an outdated comparison")
		}
		tracker.RecordComparison(tracker.GetPendingComparison(), nil)
		testutil.RequireNoError(t, tracker.CheckCopies(state, 0))
	}
}
