package audit_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit/audittest"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func exportLog(t *testing.T, log *logtest.Log, options audit.Options) string {
	t.Helper()
	directory := t.TempDir()
	report, err := audit.Export(t.Context(), audittest.NewSource(log), directory, options)
	requirePassed(t, report, err)
	return directory
}

func auditExport(t testing.TB, log *logtest.Log, directory string, keptHeads ...proof.Head) (*audit.Report, error) {
	return auditExportFrom(t, log, directory, 0, keptHeads...)
}

func auditExportFrom(t testing.TB, log *logtest.Log, directory string, checkpoint uint64, keptHeads ...proof.Head) (*audit.Report, error) {
	source, err := audit.OpenExport(directory, audittest.NewTrust(log))
	if err != nil {
		return nil, err
	}
	first, err := source.SelectRange(checkpoint, 0)
	testutil.RequireNoError(t, err)
	return audit.Run(t.Context(), source, audit.Options{FirstPosition: first, KeptHeads: keptHeads})
}

func getPagePath(directory string, first uint64) string {
	return filepath.Join(directory, "records", fmt.Sprintf("%020d", first>>20<<20), fmt.Sprintf("%020d.page", first))
}

// withFile runs check while the file at path has other content, or is absent for nil content.
func withFile(t *testing.T, path string, content []byte, check func()) {
	t.Helper()
	original, _ := os.ReadFile(path)
	setContent := func(content []byte) {
		if content == nil {
			testutil.RequireNoError(t, os.Remove(path))
		} else {
			testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
		}
	}
	setContent(content)
	check()
	setContent(original)
}

func readPage(t *testing.T, path string) audit.Page {
	data, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	page, err := audit.DecodePageFile(data)
	testutil.RequireNoError(t, err)
	return page
}

func TestExportHasTheSameCountsAsTheLog(t *testing.T) {
	log := buildLog(t)
	for first, expected := range map[uint64]audit.Counts{1: expectedCounts, 14: {VerifiedCount: 7, EventCount: 4}} {
		report, err := auditExportFrom(t, log, exportLog(t, log, audit.Options{FirstPosition: first}), first)
		if requirePassed(t, report, err); report.Counts != expected {
			t.Errorf("counts from position %d are %+v, expected %+v", first, report.Counts, expected)
		}
	}
}

func TestAuditNamesThePositionOfEveryRecordMutationInAnExport(t *testing.T) {
	testutil.SkipIfShort(t)
	log := buildLog(t)
	directory := exportLog(t, log, audit.Options{})
	for _, first := range []uint64{1, 7, 14} {
		path := getPagePath(directory, first)
		page := readPage(t, path)
		visitRecordMutants(log.ListRecords(first, first+3), func(description string, position uint64, records []entry.Record) {
			page.Records = audittest.EncodeRecords(records)
			withFile(t, path, audit.EncodePageFile(page), func() {
				report, err := auditExport(t, log, directory)
				testutil.RequireNoError(t, err)
				requireFailureAt(t, description, report, position)
			})
		})
	}
}

func TestRecomputedChainHashesDoNotHideAMutation(t *testing.T) {
	testutil.SkipIfShort(t)
	log := buildLog(t)
	directory := exportLog(t, log, audit.Options{})
	path := getPagePath(directory, 7)
	page := readPage(t, path)
	visitRecordMutants(log.ListRecords(7, 10), func(description string, position uint64, records []entry.Record) {
		chain := log.Fork(6).CopyVerifier().GetChain()
		page.Records, page.ChainHashes = audittest.EncodeRecords(records), nil
		for i, prepared := range verifier.PrepareRecords(log.ID, records) {
			page.ChainHashes = append(page.ChainHashes, chain.Append(&prepared, records[i].Timestamp))
		}
		withFile(t, path, audit.EncodePageFile(page), func() {
			report, err := auditExport(t, log, directory)
			testutil.RequireNoError(t, err)
			if report.TamperedCount == 0 || report.Failures[0].Position < 7 || report.Failures[0].Position > position+1 {
				t.Errorf("%s: failures are %v, expected one in positions 7 to %d", description, report.Failures, position+1)
			}
		})
	})
}

func TestAlteringAnyFileOfAnExportFailsTheAudit(t *testing.T) {
	testutil.SkipIfShort(t)
	log := buildLog(t)
	directory := exportLog(t, log, audit.Options{})
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, file fs.DirEntry, err error) error {
		if err != nil || file.IsDir() || file.Name()[0] == '.' {
			return err
		}
		original, err := os.ReadFile(path)
		mutants := [][]byte{original[:len(original)/2], append(bytes.Clone(original), 'x')}
		if filepath.Ext(path) != ".state" { // Without a state file, two ranges are audited as one.
			mutants = append(mutants, nil)
		}
		for offset := 0; offset < len(original); offset += 29 {
			mutant := bytes.Clone(original)
			mutant[offset] ^= 1
			mutants = append(mutants, mutant)
		}
		for i, mutant := range mutants {
			withFile(t, path, mutant, func() {
				if report, err := auditExport(t, log, directory); err == nil && !entry.GetCode(report.GetError()).IsIntegrityFailure() {
					t.Errorf("mutant %d of %s has the result %v", i, file.Name(), report.GetError())
				}
			})
		}
		return err
	}))
}

