package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// recoverLog returns a history of size records that shares the first commonSize with the log, followed by an epoch of epochNumber.
func (f *fixture) recoverLog(commonSize, epochNumber, size uint64) *logtest.Log {
	recovered := f.Log.Recover(commonSize, epochNumber)
	appendEvents(recovered.NewWriter(f.scanner.Grant, f.scanner.Signers...), int(size-recovered.GetPosition()))
	return recovered
}

// consumeRecoveredLog returns a consumer that has read all 10 records of a history with epoch 2 at position 5, while the last node is down.
func (f *fixture) consumeRecoveredLog() (*client.Consumer, *logtest.Log) {
	appendEvents(f.scanner, 30)
	recovered := f.recoverLog(4, 2, 10)
	f.SetBehavior(fakecluster.Behavior{Log: recovered})
	f.Nodes[2].SetBehavior(fakecluster.Behavior{IsDown: true})
	consumer, _ := f.newConsumer(client.ConsumerOptions{HeadFile: newHeadFile(f.t)})
	requireRecords(f.t, consumer, recovered, 1)
	return consumer, recovered
}

func (f *fixture) countTailRequests() (count int) {
	for _, node := range f.Nodes {
		count += len(node.ListTailRequests())
	}
	return count
}

func TestAbandonedHeadNeitherStopsAConsumerNorReplacesItsSource(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, size := range []uint64{7, 10, 25} {
		for _, hasEarlierEpoch := range []bool{false, true} {
			t.Run(fmt.Sprintf("size=%d, hasEarlierEpoch=%t", size, hasEarlierEpoch), func(t *testing.T) {
				runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
					consumer, recovered := f.consumeRecoveredLog()
					abandoned := f.Log.Fork(size)
					if hasEarlierEpoch {
						abandoned = f.recoverLog(5, 1, size)
					}
					f.Nodes[2].SetBehavior(fakecluster.Behavior{Log: abandoned, IsIsolated: true})
					requireIdleConsumer := func() {
						ctx := withTimeout(t, 12*time.Second)
						if batch, err := consumer.Next(ctx); ctx.Err() == nil {
							t.Fatalf("Next returned %v and %v, expected it to wait until the deadline", batch, err)
						}
					}
					requireIdleConsumer()
					requestCount := f.countTailRequests()
					requireIdleConsumer()
					requireEqual(t, "the number of further subscriptions", f.countTailRequests()-requestCount, 0)
					recovered.Admin.AppendEvent("scan", "container", "later")
					requireRecords(t, consumer, recovered, 11)
				})
			})
		}
	}
}

func TestAbandonedHeadThatEndsBeforeTheEpochStopsNoConsumer(t *testing.T) {
	testutil.SkipIfShort(t)
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		consumer, _ := f.consumeRecoveredLog()
		abandoned := f.Log.Fork(3)
		abandoned.Admin.AppendEvent("scan", "container", "abandoned")
		f.Nodes[2].SetBehavior(fakecluster.Behavior{Log: abandoned, IsIsolated: true})
		ctx := withTimeout(t, 24*time.Second)
		_, err := consumer.Next(ctx)
		testutil.ExpectFailure(t, string(entry.CodeForkDetected), err)
	})
}

func TestForkBeforeAnEpochStopsAConsumer(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, size := range []uint64{4, 5, 7, 10, 25} {
		t.Run(fmt.Sprintf("size=%d", size), func(t *testing.T) {
			runInVirtualTime(t, 3, func(_ *testing.T, f *fixture) {
				consumer, _ := f.consumeRecoveredLog()
				forked := f.Log.Fork(3)
				for forked.GetPosition() < size {
					forked.Admin.AppendEvent("scan", "container", "forked")
				}
				f.Nodes[2].SetBehavior(fakecluster.Behavior{Log: forked, IsIsolated: true})
				f.requireConflict(consumer, entry.CodeForkDetected)
			})
		})
	}
}

func TestForkBeforeAnEpochStopsAConsumerWithoutItsLeafProofs(t *testing.T) {
	testutil.SkipIfShort(t)
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		consumer, _ := f.consumeRecoveredLog()
		forked := f.Log.Fork(3)
		for forked.GetPosition() < 10 {
			forked.Admin.AppendEvent("scan", "container", "forked")
		}
		f.Nodes[2].SetBehavior(fakecluster.Behavior{Log: forked, IsIsolated: true, UnprovablePosition: 4})
		_, err := consumer.Next(withTimeout(t, time.Minute))
		testutil.ExpectFailure(t, "did not answer before the deadline", err)
	})
}

func TestHeadWithAnEqualOrLaterEpochIsAFork(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, test := range []struct{ commonSize, epochNumber, size uint64 }{{4, 2, 10}, {3, 2, 7}, {6, 2, 10}, {6, 3, 25}, {20, 3, 25}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runInVirtualTime(t, 3, func(_ *testing.T, f *fixture) {
				consumer, _ := f.consumeRecoveredLog()
				forked := f.recoverLog(test.commonSize, test.epochNumber, test.size-1)
				forked.Admin.AppendEvent("scan", "container", "forked")
				f.Nodes[2].SetBehavior(fakecluster.Behavior{Log: forked})
				f.requireConflict(consumer, entry.CodeForkDetected)
			})
		})
	}
}
