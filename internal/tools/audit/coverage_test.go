package audit_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit/audittest"
	"github.com/ridgeway-exchange/chainlog/proof"
)

func TestExportDoesNotChooseWhereItsAuditStarts(t *testing.T) {
	log := buildLog(t)
	source, err := audit.OpenExport(exportLog(t, log, audit.Options{FirstPosition: 14}), audittest.NewTrust(log))
	testutil.RequireNoError(t, err)
	for _, checkpoint := range []uint64{0, 1, 7} {
		_, err := source.SelectRange(checkpoint, 0)
		testutil.RequireCode(t, err, entry.CodeInvalidArgument)
	}
}

func TestResumedAuditListsTheCompleteTrail(t *testing.T) {
	for key, expected := range map[string][]uint64{"key-1": {6, 11, 13, 16}, "key-3": {8}, "new": nil} {
		log := buildLog(t)
		source := audittest.NewSource(log)
		var positions []uint64
		options := audit.Options{
			ProgressFile: filepath.Join(t.TempDir(), "progress.json"), Filter: audit.Filter{Keys: [][]byte{[]byte(key)}},
			OnMatch: func(match audit.Match) error {
				positions = append(positions, match.Position)
				return nil
			},
		}
		for range 3 {
			report := runAudit(t, source, options)
			if report.GetError() != nil || report.VerifiedCount+report.ErasedCount != log.GetPosition() || !slices.Equal(positions, expected) {
				t.Fatalf("matches of %s are at %v, expected %v; report is %+v", key, positions, expected, report)
			}
			if key != "key-1" {
				source.AlterRecords = failAt(1) // A range before the first match must not be read again.
			}
			log.Admin.AppendEvent("scan", key, "")
			positions, expected = nil, append(expected, log.GetPosition())
		}
	}
}

func TestResumedExportFailsIfAnEarlierFileIsMissingOrDamaged(t *testing.T) {
	log := buildLog(t)
	directory := exportLog(t, log, audit.Options{})
	path := getPagePath(directory, 7)
	page, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	for _, content := range [][]byte{nil, page[:len(page)/2], bytes.Replace(page, []byte("payload"), []byte("altered"), 1)} {
		withFile(t, path, content, func() {
			_, err := audit.Export(t.Context(), audittest.NewSource(log), directory, audit.Options{})
			testutil.RequireCode(t, err, entry.CodeInvalidArgument)
		})
	}

	// The remedy that the error names.
	testutil.RequireNoError(t, os.Remove(path))
	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, ".progress.json")))
	report, err := audit.Export(t.Context(), audittest.NewSource(log), directory, audit.Options{})
	requirePassed(t, report, err)
	report, err = auditExport(t, log, directory)
	requirePassed(t, report, err)
}

func TestResumedExportCopiesMissingCheckpointStatesAgain(t *testing.T) {
	log := buildLog(t)
	directory := exportLog(t, log, audit.Options{})
	paths := testutil.Must(filepath.Glob(filepath.Join(directory, "checkpoints", "*.state")))
	state := testutil.Must(os.ReadFile(paths[0]))
	testutil.RequireNoError(t, os.Remove(paths[0]))
	report, err := audit.Export(t.Context(), audittest.NewSource(log), directory, audit.Options{})
	requirePassed(t, report, err)
	if copied, err := os.ReadFile(paths[0]); !bytes.Equal(copied, state) {
		t.Fatalf("%s has %d bytes (%v), expected the original %d", paths[0], len(copied), err, len(state))
	}
}

func TestFailedExportKeepsTheEarlierOneValid(t *testing.T) {
	log := buildLog(t)
	rewritten := log.Fork(19)
	rewritten.Admin.AppendEvent("scan", "rewritten", "")
	for _, source := range []*audittest.Source{audittest.NewSource(log.Fork(15)), audittest.NewSource(rewritten)} {
		directory := exportLog(t, log, audit.Options{})
		report, err := audit.Export(t.Context(), source, directory, audit.Options{})
		if err != nil || report.GetError() == nil {
			t.Fatalf("export of another history returned %+v and %v, expected a failed report", report, err)
		}
		report, err = auditExport(t, log, directory, log.GetHead())
		requirePassed(t, report, err)
	}
}

func TestExportWithoutItsProgressFileKeepsAContradictingHistory(t *testing.T) {
	log := buildLog(t)
	rewritten := log.Fork(3)
	for rewritten.GetPosition() < 25 {
		rewritten.Admin.AppendEvent("scan", "rewritten", "")
	}
	for code, source := range map[entry.Code]*audittest.Source{
		entry.CodeTruncated: audittest.NewSource(log.Fork(15)), entry.CodeForkDetected: audittest.NewSource(rewritten),
	} {
		directory := exportLog(t, log, audit.Options{})
		testutil.RequireNoError(t, os.Remove(filepath.Join(directory, ".progress.json")))
		_, err := audit.Export(t.Context(), source, directory, audit.Options{})
		testutil.RequireCode(t, err, code)
		report, err := auditExport(t, log, directory, log.GetHead())
		requirePassed(t, report, err)
	}
}

