package verifier_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// describeAuthority returns each grant with its ancestors' subjects, and without positions or streams.
func describeAuthority(state *verifier.Verifier) (descriptions []string) {
	for _, grant := range state.ListGrants() {
		description := fmt.Sprint(grant.Grant, grant.Roots, grant.RevokedAt != 0)
		for _, issuer := range grant.Issuers {
			description += " < " + issuer.Subject
		}
		descriptions = append(descriptions, description)
	}
	return descriptions
}

func rotateRoots(log *logtest.Log, signer *entry.Signer) {
	log.Root.Append(entry.Entry{Kind: entry.KindRotate, Rotate: &entry.Rotate{Roots: entry.NewRoots(1, signer.GetPublicKey())}})
	log.Root.Signers = []*entry.Signer{signer}
}

// appendRandomAuthority appends grants, rotations, revocations and checkpoints, and returns every grant's writer.
func appendRandomAuthority(t *rapid.T, log *logtest.Log) []*logtest.Writer {
	writers := []*logtest.Writer{log.Admin}
	for step := range rapid.IntRange(0, 25).Draw(t, "step count") {
		writer, name := writers[rapid.IntRange(0, len(writers)-1).Draw(t, "writer index")], fmt.Sprint("key-", step)
		grant, found := log.CopyVerifier().GetGrant(writer.Grant)
		operations := []string{"rotate roots", "checkpoint", "advance clock"}
		if found && grant.IsLive(log.GetClock()) {
			operations = append([]string{"grant", "expiring grant", "rotate", "revoke"}, operations...)
		}
		switch operation := rapid.SampledFrom(operations).Draw(t, "operation"); operation {
		case "grant", "expiring grant":
			if operation == "expiring grant" && grant.ExpiresAt == 0 {
				grant.ExpiresAt = log.GetClock() + time.Hour.Microseconds()
			}
			if grant.Depth > 0 {
				writers = append(writers, writer.Delegate(entry.Grant{Subject: name, Permissions: entry.AllPermissions, Depth: grant.Depth - 1, ExpiresAt: grant.ExpiresAt}))
			}
		case "rotate":
			writer.Rotate(writer, logtest.NewSigner(name))
		case "revoke":
			// Revoking grant 1 ends all others, so most runs keep it.
			if writer != log.Admin {
				log.Admin.Revoke(writer)
			} else if rapid.IntRange(0, 3).Draw(t, "creator revocation") == 3 {
				log.Root.Revoke(writer)
			}
		case "rotate roots":
			rotateRoots(log, logtest.NewSigner(name))
		case "checkpoint":
			log.AppendCheckpoint()
		default:
			log.AdvanceClock(40 * time.Minute)
		}
	}
	return writers
}

func TestPortInheritsExactlyTheCountrysLiveAuthority(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		country := logtest.NewCountry(t, "nl").CreateShard("nl")
		port := country.CreatePendingPort("nl/rtm")
		writers := appendRandomAuthority(t, country)
		source := country.AppendSplit(port)
		proposed := testutil.Must(verifier.BuildInheritance(source))
		prepared := verifier.Prepare(port.ID, proposed)
		for index := range proposed {
			// The copy is restored from its encoding, as after a restart.
			restored := port.CopyVerifier()
			if progress := restored.GetInheritance(); !progress.IsPending || progress.NextIndex != index {
				t.Fatalf("inheritance before entry %d is %+v", index, progress)
			}
			otherIndex := rapid.IntRange(0, len(proposed)-1).Draw(t, "other index")
			if _, err := restored.ResolveInherit(&prepared[otherIndex], port.GetClock()); (err == nil) != (otherIndex == index) {
				t.Fatalf("ResolveInherit of entry %d at index %d returned %v", otherIndex, index, err)
			}
			port.AppendInherited(proposed[index])
			record := port.GetRecord(port.GetPosition())
			if verdict := restored.Apply(&verifier.Prepare(port.ID, [][]byte{record.Data})[0], record.Timestamp); verdict.Err != nil || !bytes.Equal(restored.EncodeState(), port.CopyVerifier().EncodeState()) {
				t.Fatalf("restored verifier differs after entry %d: %v", index, verdict.Err)
			}
			if rapid.Bool().Draw(t, "has checkpoint") {
				port.AppendCheckpoint()
			}
		}
		opened := port.CopyVerifier()
		if progress := opened.GetInheritance(); progress.IsPending || progress.SplitPosition != source.Split.Position || progress.CheckpointPosition != source.Checkpoint.Position {
			t.Fatalf("inheritance after the import is %+v", progress)
		}
		if actual, expected := describeAuthority(opened), describeAuthority(country.CopyVerifier()); !slices.Equal(actual, expected) {
			t.Fatalf("port has grants %q, expected %q", actual, expected)
		}
		for _, writer := range writers {
			if !slices.ContainsFunc(source.Records, func(record entry.Record) bool { return record.Position == writer.Grant }) {
				continue // An earlier checkpoint pruned the grant.
			}
			// The port's clock is behind the country's, which must revive no expired grant.
			actual := port.GetInheritedWriter(writer).AppendUnchecked(entry.Entry{Kind: entry.KindEvents, Sequence: 1})
			if expected := writer.AppendUnchecked(entry.Entry{Kind: entry.KindEvents}); (actual.Err == nil) != (expected.Err == nil) || actual.Subject != expected.Subject {
				t.Fatalf("grant %d has the verdict %v in the port and %v in the country", writer.Grant, actual.Err, expected.Err)
			}
		}
	})
}

