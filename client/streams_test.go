package client_test

import (
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestWritersOfOneClientTakeDistinctStreams(t *testing.T) {
	f := newFixture(t, 1)
	const writerCount = 64
	streams := map[uint8]bool{}
	for range writerCount {
		receipt := testutil.Must(f.newWriter(client.WriterOptions{}).Append(t.Context(), newEvent("payload")))
		streams[testutil.Must(entry.Decode(f.Log.GetRecord(receipt.Position).Data)).Stream] = true
	}
	requireEqual(t, "number of streams", len(streams), writerCount)
}

func TestWriterThatKeepsLosingItsStreamNamesTheLimit(t *testing.T) {
	testutil.SkipIfShort(t)
	f := newFixture(t, 1)
	f.interceptAppends(func(*entry.Entry, []byte, appendHandler) *api.AppendResult {
		return &api.AppendResult{Outcome: api.Outcome_OUTCOME_REFUSED, Error: &api.Error{Code: string(entry.CodeSequenceConflict)}}
	})
	_, err := f.newWriter(client.WriterOptions{Timeout: 3 * shortTimeout}).Append(t.Context(), newEvent("payload"))
	if err == nil || !strings.Contains(err.Error(), "256 streams") {
		t.Fatalf("the error is %v, expected the limit of 256 streams", err)
	}
}
