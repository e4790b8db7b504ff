package verifier_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
)

// retiredSetEnd is the last size that the vector shard's first replica set may sign.
const retiredSetEnd = 20

func newGrantEntry(grant entry.Grant) entry.Entry {
	if grant.PublicKey == (entry.PublicKey{}) {
		grant.PublicKey = logtest.NewSigner("new holder").GetPublicKey()
	}
	grant.Subject = "new holder"
	return entry.Entry{Kind: entry.KindGrant, NewGrant: &grant}
}

func newConfigureEntry(changes ...entry.Change) entry.Entry {
	return entry.Entry{Kind: entry.KindConfigure, Configure: &entry.Configure{Changes: changes}}
}

// buildVectorLog returns a shard, and through it a registry, with every kind, change and verdict.
func buildVectorLog(t *testing.T) *logtest.Log {
	log := logtest.NewCountryAtLevel(t, entry.FeatureLevelInitial, "nl").CreateShard("nl/rtm")
	expiry := log.GetClock() + time.Hour.Microseconds()
	terminal := log.Admin.Delegate(entry.Grant{
		Subject: "Terminal Müller", Permissions: entry.PermissionAppend | entry.PermissionGrant | entry.PermissionErase,
		TypePrefixes: []string{"scan.", "hold"}, ExpiresAt: expiry, Depth: 1,
	})
	scanner := terminal.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend, TypePrefixes: []string{"scan.gate"}, ExpiresAt: expiry})
	attester := log.Root.Delegate(entry.Grant{Subject: "attester", Permissions: entry.PermissionAttest | entry.PermissionRead})
	scanner.AppendEvent("scan.gate.in", "MSKU1", `{"holder":"terminal"}`) // 5
	pair := scanner.AppendEvents(scanner.NewEvent("scan.gate", "MSKU2", "erased alone"), scanner.NewEvent("scan.gate", "MSKU2", ""))
	oldScanner := log.NewWriter(scanner.Grant, scanner.Signers...)
	terminal.Rotate(scanner, logtest.NewSigner("second scanner key"))
	scanner.Stream = 200
	scanner.Append(entry.Entry{Kind: entry.KindEvents, Session: 0xfeedface})
	scanner.Append(entry.Entry{Kind: entry.KindEvents, Session: 0xfeedface, Continues: true, Events: []entry.Event{
		scanner.NewEvent("scan.gate", "MSKU3", string(make([]byte, 200))),
	}}) // 9
	terminal.EraseKey("MSKU1")
	terminal.EraseEvent("MSKU2", pair, 0)
	checkpoint := log.AppendCheckpoint() // 12
	attester.Append(entry.Entry{Kind: entry.KindAttest, Attest: &entry.Attest{Checkpoint: checkpoint, ViewName: "custody", ViewVersion: 3, ManifestHash: entry.Hash{1, 2, 3}}})
	oldRoot := log.NewWriter(entry.RootGrant, log.Root.Signers...)
	newRoot := logtest.NewSigner("new root")
	log.Root.Append(entry.Entry{Kind: entry.KindRotate, Rotate: &entry.Rotate{Roots: entry.NewRoots(1, newRoot.GetPublicKey())}}) // 14
	log.Root.Signers = []*entry.Signer{newRoot}
	log.Root.Revoke(attester) // 15
	requireVerdict(t, appendEvent(oldRoot, "scan"), entry.CodeWrongKey)
	requireVerdict(t, appendEvent(oldScanner, "scan.gate"), entry.CodeWrongKey)
	requireVerdict(t, appendEvent(attester, "scan"), entry.CodeGrantRevoked)
	appendRejectedEntries(t, log, terminal, scanner)
	log.AdvanceClock(2 * time.Hour)
	requireVerdict(t, appendEvent(scanner, "scan.gate"), entry.CodeGrantExpired)
	log.AppendCheckpoint()
	requireVerdict(t, appendEvent(scanner, "scan.gate"), entry.CodeUnknownGrant)
	log.Admin.AppendEvent("", "MSKU1", "the key is used again")
	log.AppendCheckpoint()
	log.Compact()
	configureVectorRegistry(t, log)
	return log
}

