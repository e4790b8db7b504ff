package migration

import (
	"slices"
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
	// revocations are those for the country that any shard has saved.
	revocations []*verifier.Revocation
}

func newCopyFixture(t *testing.T) *copyFixture {
	country := logtest.NewCountry(t, "nl")
	f := &copyFixture{destination: country.CreateShard("nl"), source: country.CreateShard("nl/ams")}
	f.source.TrackKeys()
	f.broker = f.source.Admin.Delegate(entry.Grant{Subject: "broker", Permissions: entry.PermissionGrant | entry.PermissionAppend, Depth: 1})
	issued := entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: logtest.NewSigner("scanner").GetPublicKey(), Subject: "scanner", Permissions: entry.PermissionAppend}}
	f.broker.Append(issued)
	f.destination.Admin.Append(issued)
	f.copyPosition = f.destination.GetPosition()
	for _, data := range readHistory(f.destination).BuildIssuerKeys(f.destination.CopyVerifier(), readHistory(f.source).ListOriginals(f.source.CopyVerifier())) {
		f.destination.AppendData(data)
	}
	return f
}

// isCopyMissed compares f.source with shard, which is f.destination or its port, and has the copy at position.
func (f *copyFixture) isCopyMissed(shard *logtest.Log, position uint64) bool {
	logs, sourceState := map[entry.ShardName]*logtest.Log{f.source.Name: f.source, f.destination.Name: f.destination}, f.source.CopyVerifier()
	getTimestamp := newRevocationClock(func(name entry.ShardName, position uint64) (int64, error) {
		return logs[name].GetRecord(position).Timestamp, nil
	}, f.destination.CopyVerifier(), sourceState)
	missed := testutil.Must(findMissedCopies(shard.CopyVerifier(), sourceState, readHistory(shard), readHistory(f.source), f.revocations, getTimestamp))
	return slices.Contains(missed, position)
}

// isCopyMissedInPort opens a port of f.destination, and compares its copy.
func (f *copyFixture) isCopyMissedInPort() bool {
	port := f.destination.OpenPort("nl/rtm")
	return f.isCopyMissed(port, port.GetInheritedWriter(f.destination.NewWriter(f.copyPosition)).Grant)
}

func (f *copyFixture) addRevocation(signed *entry.Entry) {
	f.revocations = append(f.revocations, &verifier.Revocation{RevokeKey: *signed.RevokeKey, Digest: signed.ComputeDigest(entry.Hash{}), Data: signed.Encode()})
}

// revokeInSource returns the revocation of key that the operator has appended to the source, and that f.revocations has.
func (f *copyFixture) revokeInSource(key entry.PublicKey) *entry.Entry {
	signed := f.source.Admin.SignRevocation(key)
	f.source.AppendData(signed.Encode())
	f.addRevocation(signed)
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
			f.addRevocation(f.source.Admin.SignRevocation(successor.GetPublicKey()))
		}},
		{"replaced key", false, func(f *copyFixture) {
			f.broker.Rotate(f.broker, successor)
			f.source.Admin.Rotate(f.broker, logtest.NewSigner("replacement"))
			f.revokeInSource(successor.GetPublicKey())
		}},
		{"signer was replaced in the source", true, func(f *copyFixture) {
			f.broker.Rotate(f.broker, successor)
			f.addRevocation(f.source.Admin.SignRevocation(successor.GetPublicKey()))
			f.source.Root.Rotate(f.source.Admin, logtest.NewSigner("new operator"))
		}},
		{"replaced signer has a grant from a broker in the destination", true, func(f *copyFixture) {
			f.broker.Rotate(f.broker, successor)
			f.destination.Root.Rotate(f.destination.Admin, logtest.NewSigner("new operator"))
			accomplice := f.destination.Admin.Delegate(entry.Grant{Subject: "accomplice", Permissions: entry.PermissionGrant, Depth: 2})
			accomplice.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: f.source.Admin.GetPublicKey(), Subject: "thief", Permissions: entry.PermissionGrant, Depth: 1}})
			f.destination.AppendData(f.revokeInSource(successor.GetPublicKey()).Encode())
		}},
		{"key was reinstated through a substitute", false, func(f *copyFixture) {
			lacked := f.source.Admin.SignRevocation(successor.GetPublicKey())
			f.addRevocation(lacked)
			f.source.Admin.Rotate(f.source.Admin, logtest.NewSigner("new operator"))
			f.source.Admin.Reinstate(f.revokeInSource(entry.GetSubstituteKey(lacked.ComputeDigest(entry.Hash{}))))
			f.broker.Rotate(f.broker, successor)
		}},
		{"other grant expired before the revocation", true, func(f *copyFixture) {
			f.broker.Rotate(f.broker, successor)
			f.source.Admin.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionRead, ExpiresAt: f.source.GetClock() + time.Hour.Microseconds()})
			f.destination.AdvanceClock(2 * time.Hour)
			signed := f.source.Admin.SignRevocation(successor.GetPublicKey())
			f.destination.AppendData(signed.Encode())
			f.addRevocation(signed)
		}},
		{"other grant expired while the source lacked the revocation", false, func(f *copyFixture) {
			f.broker.Rotate(f.broker, successor)
			f.source.Admin.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionRead, ExpiresAt: f.source.GetClock() + time.Hour.Microseconds()})
			f.source.AdvanceClock(2 * time.Hour)
			f.destination.AppendData(f.revokeInSource(successor.GetPublicKey()).Encode())
		}},
		{"reinstated key", false, func(f *copyFixture) {
			f.source.Admin.Reinstate(f.revokeInSource(successor.GetPublicKey()))
			f.broker.Rotate(f.broker, successor)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newCopyFixture(t)
			test.prepare(f)
			if isMissed, isMissedInPort := f.isCopyMissed(f.destination, f.copyPosition), f.isCopyMissedInPort(); isMissed != test.isMissed || isMissedInPort != test.isMissed {
				t.Fatalf("isMissed is %t, and %t in a port, expected %t", isMissed, isMissedInPort, test.isMissed)
			}
		})
	}
}

func TestReplacedKeyOfAnEndedBrokerIsNoIssuerKey(t *testing.T) {
	f, successor := newCopyFixture(t), logtest.NewSigner("successor")
	f.source.Admin.Rotate(f.broker, successor)
	f.source.Admin.Revoke(f.broker)
	originals := readHistory(f.source).ListOriginals(f.source.CopyVerifier())
	if len(originals) != 1 || !slices.Equal(originals[0].IssuerKeys, []entry.PublicKey{successor.GetPublicKey()}) {
		t.Errorf("the originals are %v, expected one with only the successor's key", originals)
	}
}
