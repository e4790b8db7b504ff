package client_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// forkLog returns a history that shares the first commonSize records of the log and has the given size.
func (f *fixture) forkLog(commonSize, size uint64) *logtest.Log {
	fork := f.Log.Fork(commonSize)
	writer := fork.NewWriter(f.scanner.Grant, f.scanner.Signers...)
	for fork.GetPosition() < size {
		writer.AppendEvent("scan", "container", "forked")
	}
	return fork
}

// requireConflict checks that consumer returns no record and stops with evidence.
func (f *fixture) requireConflict(consumer *client.Consumer, expected entry.Code) {
	f.t.Helper()
	_, err := consumer.Next(withTimeout(f.t, time.Minute))
	testutil.RequireCode(f.t, err, expected)
	conflict, ok := errors.AsType[*client.ConflictError](err)
	requireEqual(f.t, "presence of a ConflictError", ok, true)
	data, err := os.ReadFile(conflict.EvidenceFile)
	testutil.RequireNoError(f.t, err)
	if expected == entry.CodeForkDetected {
		var file verifier.ForkFile
		testutil.RequireNoError(f.t, json.Unmarshal(data, &file))
		_, err = file.Verify(verifier.Trust{RegistryIDs: f.GetClientOptions(nil).Trust.Countries})
		testutil.RequireNoError(f.t, err)
	} else if conflict.Observed.Size >= conflict.Known.Size {
		f.t.Fatalf("the confirmed head has size %d, expected less than %d", conflict.Observed.Size, conflict.Known.Size)
	}
}

func newHeadFile(t *testing.T) string { return filepath.Join(t.TempDir(), "heads", "rtm.head") }

func TestMaliciousLeaderOfThreeYieldsForkEvidence(t *testing.T) {
	testutil.SkipIfShort(t)
	// The sizes include powers of two, whose consistency proofs omit the root.
	for _, sizes := range [][2]uint64{{6, 6}, {6, 11}, {11, 6}, {8, 9}, {8, 13}, {4, 37}, {37, 16}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
				appendEvents(f.scanner, int(sizes[0])-2)
				signers := f.Country.NodeSigners
				// The leader signs one history with each follower.
				first := fakecluster.Behavior{HeadSigners: []*entry.Signer{signers[0], signers[1]}}
				f.SetBehavior(first)
				consumer, alarms := f.newConsumer(client.ConsumerOptions{Node: f.Nodes[1].Name, HeadFile: newHeadFile(t)})
				requireRecords(t, consumer, f.Log, 1)
				f.Nodes[2].SetBehavior(fakecluster.Behavior{Log: f.forkLog(3, sizes[1]), HeadSigners: []*entry.Signer{signers[0], signers[2]}})
				f.requireConflict(consumer, entry.CodeForkDetected)
				testutil.WaitUntil(t, "an alarm is raised", func() bool { return alarms.contains(entry.CodeForkDetected) })
			})
		})
	}
}

func TestMaliciousLeaderOfFourGetsNoForkAccepted(t *testing.T) {
	testutil.SkipIfShort(t)
	runInVirtualTime(t, 4, func(t *testing.T, f *fixture) {
		appendEvents(f.scanner, 8)
		signers := f.Country.NodeSigners
		// Honest replicas sign one history each, so at most one history has three signatures.
		f.SetBehavior(fakecluster.Behavior{HeadSigners: signers[:3]})
		forked := fakecluster.Behavior{Log: f.forkLog(3, 12), HeadSigners: []*entry.Signer{signers[0], signers[3]}}
		f.Nodes[0].SetBehavior(forked)
		f.Nodes[3].SetBehavior(forked)
		f.requireFaultIsDetected(forked, entry.CodeInvalidHead)

		pinned, alarms := f.newConsumer(client.ConsumerOptions{Node: f.Nodes[3].Name})
		testutil.WaitUntil(t, "an alarm is raised", func() bool { return alarms.contains(entry.CodeInvalidHead) })
		_, err := pinned.Next(withTimeout(t, shortTimeout))
		testutil.RequireCode(t, err, entry.CodeInvalidHead)
	})
}

