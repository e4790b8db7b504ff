package commit

import (
	"bytes"
	"context"
	"errors"
	"net"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/schedule"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

var getTestLog = sync.OnceValue(func() *logtest.Log { return logtest.NewLog(new(testing.T)) })

// fakeShard holds its submissions until the test completes them.
type fakeShard struct {
	queue    *Queue
	state    *verifier.Verifier
	position uint64

	mutex       sync.Mutex
	submissions []replica.Submission
}

func startShard(t *testing.T, budget *Budget) *fakeShard {
	shard := &fakeShard{state: getTestLog().CopyVerifier()}
	scheduler := schedule.New(schedule.Config{})
	task := scheduler.NewGroup().NewTask(func() { shard.queue.SubmitNextBatch() })
	shard.queue = NewQueue("nl/rtm", getTestLog().ID, shard, budget, func(*StageTimes) {}, func(bool) { task.Schedule() })
	shard.queue.PublishHead(&transport.ReceiptHead{Size: 1 << 20})
	task.Start()
	synctest.Wait() // The first run reads fields that a test may replace.
	t.Cleanup(func() {
		task.Stop()
		shard.queue.Close()
		_ = scheduler.Close()
	})
	return shard
}

func (s *fakeShard) OpenTree(uint64) transport.ReceiptTree { return s }

func (*fakeShard) ReadSubtree(int, uint64) (entry.Hash, error) { return entry.Hash{}, nil }

func (*fakeShard) GetChainHash(uint64) (entry.Hash, error) { return entry.Hash{}, nil }

func (s *fakeShard) UseVerifier(use func(*verifier.Verifier)) { use(s.state) }

func (s *fakeShard) ConfirmPosition(context.Context) (uint64, error) {
	return s.state.GetPosition(), nil
}

func (s *fakeShard) ConfirmTimestamp(context.Context) (int64, error) {
	return s.state.GetTimestamp(), nil
}

func (*fakeShard) GetFeatureLevel() entry.FeatureLevel { return entry.LatestFeatureLevel }

func (*fakeShard) CheckNodeSupport(context.Context, []entry.Node, entry.FeatureLevel) error {
	return nil
}

func (*fakeShard) AwaitsRevocations() bool { return false }

func (*fakeShard) CheckPooledRevocations(*verifier.Verifier, *verifier.Prepared, int64) *entry.Error {
	return nil
}

func (*fakeShard) GetRegistryID() entry.Hash { return entry.Hash{} }

func (*fakeShard) GetLatestTime() int64 { return time.Now().UnixMicro() }

func (*fakeShard) GetLeaderHint() *api.LeaderHint { return &api.LeaderHint{Node: "nl-2"} }

func (*fakeShard) FindDestination() string { return "" }

func (*fakeShard) IsLeftOut() bool { return false }

func (*fakeShard) FindFasterReplica() string { return "" }

func (s *fakeShard) Submit(submissions []replica.Submission) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.submissions = append(s.submissions, submissions...)
}

func (*fakeShard) FindLastEvents(keyHashes []entry.KeyHash, _ uint64, _ bool) ([]uint64, uint64, error) {
	return make([]uint64, len(keyHashes)), 0, nil
}

func (*fakeShard) FindPredecessorEvents(keys [][]byte, _ bool) ([]uint64, error) {
	return make([]uint64, len(keys)), nil
}

// ResolveDuplicate takes the rejection's code as its instruction.
func (*fakeShard) ResolveDuplicate(result replica.Result, _ *replica.Condition) (replica.Result, error) {
	switch result.Err.Code {
	case entry.CodeSequenceUsed:
		return replica.Result{Position: 7}, nil
	case entry.CodeUnknownGrant:
		return result, errors.New("the history is incomplete")
	}
	return result, nil
}

func (s *fakeShard) takeSubmissions() []replica.Submission {
	synctest.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	submissions := s.submissions
	s.submissions = nil
	return submissions
}