// splitFixture is a country's shard with a rotated broker, its scanner and a revoked clerk, and a pending port.
type splitFixture struct {
	country, port          *logtest.Log
	broker, scanner, clerk *logtest.Writer
	source                 verifier.InheritanceSource
	proposed               [][]byte
}

// The indexes in splitFixture.proposed.
const (
	startIndex = iota
	genesisIndex
	brokerIndex
	scannerIndex
	clerkIndex
	brokerRotationIndex
	rootRotationIndex
	endIndex
)

func newSplitFixture(t testutil.TB) *splitFixture {
	f := &splitFixture{country: logtest.NewCountryAtLevel(t, entry.FeatureLevelRecordedFacts, "nl").CreateShard("nl")}
	f.port = f.country.CreatePendingPort("nl/rtm")
	f.broker = f.country.Admin.Delegate(entry.Grant{Subject: "broker", Permissions: entry.AllPermissions, Depth: 1})
	f.scanner = f.broker.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend})
	f.clerk = f.country.AddWriter("clerk", entry.PermissionAppend)
	f.scanner.AppendEvent("scan", "box", "in the country")
	f.country.Admin.Revoke(f.clerk)
	f.broker.Rotate(f.broker, logtest.NewSigner("second broker key"))
	rotateRoots(f.country, logtest.NewSigner("second root key"))
	f.source = f.country.AppendSplit(f.port)
	f.proposed = testutil.Must(verifier.BuildInheritance(f.source))
	return f
}

func requireVerdictCode(t *testing.T, verdict verifier.Verdict, expected entry.Code) {
	t.Helper()
	if verdict.Err == nil || verdict.Err.Code != expected {
		t.Fatalf("verdict at position %d is %v, expected %s", verdict.Position, verdict.Err, expected)
	}
}

func TestInheritedTreeKeepsItsDelegationAndRootKeys(t *testing.T) {
	t.Parallel()
	f, filler := newSplitFixture(t), entry.Entry{Kind: entry.KindEvents}
	creator := f.port.NewWriter(entry.GenesisPosition, f.port.Admin.Signers...)
	requireVerdictCode(t, creator.AppendUnchecked(filler), entry.CodeNotReady)
	f.port.AppendInherited(f.proposed...)
	requireVerdictCode(t, creator.AppendUnchecked(filler), entry.CodeUnknownGrant)
	requireVerdictCode(t, f.port.Root.AppendUnchecked(filler), entry.CodeWrongKey)
	scanner := f.port.GetInheritedWriter(f.scanner)
	scanner.Append(filler)
	f.port.NewWriter(entry.RootGrant, f.country.Root.Signers...).Revoke(f.port.GetInheritedWriter(f.broker))
	requireVerdictCode(t, scanner.AppendUnchecked(filler), entry.CodeGrantRevoked)
	requireVerdictCode(t, f.port.AppendData(f.proposed[startIndex]), entry.CodeInvalidInheritance)
}

