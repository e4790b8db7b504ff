package viewsource_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/blockpool"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// describeRecords returns what a view uses of the next records, up to position to.
func describeRecords(t *testing.T, stream viewsource.Stream, to uint64) string {
	var description strings.Builder
	for position := uint64(0); position < to; {
		for _, record := range testutil.Must(stream.ReadRecords(t.Context())) {
			fmt.Fprintln(&description, record.Position, record.Timestamp, record.ChainHash, string(record.Data), record.Subject, record.Issuers, record.Rejected)
			if position = record.Position; record.Rejected != nil {
				continue
			}
			fmt.Fprintln(&description, record.Entry.Kind, record.Entry.Grant, record.Entry.Tombstone)
			for _, event := range record.Entry.Events {
				fmt.Fprintln(&description, event.Type, string(event.Key), string(event.Payload), event.Salt, event.KeyHash, event.Commitment, event.ErasedBy)
			}
		}
	}
	return description.String()
}

func getVerifiedPosition(stream viewsource.Stream) (position uint64) {
	stream.InspectVerifier(func(state *verifier.Verifier) { position = state.GetPosition() })
	return position
}

func TestReadAheadReturnsTheRecordsOfItsStream(t *testing.T) {
	log := logtest.NewLog(t)
	source, writer := memorysource.NewShard(log), log.AddWriter("writer", entry.PermissionAppend)
	payload := strings.Repeat("x", blockpool.BlockSize/3)
	for range 4 {
		writer.AppendEvent("plain", "kept", payload)
	}
	log.Admin.AppendEvents(writer.NewEvent("plain", "erased", "x"), writer.NewEvent("plain", "a", payload+payload), writer.NewEvent("plain", "b", payload+payload))
	log.AppendData([]byte("malformed"))
	log.Admin.EraseKey("erased")
	log.AppendCheckpoint()
	log.Compact()
	for _, maxBytes := range []int{0, 1, 1 << 30} {
		testutil.RunBubble(t, func(t *testing.T) {
			source = memorysource.NewShard(log)
			stream := viewsource.StartReadAhead(source.NewStream(verifier.New(log.ID)), maxBytes)
			defer stream.Close()
			synctest.Wait()
			firstHead := log.GetPosition()
			secondHead := writer.AppendEvent("plain", "kept", "later")
			source.Publish()
			synctest.Wait()
			expectedPosition := map[int]uint64{1: firstHead, 1 << 30: secondHead}[maxBytes]
			if position := getVerifiedPosition(stream); position != expectedPosition || stream.IsAhead() != (maxBytes != 0) {
				t.Errorf("maxBytes %d: verified position %d, expected %d", maxBytes, position, expectedPosition)
			}
			if describeRecords(t, stream, secondHead) != describeRecords(t, source.NewStream(verifier.New(log.ID)), secondHead) || stream.IsAhead() {
				t.Errorf("maxBytes %d: the records differ from those of a direct stream, or some remain", maxBytes)
			}
			last := writer.AppendEvent("plain", "kept", "last")
			if records := testutil.Must(stream.ReadRecords(t.Context())); len(records) != 1 || records[0].Position != last {
				t.Errorf("maxBytes %d: got %d records after the buffer, expected position %d", maxBytes, len(records), last)
			}
		})
	}
}

// failingStream fails after its first result.
type failingStream struct {
	viewsource.Stream
	hasReturned bool
}

var errConflict = errors.New("signed heads conflict")

func (s *failingStream) ReadRecords(ctx context.Context) ([]client.Record, error) {
	if s.hasReturned {
		return nil, errConflict
	}
	s.hasReturned = true
	return s.Stream.ReadRecords(ctx)
}

func TestReadAheadReportsAFinalErrorBeforeItsBuffer(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		log := logtest.NewLog(t)
		stream := viewsource.StartReadAhead(&failingStream{Stream: memorysource.NewShard(log).NewStream(verifier.New(log.ID))}, 1<<20)
		defer stream.Close()
		synctest.Wait()
		for range 2 {
			if _, err := stream.ReadRecords(t.Context()); !errors.Is(err, errConflict) {
				t.Errorf("ReadRecords returned %v, expected %v", err, errConflict)
			}
		}
	})
}