func appendRejectedEntries(t *testing.T, log *logtest.Log, terminal, scanner *logtest.Writer) {
	requireVerdict(t, log.AppendData([]byte("not an entry")), entry.CodeMalformedEntry)
	requireVerdict(t, log.AppendData(log.Country.Registry.GetRecord(2).Data), entry.CodeInvalidSignature)
	requireVerdict(t, log.AppendData(log.GetRecord(1).Data), entry.CodeInvalidGenesis)
	requireVerdict(t, log.AppendData(log.GetRecord(12).Data), entry.CodeInvalidCheckpoint)
	log.AdvanceClock(-time.Second)
	requireVerdict(t, appendEvent(scanner, "scan.gate"), entry.CodeTimestampRegression)
	log.AdvanceClock(time.Second)
	for _, rejection := range []struct {
		writer   *logtest.Writer
		entry    entry.Entry
		expected entry.Code
	}{
		{scanner, entry.Entry{Kind: entry.KindEvents, Sequence: 2}, entry.CodeSequenceUsed},
		{scanner, entry.Entry{Kind: entry.KindEvents, Sequence: 1 << 63}, entry.CodeSequenceGap},
		{scanner, entry.Entry{Kind: entry.KindEvents, Session: 1, Continues: true}, entry.CodeSessionMismatch},
		{scanner, newEventEntry(scanner, "hold"), entry.CodeTypeNotAllowed},
		{scanner, entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: terminal.Grant}}, entry.CodePermissionDenied},
		{terminal, newGrantEntry(entry.Grant{Permissions: entry.PermissionErase}), entry.CodeGrantTooWide},
		{log.Admin, newGrantEntry(entry.Grant{PublicKey: entry.PublicKey{1}, Permissions: entry.PermissionRead}), entry.CodeInvalidKey},
		{log.Admin, entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: 5}}, entry.CodeInvalidTarget},
		{log.Admin, newConfigureEntry(entry.SetNetworks{}), entry.CodeInvalidConfiguration},
	} {
		requireVerdict(t, rejection.writer.AppendUnchecked(rejection.entry), rejection.expected)
	}
}

// configureVectorRegistry moves the shard from nodes 1, 2 and 3 to nodes 1, 2 and 4.
func configureVectorRegistry(t *testing.T, log *logtest.Log) {
	country := log.Country
	node, _ := logtest.NewNode("nl", 4, "node4.invalid:7400")
	spare, _ := logtest.NewNode("nl", 5, "node5.invalid:7400")
	spare.Draining = true
	witness := entry.Witness{Name: "witness.example/de", PublicKey: logtest.NewSigner("witness").GetPublicKey(), URL: "https://witness.example/de"}
	country.Configure(
		entry.PutNode{Node: node}, entry.PutNode{Node: spare}, entry.RemoveNode{Number: 5},
		entry.AddCA{Certificate: []byte{0x30, 1}}, entry.AddCA{Certificate: []byte{0x30, 2}}, entry.RemoveCA{Certificate: []byte{0x30, 1}},
		entry.PutWitness{Witness: witness}, entry.RemoveWitness{Name: witness.Name}, entry.PutWitness{Witness: witness},
		entry.SetNetworks{Networks: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24"), netip.MustParsePrefix("2001:db8::/32")}},
		entry.AddReplicaSet{Shard: log.Name, Nodes: []uint16{4, 2, 1}, StartPosition: 10})
	country.Configure(entry.EndReplicaSet{Shard: log.Name, Index: 0, EndPosition: retiredSetEnd})
	registry := country.Registry
	requireVerdict(t, registry.Admin.AppendUnchecked(newConfigureEntry(entry.PutNode{Node: spare})), entry.CodeInvalidConfiguration)
	singleRoot := registry.NewWriter(entry.RootGrant, country.RootSigners[0])
	requireVerdict(t, singleRoot.AppendUnchecked(newConfigureEntry(entry.SetNetworks{})), entry.CodeThresholdNotMet)
	registry.AppendCheckpoint()
}
