package migration

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestEveryEventOfLevel1PrecedesTheEmptyEntriesOfTheMigration(t *testing.T) {
	const unlistedKey = "https://brand.example/00/195212340000000010"
	f, ctx := startFixture(t, 3), harness.NewContext(t)
	grant, signer := f.issueGrant("admin", "nl/rtm", "scanner", "append"), f.getSigner("scanner")
	shardID, endpoints := testutil.Must(f.Client.GetShardID(ctx, "nl/rtm")), testutil.Must(f.Client.ListEndpoints(ctx, "nl/rtm"))
	var savedCount atomic.Int64
	var writers sync.WaitGroup
	// Each writer uses one replica, until that refuses the spelling.
	for index, endpoint := range endpoints {
		writers.Go(func() {
			service := transport.NewAppendClient(endpoint.HTTPClient, endpoint.URL)
			for sequence := uint64(1); ctx.Err() == nil; {
				event := entry.Event{Type: "scanned", Key: []byte(unlistedKey), Payload: fmt.Append(nil, sequence)}
				signed := entry.Entry{Kind: entry.KindEvents, Grant: grant, Stream: uint8(index), Sequence: sequence, Events: []entry.Event{event}}
				signed.Sign(shardID, signer)
				response, err := transport.CallWithTimeout(ctx, harness.Timeout, service.Append, &api.AppendRequest{Shard: "nl/rtm", Entries: [][]byte{signed.Encode()}})
				if err != nil {
					continue
				}
				if result := response.GetResults()[0]; result.GetOutcome() == api.Outcome_OUTCOME_SAVED {
					sequence++
					savedCount.Add(1)
				} else if result.GetError().GetCode() == string(entry.CodeNoncanonicalKey) {
					return
				}
			}
		})
	}
	harness.WaitUntil(t, "the writers have receipts", func() bool { return savedCount.Load() >= 30 })
	f.Migrate()
	writers.Wait()
	testutil.RequireNoError(t, ctx.Err())

	eventCount, emptyCount := int64(0), 0
	for _, record := range f.ReadLog("nl/rtm") {
		switch {
		case record.Kind == "events" && len(record.Events) == 0:
			emptyCount++
		case record.Grant == grant && emptyCount >= len(endpoints):
			t.Fatalf("the event at position %d follows an empty entry through each replica", record.Position)
		case record.Grant == grant:
			eventCount++
		}
	}
	if eventCount != savedCount.Load() || emptyCount < len(endpoints) {
		t.Fatalf("the log has %d events and %d empty entries, expected %d and %d", eventCount, emptyCount, savedCount.Load(), len(endpoints))
	}
}
