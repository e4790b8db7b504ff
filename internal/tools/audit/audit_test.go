package audit_test

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit/audittest"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

var expectedCounts = audit.Counts{VerifiedCount: 18, ErasedCount: 2, EventCount: 12, ErasedEventCount: 2}

// buildLog returns a compacted log of 20 entries, with checkpoints at positions 7 and 14.
func buildLog(t *testing.T) *logtest.Log {
	log := logtest.NewLog(t)
	broker := log.Admin.Delegate(entry.Grant{Subject: "broker", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1}) // 2
	scanner := broker.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend})
	writers := []*logtest.Writer{log.Admin, broker, scanner}
	for log.GetPosition() < 20 {
		switch position := log.GetPosition() + 1; position {
		case 7, 14:
			log.AppendCheckpoint()
		case 13:
			log.Admin.EraseKey("key-1") // Positions 6 and 11.
		case 17:
			log.Admin.Revoke(broker)
			writers = writers[:1]
		case 18:
			log.Admin.AppendEvents()
		default:
			writers[int(position)%len(writers)].AppendEvent("scan", fmt.Sprint("key-", position%5), "payload")
		}
	}
	log.Compact()
	return log
}

func requirePassed(t testing.TB, report *audit.Report, err error) {
	t.Helper()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, report.GetError())
}

// requireFailureAt also checks that the five classes add up to the audited range.
func requireFailureAt(t *testing.T, description string, report *audit.Report, position uint64) {
	t.Helper()
	if len(report.Failures) == 0 || report.Failures[0].Position != position || !report.Failures[0].Code.IsIntegrityFailure() {
		t.Fatalf("%s: failures are %v, expected an integrity failure at position %d", description, report.Failures, position)
	}
	if total := report.VerifiedCount + report.ErasedCount + report.RejectedCount + report.TamperedCount + report.UnavailableCount; total != report.LastPosition+1-report.FirstPosition {
		t.Fatalf("%s: counts %+v do not cover positions %d to %d", description, report.Counts, report.FirstPosition, report.LastPosition)
	}
}

func runAudit(t *testing.T, source audit.Source, options audit.Options) *audit.Report {
	t.Helper()
	report, err := audit.Run(t.Context(), source, options)
	testutil.RequireNoError(t, err)
	return report
}

func failAt(position uint64) func([]entry.Record) ([]entry.Record, error) {
	return func(records []entry.Record) ([]entry.Record, error) {
		if records[0].Position == position {
			return nil, entry.Errorf(entry.CodeUnavailable, "no replica answers")
		}
		return records, nil
	}
}

// visitRecordMutants calls visit with each altered timestamp and entry, and each deletion, insertion
// and swap, together with the first position that then differs.
func visitRecordMutants(records []entry.Record, visit func(description string, position uint64, records []entry.Record)) {
	for i, record := range records {
		replace := func(replacements ...entry.Record) []entry.Record {
			return slices.Replace(slices.Clone(records), i, i+1, replacements...)
		}
		visit("timestamp", record.Position, replace(entry.Record{Timestamp: record.Timestamp + 1, Data: record.Data}))
		visit("deletion", record.Position, replace())
		visit("insertion", record.Position, replace(records[(i+1)%len(records)], record))
		if i > 0 {
			visit("swap", record.Position-1, slices.Replace(slices.Clone(records), i-1, i+1, record, records[i-1]))
		}
		for offset := 0; offset < len(record.Data); offset += 1 + offset/16 {
			data := bytes.Clone(record.Data)
			data[offset] ^= 1
			visit(fmt.Sprint("byte ", offset), record.Position, replace(entry.Record{Timestamp: record.Timestamp, Data: data}))
		}
	}
}

func TestCountsDoNotDependOnWorkersOrPageSizes(t *testing.T) {
	log := buildLog(t)
	for _, count := range []int{1, 2, 3, 32} {
		source := audittest.NewSource(log)
		source.PageRecordCount = uint64(count)
		var doneCount, totalCount uint64
		report := runAudit(t, source, audit.Options{
			WorkerCount: count, KeptHeads: []proof.Head{log.SignHead(9)},
			OnProgress: func(done, total uint64) { doneCount, totalCount = done, total },
		})
		if report.GetError() != nil || report.Counts != expectedCounts || report.Head.Size != 20 || doneCount != 20 || totalCount != 20 {
			t.Errorf("%d workers: report is %+v after progress %d of %d", count, report, doneCount, totalCount)
		}
	}
}

func TestAuditNamesThePositionOfEveryRecordMutationByAReplica(t *testing.T) {
	log := buildLog(t)
	visitRecordMutants(log.ListRecords(7, 10), func(description string, position uint64, mutants []entry.Record) {
		if len(mutants) < 4 && position == 10 {
			position = 7 // A shorter page is the same as a wrong proof, which implicates the whole page.
		}
		source := audittest.NewSource(log)
		source.AlterRecords = func(records []entry.Record) ([]entry.Record, error) {
			if records[0].Position == 7 {
				return mutants, nil
			}
			return records, nil
		}
		report := runAudit(t, source, audit.Options{})
		if requireFailureAt(t, description, report, position); report.TamperedCount != 1 || report.UnavailableCount != 6 {
			t.Fatalf("%s: counts are %+v, expected the other ranges verified", description, report.Counts)
		}
	})
}

