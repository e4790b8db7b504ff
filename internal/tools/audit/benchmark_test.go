package audit_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit/audittest"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

var (
	benchmarkEventCount   = flag.Int("audit.events", 1<<20, "events in the benchmark's export")
	benchmarkPayloadBytes = flag.Int("audit.payload-bytes", 700, "payload size in the benchmark's export")
	benchmarkDirectory    = flag.String("audit.directory", "", "keep the benchmark's export in this directory, and reuse it")
)

// benchmarkSignerCount is also the number of events in a page: one from each signer.
const benchmarkSignerCount = 2000

// signRound returns one entry from each writer, signed on all cores.
func signRound(writers []*logtest.Writer, sequence uint64) []verifier.Prepared {
	prepared, payload := make([]verifier.Prepared, len(writers)), make([]byte, *benchmarkPayloadBytes)
	var workers sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for worker := range workerCount {
		workers.Go(func() {
			for i := worker; i < len(writers); i += workerCount {
				event := entry.NewEvent("scan.gate", fmt.Appendf(nil, "MSKU%07d", sequence*7+uint64(i)), payload)
				p := &prepared[i]
				p.Entry = entry.Entry{Kind: entry.KindEvents, Grant: writers[i].Grant, Sequence: sequence, Events: []entry.Event{event}}
				p.Digest = p.Entry.Sign(writers[i].Log.ID, writers[i].Signers[0])
				p.Data = p.Entry.Encode()
			}
		})
	}
	workers.Wait()
	return prepared
}

// extendExport appends events and checkpoints to the export of log, without keeping them in memory.
func extendExport(b *testing.B, log *logtest.Log, writers []*logtest.Writer, directory string) {
	writeFile := func(path string, data []byte) {
		testutil.RequireNoError(b, os.MkdirAll(filepath.Dir(path), 0o700))
		testutil.RequireNoError(b, os.WriteFile(path, data, 0o600))
	}
	v, timestamp := log.CopyVerifier(), log.GetClock()
	var page audit.Page
	for round := range (*benchmarkEventCount + benchmarkSignerCount - 1) / benchmarkSignerCount {
		page = audit.Page{FirstPosition: v.GetPosition() + 1}
		prepared := signRound(writers, uint64(round+1))
		if v.IsCheckpointDue(timestamp) {
			writeFile(filepath.Join(directory, "checkpoints", fmt.Sprintf("%020d.state", page.FirstPosition)), v.EncodeState())
			prepared = append([]verifier.Prepared{*v.BuildCheckpoint()}, prepared...)
		}
		for i := range prepared {
			page.ChainHashes = append(page.ChainHashes, v.Apply(&prepared[i], timestamp).ChainHash)
			page.Records = entry.AppendRecord(page.Records, entry.Record{Timestamp: timestamp, Data: prepared[i].Data})
		}
		page.Head = proof.Head{Origin: log.Origin, Size: v.GetPosition(), Root: v.ComputeRoot()}
		for _, signer := range log.Country.NodeSigners {
			page.Head.Signatures = append(page.Head.Signatures, proof.SignHead(page.Head, signer))
		}
		writeFile(getPagePath(directory, page.FirstPosition), audit.EncodePageFile(page))
	}
	testutil.RequireNoError(b, audit.WriteManifest(directory, log.Country.GetRegistryLog(), &audit.Report{Shard: log.Name, FirstPosition: 1, Head: page.Head}))
}

// BenchmarkAuditExport audits an export of one-event entries from 2,000 signers. Use -cpu to set
// the number of cores.
func BenchmarkAuditExport(b *testing.B) {
	log := logtest.NewLog(b)
	writers := make([]*logtest.Writer, benchmarkSignerCount)
	for i := range writers {
		writers[i] = log.AddWriter(fmt.Sprint("scanner-", i), entry.PermissionAppend)
	}
	directory := *benchmarkDirectory
	if directory == "" {
		directory = b.TempDir()
	}
	if _, err := os.Stat(filepath.Join(directory, "export.json")); err != nil {
		source := audittest.NewSource(log)
		source.PageRecordCount = log.GetPosition()
		report, err := audit.Export(b.Context(), source, directory, audit.Options{})
		requirePassed(b, report, err)
		extendExport(b, log, writers, directory)
	}
	eventCount := uint64(0)
	for b.Loop() {
		report, err := auditExport(b, log, directory)
		requirePassed(b, report, err)
		eventCount += report.EventCount
	}
	b.ReportMetric(float64(eventCount)/b.Elapsed().Seconds(), "events/s")
}