func TestImportFromAnotherCheckpointReplacesAPartialOne(t *testing.T) {
	t.Parallel()
	f := newSplitFixture(t)
	f.port.AppendInherited(f.proposed[:endIndex]...)
	// A recovery of the country's shard ends before the scanner's grant, and the split is repeated.
	recovered := f.country.Fork(f.broker.Grant)
	proposed := testutil.Must(verifier.BuildInheritance(recovered.AppendSplit(f.port)))
	f.port.AppendInherited(proposed[:scannerIndex]...)
	if _, err := f.port.CopyVerifier().ResolveInherit(&verifier.Prepare(f.port.ID, f.proposed)[scannerIndex], f.port.GetClock()); err == nil {
		t.Fatal("ResolveInherit accepted a delayed entry of the replaced import")
	}
	f.port.AppendInherited(proposed[scannerIndex:]...)
	if actual, expected := describeAuthority(f.port.CopyVerifier()), describeAuthority(recovered.CopyVerifier()); !slices.Equal(actual, expected) {
		t.Fatalf("port has grants %q, expected %q", actual, expected)
	}
}

// importAlteration changes the entries of splitFixture's import. An entry that it sets to nil is omitted.
type importAlteration struct {
	alter        func(f *splitFixture, parts []*entry.Inherit)
	refusedIndex int
}

func listImportAlterations() map[string]importAlteration {
	type parts = []*entry.Inherit
	replaceKey := func(record *entry.InheritedRecord, shouldSign bool) {
		decoded, stranger := testutil.Must(entry.Decode(record.Data)), logtest.NewSigner("stranger")
		if decoded.NewGrant.PublicKey = stranger.GetPublicKey(); shouldSign {
			decoded.Signatures = nil
			decoded.Sign(record.ShardID, stranger)
		}
		record.Data = decoded.Encode()
	}
	return map[string]importAlteration{
		"head of another shard": {func(f *splitFixture, p parts) { p[startIndex].Start.Head = string(new(f.port.GetHead()).Encode()) }, startIndex},
		"unproved split":        {func(_ *splitFixture, p parts) { p[startIndex].Start.Split.Position-- }, startIndex},
		"unproved checkpoint":   {func(_ *splitFixture, p parts) { p[startIndex].Start.Checkpoint.Timestamp-- }, startIndex},
		"other state hash":      {func(_ *splitFixture, p parts) { p[startIndex].StateHash[0]++ }, startIndex},
		"split of another port": {func(f *splitFixture, p parts) {
			other := testutil.Must(verifier.BuildInheritance(f.country.AppendSplit(f.country.CreatePendingPort("nl/ams"))))
			p[startIndex] = testutil.Must(entry.Decode(other[startIndex])).Inherit
		}, startIndex},
		"genesis of another shard": {func(f *splitFixture, p parts) { p[genesisIndex].Record.Data = f.port.GetRecord(1).Data }, genesisIndex},
		"omitted genesis":          {func(_ *splitFixture, p parts) { p[genesisIndex] = nil }, brokerIndex},
		"omitted issuer":           {func(_ *splitFixture, p parts) { p[brokerIndex] = nil }, scannerIndex},
		"altered grant":            {func(_ *splitFixture, p parts) { replaceKey(p[scannerIndex].Record, false) }, scannerIndex},
		"grant signed by stranger": {func(_ *splitFixture, p parts) { replaceKey(p[scannerIndex].Record, true) }, scannerIndex},
		"grant of another shard": {func(f *splitFixture, p parts) {
			registry := f.country.Country.Registry
			p[clerkIndex].Record.ShardID, p[clerkIndex].Record.Data = registry.ID, registry.GetRecord(registry.AddWriter("clerk", entry.PermissionAppend).Grant).Data
		}, clerkIndex},
		"repeated grant":       {func(_ *splitFixture, p parts) { p[clerkIndex].Record = p[scannerIndex].Record }, clerkIndex},
		"omitted grant":        {func(_ *splitFixture, p parts) { p[scannerIndex] = nil }, endIndex},
		"omitted revocation":   {func(_ *splitFixture, p parts) { p[clerkIndex].Record.RevokedAt = 0 }, endIndex},
		"omitted rotation":     {func(_ *splitFixture, p parts) { p[brokerRotationIndex] = nil }, endIndex},
		"omitted root keys":    {func(_ *splitFixture, p parts) { p[rootRotationIndex] = nil }, endIndex},
		"other split position": {func(_ *splitFixture, p parts) { p[endIndex].End.SplitPosition++ }, endIndex},
	}
}

