package revocations

import (
	"maps"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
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
}

func newCopyFixture(t *testing.T) *copyFixture {
	country := logtest.NewCountry(t, "nl")
	f := &copyFixture{source: country.CreateShard("nl"), destination: country.CreateShard("nl/ams"), pool: NewPool(country.Registry.ID)}
	f.source.TrackKeys()
	f.broker = f.source.Admin.Delegate(entry.Grant{Subject: "broker", Permissions: entry.PermissionGrant | entry.PermissionAppend, Depth: 1})
	issued := entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: logtest.NewSigner("scanner").GetPublicKey(), Subject: "scanner", Permissions: entry.PermissionAppend}}
	f.broker.Append(issued)
	f.destination.Admin.Append(issued)
	f.copyPosition = f.destination.GetPosition()
	for _, data := range readHistory(f.destination).BuildIssuerKeys(f.destination.CopyVerifier(), readHistory(f.source).ListOriginals(f.source.CopyVerifier(), true)) {
		f.destination.AppendData(data)
	}
	return f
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
		name     string
		isMissed bool
		prepare  func(*copyFixture)
	}{
		{"pruned rotation", true, func(f *copyFixture) {
			f.broker.Rotate(f.broker, successor)
			f.revokeInSource(successor.GetPublicKey())
			f.source.AppendCheckpoint()
		}},
		{"source lacks the revocation", true, func(f *copyFixture) {
			f.broker.Rotate(f.broker, successor)
			f.broker.Rotate(f.broker, logtest.NewSigner("thief"))
			addEntries(f.pool, f.source.Admin.SignRevocation(successor.GetPublicKey()).Encode())
		}},
		{"replaced key", false, func(f *copyFixture) {
			f.broker.Rotate(f.broker, successor)
			f.source.Admin.Rotate(f.broker, logtest.NewSigner("replacement"))
			f.revokeInSource(successor.GetPublicKey())
		}},
		{"reinstated key", false, func(f *copyFixture) {
			f.source.Admin.Reinstate(f.revokeInSource(successor.GetPublicKey()))
			f.broker.Rotate(f.broker, successor)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newCopyFixture(t)
			tracker, state := NewCopyTracker(f.pool), f.destination.CopyVerifier()
			testutil.RequireNoError(t, tracker.CheckCopies(state, 0))
			if test.prepare(f); tracker.CheckCopies(state, 0) == nil {
				t.Fatal("CheckCopies passes before the comparison")
			}
			comparison, expected := tracker.GetPendingComparison(), map[uint64]entry.PublicKey{}
			if test.isMissed {
				expected[f.copyPosition] = successor.GetPublicKey()
			}
			missed := readHistory(f.destination).FindMissedCopies(state, f.source.CopyVerifier(), readHistory(f.source), comparison.Revocations)
			if !maps.Equal(missed, expected) {
				t.Fatalf("the missed copies are %v, expected %v", missed, expected)
			}
			tracker.RecordComparison(comparison, missed)
			if err := tracker.CheckCopies(state, 0); (err != nil) != test.isMissed {
				t.Fatalf("CheckCopies returned %v with isMissed %t", err, test.isMissed)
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