// saveSubmitted saves the entries that have been submitted, and returns their streams in order.
func (s *fakeShard) saveSubmitted() (streams []uint8) {
	var results []replica.Result
	for _, submission := range s.takeSubmissions() {
		streams, s.position = append(streams, submission.Prepared.Entry.Stream), s.position+1
		results = append(results, replica.Result{Tag: submission.Tag, Position: s.position})
	}
	s.queue.Complete(results, nil)
	return streams
}

// saveAll repeats saveSubmitted until no entry is pending.
func (s *fakeShard) saveAll() (streams []uint8) {
	for {
		time.Sleep(maxBatchEvents * minEventInterval)
		saved := s.saveSubmitted()
		if streams = append(streams, saved...); len(saved) == 0 {
			return streams
		}
	}
}

// buildRequest returns count copies of an entry whose stream identifies its writer.
func buildRequest(stream uint8, count, payloadBytes int) *api.AppendRequest {
	e := entry.Entry{
		Kind: entry.KindEvents, Grant: 1, Stream: stream, Sequence: 1,
		Events: []entry.Event{entry.NewEvent("scan", []byte("key"), make([]byte, payloadBytes))},
	}
	e.Sign(getTestLog().ID, getTestLog().Admin.Signers[0])
	return &api.AppendRequest{Shard: "nl/rtm", Entries: slices.Repeat([][]byte{e.Encode()}, count)}
}

// startAppend makes a Connect request, and returns once the queue has admitted or refused it.
func (s *fakeShard) startAppend(t *testing.T, request *api.AppendRequest) <-chan []*api.AppendResult {
	results := make(chan []*api.AppendResult, 1)
	go func() {
		response, _ := s.queue.Append(t.Context(), request)
		results <- response.GetResults()
	}()
	synctest.Wait()
	return results
}

func countOverloaded(t *testing.T, results []*api.AppendResult) (count int) {
	t.Helper()
	for _, result := range results {
		if result.Outcome == api.Outcome_OUTCOME_SAVED {
			continue
		}
		if count++; result.Outcome != api.Outcome_OUTCOME_REFUSED || result.Error.Code != string(entry.CodeOverloaded) || result.Error.RetryAfterMs == 0 {
			t.Fatalf("result is %v, expected a receipt or an overloaded refusal with a retry hint", result)
		}
	}
	return count
}

func TestOnlyAnEntryThatCannotBeSavedIsRefused(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		budget := NewBudget(64 << 20)
		shard := startShard(t, budget)
		pending := shard.startAppend(t, buildRequest(0, 6, 10))
		submissions := shard.takeSubmissions()
		shard.queue.Complete([]replica.Result{
			{Tag: submissions[0].Tag, Position: 9},
			{Tag: submissions[1].Tag, Err: entry.Errorf(entry.CodeSequenceUsed, "a duplicate")},
			{Tag: submissions[2].Tag, Err: entry.Errorf(entry.CodeGrantRevoked, "no duplicate")},
			{Tag: submissions[3].Tag, Err: entry.Errorf(entry.CodeUnknownGrant, "possibly a duplicate")},
		}, []replica.Failure{
			{Tag: submissions[4].Tag, Err: entry.Errorf(entry.CodeNotLeader, "never proposed")},
			{Tag: submissions[5].Tag, Err: entry.Errorf(entry.CodeOutcomeUnknown, "proposed"), WasProposed: true},
		})
		const saved, refused, unknown = api.Outcome_OUTCOME_SAVED, api.Outcome_OUTCOME_REFUSED, api.Outcome_OUTCOME_UNKNOWN
		results := <-pending
		synctest.Wait()
		for i, expected := range []api.Outcome{saved, saved, refused, unknown, refused, unknown} {
			if results[i].Outcome != expected {
				t.Errorf("result %d is %v, expected %s", i, results[i], expected)
			}
		}
		if results[1].Position != 7 || results[4].Leader.GetNode() != "nl-2" || budget.GetUsedBytes() != 0 {
			t.Errorf("results are %v with %d bytes still charged", results, budget.GetUsedBytes())
		}
	})
}

