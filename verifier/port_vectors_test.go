package verifier_test

import (
	"bytes"
	"encoding/json"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit/audittest"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const portVectorsPath = "../testdata/port_vectors.json"

type portVectorFile struct {
	Logs           []logVector           `json:"logs"`
	RefusedImports []refusedImportVector `json:"refused_imports"`
	Malformed      []malformedVector     `json:"malformed"`
	Proofs         []*verifier.ProofFile `json:"proofs"`
	Histories      []portHistoryVector   `json:"histories"`
	// PrunedCreatorLogs are the registry, the shard and a port of a country whose grant 1 was pruned before the split.
	// The shard ends with unsequenced splits.
	PrunedCreatorLogs []logVector `json:"pruned_creator_logs"`
}

// refusedImportVector has entries that follow the port's genesis. All but the last are accepted.
type refusedImportVector struct {
	Description string     `json:"description"`
	Entries     []hexBytes `json:"entries"`
	Verdict     entry.Code `json:"verdict"`
}

// portHistoryVector has an empty Coverage if its file is not valid, even with Trust.AllowPortOnly.
type portHistoryVector struct {
	Description string                `json:"description"`
	Coverage    verifier.Coverage     `json:"coverage"`
	EventShards []entry.ShardName     `json:"event_shards"`
	File        *verifier.HistoryFile `json:"file"`
}

// portFixture is a splitFixture whose port has opened and has an event of key "box".
type portFixture struct {
	*splitFixture
	t             *testing.T
	eventPosition uint64
	// unordered is a later port without a predecessor in its genesis, and without a split.
	unordered *logtest.Log
}

func newPortFixture(t *testing.T) *portFixture {
	f, filler := &portFixture{splitFixture: newSplitFixture(t), t: t}, entry.Entry{Kind: entry.KindEvents}
	repeatedSplit := entry.Entry{Kind: entry.KindSplit, Split: &entry.Split{Port: f.port.Name, PortID: f.port.ID}}
	f.broker.AppendUnchecked(repeatedSplit)
	f.country.Admin.AppendUnchecked(repeatedSplit)
	replaced := f.country.GetInheritanceSource(f.source.Split.Position, f.country.AppendCheckpoint())
	f.port.Admin.AppendUnchecked(filler)
	f.port.AppendCheckpoint()
	f.port.AppendInherited(testutil.Must(verifier.BuildInheritance(replaced))[:scannerIndex]...)
	f.port.AppendInherited(f.proposed[:clerkIndex]...)
	f.port.AppendCheckpoint()
	f.port.AppendData(f.proposed[startIndex])
	f.port.AppendData(f.proposed[clerkIndex]) // Its signer's grant is not resolved.
	f.port.AppendData(f.proposed[endIndex])
	f.port.AppendInherited(f.proposed[clerkIndex:]...)
	f.port.AppendData(f.proposed[startIndex])
	f.port.Root.AppendUnchecked(filler)
	f.port.NewWriter(entry.GenesisPosition, f.port.Admin.Signers...).AppendUnchecked(filler)
	f.port.GetInheritedWriter(f.clerk).AppendUnchecked(filler)
	f.port.Admin.AppendUnchecked(repeatedSplit)
	scanner := f.port.GetInheritedWriter(f.scanner)
	f.eventPosition = scanner.AppendEvent("scan", "box", "in the port")
	f.port.Admin.Revoke(f.port.GetInheritedWriter(f.broker))
	scanner.AppendUnchecked(filler)
	f.port.AppendCheckpoint()
	f.unordered = f.country.Country.CreateShard("nl/ams")
	for _, key := range []string{"a", "b", "c", "box"} {
		f.unordered.Admin.AppendEvent("scan", key, "in the port")
	}
	return f
}

func (f *portFixture) buildProof(position uint64) *verifier.ProofFile {
	return testutil.Must(audit.BuildProof(f.t.Context(), audittest.NewSource(f.port), audittest.NewTrust(f.port), position, false))
}

// buildShardHistory returns the history of key in log alone.
func (f *portFixture) buildShardHistory(log *logtest.Log, key string, omitContent bool) *verifier.HistoryFile {
	shard := historyFixture{Log: log, t: f.t, retiredSize: log.GetPosition()}
	switch log {
	case f.port:
		for _, record := range f.buildProof(f.eventPosition).Entry.AuthorityRecords {
			shard.authorityPositions = append(shard.authorityPositions, record.Position)
		}
	case f.country:
		shard.authorityPositions = []uint64{entry.GenesisPosition, f.broker.Grant, f.scanner.Grant}
	default:
		shard.authorityPositions = []uint64{entry.GenesisPosition}
	}
	file := shard.buildFile(log.GetPosition(), log.Country.NodeSigners[:2], key)
	if omitContent {
		file.Keys[0].Key = nil
		shard.redactFile(file)
	}
	return file
}

func (f *portFixture) buildHistory(port *logtest.Log, earlierKey string, omitContent bool, splitPosition uint64) *verifier.HistoryFile {
	file, earlier := f.buildShardHistory(port, "box", omitContent), f.buildShardHistory(f.country, earlierKey, omitContent)
	file.Predecessor = &verifier.PredecessorHistory{Head: earlier.Head, Keys: earlier.Keys, Records: earlier.Records, AuthorityRecords: earlier.AuthorityRecords}
	if splitPosition != 0 {
		file.Predecessor.Split = new(f.country.ProveRecord(splitPosition, earlier.Head.Size))
	}
	return file
}

func (f *portFixture) buildHistoryVectors() []portHistoryVector {
	split, both, none := f.source.Split.Position, []entry.ShardName{"nl", "nl/rtm"}, []entry.ShardName{}
	alterPredecessor := func(alter func(*verifier.PredecessorHistory)) *verifier.HistoryFile {
		file := f.buildHistory(f.port, "box", false, split)
		alter(file.Predecessor)
		return file
	}
	return []portHistoryVector{
		{"both shards and the split", verifier.CoverageComplete, both, f.buildHistory(f.port, "box", false, split)},
		{"omitted content", verifier.CoverageUnlinkedKeys, both, f.buildHistory(f.port, "box", true, split)},
		{"no predecessor", verifier.CoveragePortOnly, both[1:], f.buildShardHistory(f.port, "box", false)},
		{"a port that has no split", verifier.CoverageUnordered, []entry.ShardName{"nl", "nl/ams"}, f.buildHistory(f.unordered, "box", false, 0)},
		{"an omitted split", "", none, f.buildHistory(f.port, "box", false, 0)},
		{"another port's split", "", none, f.buildHistory(f.unordered, "box", false, split)},
		{"another key in the predecessor", "", none, f.buildHistory(f.port, "other", false, split)},
		{"a predecessor of the country's shard", "", none, f.buildHistory(f.country, "box", false, split)},
		{"a missing record of the predecessor", "", none, alterPredecessor(func(earlier *verifier.PredecessorHistory) { earlier.Records = earlier.Records[:0] })},
		{"a predecessor's head without a majority", "", none, alterPredecessor(func(earlier *verifier.PredecessorHistory) { earlier.Head.Signatures = earlier.Head.Signatures[:1] })},
	}
}

func (f *portFixture) buildMalformedVectors() []malformedVector {
	encodeInherit := func(inherit entry.Inherit) []byte {
		return (&entry.Entry{Kind: entry.KindInherit, Inherit: &inherit}).Encode()
	}
	encodeRecord := func(data []byte) []byte {
		return encodeInherit(entry.Inherit{Index: 1, Record: &entry.InheritedRecord{Record: entry.Record{Data: data}}})
	}
	genesis := testutil.Must(entry.Decode(f.port.GetRecord(1).Data))
	withZeroID := bytes.Replace(genesis.Encode(), f.country.ID[:], make([]byte, len(f.country.ID)), 1)
	genesis.Genesis.Name = "nl"
	return []malformedVector{
		{"a split of the registry", f.country.Admin.Sign(entry.Entry{Kind: entry.KindSplit, Split: &entry.Split{Port: "nl/_registry"}})},
		{"a signed inherit entry", f.port.Admin.Sign(*testutil.Must(entry.Decode(f.proposed[endIndex])))},
		{"an end with index 0", encodeInherit(entry.Inherit{End: &entry.InheritEnd{}})},
		{"a start with index 1", encodeInherit(entry.Inherit{Index: 1, Start: &entry.InheritStart{}})},
		{"an empty fact", encodeInherit(entry.Inherit{Index: 1})},
		{"an inherited split", encodeRecord(f.source.Split.Data)},
		{"an inherited inherit entry", encodeRecord(f.proposed[brokerIndex])},
		{"a country's shard with a predecessor", genesis.Encode()},
		{"a predecessor whose ID is zero", withZeroID},
	}
}

func buildPrunedCreatorLogs(t *testing.T) []logVector {
	country, filler := logtest.NewCountryAtLevel(t, entry.FeatureLevelPrunedCreator, "nl").CreateShard("nl"), entry.Entry{Kind: entry.KindEvents}
	operator := country.Root.Delegate(entry.Grant{Subject: "second operator", Permissions: entry.AllPermissions})
	country.Root.Revoke(country.Admin)
	country.AppendCheckpoint()
	port := country.OpenPort("nl/rtm")
	port.GetInheritedWriter(operator).Append(filler)
	requireVerdictCode(t, port.GetInheritedWriter(country.Admin).AppendUnchecked(filler), entry.CodeUnknownGrant)
	port.AppendCheckpoint()
	split := entry.Entry{Kind: entry.KindSplit, Grant: operator.Grant, Split: &entry.Split{Port: "nl/ams", PortID: entry.Hash{1}}}
	for _, step := range []struct {
		stream   uint8
		expected entry.Code
	}{{1, entry.CodeMalformedEntry}, {0, ""}, {0, entry.CodeInvalidTarget}} {
		unsequenced := split
		unsequenced.Stream = step.stream
		unsequenced.Sign(country.ID, operator.Signers[0])
		if verdict := country.AppendData(unsequenced.Encode()); step.expected == "" && verdict.Err != nil {
			t.Errorf("the unsequenced split has the verdict %v", verdict.Err)
		} else if step.expected != "" {
			requireVerdictCode(t, verdict, step.expected)
		}
	}
	country.AppendCheckpoint()
	return []logVector{buildLogVector(country.Country.Registry), buildLogVector(country), buildLogVector(port)}
}

func (f *portFixture) buildVectors() portVectorFile {
	vectors := portVectorFile{
		PrunedCreatorLogs: buildPrunedCreatorLogs(f.t),
		Logs:              []logVector{buildLogVector(f.country.Country.Registry), buildLogVector(f.country), buildLogVector(f.port)},
		Malformed:         f.buildMalformedVectors(), Histories: f.buildHistoryVectors(),
		// An event, the revocation of an inherited grant, and an inherit entry.
		Proofs: []*verifier.ProofFile{f.buildProof(f.eventPosition), f.buildProof(f.eventPosition + 1), f.buildProof(f.port.Admin.Grant)},
	}
	// The vectors are frozen in version 1, in which release 9733fbdfae7e wrote the files of feature level 2.
	for _, file := range vectors.Proofs {
		file.Version = 1
	}
	for _, history := range vectors.Histories {
		history.File.Version = 1
	}
	alterations := listImportAlterations()
	for _, name := range slices.Sorted(maps.Keys(alterations)) {
		altered := newSplitFixture(f.t)
		altered.appendAlteredImport(alterations[name])
		vector := refusedImportVector{Description: name, Verdict: altered.port.GetVerdict(altered.port.GetPosition()).Err.Code}
		for _, record := range altered.port.ListRecords(2, altered.port.GetPosition()) {
			vector.Entries = append(vector.Entries, record.Data)
		}
		vectors.RefusedImports = append(vectors.RefusedImports, vector)
	}
	return vectors
}

func TestPortVectorsAreReproduced(t *testing.T) {
	t.Parallel()
	vectors := newPortFixture(t).buildVectors()
	built := append(testutil.Must(json.MarshalIndent(vectors, "", " ")), '\n')
	if *shouldWriteVectors {
		testutil.RequireNoError(t, os.WriteFile(portVectorsPath, built, 0o644))
	}
	if !bytes.Equal(built, testutil.Must(os.ReadFile(portVectorsPath))) {
		t.Fatalf("%s differs from what the code produces: the format changed", portVectorsPath)
	}
	for _, vector := range vectors.Malformed {
		if _, err := entry.Decode(vector.Entry); entry.GetCode(err) != entry.CodeMalformedEntry {
			t.Errorf("Decode of %s returned %v", vector.Description, err)
		}
	}
}

func TestPortHistoryIsCompleteOnlyWithItsPredecessorAndSplit(t *testing.T) {
	t.Parallel()
	f := newPortFixture(t)
	for _, vector := range f.buildHistoryVectors() {
		for _, allowPortOnly := range []bool{false, true} {
			trust := audittest.NewTrust(f.port)
			trust.AllowPortOnly = allowPortOnly
			result, err := vector.File.Verify(trust)
			if vector.Coverage == "" || vector.Coverage == verifier.CoveragePortOnly && !allowPortOnly {
				if entry.GetCode(err) != entry.CodeInvalidProof {
					t.Errorf("%s: Verify returned %v, expected invalid_proof", vector.Description, err)
				}
				continue
			}
			testutil.RequireNoError(t, err)
			if result.Coverage != vector.Coverage || !slices.EqualFunc(result.Events, vector.EventShards, func(event verifier.HistoryEvent, shard entry.ShardName) bool { return event.Shard == shard }) {
				t.Errorf("%s: coverage is %s with %d events, expected %s with events in %v", vector.Description, result.Coverage, len(result.Events), vector.Coverage, vector.EventShards)
			}
		}
	}
}

func TestProofInAPortReachesTheCountrysRootKeys(t *testing.T) {
	t.Parallel()
	f := newPortFixture(t)
	file, trust := f.buildProof(f.eventPosition), audittest.NewTrust(f.port)
	path := testutil.Must(file.Verify(trust)).Authority
	if !slices.EqualFunc(path, []string{"scanner", "broker", "admin", "root"}, func(grant entry.GrantState, subject string) bool { return grant.Subject == subject }) ||
		path[1].PublicKey != f.broker.Signers[0].GetPublicKey() || path[3].Roots.Keys[0] != f.country.Root.Signers[0].GetPublicKey() {
		t.Fatalf("authority is %+v, expected the scanner's path with the rotated keys", path)
	}
	records := file.Entry.AuthorityRecords
	for index := range records {
		file.Entry.AuthorityRecords = slices.Delete(slices.Clone(records), index, index+1)
		if _, err := file.Verify(trust); !entry.GetCode(err).IsIntegrityFailure() {
			t.Errorf("Verify without position %d returned %v", records[index].Position, err)
		}
	}
	byCreator := entry.Record{Position: f.eventPosition, Data: f.port.NewWriter(entry.GenesisPosition, f.port.Admin.Signers...).Sign(entry.Entry{Kind: entry.KindEvents})}
	_, err := verifier.TraceAuthority(f.port.ID, f.port.ListRecords(1, 1), byCreator)
	testutil.RequireCode(t, err, entry.CodeRejectedEntry)
}
