package commit

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// modelKey is the state of one key in a port and its predecessor.
type modelKey struct {
	inPort, inCountry                 uint64
	isEvicted, isEvictedInPredecessor bool
}

// lookupShard is a fakeShard whose lookups follow a model, and take virtual time.
type lookupShard struct {
	*fakeShard
	confirmationDelay, fetchDelay time.Duration

	modelMutex                    sync.Mutex
	keys                          map[entry.KeyHash]modelKey
	confirmationCount, fetchCount int
	confirmationErr               error
}

func startLookupShard(t *testing.T, confirmationDelay, fetchDelay time.Duration) *lookupShard {
	shard := &lookupShard{fakeShard: startShard(t, NewBudget(64<<20)), confirmationDelay: confirmationDelay, fetchDelay: fetchDelay, keys: map[entry.KeyHash]modelKey{}}
	shard.queue.shard = shard
	return shard
}

func hashTestKey(key string) entry.KeyHash { return entry.HashKey(getTestLog().ID, []byte(key)) }

func (s *lookupShard) updateKey(key string, update func(*modelKey)) modelKey {
	s.modelMutex.Lock()
	defer s.modelMutex.Unlock()
	state := s.keys[hashTestKey(key)]
	update(&state)
	s.keys[hashTestKey(key)] = state
	return state
}

// readPosition returns what getPosition selects from the key's state at the time of the call.
func (s *lookupShard) readPosition(keyHash entry.KeyHash, mayFetch bool, getPosition func(modelKey) (position uint64, isEvicted bool)) uint64 {
	s.modelMutex.Lock()
	position, isEvicted := getPosition(s.keys[keyHash])
	if isEvicted && mayFetch {
		s.fetchCount++
	}
	s.modelMutex.Unlock()
	if isEvicted && !mayFetch {
		return UnknownPosition
	} else if isEvicted {
		time.Sleep(s.fetchDelay)
	}
	return position
}

func (s *lookupShard) FindLastEvents(keyHashes []entry.KeyHash, _ uint64, mayFetch bool) (positions []uint64, _ uint64, _ error) {
	for _, keyHash := range keyHashes {
		positions = append(positions, s.readPosition(keyHash, mayFetch, func(key modelKey) (uint64, bool) { return key.inPort, key.isEvicted }))
	}
	return positions, 0, nil
}

func (s *lookupShard) FindPredecessorEvents(keys [][]byte, mayFetch bool) (positions []uint64, _ error) {
	for _, key := range keys {
		positions = append(positions, s.readPosition(hashTestKey(string(key)), mayFetch, func(key modelKey) (uint64, bool) { return key.inCountry, key.isEvictedInPredecessor }))
	}
	time.Sleep(s.confirmationDelay)
	s.modelMutex.Lock()
	defer s.modelMutex.Unlock()
	s.confirmationCount++
	return positions, s.confirmationErr
}

// buildConditionalEntry returns an entry of key. Its condition is a sum, unless that is nil.
func buildConditionalEntry(stream uint8, sequence uint64, key string, sum *uint64) *api.ConditionalEntry {
	e := entry.Entry{Kind: entry.KindEvents, Grant: 1, Stream: stream, Sequence: sequence, Events: []entry.Event{entry.NewEvent("scan", []byte(key), nil)}}
	e.Sign(getTestLog().ID, getTestLog().Admin.Signers[0])
	return &api.ConditionalEntry{Entry: e.Encode(), IfLastPosition: sum, IsSum: sum != nil}
}

func (s *lookupShard) startConditionalAppend(t *testing.T, entries ...*api.ConditionalEntry) <-chan []*api.AppendResult {
	return s.startAppend(t, &api.AppendRequest{Shard: "nl/rtm", ConditionalEntries: entries})
}

func TestFetchesOverlapAndDelayOnlyTheLaterEntriesOfTheirWriter(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		// The fetches outlast the limit of the wait in the queue.
		const fetchDelay, evictedCount = 2 * maxQueueDelay, 50
		shard, entries := startLookupShard(t, 0, fetchDelay), []*api.ConditionalEntry{buildConditionalEntry(1, 1, "new", nil)}
		for index := range evictedCount {
			shard.updateKey(fmt.Sprint(index), func(key *modelKey) { key.isEvicted = true })
			entries = append(entries, buildConditionalEntry(1, uint64(2+index), fmt.Sprint(index), new(uint64)))
		}
		shard.startConditionalAppend(t, append(entries, buildConditionalEntry(1, evictedCount+2, "new", nil))...)
		shard.startConditionalAppend(t, buildConditionalEntry(2, 1, "new", new(uint64)))
		if streams := shard.saveAll(); !slices.Equal(streams, []uint8{1, 2}) {
			t.Errorf("the streams %v were saved during the fetches, expected the first entry of each", streams)
		}
		if time.Sleep(fetchDelay); len(shard.saveAll()) != evictedCount+1 {
			t.Errorf("expected all %d held entries after one fetchDelay", evictedCount+1)
		}
	})
}

