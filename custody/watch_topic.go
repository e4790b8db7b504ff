package custody

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/view"
)

// pauseFactor is the ratio of the pause after a topic's read to its duration, so that it uses at most a quarter of a core.
const pauseFactor = 3

// topicKey is equal for the calls of Watch that have the same answers.
type topicKey struct {
	view    *view.View
	shards  string
	options WatchOptions
}

var (
	// topicsMutex guards topics and their subscriberCount. No other lock is taken under it.
	topicsMutex sync.Mutex
	topics      = map[topicKey]*watchTopic{}
)

// watchTopic runs one watcher for all its subscribers, until the last has left or a read fails.
type watchTopic struct {
	key             topicKey
	watcher         *watcher
	cancel          context.CancelFunc
	subscriberCount int

	// mutex guards the fields below.
	mutex sync.Mutex
	// joining subscribers await the start of a read, which makes them starting until they get its answer.
	joining, starting, active map[*topicSubscriber]bool
	// failure is the last answer of a topic that has ended.
	failure *watchAnswer
}

// topicSubscriber is the mailbox of one call of Watch.
type topicSubscriber struct {
	latest  atomic.Pointer[watchAnswer]
	changed wait.Signal
}

func (s *topicSubscriber) setAnswer(answer *watchAnswer) {
	s.latest.Store(answer)
	s.changed.Notify()
}

// subscribeToTopic returns a subscriber whose first answer is from a read that starts after the call.
func subscribeToTopic(ctx context.Context, v *view.View, shards []entry.ShardName, options WatchOptions) (_ *topicSubscriber, unsubscribe func(), _ error) {
	options.SendsHeartbeats = false
	w, err := newWatcher(ctx, v, shards, options)
	if err != nil {
		return nil, nil, err
	}
	topic := acquireTopic(topicKey{v, fmt.Sprint(w.reader.Queries), options}, w)
	subscriber := &topicSubscriber{changed: wait.NewSignal()}
	topic.mutex.Lock()
	defer topic.mutex.Unlock()
	if topic.joining[subscriber] = true; topic.failure != nil {
		subscriber.setAnswer(topic.failure)
	}
	topic.watcher.shards[0].wakeWatcher()
	return subscriber, func() { topic.removeSubscriber(subscriber) }, nil
}

// acquireTopic starts the topic with w, unless it runs.
func acquireTopic(key topicKey, w *watcher) *watchTopic {
	topicsMutex.Lock()
	defer topicsMutex.Unlock()
	if topics[key] == nil {
		ctx, cancel := context.WithCancel(context.Background())
		topics[key] = &watchTopic{
			key: key, watcher: w, cancel: cancel, joining: map[*topicSubscriber]bool{}, starting: map[*topicSubscriber]bool{}, active: map[*topicSubscriber]bool{},
		}
		go topics[key].runUntilStopped(ctx)
	}
	topics[key].subscriberCount++
	return topics[key]
}

func (t *watchTopic) removeSubscriber(subscriber *topicSubscriber) {
	t.mutex.Lock()
	delete(t.joining, subscriber)
	delete(t.starting, subscriber)
	delete(t.active, subscriber)
	t.mutex.Unlock()
	topicsMutex.Lock()
	defer topicsMutex.Unlock()
	if t.subscriberCount--; t.subscriberCount == 0 {
		t.stopTopic()
	}
}

// stopTopic needs topicsMutex.
func (t *watchTopic) stopTopic() {
	if t.cancel(); topics[t.key] == t {
		delete(topics, t.key)
	}
}

func (t *watchTopic) runUntilStopped(ctx context.Context) {
	failure := &watchAnswer{err: t.publishAnswers(ctx)}
	t.watcher.removeTerms()
	topicsMutex.Lock()
	t.stopTopic()
	topicsMutex.Unlock()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.failure = failure
	for _, subscribers := range []map[*topicSubscriber]bool{t.joining, t.starting, t.active} {
		for subscriber := range subscribers {
			subscriber.setAnswer(failure)
		}
	}
}

// publishAnswers returns only with an error.
func (t *watchTopic) publishAnswers(ctx context.Context) (err error) {
	var previous *watchAnswer
	for heartbeats, nextReadTime := time.Tick(HeartbeatInterval), time.Now(); err == nil; {
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-heartbeats:
			err = t.watcher.checkShards(ctx, t.watcher.hasUntrackedInput)
		case shard := <-t.watcher.wakeups:
			if pause := time.Until(nextReadTime); pause > 0 {
				wait.Sleep(ctx, pause)
			}
			startTime := time.Now()
			t.startSubscribers()
			var answer *watchAnswer
			answer, err = t.watcher.readAnswer(ctx, shard)
			nextReadTime = time.Now().Add(min(pauseFactor*time.Since(startTime), HeartbeatInterval))
			if err == nil {
				t.publishAnswer(answer, answer.setPrevious(previous))
				previous = answer
			} else if errors.Is(err, ErrIndexIncomplete) {
				err = nil
				t.watcher.shards[0].wakeWatcher()
			}
		}
	}
	return err
}

func (t *watchTopic) startSubscribers() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.Copy(t.starting, t.joining)
	clear(t.joining)
}

func (t *watchTopic) publishAnswer(answer *watchAnswer, isChanged bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isChanged {
		for subscriber := range t.active {
			subscriber.setAnswer(answer)
		}
	}
	for subscriber := range t.starting {
		subscriber.setAnswer(answer)
		t.active[subscriber] = true
	}
	clear(t.starting)
}
