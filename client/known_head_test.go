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
		startTime := time.Now()
		consumer, _ := f.newConsumer(client.ConsumerOptions{From: 4})
		// At the timeout, the result would depend on which replica's error is reported.
		if elapsed := time.Since(startTime); elapsed >= client.DefaultTimeout {
			t.Fatalf("NewConsumer waited %s of virtual time for the stopped replica", elapsed)
		}
		requireRecords(t, consumer, f.Log, 4)
	})
}

func TestGetVerifierReturnsNoCheckpointOfAnAbandonedHistory(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		appendEvents(f.scanner, 5)
		f.SetBehavior(fakecluster.Behavior{Log: f.recoverLog(4, 2, f.Log.AppendCheckpoint()), LacksCheckpoints: true})
		f.Nodes[2].SetBehavior(fakecluster.Behavior{IsIsolated: true})
		_, err := f.client.GetVerifier(t.Context(), shard)
		testutil.RequireCode(t, err, entry.CodeChainMismatch)
	})
}

// replaceSigners gives the shard new replicas, and ends the former set at endPosition, as a move after a restore does.
func (f *fixture) replaceSigners(endPosition uint64) {
	f.Country.Configure(entry.AddReplicaSet{Shard: shard, Nodes: []uint16{3}, StartPosition: 1}, entry.EndReplicaSet{Shard: shard, EndPosition: endPosition})
}

func TestKeptHeadProvesAForkAfterItsSignersWereReplacedBelowIt(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		appendEvents(f.scanner, 8)
		options := client.ConsumerOptions{HeadFile: newHeadFile(t)}
		consumer, _ := f.newConsumer(options)
		requireRecords(t, consumer, f.Log, 1)
		consumer.Close()

		f.SetBehavior(fakecluster.Behavior{Log: f.forkLog(4, 20), HeadSigners: f.Country.NodeSigners[2:]})
		f.replaceSigners(4)
		f.client = f.NewClient(f.scanner.Signers[0])
		consumer, _ = f.newConsumer(options)
		f.requireConflict(consumer, entry.CodeForkDetected)
	})
}