func TestGrantFilterRefusesAPositionThatIsNoGrant(t *testing.T) {
	log := buildLog(t)
	log.Admin.Delegate(entry.Grant{Subject: "unused", Permissions: entry.PermissionAppend})
	auditGrant := func(position, firstPosition uint64) error {
		_, err := audit.Run(t.Context(), audittest.NewSource(log), audit.Options{
			FirstPosition: firstPosition, Filter: audit.Filter{Grant: &position}, OnMatch: func(audit.Match) error { return nil },
		})
		return err
	}
	for _, firstPosition := range []uint64{1, 14} {
		for _, position := range []uint64{4, 7, 17, log.GetPosition() + 1} {
			testutil.RequireCode(t, auditGrant(position, firstPosition), entry.CodeNotFound)
		}
		for _, position := range []uint64{0, 1, 3, log.GetPosition()} {
			testutil.RequireNoError(t, auditGrant(position, firstPosition))
		}
	}
}

func TestInterruptedExportWithoutItsProgressFileKeepsTheEarlierOneValid(t *testing.T) {
	for _, pageRecordCount := range []uint64{3, 4, 5} {
		log := buildLog(t)
		directory, earlierHead := exportLog(t, log, audit.Options{}), log.GetHead()
		log.Admin.EraseKey("key-0")
		log.Compact()
		testutil.RequireNoError(t, os.Remove(filepath.Join(directory, ".progress.json")))
		source := audittest.NewSource(log)
		source.PageRecordCount = pageRecordCount
		source.AlterRecords = func(records []entry.Record) ([]entry.Record, error) {
			if position := records[0].Position; position > 8 {
				return nil, entry.Errorf(entry.CodeUnavailable, "no replica serves position %d", position)
			}
			return records, nil
		}
		if report, err := audit.Export(t.Context(), source, directory, audit.Options{}); err == nil && report.GetError() == nil {
			t.Fatalf("the interrupted export passed: %+v", report)
		}
		report, err := auditExport(t, log, directory, earlierHead)
		requirePassed(t, report, err)

		source.AlterRecords = nil
		report, err = audit.Export(t.Context(), source, directory, audit.Options{})
		requirePassed(t, report, err)
		report, err = auditExport(t, log, directory, log.GetHead())
		requirePassed(t, report, err)
	}
}

func TestProgressFileResumesInsideAPageOfAnotherExport(t *testing.T) {
	log := buildLog(t)
	source := testutil.Must(audit.OpenExport(exportLog(t, log, audit.Options{}), audittest.NewTrust(log)))
	// Shorter prefixes have stubs without their tombstone.
	for size := uint64(13); size <= log.GetPosition(); size++ {
		options := audit.Options{ProgressFile: filepath.Join(t.TempDir(), "progress.json")}
		report, err := audit.Run(t.Context(), audittest.NewSource(log.Fork(size)), options)
		requirePassed(t, report, err)
		report, err = audit.Run(t.Context(), source, options)
		requirePassed(t, report, err)
		if count := report.VerifiedCount + report.ErasedCount; count != log.GetPosition() {
			t.Errorf("after position %d, the audit counted %d entries, expected %d", size, count, log.GetPosition())
		}
	}
}

// cancelingSource ends the run at its remainingCount-th verification of a head.
type cancelingSource struct {
	*audittest.Source
	remainingCount atomic.Int64
	cancel         context.CancelFunc
}

func (s *cancelingSource) VerifyHead(ctx context.Context, head proof.Head) error {
	if s.remainingCount.Add(-1) == 0 {
		s.cancel()
	}
	return s.Source.VerifyHead(ctx, head)
}

func TestInterruptedRebuildLeavesNoProgressFile(t *testing.T) {
	log := buildLog(t)
	directory := exportLog(t, log, audit.Options{})
	path := filepath.Join(directory, ".progress.json")
	testutil.RequireNoError(t, os.Remove(path))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	source := &cancelingSource{Source: audittest.NewSource(log), cancel: cancel}
	source.remainingCount.Store(3) // The first range has two pages.
	if _, err := audit.Export(ctx, source, directory, audit.Options{WorkerCount: 1}); !errors.Is(err, context.Canceled) {
		t.Fatalf("Export returned %v, expected the cancellation", err)
	}
	if _, err := os.Stat(path); err == nil {
		t.Error("a partial progress file remains, so the next run would overwrite the later pages")
	}
}