func TestQuietWriterPassesAFloodingOne(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		shard := startShard(t, NewBudget(1<<30))
		const floodCount, entryBytes = 400, 128 << 10
		shard.startAppend(t, buildRequest(0, floodCount, entryBytes))
		shard.startAppend(t, buildRequest(1, 1, 10))
		streams := shard.saveAll()
		if index, limit := slices.Index(streams, 1), 1; len(streams) != floodCount+1 || index > limit {
			t.Fatalf("the quiet writer's entry has index %d of %d, expected at most %d", index, len(streams), limit)
		}
	})
}

func TestUploadOfManyEventsIsPacedAndPassedByAQuietWriter(t *testing.T) {
	upload := entry.Entry{Kind: entry.KindEvents, Grant: 1, Sequence: 300, Events: slices.Repeat([]entry.Event{entry.NewEvent("scan", []byte("key"), nil)}, entry.MaxEvents)}
	upload.Sign(getTestLog().ID, getTestLog().Admin.Signers[0])
	testutil.RunBubble(t, func(t *testing.T) {
		const uploadCount = 100
		shard := startShard(t, NewBudget(1<<30))
		shard.startAppend(t, &api.AppendRequest{Entries: slices.Repeat([][]byte{upload.Encode()}, uploadCount)})
		count := 0
		for endTime := time.Now().Add(uploadCount / 2 * entry.MaxEvents * minEventInterval); time.Now().Before(endTime); time.Sleep(100 * time.Microsecond) {
			count += len(shard.saveSubmitted())
		}
		if count < uploadCount/3 || count > uploadCount*2/3 {
			t.Fatalf("%d of %d entries were submitted in the time for half of their events", count, uploadCount)
		}
		shard.startAppend(t, buildRequest(1, 1, 10))
		if index := slices.Index(shard.saveAll(), 1); index < 0 || index > 3 {
			t.Fatalf("the quiet writer's entry has index %d, expected 0 to 3", index)
		}
	})
}

func TestStalledShardLeavesBudgetForQuietWritersAndOtherShards(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		const maxBytes = 8 << 20
		budget := NewBudget(maxBytes)
		stalled, other := startShard(t, budget), startShard(t, budget)
		var floods []<-chan []*api.AppendResult
		for range 12 {
			floods = append(floods, stalled.startAppend(t, buildRequest(0, 100, 32<<10)))
		}
		if used := budget.GetUsedBytes(); used > maxBytes/2 {
			t.Fatalf("one shard holds %d bytes of a budget of %d", used, maxBytes)
		}
		quiet, elsewhere := stalled.startAppend(t, buildRequest(1, 1, 10)), other.startAppend(t, buildRequest(1, 10, 32<<10))
		other.saveAll()
		stalled.saveAll()
		if count := countOverloaded(t, <-quiet) + countOverloaded(t, <-elsewhere); count > 0 {
			t.Fatalf("%d entries of the other writers were refused", count)
		}
		for _, flood := range floods {
			if countOverloaded(t, <-flood) == 0 {
				t.Fatal("a flooding request was admitted whole")
			}
		}
	})
}

func TestEntriesThatWaitTooLongAreRefusedUnproposed(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		shard := startShard(t, NewBudget(1<<30))
		pending := shard.startAppend(t, buildRequest(0, 200, 128<<10))
		time.Sleep(2 * maxQueueDelay)
		savedCount := len(shard.saveAll())
		if refusedCount := countOverloaded(t, <-pending); refusedCount == 0 || savedCount+refusedCount != 200 {
			t.Fatalf("of 200 entries, %d were proposed and %d refused", savedCount, refusedCount)
		}
	})
}