// shortCopySource first offers a copy of each page that lacks its last record, and so does not verify.
type shortCopySource struct{ *audittest.Source }

func (s shortCopySource) ReadPage(ctx context.Context, from, to uint64, accept func(audit.Page) error) error {
	return s.Source.ReadPage(ctx, from, to, func(page audit.Page) error {
		short, records := page, testutil.Must(entry.DecodeRecords(from, page.Records))
		short.Records = audittest.EncodeRecords(records[:len(records)-1])
		if err := accept(short); err == nil {
			return fmt.Errorf("the short copy of the page from position %d was accepted", from)
		}
		return accept(page)
	})
}

func TestPagesReadAheadOfARefusedCopyAreDiscarded(t *testing.T) {
	source := shortCopySource{audittest.NewSource(buildLog(t))}
	if report := runAudit(t, source, audit.Options{MinRangeEntries: 100}); report.GetError() != nil || report.Counts != expectedCounts {
		t.Fatalf("report is %+v, expected the counts %+v", report, expectedCounts)
	}
}

func TestWithheldContentIsNotCountedAsErased(t *testing.T) {
	log := buildLog(t)
	// Beyond the log, an event, a tombstone for another key, and the entry itself.
	for _, cited := range []uint64{1 << 60, 12, 13, 8} {
		source := audittest.NewSource(log)
		source.AlterRecords = func(records []entry.Record) ([]entry.Record, error) {
			if records[0].Position == 7 {
				records[1].Data, _ = entry.EraseEvents(log.ID, records[1].Data, func(int, entry.KeyHash) uint64 { return cited })
			}
			return records, nil
		}
		report := runAudit(t, source, audit.Options{})
		if requireFailureAt(t, fmt.Sprint("stub citing ", cited), report, 8); report.Failures[0].Code != entry.CodeInvalidStub {
			t.Errorf("stub citing %d has code %s", cited, report.Failures[0].Code)
		}
	}
}

func TestAuditExtendsToATombstoneAppendedWhileItRuns(t *testing.T) {
	log := buildLog(t)
	var once sync.Once
	source := audittest.NewSource(log)
	source.AlterRecords = func(records []entry.Record) ([]entry.Record, error) {
		once.Do(func() {
			log.Admin.EraseKey("key-0") // Positions 5, 10, 15 and 20, which all follow the first page.
			log.Compact()
		})
		return records, nil
	}
	report := runAudit(t, source, audit.Options{WorkerCount: 1})
	if report.GetError() != nil || report.LastPosition != 21 || report.Head.Size != 21 || report.ErasedCount != 6 {
		t.Fatalf("report is %+v, expected 6 erased entries up to position 21", report)
	}
}

func TestForgedCheckpointDoesNotChangeLaterVerdicts(t *testing.T) {
	log := logtest.NewLog(t)
	revoked := log.AddWriter("revoked", entry.PermissionAppend)
	honestState := log.CopyVerifier().EncodeState()
	log.Admin.Revoke(revoked)
	// The forged state has the real chain, with the grants from before the revocation.
	rootKey := log.Country.Roots.Keys[0][:] // The encoded grants start with the root keys.
	chain, _, _ := bytes.Cut(log.CopyVerifier().EncodeState(), rootKey)
	_, grants, _ := bytes.Cut(honestState, rootKey)
	forgedState := slices.Concat(chain, rootKey, grants)
	forged, err := verifier.Restore(forgedState)
	testutil.RequireNoError(t, err)
	checkpoint := log.AppendData(forged.BuildCheckpoint().Data).Position
	revoked.AppendUnchecked(entry.Entry{Kind: entry.KindEvents})
	source := audittest.NewSource(log)
	source.States = map[uint64][]byte{checkpoint: forgedState}
	if report := runAudit(t, source, audit.Options{FirstPosition: checkpoint}); report.GetError() != nil {
		t.Fatalf("the forgery is not self-consistent: %v", report.GetError())
	}
	report := runAudit(t, source, audit.Options{})
	if requireFailureAt(t, "forged checkpoint", report, checkpoint); report.RejectedCount != 2 {
		t.Fatalf("counts are %+v, expected the checkpoint and the revoked key's entry rejected", report.Counts)
	}
}