// appendAlteredImport appends the altered import to f.port up to its first rejected entry, and returns that one's index.
func (f *splitFixture) appendAlteredImport(alteration importAlteration) (refusedIndex int) {
	unaltered := f.port.Fork(1)
	unaltered.AppendInherited(f.proposed...)
	var parts []*entry.Inherit
	for _, record := range unaltered.ListRecords(2, unaltered.GetPosition()) {
		parts = append(parts, testutil.Must(entry.Decode(record.Data)).Inherit)
	}
	alteration.alter(f, parts)
	return slices.IndexFunc(parts, func(inherit *entry.Inherit) bool {
		if inherit == nil {
			return false
		}
		state := f.port.CopyVerifier()
		inherit.Index = uint64(state.GetInheritance().NextIndex)
		data := (&entry.Entry{Kind: entry.KindInherit, Inherit: inherit}).Encode()
		if resolved, err := state.ResolveInherit(&verifier.Prepare(f.port.ID, [][]byte{data})[0], f.port.GetClock()); err == nil {
			data = resolved.Data
		}
		return f.port.AppendData(data).Err != nil
	})
}

func TestAlteredImportLeavesThePortPending(t *testing.T) {
	t.Parallel()
	for name, alteration := range listImportAlterations() {
		f := newSplitFixture(t)
		if refusedIndex := f.appendAlteredImport(alteration); refusedIndex != alteration.refusedIndex || !f.port.CopyVerifier().GetInheritance().IsPending {
			t.Errorf("%s: first refused entry has index %d, expected %d", name, refusedIndex, alteration.refusedIndex)
		}
	}
}

func TestInheritedGrantKeepsItsIssuerAmongGrantsOfOneKey(t *testing.T) {
	t.Parallel()
	country := logtest.NewCountry(t, "nl").CreateShard("nl")
	brokerGrant := entry.Grant{Subject: "broker", Permissions: entry.AllPermissions, Depth: 1}
	first, second := country.Admin.Delegate(brokerGrant), country.Admin.Delegate(brokerGrant)
	scanner := first.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend})
	port := country.OpenPort("nl/rtm")
	position := port.GetInheritedWriter(scanner).Grant
	altered := testutil.Must(entry.Decode(port.GetRecord(position).Data))
	altered.Inherit.Record.SignerGrant = port.GetInheritedWriter(second).Grant
	requireVerdictCode(t, port.Fork(position-1).AppendData(altered.Encode()), entry.CodeInvalidInheritance)
}

func TestSplitVerdicts(t *testing.T) {
	t.Parallel()
	f := newSplitFixture(t)
	newSplit := func(port entry.ShardName, portID entry.Hash) entry.Entry {
		return entry.Entry{Kind: entry.KindSplit, Split: &entry.Split{Port: port, PortID: portID}}
	}
	valid := newSplit("nl/ams", entry.Hash{1})
	requireVerdictCode(t, f.broker.AppendUnchecked(valid), entry.CodePermissionDenied)
	requireVerdictCode(t, f.country.Root.Delegate(entry.Grant{Subject: "reader", Permissions: entry.PermissionRead}).AppendUnchecked(valid), entry.CodePermissionDenied)
	requireVerdictCode(t, f.country.Admin.AppendUnchecked(newSplit(f.port.Name, f.port.ID)), entry.CodeInvalidTarget)
	requireVerdictCode(t, f.country.Admin.AppendUnchecked(newSplit("de/ham", entry.Hash{1})), entry.CodeInvalidTarget)
	requireVerdictCode(t, f.country.Country.Registry.Admin.AppendUnchecked(valid), entry.CodeInvalidTarget)
	requireVerdictCode(t, f.country.Admin.AppendUnchecked(newSplit("nl/_registry", entry.Hash{1})), entry.CodeMalformedEntry)
	if f.country.CopyVerifier().IsCheckpointDue(f.country.GetClock()) {
		t.Fatal("a checkpoint is due although one follows the last split")
	}
	expected := []verifier.Split{{Port: f.port.Name, PortID: f.port.ID, Position: f.source.Split.Position}, {Port: "nl/ams", PortID: entry.Hash{1}, Position: f.country.Root.Append(valid)}}
	if state := f.country.CopyVerifier(); !slices.Equal(state.ListSplits(), expected) || !state.HasSplit("nl/ams") || state.HasSplit("de/ham") || !state.IsCheckpointDue(f.country.GetClock()) {
		t.Fatalf("splits are %v, expected %v and a due checkpoint", state.ListSplits(), expected)
	}
}