func TestSuccessorsOfAnOverloadedEntryAreNotProposedUntilItIsResent(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		budget, signer := NewBudget(64<<20), getTestLog().Admin.Signers[0]
		shard := startShard(t, budget)
		source := newWriter(shard.queue, &responseSink{attempts: make([]*attempt, 1), remainingCount: -1})
		expectProposed := func(stream uint8, sequence uint64, expectedCount int) {
			t.Helper()
			e := entry.Entry{Kind: entry.KindEvents, Grant: 1, Stream: stream, Sequence: sequence}
			e.Sign(getTestLog().ID, signer)
			source.admit(0, requestEntries{encodings: [][]byte{e.Encode()}})
			if count := len(shard.saveAll()); count != expectedCount {
				t.Fatalf("sequence number %d of stream %d was proposed %d times, expected %d", sequence, stream, count, expectedCount)
			}
		}
		overload := func(sequence uint64) {
			budget.usedBytes.Add(budget.maxBytes)
			expectProposed(0, sequence, 0)
			budget.usedBytes.Add(-budget.maxBytes)
		}
		overload(5)
		expectProposed(0, 6, 0)
		expectProposed(1, 6, 1)
		expectProposed(0, 5, 1)
		expectProposed(0, 6, 1)

		overload(7)
		time.Sleep(maxQueueDelay)
		expectProposed(0, 8, 1)
	})
}

func TestStreamThatIsNotReadHoldsNoBudgetAndIsClosed(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		budget := NewBudget(64 << 20)
		shard := startShard(t, budget)
		clientEnd, serverEnd := net.Pipe()
		ended := make(chan error, 1)
		go func() {
			ended <- ServeStream(transport.NewConn(serverEnd, transport.Peer{}), func(string) (*Queue, error) { return shard.queue, nil })
		}()
		if err := transport.NewConn(clientEnd, transport.Peer{}).WriteMessage(transport.FrameAppendRequest, buildRequest(0, 10, 32<<10)); err != nil {
			t.Fatal(err)
		}
		if savedCount := len(shard.saveAll()); savedCount != 10 || budget.GetUsedBytes() != 0 {
			t.Fatalf("%d entries were saved and %d bytes are charged, expected 10 and 0", savedCount, budget.GetUsedBytes())
		}
		if err := <-ended; err == nil {
			t.Fatal("the stream ended without an error")
		}
	})
}

func FuzzDecodeRequestMatchesProtobuf(f *testing.F) {
	encoded, err := proto.Marshal(&api.AppendRequest{Shard: "nl/rtm", FirstId: 300, Entries: [][]byte{{1, 2}, {}}})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(encoded)
	f.Add(encoded[:len(encoded)-3])
	f.Add(append(encoded, 0x28, 1))
	f.Add([]byte("\x2a\x05\x0a\x01e\x10\x00\x2a\x00"))
	f.Add([]byte(strings.Repeat("\x1a\x00", MaxRequestEntries+1)))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var expected api.AppendRequest
		actual, err := decodeRequest(payload, nil)
		if proto.Unmarshal(payload, &expected) != nil {
			return
		}
		entries, expectedErr := newRequestEntries(expected.Entries, expected.ConditionalEntries, "")
		if expectedErr != nil {
			if entry.GetCode(err) != entry.GetCode(expectedErr) {
				t.Fatalf("the error is %v, expected %v", err, expectedErr)
			}
		} else if err != nil || string(actual.shard) != expected.Shard || actual.firstID != expected.FirstId ||
			!slices.EqualFunc(actual.entries.encodings, entries.encodings, bytes.Equal) || !reflect.DeepEqual(actual.entries.conditions, entries.conditions) {
			t.Fatalf("decoded %v with error %v, expected %v", &actual, err, &expected)
		}
	})
}

func (*fakeShard) MayHaveUnlistedSpellings() bool { return true }