// storeOutageShard is a lookupShard whose fetches fail.
type storeOutageShard struct{ *lookupShard }

func (s storeOutageShard) FindLastEvents(keyHashes []entry.KeyHash, from uint64, mayFetch bool) ([]uint64, uint64, error) {
	if mayFetch {
		return nil, 0, errors.New("the object store is unavailable")
	}
	return s.lookupShard.FindLastEvents(keyHashes, from, false)
}

func TestFailedFetchRefusesOnlyItsOwnCondition(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		shard := startLookupShard(t, 0, 0)
		shard.queue.shard = storeOutageShard{shard}
		shard.updateKey("old", func(key *modelKey) { key.isEvicted = true })
		pending := shard.startConditionalAppend(t, buildConditionalEntry(1, 1, "new", new(uint64)),
			buildConditionalEntry(2, 1, "old", new(uint64)), buildConditionalEntry(3, 1, "new", new(uint64)))
		streams, refused := shard.saveAll(), (<-pending)[1]
		if !slices.Equal(streams, []uint8{1, 3}) || refused.Outcome != api.Outcome_OUTCOME_REFUSED || refused.Error.Code != string(entry.CodeNotReady) {
			t.Errorf("the streams %v were saved and the evicted key got %v, expected streams 1 and 3, and not_ready", streams, refused)
		}
	})
}

func TestFailedConfirmationRefusesOnlySums(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		shard, ownCondition := startLookupShard(t, 0, 0), buildConditionalEntry(2, 1, "box", new(uint64))
		shard.confirmationErr, ownCondition.IsSum = errors.New("no majority"), false
		pending := shard.startConditionalAppend(t, buildConditionalEntry(1, 1, "box", new(uint64)), ownCondition)
		streams, refused := shard.saveAll(), (<-pending)[0]
		if !slices.Equal(streams, []uint8{2}) || refused.Outcome != api.Outcome_OUTCOME_REFUSED || refused.Error.Code != string(entry.CodeNotReady) {
			t.Errorf("the streams %v were saved and the sum got %v, expected stream 2 and not_ready", streams, refused)
		}
	})
}

func TestEntryWithAnInvalidSignatureCausesNoFetch(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		shard, forged := startLookupShard(t, 0, 0), buildConditionalEntry(1, 1, "old", new(uint64))
		shard.updateKey("old", func(key *modelKey) { key.isEvicted = true })
		forged.Entry[len(forged.Entry)-8] ^= 1
		if result := (<-shard.startConditionalAppend(t, forged))[0]; result.Error.GetCode() != string(entry.CodeInvalidSignature) || shard.fetchCount != 0 {
			t.Errorf("the result is %v after %d fetches, expected invalid_signature and none", result, shard.fetchCount)
		}
	})
}

// resendingShard is a lookupShard that has saved the fallback of every entry, when the key was at position 5 of the port.
type resendingShard struct{ *lookupShard }

func (resendingShard) ResolveDuplicate(replica.Result, *replica.Condition) (replica.Result, error) {
	return replica.Result{Position: 7, ConditionErr: &entry.Error{Code: entry.CodeConditionFailed, LastPosition: 5}}, nil
}

func TestResentEntryOfAnEndedGrantGetsTheWholeSumOrNoVerdict(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		shard := startLookupShard(t, 0, 0)
		shard.queue.shard = resendingShard{shard}
		shard.updateKey("box", func(key *modelKey) { key.inCountry, key.isEvictedInPredecessor = 100, true })
		resent := entry.Entry{Kind: entry.KindEvents, Grant: 1000, Sequence: 1, Events: []entry.Event{entry.NewEvent("scan", []byte("box"), nil)}}
		resent.Sign(getTestLog().ID, entry.GenerateSigner())
		message := &api.ConditionalEntry{Entry: resent.Encode(), IfLastPosition: new(uint64), IsSum: true}
		if result := (<-shard.startConditionalAppend(t, message))[0]; result.Error.GetLastPosition() != 105 {
			t.Errorf("the result is %v, expected condition_failed with position 105", result)
		}
		shard.confirmationErr = errors.New("no majority")
		if result := (<-shard.startConditionalAppend(t, message))[0]; result.Outcome != api.Outcome_OUTCOME_UNKNOWN {
			t.Errorf("without the predecessor the result is %v, expected an unknown outcome", result)
		}
	})
}

