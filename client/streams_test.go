package client_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestWritersOfOneClientTakeDistinctStreams(t *testing.T) {
	f := newFixture(t, 1)
	// All fixtures have one shard ID, so only a grant position that no other test uses has its own counter.
	appendEvents(f.scanner, 777)
	device := f.NewClient(f.Log.AddWriter("device", entry.PermissionAppend).Signers[0])
	const writerCount = 64
	streams := map[uint8]bool{}
	for range writerCount {
		writer := device.NewWriter(shard, client.WriterOptions{})
		receipt := testutil.Must(writer.Append(t.Context(), newEvent("payload")))
		writer.Close()
		streams[testutil.Must(entry.Decode(f.Log.GetRecord(receipt.Position).Data)).Stream] = true
	}
	requireEqual(t, "number of streams", len(streams), writerCount)
}

func TestMoreWritersThanStreamsTakeTurnsWithoutConflicts(t *testing.T) {
	f := newFixture(t, 1)
	var refusalCount, savedCount atomic.Int64
	f.interceptAppends(func(_ *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
		result := handle(data)
		if code := entry.Code(result.GetError().GetCode()); code == entry.CodeSequenceConflict || code == entry.CodeSessionMismatch {
			refusalCount.Add(1)
		}
		return result
	})
	const writerCount, roundCount = 300, 3
	writers := make([]*client.Writer, writerCount)
	for index := range writers {
		writers[index] = f.newWriter(client.WriterOptions{})
		testutil.RequireNoError(t, writers[index].Connect(t.Context()))
	}
	var group sync.WaitGroup
	for _, writer := range writers {
		group.Go(func() {
			var lastPosition uint64
			for range roundCount {
				for _, result := range appendAll(t, writer, "first", "second") {
					if result.Receipt.Position > lastPosition {
						lastPosition = result.Receipt.Position
						savedCount.Add(1)
					}
				}
			}
		})
	}
	group.Wait()
	requireEqual(t, "entries saved in order", savedCount.Load(), 2*writerCount*roundCount)
	requireEqual(t, "conflicts", refusalCount.Load(), 0)
}

func TestWriterThatKeepsLosingItsStreamNamesTheLimit(t *testing.T) {
	testutil.SkipIfShort(t)
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		f.interceptAppends(func(*entry.Entry, []byte, appendHandler) *api.AppendResult {
			return &api.AppendResult{Outcome: api.Outcome_OUTCOME_REFUSED, Error: &api.Error{Code: string(entry.CodeSequenceConflict)}}
		})
		_, err := f.newWriter(client.WriterOptions{Timeout: 3 * shortTimeout}).Append(t.Context(), newEvent("payload"))
		if err == nil || !strings.Contains(err.Error(), "256 streams") {
			t.Fatalf("the error is %v, expected the limit of 256 streams", err)
		}
	})
}

func TestProposalAvoidsTheStreamsOfOpenOnesInItsDirectory(t *testing.T) {
	const freeStream = 7
	f, directory, content := newFixture(t, 1), t.TempDir(), entry.Entry{Kind: entry.KindEvents}
	template := testutil.Must(f.client.Prepare(t.Context(), shard, content))[0]
	var open client.Proposal
	for stream := range 256 {
		other := template
		if other.Entry.Stream = uint8(stream); stream == freeStream {
			other.ShardID, other.Genesis = entry.Hash{1}, nil
		}
		open.Entries = append(open.Entries, other)
	}
	testutil.RequireNoError(t, client.SaveProposal(filepath.Join(directory, "open"), &open))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "other.json"), []byte(`{"entries": 1}`), 0o600))
	for range 2 {
		proposed := testutil.Must(f.client.PrepareBeside(t.Context(), shard, client.ListProposedEntries(directory), content))
		requireEqual(t, "stream", proposed[0].Entry.Stream, freeStream)
	}
}

func TestOpenProposalsOfOneShardDoNotCollide(t *testing.T) {
	f := newFixture(t, 1)
	isTaken := map[[2]uint64]bool{}
	var err error
	for index := range 257 {
		header := testutil.Must(f.client.Prepare(t.Context(), shard, entry.Entry{Kind: entry.KindEvents}))[0].Entry
		slot := [2]uint64{uint64(header.Stream), header.Sequence}
		if isTaken[slot] {
			err = fmt.Errorf("proposal %d has the stream and sequence number of another", index)
		}
		isTaken[slot] = true
	}
	testutil.ExpectFailure(t, "has the stream and sequence number of another", err)
}