func TestRestoredClusterStopsConsumersThatKnowANewerHead(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, test := range []struct {
		name         string
		restoredSize uint64
		expected     entry.Code
	}{
		{"rolled back", 5, entry.CodeTruncated},
		{"diverged below the known head", 7, entry.CodeTruncated},
		{"diverged beyond the known head", 20, entry.CodeForkDetected},
	} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, isRestarted=%t", test.name, isRestarted), func(t *testing.T) {
				runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
					appendEvents(f.scanner, 8)
					options := client.ConsumerOptions{HeadFile: newHeadFile(t)}
					consumer, _ := f.newConsumer(options)
					requireRecords(t, consumer, f.Log, 1)
					if isRestarted {
						consumer.Close()
					}
					f.SetBehavior(fakecluster.Behavior{Log: f.forkLog(5, test.restoredSize)})
					if isRestarted {
						consumer, _ = f.newConsumer(options)
					}
					f.requireConflict(consumer, test.expected)
				})
			})
		}
	}
}

func TestOneReplicaWithAnOldHeadIsNoRollback(t *testing.T) {
	testutil.SkipIfShort(t)
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		appendEvents(f.scanner, 8)
		options := client.ConsumerOptions{HeadFile: newHeadFile(t)}
		consumer, _ := f.newConsumer(options)
		requireRecords(t, consumer, f.Log, 1)
		consumer.Close()

		// One replica falsely confirms an old head, and another merely lags.
		f.Nodes[1].SetBehavior(fakecluster.Behavior{Log: f.Log.Fork(5)})
		f.Nodes[2].SetBehavior(fakecluster.Behavior{MaxPosition: 6})
		consumer, _ = f.newConsumer(options)
		requireRecords(t, consumer, f.Log, 1)
		_, err := consumer.Next(withTimeout(t, 2*shortTimeout))
		testutil.RequireCode(t, err, entry.CodeTimeout)
	})
}

func TestIdleConsumerHoldsItsPollsAndStillSeesAFork(t *testing.T) {
	testutil.SkipIfShort(t)
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		appendEvents(f.scanner, 8)
		headFile := newHeadFile(t)
		consumer, _ := f.newConsumer(client.ConsumerOptions{Node: f.Nodes[0].Name, HeadFile: headFile})
		requireRecords(t, consumer, f.Log, 1)
		time.Sleep(2 * time.Second)
		var answerCount, registryAnswerCount atomic.Int32
		f.SetBehavior(fakecluster.Behavior{AlterMessage: func(message proto.Message) {
			response, isHead := message.(*api.GetHeadResponse)
			if isHead && bytes.Contains(response.Head, []byte(f.Country.Registry.Name)) {
				registryAnswerCount.Add(1)
			} else if isHead {
				answerCount.Add(1)
			}
		}})
		time.Sleep(7 * time.Second)
		requireEqual(t, "heads sent to an idle consumer", answerCount.Load(), 0)
		// The Client changes its registry's source every 30 s, first at a random time.
		requireEqual(t, "at most one head of the registry was sent", registryAnswerCount.Load() <= 1, true)

		// A replica that answers at once with an old head must not hide the other's fork of equal size.
		f.Nodes[1].SetBehavior(fakecluster.Behavior{MaxPosition: 5})
		testutil.WaitUntil(t, "the head file is saved", func() bool { _, err := os.Stat(headFile); return err == nil })
		time.Sleep(time.Second)
		f.Nodes[2].SetBehavior(fakecluster.Behavior{Log: f.forkLog(3, f.Log.GetPosition())})
		startTime := time.Now()
		if f.requireConflict(consumer, entry.CodeForkDetected); time.Since(startTime) > 20*time.Second {
			t.Fatalf("the fork was detected after %s, expected well before the poll's timeout", time.Since(startTime))
		}
	})
}

func TestHeadFileOfAnotherShardIsRefused(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		path, head := filepath.Join(t.TempDir(), "head"), f.CreateShard("nl/ams").GetHead()
		testutil.RequireNoError(t, os.WriteFile(path, head.Encode(), 0o600))
		_, err := f.client.NewConsumer(t.Context(), shard, client.ConsumerOptions{HeadFile: path})
		testutil.RequireCode(t, err, entry.CodeInvalidHead)
	})
}
