package verifier_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const provedFactsVectorsPath = "../testdata/proved_facts_vectors.json"

// provedFactsFixture is a country's shard with a former key, a revoked key and an epoch, and a pending port. Both geneses have ProvesFacts.
type provedFactsFixture struct {
	country, port *logtest.Log
	broker        *logtest.Writer
	proposed      [][]byte
}

// The indexes in provedFactsFixture.proposed.
const (
	rotationPartIndex = 3 + iota
	trackingPartIndex
	formerKeyPartIndex
	revocationPartIndex
	finalBackfillPartIndex
	statePartIndex
	endPartIndex
)

func newProvedFactsFixture(t *testing.T) *provedFactsFixture {
	country := logtest.NewCountryAtLevel(t, entry.FeatureLevelProvedFacts, "nl")
	country.ProvesFacts = true
	f := &provedFactsFixture{country: country.CreateShard("nl")}
	f.broker = requireGrantVerdict(t, f.country.Admin, "broker", "broker", 1, "")
	f.broker.Rotate(f.broker, logtest.NewSigner("thief"))
	requireVerdict(t, f.country.AppendData(f.country.Admin.SignRevocation(getNamedKey("stolen")).Encode()), "")
	requireVerdict(t, f.country.AppendData(f.country.CopyVerifier().BuildEpoch(7, nil).Data), "")
	f.port = f.country.CreatePendingPort("nl/rtm")
	f.proposed = testutil.Must(verifier.BuildInheritance(f.country.AppendSplit(f.port)))
	if len(f.proposed) != endPartIndex+1 {
		t.Fatalf("the import has %d entries, expected %d", len(f.proposed), endPartIndex+1)
	}
	return f
}

// listFactAlterations returns changes of the import's facts. An entry that one sets to nil is omitted.
func listFactAlterations() map[string]func(parts []*entry.Inherit) {
	omitParts := func(indexes ...int) func([]*entry.Inherit) {
		return func(parts []*entry.Inherit) {
			for _, index := range indexes {
				parts[index] = nil
			}
		}
	}
	replaceKey := func(data []byte) []byte {
		original, replacement := getNamedKey("broker"), getNamedKey("stranger")
		return bytes.ReplaceAll(data, original[:], replacement[:])
	}
	return map[string]func([]*entry.Inherit){
		"omitted revocation":     omitParts(revocationPartIndex),
		"omitted former key":     omitParts(formerKeyPartIndex),
		"omitted final backfill": omitParts(finalBackfillPartIndex),
		"omitted state":          omitParts(statePartIndex),
		"omitted everything":     omitParts(trackingPartIndex, formerKeyPartIndex, revocationPartIndex, finalBackfillPartIndex, statePartIndex),
		"other former key": func(parts []*entry.Inherit) {
			parts[formerKeyPartIndex].Fact = replaceKey(parts[formerKeyPartIndex].Fact)
		},
		"other former key in the state too": func(parts []*entry.Inherit) {
			parts[formerKeyPartIndex].Fact, parts[statePartIndex].State = replaceKey(parts[formerKeyPartIndex].Fact), replaceKey(parts[statePartIndex].State)
		},
		"other epoch number": func(parts []*entry.Inherit) { parts[endPartIndex].End.EpochNumber = 0 },
		"record after a fact": func(parts []*entry.Inherit) {
			parts[rotationPartIndex], parts[trackingPartIndex] = parts[trackingPartIndex], parts[rotationPartIndex]
		},
	}
}

// appendAlteredImport appends the altered import up to its first rejected entry, and returns that one, or nil.
func (f *provedFactsFixture) appendAlteredImport(alter func([]*entry.Inherit)) *entry.Inherit {
	var parts []*entry.Inherit
	for _, data := range f.proposed {
		parts = append(parts, testutil.Must(entry.Decode(data)).Inherit)
	}
	alter(parts)
	for index, inherit := range slices.DeleteFunc(parts, func(inherit *entry.Inherit) bool { return inherit == nil }) {
		inherit.Index = uint64(index)
		data := (&entry.Entry{Kind: entry.KindInherit, Inherit: inherit}).Encode()
		if resolved, err := f.port.CopyVerifier().ResolveInherit(&verifier.Prepare(f.port.ID, [][]byte{data})[0], f.port.GetClock()); err == nil {
			data = resolved.Data
		}
		if f.port.AppendData(data).Err != nil {
			return inherit
		}
	}
	return nil
}