func TestRewrittenHistoryFailsAgainstAKeptHead(t *testing.T) {
	log := buildLog(t)
	rewritten := log.Fork(3)
	for rewritten.GetPosition() < 25 {
		rewritten.Admin.AppendEvent("scan", "rewritten", "")
	}
	checkpoint := rewritten.AppendCheckpoint()
	for _, first := range []uint64{1, checkpoint} {
		report := runAudit(t, audittest.NewSource(rewritten), audit.Options{FirstPosition: first, KeptHeads: []proof.Head{log.SignHead(3), log.SignHead(9)}})
		if requireFailureAt(t, "rewrite", report, 9); len(report.Failures) != 1 || report.Failures[0].Code != entry.CodeForkDetected {
			t.Errorf("failures are %v, expected one fork", report.Failures)
		}
	}
}

func TestAuditResumesAfterUnavailableRecords(t *testing.T) {
	log := buildLog(t)
	options := audit.Options{ProgressFile: filepath.Join(t.TempDir(), "progress.json")}
	source := audittest.NewSource(log)
	source.AlterRecords = failAt(11)
	if report := runAudit(t, source, options); entry.GetCode(report.GetError()) != entry.CodeUnavailable || report.UnavailableCount != 3 || report.TamperedCount != 0 {
		t.Fatalf("report is %+v, expected positions 11 to 13 unavailable", report)
	}
	source.AlterRecords = failAt(1) // The finished range must not be read again.
	if report := runAudit(t, source, options); report.GetError() != nil || report.Counts != expectedCounts {
		t.Fatalf("resumed report is %+v", report)
	}
	requireFailureAt(t, "log shorter than the saved progress", runAudit(t, audittest.NewSource(log.Fork(15)), options), 16)
	options.Filter.Keys = [][]byte{[]byte("key-1")}
	if _, err := audit.Run(t.Context(), source, options); entry.GetCode(err) != entry.CodeInvalidArgument {
		t.Fatalf("resuming with another filter returned %v", err)
	}
}

func TestFiltersListTheCompleteTrailInOrder(t *testing.T) {
	log := buildLog(t)
	for _, test := range []struct {
		filter   audit.Filter
		expected []uint64
	}{
		{audit.Filter{Keys: [][]byte{[]byte("key-1")}}, []uint64{6, 11, 13, 16}},
		{audit.Filter{Grant: new(uint64(3))}, []uint64{5, 8, 11}},
		{audit.Filter{Grant: new(uint64(2))}, []uint64{3, 4, 5, 8, 10, 11, 16}},
		{audit.Filter{Grant: new(uint64(2)), Keys: [][]byte{[]byte("key-1")}}, []uint64{11, 16}},
	} {
		var positions []uint64
		runAudit(t, audittest.NewSource(log), audit.Options{Filter: test.filter, OnMatch: func(match audit.Match) error {
			positions = append(positions, match.Position)
			return nil
		}})
		if !slices.Equal(positions, test.expected) {
			t.Errorf("matches are at %v, expected %v", positions, test.expected)
		}
	}
}

func TestProofWritesACheckpointOnlyIfNoneFollows(t *testing.T) {
	log := buildLog(t)
	for _, test := range [][2]uint64{{6, 20}, {16, 21}, {19, 21}} {
		file, err := audit.BuildProof(t.Context(), audittest.NewSource(log), audittest.NewTrust(log), test[0], true)
		testutil.RequireNoError(t, err)
		if log.GetPosition() != test[1] || bytes.Contains(file.Entry.Record.Data, []byte("payload")) {
			t.Errorf("proof of %d left the log at %d, expected %d, or holds omitted content", test[0], log.GetPosition(), test[1])
		}
	}
}

func TestReceiptsMustBeInTheSignedHistoryOfTheTrustedRegistry(t *testing.T) {
	log := buildLog(t)
	erased := client.Receipt{Shard: log.Name, Position: 6, ChainHash: log.GetChainHash(6)}
	for expected, receipt := range map[entry.Code]client.Receipt{
		"":                      erased,
		entry.CodeChainMismatch: {Shard: log.Name, Position: 5, ChainHash: erased.ChainHash},
		entry.CodeTruncated:     {Shard: log.Name, Position: 21},
	} {
		if _, err := audit.VerifyReceipts(t.Context(), audittest.NewSource(log), audittest.NewTrust(log), []client.Receipt{erased, receipt}); entry.GetCode(err) != expected {
			t.Errorf("receipt %+v returned %v, expected %q", receipt, err, expected)
		}
	}
	otherTrust := verifier.Trust{RegistryIDs: map[string]entry.Hash{"nl": {1}}}
	if _, err := audit.VerifyReceipts(t.Context(), audittest.NewSource(log), otherTrust, []client.Receipt{erased}); entry.GetCode(err) != entry.CodeInvalidProof {
		t.Errorf("another trust file returned %v", err)
	}
}

func TestAuditStartsOnlyAtACheckpoint(t *testing.T) {
	source := audittest.NewSource(buildLog(t))
	for _, first := range []uint64{8, 21} {
		if _, err := audit.Run(t.Context(), source, audit.Options{FirstPosition: first}); entry.GetCode(err) != entry.CodeNotFound {
			t.Errorf("starting at position %d returned %v", first, err)
		}
	}
}