func TestPlantedPageCannotJustifyAStub(t *testing.T) {
	log := logtest.NewLog(t)
	log.Admin.AppendEvent("scan", "withheld", "content")
	for range 6 {
		log.Admin.AppendEvent("scan", "other", "content")
	}
	directory := exportLog(t, log, audit.Options{})
	page, records := readPage(t, getPagePath(directory, 1)), log.ListRecords(1, 4)
	records[1].Data, _ = entry.EraseEvents(log.ID, records[1].Data, func(int, entry.KeyHash) uint64 { return 7 })
	page.Records = audittest.EncodeRecords(records)
	testutil.RequireNoError(t, os.WriteFile(getPagePath(directory, 1), audit.EncodePageFile(page), 0o600))
	fork := log.Fork(6)
	fork.Admin.EraseKey("withheld")
	page.FirstPosition, page.Records = 7, fork.EncodePage(7, 7)
	testutil.RequireNoError(t, os.WriteFile(getPagePath(directory, 7), audit.EncodePageFile(page), 0o600))
	report, err := auditExport(t, log, directory)
	testutil.RequireNoError(t, err)
	requireFailureAt(t, "planted page", report, 7)
}

func TestShortExportFailsAgainstAKeptHead(t *testing.T) {
	log := buildLog(t)
	report, err := auditExport(t, log, exportLog(t, log.Fork(15), audit.Options{}), log.GetHead())
	testutil.RequireNoError(t, err)
	requireFailureAt(t, "truncation", report, 16)
}

func TestInterruptedExportResumesWithOtherPageSizesAndThenExtends(t *testing.T) {
	log, directory := buildLog(t), t.TempDir()
	source := audittest.NewSource(log)
	source.PageRecordCount, source.AlterRecords = 1, failAt(11)
	report, err := audit.Export(t.Context(), source, directory, audit.Options{})
	if _, openErr := auditExport(t, log, directory); err != nil || report.GetError() == nil || openErr == nil {
		t.Fatalf("incomplete export returned %v, and opening it %v", err, openErr)
	}
	for range 2 {
		report, err = audit.Export(t.Context(), audittest.NewSource(log), directory, audit.Options{})
		requirePassed(t, report, err)
		report, err = auditExport(t, log, directory)
		if requirePassed(t, report, err); report.VerifiedCount+report.ErasedCount != log.GetPosition() {
			t.Fatalf("counts are %+v, expected %d entries", report.Counts, log.GetPosition())
		}
		log.Admin.AppendEvent("scan", "later", "")
	}
}

func TestExportRefusesADirectoryWithOtherFiles(t *testing.T) {
	directory := t.TempDir()
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "export.json"), []byte("a user's file"), 0o600))
	if _, err := audit.Export(t.Context(), audittest.NewSource(buildLog(t)), directory, audit.Options{}); entry.GetCode(err) != entry.CodeInvalidArgument {
		t.Fatalf("error is %v, expected %s", err, entry.CodeInvalidArgument)
	}
}

func FuzzDecodePageFile(f *testing.F) {
	log := logtest.NewLog(f)
	f.Add(audit.EncodePageFile(audit.Page{FirstPosition: 1, Records: log.EncodePage(1, 1), Head: log.GetHead(), ChainHashes: []entry.Hash{{1}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if page, err := audit.DecodePageFile(data); err == nil && !bytes.Equal(audit.EncodePageFile(page), data) {
			t.Fatal("page file has two encodings")
		}
	})
}

func TestAuditNamesNoPositionAfterAMutationWhenTheListedHashesAreAlteredToo(t *testing.T) {
	log := buildLog(t)
	directory := exportLog(t, log, audit.Options{})
	path := getPagePath(directory, 7)
	page, records := readPage(t, path), log.ListRecords(7, 10)
	// The first record's signature stays valid, and only the last listed hash differs from the computed one.
	records[0].Timestamp++
	chain := log.Fork(6).CopyVerifier().GetChain()
	for i, prepared := range verifier.PrepareRecords(log.ID, records[:3]) {
		page.ChainHashes[i] = chain.Append(&prepared, records[i].Timestamp)
	}
	page.Records = audittest.EncodeRecords(records)
	withFile(t, path, audit.EncodePageFile(page), func() {
		report, err := auditExport(t, log, directory)
		testutil.RequireNoError(t, err)
		requireFailureAt(t, "altered timestamp and hashes", report, 7)
	})
}
