package client_test

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestConsumerReturnsNoRecordThatContradictsItsKnownHead(t *testing.T) {
	for name, startsInCommonPrefix := range map[string]bool{"first page": false, "later page": true} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
				appendEvents(f.scanner, 5)
				recovered, lost := f.recoverLog(4, 2, 10), f.Nodes[2]
				f.SetBehavior(fakecluster.Behavior{Log: recovered})
				if lost.SetBehavior(fakecluster.Behavior{IsIsolated: true}); startsInCommonPrefix {
					lost.SetBehavior(fakecluster.Behavior{IsIsolated: true, MaxPosition: 4})
				}
				consumer, _ := f.newConsumer(client.ConsumerOptions{Node: lost.Name, KnownHead: recovered.GetHead(), HeadFile: newHeadFile(t)})
				if startsInCommonPrefix {
					requireRecords(t, consumer, f.Log.Fork(4), 1)
					lost.SetBehavior(fakecluster.Behavior{IsIsolated: true})
				}
				if batch, err := consumer.Next(withTimeout(t, 20*time.Second)); err == nil {
					t.Fatalf("Next returned %d records of the abandoned history", len(batch.Records))
				}
			})
		})
	}
}

func TestConsumerAtACheckpointWithoutLaterRecordsNoticesARestore(t *testing.T) {
	for name, restoredSize := range map[string]uint64{"shorter": 4, "longer": 20} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
				appendEvents(f.scanner, 5)
				restored := f.forkLog(3, restoredSize)
				consumer, _ := f.newConsumer(client.ConsumerOptions{From: f.Log.AppendCheckpoint() + 1})
				time.Sleep(5 * time.Second)
				f.SetBehavior(fakecluster.Behavior{Log: restored})
				ctx := withTimeout(t, 3*time.Minute)
				_, err := consumer.Next(ctx)
				testutil.RequireNoError(t, ctx.Err())
				testutil.RequireCode(t, err, entry.CodeChainMismatch)
			})
		})
	}
}

func TestConsumerStartsBeforeTheFirstCheckpointBesideABackfillingAndAStoppedReplica(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		appendEvents(f.scanner, 5)
		f.Nodes[0].SetBehavior(fakecluster.Behavior{LacksCheckpoints: true})
		f.Nodes[1].SetBehavior(fakecluster.Behavior{IsDown: true})
		consumer, _ := f.newConsumer(client.ConsumerOptions{From: 4})
		requireRecords(t, consumer, f.Log, 4)
	})
}