func TestPortStaysPendingIfItsLeaderOmitsARevocation(t *testing.T) {
	t.Parallel()
	for name, alter := range listFactAlterations() {
		f := newProvedFactsFixture(t)
		if rejected := f.appendAlteredImport(alter); rejected == nil || !f.port.CopyVerifier().GetInheritance().IsPending {
			t.Errorf("%s: the port opened", name)
			continue
		}
		// The next leader completes the import.
		f.port.AppendInherited(f.proposed[f.port.CopyVerifier().CountImported(f.proposed):]...)
		if state := f.port.CopyVerifier(); state.GetInheritance().IsPending || len(state.GetRevocations().ListRevocationsOf(getNamedKey("stolen"))) != 1 {
			t.Errorf("%s: the port lacks the revocation after an unaltered import: %+v", name, state.GetInheritance())
		}
	}
}

func TestNextLeaderContinuesAnImportWithALargeState(t *testing.T) {
	t.Parallel()
	f := newProvedFactsFixture(t)
	for range 10 {
		f.country.Admin.Delegate(entry.Grant{Subject: "writer", Permissions: entry.PermissionAppend, TypePrefixes: slices.Repeat([]string{strings.Repeat("t", 100)}, 40)})
	}
	port := f.country.CreatePendingPort("nl/ams")
	proposed, statePartCount := testutil.Must(verifier.BuildInheritance(f.country.AppendSplit(port))), 0
	for index, data := range proposed {
		if count := port.CopyVerifier().CountImported(proposed); count != index {
			t.Fatalf("CountImported is %d, expected %d", count, index)
		}
		port.AppendInherited(data)
		statePartCount += min(len(testutil.Must(entry.Decode(data)).Inherit.State), 1)
	}
	if inheritance := port.CopyVerifier().GetInheritance(); inheritance.IsPending || statePartCount != 3 {
		t.Fatalf("the inheritance is %+v after %d parts of the state, expected an open port after 3", inheritance, statePartCount)
	}
}

func TestLeaderCannotEndAGrantByInventingItsIssuerKey(t *testing.T) {
	t.Parallel()
	f := newProvedFactsFixture(t)
	f.port.AppendInherited(f.proposed...)
	for _, broker := range []*logtest.Writer{f.broker, f.port.GetInheritedWriter(f.broker)} {
		appendInventedKeys(t, broker)
		if _, isLive := broker.Log.CopyVerifier().FindLiveGrant(broker.Grant); !isLive {
			t.Errorf("an unsigned backfill ended the grant in %s", broker.Log.Name)
		}
	}
}

// appendInventedKeys appends backfill entries that link the grant of writer to a revoked key, and requires their rejection.
func appendInventedKeys(t *testing.T, writer *logtest.Writer) {
	t.Helper()
	for _, invented := range []entry.BackfilledGrant{{IssuerKeys: listNamedKeys("stolen")}, {FormerKeys: listNamedKeys("stolen")}} {
		invented.Position = writer.Grant
		requireVerdict(t, writer.Log.AppendData(keyhistory.EncodeBackfill(invented)), entry.CodeInvalidTarget)
	}
}

func TestNodesAdmitProvedFactsOnlyFromTheirFeatureLevel(t *testing.T) {
	t.Parallel()
	f := newProvedFactsFixture(t)
	creation := entry.Entry{Kind: entry.KindConfigure, Configure: &entry.Configure{Changes: []entry.Change{entry.CreateShard{Genesis: f.port.GetRecord(1).Data}, entry.PlanSplit{}}}}
	for _, e := range []*entry.Entry{&creation, testutil.Must(entry.Decode(f.proposed[statePartIndex]))} {
		if level := e.GetFeatureLevel(); level != entry.FeatureLevelProvedFacts {
			t.Errorf("the %s entry needs level %d, expected %d", e.Kind, level, entry.FeatureLevelProvedFacts)
		}
	}
}

func TestNodesRequireProvedFactsOfANewShardFromTheirFeatureLevel(t *testing.T) {
	t.Parallel()
	for _, level := range []entry.FeatureLevel{entry.FeatureLevelPrunedCreator, entry.FeatureLevelProvedFacts} {
		for _, provesFacts := range []bool{false, true} {
			country := logtest.NewCountryAtLevel(t, level, "nl")
			country.ProvesFacts = provesFacts
			state := country.GetRegistry()
			err := state.CheckAdmission([]entry.Change{entry.CreateShard{Genesis: country.CreateShard("nl").GetRecord(1).Data}})
			if isRefusalExpected := level == entry.FeatureLevelProvedFacts && !provesFacts; (err != nil) != isRefusalExpected {
				t.Errorf("at level %d, a genesis with ProvesFacts %t has the refusal %v", level, provesFacts, err)
			}
		}
	}
}

