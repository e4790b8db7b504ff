package backup

import (
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// writeBackup stores the registry of log, and records as those of log, as a complete run does.
func writeBackup(t *testing.T, directory string, log *logtest.Log, records []entry.Record) {
	registryLog := log.Country.Registry
	b := testutil.Must(Create(directory, "nl", registryLog.ID, slog.Default()))
	storeRecords(t, b, registryLog, registryLog.ListRecords(1, registryLog.GetPosition()), registryLog.GetHead())
	storeRecords(t, b, log, records, log.GetHead())
	testutil.RequireNoError(t, errors.Join(b.recordCompletion(registryLog.Name, registryLog.GetHead()), b.recordCompletion(log.Name, log.GetHead()), b.Close()))
}

func TestCheckReportsAStubThatCitesAPositionBeyondTheBackup(t *testing.T) {
	log, directory := logtest.NewLog(t), t.TempDir()
	position := log.Admin.AppendEvent("scan", "withheld", "payload")
	records := slices.Clone(log.ListRecords(1, position))
	records[position-1].Data, _ = entry.EraseEvents(log.ID, records[position-1].Data, func(int, entry.KeyHash) uint64 { return position + 100 })
	writeBackup(t, directory, log, records)
	reports, _, err := Check(t.Context(), directory, nil, func(int) {})
	if err != nil || !slices.ContainsFunc(reports, func(report storage.Report) bool {
		return slices.Equal(report.Damage.Ranges, []storage.Range{{From: position, To: position}})
	}) {
		t.Fatalf("Check returned %+v, %v; expected damage at position %d", reports, err, position)
	}
}

func TestCheckReportsAStubWhoseTombstoneFollowsTheHead(t *testing.T) {
	log, directory := logtest.NewLog(t), t.TempDir()
	position := log.Admin.AppendEvent("scan", "erased", "payload")
	head := log.GetHead()
	tombstone := log.Admin.EraseKey("erased")
	records := slices.Clone(log.ListRecords(1, tombstone))
	records[position-1].Data, _ = entry.EraseEvents(log.ID, records[position-1].Data, func(int, entry.KeyHash) uint64 { return tombstone })
	writeBackup(t, directory, log, records)
	testutil.RequireNoError(t, os.WriteFile(getHeadPath(directory, log.Name), head.Encode(), 0o600))
	// A restore ends at the stored head, which an interrupted run has not yet copied to the file.
	reports, _, err := Check(t.Context(), directory, nil, func(int) {})
	if err != nil || slices.ContainsFunc(reports, func(report storage.Report) bool { return !report.IsIntact() }) {
		t.Fatalf("Check returned %+v, %v; expected no damage", reports, err)
	}
	b := testutil.Must(Open(directory, "nl", log.Country.Registry.ID, slog.Default()))
	shard := testutil.Must(b.store.OpenShard(log.Name, log.ID))
	testutil.RequireNoError(t, errors.Join(shard.Sync(tombstone, testutil.Must(json.Marshal(progress{Head: &head}))), b.Close()))
	reports, _, err = Check(t.Context(), directory, nil, func(int) {})
	if err != nil || !slices.ContainsFunc(reports, func(report storage.Report) bool { return strings.Contains(report.HeadError, "stub") }) {
		t.Fatalf("Check returned %+v, %v; expected a HeadError for the stub at position %d", reports, err, position)
	}
}

func TestCheckOmitsAShardWhoseFirstRunWasInterrupted(t *testing.T) {
	log, directory := logtest.NewLog(t), t.TempDir()
	registryLog := log.Country.Registry
	b := testutil.Must(Create(directory, "nl", registryLog.ID, slog.Default()))
	storeRecords(t, b, registryLog, registryLog.ListRecords(1, registryLog.GetPosition()), registryLog.GetHead())
	interrupted := &update{shard: testutil.Must(b.store.OpenShard(log.Name, log.ID))}
	testutil.Must(interrupted.appendBatch(logtest.VerifyRecords(verifier.New(log.ID), log.ListRecords(1, log.GetPosition()))))
	testutil.RequireNoError(t, errors.Join(interrupted.sync(), b.recordCompletion(registryLog.Name, registryLog.GetHead()), b.Close()))
	reports, omitted, err := Check(t.Context(), directory, nil, func(int) {})
	if err != nil || len(reports) != 1 || !reports[0].IsIntact() || !slices.Equal(omitted, []entry.ShardName{log.Name}) {
		t.Fatalf("Check returned %+v, %v, %v; expected an intact registry, and %s as omitted", reports, omitted, err, log.Name)
	}
}