// discardingSink is the resultSink of a test that reads only the submissions.
type discardingSink struct{}

func (discardingSink) send([]*attempt) bool { return true }

func (discardingSink) waitUntilSent() {}

// Writers pipeline entries while the predecessor takes events. Each proposal must count the events from before its arrival.
func TestLookupsFollowTheModel(t *testing.T) {
	const writerCount, keyCount, entryCount = 4, 6, 150
	for seed := range uint64(10) {
		testutil.RunBubble(t, func(t *testing.T) {
			random, shard := rand.New(rand.NewPCG(seed, 0)), startLookupShard(t, 3*time.Millisecond, 20*time.Millisecond)
			var writers [writerCount]*writer
			var sentKeys [writerCount][]modelKey
			for index := range writers {
				writers[index] = newWriter(shard.queue, discardingSink{})
			}
			sumCount := 0
			for step := range entryCount {
				stream, keyIndex := random.IntN(writerCount), random.IntN(keyCount)
				key := shard.updateKey(fmt.Sprint(keyIndex), func(key *modelKey) {
					key.inPort, key.isEvicted, key.isEvictedInPredecessor = uint64(keyIndex), seed%2 == 1 && keyIndex == 0, seed%2 == 1 && keyIndex == 1
					if random.IntN(4) == 0 {
						key.inCountry = uint64(step)
					}
				})
				var sum *uint64
				if random.IntN(3) > 0 {
					sum, sumCount = new(key.inPort+key.inCountry), sumCount+1
				}
				sentKeys[stream] = append(sentKeys[stream], key)
				message := buildConditionalEntry(uint8(stream), uint64(len(sentKeys[stream])), fmt.Sprint(keyIndex), sum)
				writers[stream].admit(0, testutil.Must(newRequestEntries(nil, []*api.ConditionalEntry{message}, "")))
				time.Sleep(time.Duration(random.IntN(500)) * time.Microsecond)
			}
			time.Sleep(maxQueueDelay / 2)
			var lastSequences [writerCount]uint64
			for submittedCount := 0; submittedCount < entryCount; {
				submissions := shard.takeSubmissions()
				if submittedCount += len(submissions); len(submissions) == 0 {
					t.Fatalf("seed %d: %d entries were submitted, expected %d", seed, submittedCount, entryCount)
				}
				for _, submission := range submissions {
					e := &submission.Prepared.Entry
					if lastSequences[e.Stream]++; e.Sequence != lastSequences[e.Stream] {
						t.Fatalf("seed %d: stream %d submitted sequence number %d, expected %d", seed, e.Stream, e.Sequence, lastSequences[e.Stream])
					}
					if condition := submission.Tag.(*attempt).condition; condition != nil {
						checkLookup(t, condition, sentKeys[e.Stream][e.Sequence-1])
					}
					shard.queue.Complete([]replica.Result{{Tag: submission.Tag, Position: 1}}, nil)
				}
				time.Sleep(10 * time.Millisecond)
			}
			if synctest.Wait(); seed%2 == 0 && shard.confirmationCount > sumCount/3 {
				t.Errorf("seed %d: %d sums took %d confirmations, expected batches", seed, sumCount, shard.confirmationCount)
			}
		})
	}
}

// checkLookup compares the proposal of condition with sent, the state of its key when it arrived.
func checkLookup(t *testing.T, condition *requestCondition, sent modelKey) {
	t.Helper()
	if condition.countryPosition < sent.inCountry || condition.ObservedPosition != sent.inPort {
		t.Errorf("the lookup found %d and %d, expected at least %d in the predecessor and %d in the port", condition.countryPosition, condition.ObservedPosition, sent.inCountry, sent.inPort)
	}
	if isTrue := condition.LastPosition == sent.inPort; isTrue != (condition.countryPosition == sent.inCountry) ||
		condition.countryPosition > condition.requestedPosition && condition.LastPosition != math.MaxUint64 {
		t.Errorf("the proposed condition is %d for the sum %d and position %d of the predecessor", condition.LastPosition, condition.requestedPosition, condition.countryPosition)
	}
}

func TestSumWaitsForOnlyItsOwnConfirmation(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		const confirmationDelay = 100 * time.Millisecond
		shard := startLookupShard(t, confirmationDelay, 0)
		for stream := range uint8(3) {
			shard.startConditionalAppend(t, buildConditionalEntry(stream, 1, "box", new(uint64)))
			time.Sleep(maxBatchWait)
		}
		if time.Sleep(confirmationDelay); len(shard.saveSubmitted()) != 3 {
			t.Errorf("expected all three entries after one confirmationDelay")
		}
	})
}