func TestRegistryChecksAPortsPredecessor(t *testing.T) {
	t.Parallel()
	f := newSplitFixture(t)
	country := f.country.Country
	if shard, _ := country.GetRegistry().GetShard(f.port.Name); !shard.Inherits {
		t.Fatal("ShardDefinition.Inherits is false for a port with a predecessor")
	}
	fields := *testutil.Must(entry.Decode(f.port.GetRecord(1).Data)).Genesis
	fields.Name, fields.Predecessor = "nl/ams", f.port.ID
	genesis, _, err := entry.BuildGenesis(fields, country.AdminSigner)
	testutil.RequireNoError(t, err)
	creation := entry.Entry{Kind: entry.KindConfigure, Configure: &entry.Configure{Changes: []entry.Change{entry.CreateShard{Genesis: genesis, Nodes: []uint16{1}}}}}
	if level := creation.GetFeatureLevel(); level != entry.FeatureLevelRecordedFacts {
		t.Fatalf("creation of an inheriting port has feature level %d", level)
	}
	requireVerdictCode(t, country.Registry.Admin.AppendUnchecked(creation), entry.CodeInvalidConfiguration)
}

func FuzzInheritEntry(f *testing.F) {
	fixture := newSplitFixture(f)
	var states [][]byte
	for index, data := range fixture.proposed {
		states = append(states, fixture.port.CopyVerifier().EncodeState())
		fixture.port.AppendInherited(data)
		f.Add(uint8(index), fixture.port.GetRecord(fixture.port.GetPosition()).Data)
	}
	f.Add(uint8(0), fixture.source.Split.Data)
	f.Add(uint8(0), fixture.port.GetRecord(1).Data)
	f.Fuzz(func(t *testing.T, index uint8, data []byte) {
		if decoded, err := entry.Decode(data); err == nil && !bytes.Equal(decoded.Encode(), data) {
			t.Fatal("entry has two encodings")
		}
		state := testutil.Must(verifier.Restore(states[int(index)%len(states)]))
		state.Apply(&verifier.Prepare(fixture.port.ID, [][]byte{data})[0], fixture.port.GetClock())
		_, err := verifier.Restore(state.EncodeState())
		testutil.RequireNoError(t, err)
	})
}

func BenchmarkImportOf20000Grants(b *testing.B) {
	country := logtest.NewCountry(b, "nl").CreateShard("nl")
	for brokerIndex := range 200 {
		broker := country.Admin.Delegate(entry.Grant{Subject: fmt.Sprint("broker-", brokerIndex), Permissions: entry.AllPermissions, Depth: 1})
		for index := range 99 {
			broker.Delegate(entry.Grant{Subject: fmt.Sprint("scanner-", brokerIndex, "-", index), Permissions: entry.PermissionAppend})
		}
	}
	pending := country.CreatePendingPort("nl/rtm")
	source := country.AppendSplit(pending)
	for b.Loop() {
		port := pending.Fork(1)
		port.AppendInherited(testutil.Must(verifier.BuildInheritance(source))...)
		if count := len(port.CopyVerifier().ListGrants()); count != 20_002 {
			b.Fatalf("port has %d grants, expected 20,002", count)
		}
		b.ReportMetric(float64(len(port.EncodePage(2, port.GetPosition())))/1e6, "MB")
	}
}
