package main

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/crypto/signature"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/tools/bench"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	preloadEventsPerEntry = 100
	preloadEntriesPerPage = 10
	// pagesPerRound is the number of pages that are signed in parallel.
	pagesPerRound = 100
	// entryIntervalMicroseconds is the step of the log's clock, which gives 40,000 entries a second.
	entryIntervalMicroseconds = 25
)

type logOptions struct {
	keyCount, preloadedKeyCount, groupCount int
	eventsPerGroup                          int
	hasEventTimes                           bool
}

func parseLogOptions(flags *flag.FlagSet, arguments []string) (options logOptions) {
	flags.IntVar(&options.keyCount, "keys", 1_440_000, "number of keys from which the groups' events draw")
	flags.IntVar(&options.preloadedKeyCount, "preloaded-keys", -1, "number of keys that have a row before the first group; -1 for all")
	flags.IntVar(&options.groupCount, "groups", 7000, "number of groups")
	flags.IntVar(&options.eventsPerGroup, "group-events", 200, fmt.Sprintf("number of events in a group; groups of up to %d are served as whole pages, as on a shard with few views", maxUnstripedEventCount))
	flags.BoolVar(&options.hasEventTimes, "epcis", false, "make the JSON half of the payloads complete EPCIS events with an eventTime, which the custody rules parse")
	requireNoError(flags.Parse(arguments))
	if options.preloadedKeyCount < 0 {
		options.preloadedKeyCount = options.keyCount
	}
	return options
}

func getReaderName(index int) string { return fmt.Sprint("reader", index) }

// startCluster returns a cluster whose log has only the grants, which are the same in every process.
func startCluster(tb testing.TB) (*fakecluster.Cluster, []*logtest.Writer) {
	cluster := fakecluster.Start(tb, 3)
	for index := range readerCount {
		cluster.Log.AddWriter(getReaderName(index), entry.PermissionRead)
	}
	writers := make([]*logtest.Writer, signerCount)
	for index := range writers {
		writers[index] = cluster.Log.AddWriter(fmt.Sprint("writer", index), entry.PermissionAppend)
	}
	return cluster, writers
}

// logGenerator continues the log of startCluster in files.
type logGenerator struct {
	logOptions
	cluster   *fakecluster.Cluster
	writers   []*logtest.Writer
	sequences [signerCount]uint64
	state     *verifier.Verifier
	timestamp int64
}

// generateLog writes the grants, one event of each preloaded key, and the groups of single events.
func generateLog(directory string, options logOptions) {
	cluster, writers := startCluster(processTB{})
	// These signatures are not deterministic, so the grants must precede them.
	signature.EnableLoadGeneratorSigning()
	g := &logGenerator{logOptions: options, cluster: cluster, writers: writers, state: verifier.New(cluster.Log.ID), timestamp: cluster.Log.GetClock()}
	preload, groups := requireValue(os.Create(filepath.Join(directory, preloadName))), requireValue(os.Create(filepath.Join(directory, groupsName)))
	grants := cluster.Log.ListRecords(1, cluster.Log.GetPosition())
	g.writePage(preload, grants, verifier.PrepareRecords(cluster.Log.ID, grants))
	g.writePages(preload, options.preloadedKeyCount/preloadEventsPerEntry/preloadEntriesPerPage, preloadEntriesPerPage, preloadEventsPerEntry, func(eventIndex int) int { return eventIndex })
	g.writePages(groups, options.groupCount, options.eventsPerGroup, 1, func(int) int { return -1 })
	requireNoError(preload.Close())
	requireNoError(groups.Close())
}

// writePages passes the result of getKeyIndex to bench.NewEventGenerator's function.
func (g *logGenerator) writePages(file *os.File, pageCount, entriesPerPage, eventsPerEntry int, getKeyIndex func(eventIndex int) int) {
	for firstPage := 0; firstPage < pageCount; firstPage += pagesPerRound {
		entries := make([]entry.Entry, min(pagesPerRound, pageCount-firstPage)*entriesPerPage)
		signers, records := make([]int, len(entries)), make([]entry.Record, len(entries))
		for index := range entries {
			signers[index] = rand.IntN(signerCount)
			g.sequences[signers[index]]++
			entries[index] = entry.Entry{Kind: entry.KindEvents, Grant: g.writers[signers[index]].Grant, Sequence: g.sequences[signers[index]]}
			g.timestamp += entryIntervalMicroseconds
			records[index].Timestamp = g.timestamp
		}
		var workers sync.WaitGroup
		for worker, workerCount := 0, runtime.GOMAXPROCS(0); worker < workerCount; worker++ {
			workers.Go(func() {
				generateEvent := bench.NewEventGenerator(g.keyCount)
				for index := worker; index < len(entries); index += workerCount {
					for eventIndex := range eventsPerEntry {
						event := generateEvent(getKeyIndex((firstPage*entriesPerPage+index)*eventsPerEntry + eventIndex))
						if g.hasEventTimes {
							event.Payload = completeDocument(event.Payload, time.UnixMicro(records[index].Timestamp))
						}
						entries[index].Events = append(entries[index].Events, event)
					}
					entries[index].Sign(g.cluster.Log.ID, g.writers[signers[index]].Signers[0])
					records[index].Data = entries[index].Encode()
				}
			})
		}
		workers.Wait()
		prepared := verifier.PrepareRecords(g.cluster.Log.ID, records)
		for start := 0; start < len(records); start += entriesPerPage {
			g.writePage(file, records[start:start+entriesPerPage], prepared[start:])
		}
	}
}

// completeDocument adds the members that an EPCIS 2.0 event needs, and its usual optional ones, to a JSON payload of the default workload.
func completeDocument(payload []byte, eventTime time.Time) []byte {
	const prefix = `{"type":"ObjectEvent",`
	members, isDocument := bytes.CutPrefix(payload, []byte(prefix))
	if !isDocument {
		return payload
	}
	return fmt.Appendf(nil, `%s"eventTime":%q,"eventTimeZoneOffset":"+01:00","disposition":"in_progress","readPoint":{"id":"https://id.gs1.org/414/4012345000054"},%s`,
		prefix, eventTime.UTC().Format("2006-01-02T15:04:05.000Z"), members)
}

func (g *logGenerator) writePage(file *os.File, records []entry.Record, prepared []verifier.Prepared) {
	page := storedPage{firstPosition: g.state.GetPosition() + 1}
	for index, record := range records {
		if verdict := g.state.Apply(&prepared[index], record.Timestamp); verdict.Err != nil {
			requireNoError(verdict.Err)
		}
		page.records = entry.AppendRecord(page.records, record)
	}
	head := proof.Head{Origin: g.cluster.Log.Origin, Size: g.state.GetPosition(), Root: g.state.ComputeRoot()}
	for _, signer := range g.cluster.Country.NodeSigners[:2] {
		head.Signatures = append(head.Signatures, proof.SignHead(head, signer))
	}
	page.lastPosition, page.head = head.Size, head.Encode()
	requireValue(file.Write(page.encodePage()))
}