func TestPortFromBeforeProvedFactsStaysPendingIfItsLeaderOmitsARevocation(t *testing.T) {
	t.Parallel()
	country := logtest.NewCountryAtLevel(t, entry.FeatureLevelRecordedFacts, "nl").CreateShard("nl")
	requireVerdict(t, country.AppendData(country.Admin.SignRevocation(getNamedKey("stolen")).Encode()), "")
	f := &provedFactsFixture{port: country.CreatePendingPort("nl/rtm")}
	f.proposed = testutil.Must(verifier.BuildInheritance(country.AppendSplit(f.port)))
	f.appendAlteredImport(func(parts []*entry.Inherit) { parts[len(parts)-2] = nil })
	var err error
	if state := f.port.CopyVerifier(); !state.GetInheritance().IsPending && len(state.GetRevocations().ListRevocationsOf(getNamedKey("stolen"))) == 0 {
		err = errors.New("the port opened without the revocation")
	}
	testutil.ExpectFailure(t, "the port opened without the revocation", err)
}

func (f *provedFactsFixture) buildMalformedVectors() []malformedVector {
	genesis, predecessor := f.port.GetRecord(1).Data, slices.Concat([]byte{14}, f.country.ID[:])
	replaceChanges := func(changes ...[]byte) []byte {
		return bytes.Replace(genesis, slices.Concat([]byte{2}, predecessor, []byte{17}), slices.Concat([]byte{byte(len(changes))}, slices.Concat(changes...)), 1)
	}
	emptyState := (&entry.Entry{Kind: entry.KindInherit, Inherit: &entry.Inherit{Index: 1, State: []byte{0xaa}}}).Encode()
	configure := f.country.Admin.Sign(entry.Entry{Kind: entry.KindConfigure, Configure: &entry.Configure{Changes: []entry.Change{entry.SetFeatureLevel{Level: 0xaa}}}})
	return []malformedVector{
		{"change 17 before the predecessor", replaceChanges([]byte{17}, predecessor)},
		{"change 17 twice", replaceChanges(predecessor, []byte{17}, []byte{17})},
		{"the predecessor twice", replaceChanges(predecessor, predecessor, []byte{17})},
		{"change 17 in a configure entry", bytes.Replace(configure, []byte{1, 13, 0xaa}, []byte{1, 17}, 1)},
		{"an empty part of the state", bytes.Replace(emptyState, []byte{5, 1, 0xaa}, []byte{5, 0}, 1)},
	}
}

func TestProvedFactsVectorsAreFrozen(t *testing.T) {
	t.Parallel()
	f, alterations := newProvedFactsFixture(t), listFactAlterations()
	appendInventedKeys(t, f.broker)
	requireVerdict(t, f.country.AppendData(keyhistory.EncodeBackfill()), entry.CodeInvalidTarget)
	for _, name := range slices.Sorted(maps.Keys(alterations)) {
		f.appendAlteredImport(alterations[name])
	}
	f.appendAlteredImport(func(parts []*entry.Inherit) { parts[revocationPartIndex] = parts[formerKeyPartIndex] })
	f.port.AppendInherited(f.proposed[:endPartIndex]...)
	f.port.AppendCheckpoint()
	f.port.AppendInherited(f.proposed[endPartIndex])
	appendInventedKeys(t, f.port.GetInheritedWriter(f.broker))
	f.port.AppendCheckpoint()
	vectors := struct {
		Logs      []logVector       `json:"logs"`
		Malformed []malformedVector `json:"malformed"`
	}{[]logVector{buildLogVector(f.country.Country.Registry), buildLogVector(f.country), buildLogVector(f.port)}, f.buildMalformedVectors()}
	for _, vector := range vectors.Malformed {
		if _, err := entry.Decode(vector.Entry); entry.GetCode(err) != entry.CodeMalformedEntry {
			t.Errorf("Decode of %s returned %v", vector.Description, err)
		}
	}
	built := append(testutil.Must(json.MarshalIndent(vectors, "", " ")), '\n')
	if *shouldWriteVectors {
		testutil.RequireNoError(t, os.WriteFile(provedFactsVectorsPath, built, 0o644))
	}
	if !bytes.Equal(built, testutil.Must(os.ReadFile(provedFactsVectorsPath))) {
		t.Fatalf("%s differs from what the code produces: the format changed", provedFactsVectorsPath)
	}
}
