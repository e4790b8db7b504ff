package client_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/stripe"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/subscriber"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// alterPages returns the behavior of a node that modifies the pages of shards, but not of registries.
func alterPages(alter func(*api.Page)) fakecluster.Behavior {
	return fakecluster.Behavior{PageSize: 8, AlterMessage: func(message proto.Message) {
		if page, ok := message.(*api.Page); ok {
			alter(page)
		}
	}}
}

func editRecords(page *api.Page, edit func([]entry.Record) []entry.Record) {
	// The page is the fake node's own encoding, so it decodes.
	records, _ := entry.DecodeRecords(page.FirstPosition, page.Records)
	records = edit(records)
	page.Records, page.RecordCount = nil, uint32(len(records))
	for _, record := range records {
		page.Records = entry.AppendRecord(page.Records, record)
	}
}

// recordEdits change a page or a log of at least 6 records, in which record 2 and later are events.
var recordEdits = map[string]func([]entry.Record) []entry.Record{
	"alter": func(records []entry.Record) []entry.Record {
		records[4].Data = bytes.Replace(records[4].Data, []byte("payload"), []byte("altered"), 1)
		return records
	},
	"retime": func(records []entry.Record) []entry.Record { records[4].Timestamp++; return records },
	"drop":   func(records []entry.Record) []entry.Record { return slices.Delete(records, 4, 5) },
	"swap": func(records []entry.Record) []entry.Record {
		records[4], records[5] = records[5], records[4]
		return records
	},
	"repeat": func(records []entry.Record) []entry.Record { return slices.Insert(records, 4, records[4]) },
}

// requireFaultIsDetected starts a consumer on a relay with the given behavior, and checks that it
// returns only the true log, which it must get from a replica.
func (f *fixture) requireFaultIsDetected(fault fakecluster.Behavior, expected entry.Code) {
	f.t.Helper()
	f.requireFaultIsDetectedBy(nil, fault, expected)
	f.requireFaultIsDetectedBy(relayFunction(func(subscriber.ReaderState, []client.Record) {}), fault, expected)
}

func (f *fixture) requireFaultIsDetectedBy(relay subscriber.Relay, fault fakecluster.Behavior, expected entry.Code) {
	f.t.Helper()
	faultyRelay := f.StartUnregisteredNode("faulty")
	faultyRelay.SetBehavior(fault)
	consumer, alarms := f.newRelayingConsumer(relay, client.ConsumerOptions{Relays: []string{faultyRelay.Target.Address}})
	requireRecords(f.t, consumer, f.Log, 1)
	consumer.Close()
	if !alarms.contains(expected) {
		f.t.Fatalf("alarms are %+v, expected code %s", alarms.alarms, expected)
	}
	requireEqual(f.t, "source of the alarm", alarms.alarms[0].Source, faultyRelay.Target.Address)
}

func TestConsumerReturnsHistoryAndThenNewEntries(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		appendEvents(f.scanner, 200)
		consumer, alarms := f.newConsumer(client.ConsumerOptions{})
		requireRecords(t, consumer, f.Log, 1)
		_, err := consumer.Next(withTimeout(t, time.Millisecond))
		testutil.RequireCode(t, err, entry.CodeTimeout)
		from := f.Log.AppendCheckpoint()
		appendEvents(f.scanner, 3)
		records := requireRecords(t, consumer, f.Log, from)
		requireEqual(t, "checkpoint state", string(records[0].State), string(f.Log.GetVerdict(from).State))
		consumer.Close()
		requireEqual(t, "alarm count", len(alarms.alarms), 0)
		_, err = consumer.Next(t.Context())
		testutil.RequireCode(t, err, entry.CodeClosed)
	})
}

func TestConsumerStartsAtAnyPosition(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		appendEvents(f.scanner, 3)
		checkpoint := f.Log.AppendCheckpoint()
		appendEvents(f.scanner, 3)
		for from := uint64(1); from <= f.Log.GetPosition(); from++ {
			consumer, _ := f.newConsumer(client.ConsumerOptions{From: from})
			requireRecords(t, consumer, f.Log, from)
			consumer.Close()
			expectedStart := uint64(1)
			if from > checkpoint {
				expectedStart = checkpoint + 1
			}
			requests := f.Nodes[0].ListTailRequests()
			requireEqual(t, "first requested position", requests[len(requests)-1].GetFromPosition(), expectedStart)
		}
		from := f.Log.GetPosition() + 2
		consumer, _ := f.newConsumer(client.ConsumerOptions{From: from})
		appendEvents(f.scanner, 3)
		requireRecords(t, consumer, f.Log, from)
	})
}

func TestEditedRecordsAreDiscarded(t *testing.T) {
	for name, edit := range recordEdits {
		t.Run(name+" under the true head", func(t *testing.T) {
			runInVirtualTime(t, 3, func(_ *testing.T, f *fixture) {
				appendEvents(f.scanner, 22)
				f.requireFaultIsDetected(alterPages(func(page *api.Page) { editRecords(page, edit) }), entry.CodeChainMismatch)
			})
		})
		if name == "retime" {
			continue // A rebuilt log assigns its own timestamps.
		}
		t.Run(name+" with recomputed hashes", func(t *testing.T) {
			runInVirtualTime(t, 3, func(_ *testing.T, f *fixture) {
				appendEvents(f.scanner, 22)
				rebuilt := f.Log.Fork(1)
				for _, record := range edit(f.Log.ListRecords(1, f.Log.GetPosition()))[1:] {
					rebuilt.AppendData(record.Data)
				}
				// The faulty relay has one replica's key, and repeats its signature.
				signers := []*entry.Signer{f.Country.NodeSigners[0], f.Country.NodeSigners[0], logtest.NewSigner("faulty")}
				f.requireFaultIsDetected(fakecluster.Behavior{Log: rebuilt, HeadSigners: signers}, entry.CodeInvalidHead)
			})
		})
	}
}

// alterOnlyPage returns the behavior of a source that sends one altered page and stops, so that no
// later page proves its records.
func alterOnlyPage(alter func(*api.Page)) fakecluster.Behavior {
	behavior := alterPages(alter)
	behavior.MaxPageCount = 1
	return behavior
}

func TestEveryCorruptedPageElementIsDiscarded(t *testing.T) {
	runInVirtualTime(t, 3, func(_ *testing.T, f *fixture) {
		appendEvents(f.scanner, 98)
		alterHead := func(alter func(*proof.Head)) fakecluster.Behavior {
			return alterPages(func(page *api.Page) {
				head := f.Log.GetHead()
				alter(&head)
				page.Head = head.Encode()
			})
		}
		for i := range f.Log.ProveConsistency(8, f.Log.GetPosition()) {
			f.requireFaultIsDetected(alterOnlyPage(func(page *api.Page) { page.ConsistencyProof[i][31] ^= 1 }), entry.CodeChainMismatch)
		}
		f.requireFaultIsDetected(alterOnlyPage(func(page *api.Page) { page.ConsistencyProof = nil }), entry.CodeChainMismatch)
		f.requireFaultIsDetected(alterPages(func(page *api.Page) { page.ConsistencyProof = [][]byte{{1}} }), entry.CodeInvalidProof)
		f.requireFaultIsDetected(alterPages(func(page *api.Page) { page.FirstPosition++ }), entry.CodeChainMismatch)
		f.requireFaultIsDetected(alterPages(func(page *api.Page) { page.RecordCount = 1 << 31 }), entry.CodeChainMismatch)
		f.requireFaultIsDetected(alterPages(func(page *api.Page) { page.Records, page.RecordCount = nil, 0 }), entry.CodeChainMismatch)
		f.requireFaultIsDetected(alterPages(func(page *api.Page) { page.Head = nil }), entry.CodeInvalidHead)
		f.requireFaultIsDetected(alterHead(func(head *proof.Head) { *head = f.Log.SignHead(7) }), entry.CodeChainMismatch)
		f.requireFaultIsDetected(alterHead(func(head *proof.Head) { head.Root[0] ^= 1 }), entry.CodeInvalidHead)
		f.requireFaultIsDetected(alterHead(func(head *proof.Head) { head.Size++ }), entry.CodeInvalidHead)
		f.requireFaultIsDetected(alterHead(func(head *proof.Head) { head.Signatures = head.Signatures[:1] }), entry.CodeInvalidHead)
		f.requireFaultIsDetected(alterHead(func(head *proof.Head) { head.Signatures[1].Value[5] ^= 1 }), entry.CodeInvalidHead)
		otherShardHead := f.CreateShard("nl/ams").GetHead()
		f.requireFaultIsDetected(alterHead(func(head *proof.Head) { *head = otherShardHead }), entry.CodeInvalidHead)
	})
}

func TestNothingIsReturnedWhileEveryReplicaLies(t *testing.T) {
	testutil.SkipIfShort(t)
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		appendEvents(f.scanner, 22)
		f.SetBehavior(alterPages(func(page *api.Page) { editRecords(page, recordEdits["alter"]) }))
		consumer, alarms := f.newConsumer(client.ConsumerOptions{})
		testutil.WaitUntil(t, "an alarm is raised", func() bool { return alarms.contains(entry.CodeChainMismatch) })
		_, err := consumer.Next(withTimeout(t, shortTimeout))
		testutil.RequireCode(t, err, entry.CodeChainMismatch)
		f.Nodes[2].SetBehavior(fakecluster.Behavior{})
		requireRecords(t, consumer, f.Log, 1)
	})
}

func TestInvalidEntriesUnderASignedHeadAreRejectedAlikeByEveryConsumer(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		event := entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{f.scanner.NewEvent("scan", "container", "payload")}}
		first := f.Log.AppendData(bytes.Replace(f.scanner.Sign(event), []byte("payload"), []byte("altered"), 1)).Position
		f.Log.NewWriter(f.scanner.Grant, logtest.NewSigner("forger")).AppendUnchecked(event)
		f.Log.AddWriter("reader", entry.PermissionRead).AppendUnchecked(event)
		f.Log.AppendData([]byte("not an entry"))
		appendEvents(f.scanner, 1)
		expected := []entry.Code{entry.CodeInvalidSignature, entry.CodeWrongKey, "", entry.CodePermissionDenied, entry.CodeMalformedEntry, ""}
		for i, node := range f.Nodes {
			node.SetBehavior(fakecluster.Behavior{PageSize: 1 << (2 * i)})
			consumer, alarms := f.newConsumer(client.ConsumerOptions{Node: node.Name, From: first})
			var codes []entry.Code
			for _, record := range requireRecords(t, consumer, f.Log, first) {
				codes = append(codes, entry.GetCode(record.Rejected))
			}
			requireEqual(t, "codes", fmt.Sprint(codes), fmt.Sprint(expected))
			requireEqual(t, "alarm for a rejected entry", alarms.contains(entry.CodeRejectedEntry), true)
		}
	})
}

func TestConsumerLeavesAFailedSource(t *testing.T) {
	testutil.SkipIfShort(t)
	// The lagging node stays at the first head, which the test's log has at position 2.
	for name, behavior := range map[string]fakecluster.Behavior{"killed": {IsDown: true}, "silent": {IsPaused: true}, "lagging": {MaxPosition: 2}} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
				relay := f.StartUnregisteredNode("relay")
				consumer, _ := f.newConsumer(client.ConsumerOptions{Relays: []string{relay.Target.Address}})
				requireRecords(t, consumer, f.Log, 1)
				for _, node := range append([]*fakecluster.Node{relay}, f.Nodes[1:]...) {
					node.SetBehavior(behavior)
				}
				appendEvents(f.scanner, 5)
				requireRecords(t, consumer, f.Log, 3)
				requireEqual(t, "source", consumer.GetSource(), f.Nodes[0].Name)
			})
		})
	}
}

func TestConsumerPrefersFollowers(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		// By design, a Consumer whose lookup of the leader times out chooses any replica.
		f.client.SetLeaderLookupTimeout(time.Hour)
		for range 20 {
			consumer, _ := f.newConsumer(client.ConsumerOptions{})
			requireRecords(t, consumer, f.Log, 1)
			consumer.Close()
		}
		requireEqual(t, "streams of the leader", len(f.Nodes[0].ListTailRequests()), 0)
	})
}

func describeRelay(node *fakecluster.Node) []*api.Relay {
	return []*api.Relay{{Address: node.Target.Address, PublicKey: node.Target.PublicKey[:]}}
}

func TestConsumerFollowsARedirectAndReportsARelayThatDeliversNothing(t *testing.T) {
	testutil.SkipIfShort(t)
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		// A relay that is fed by this consumer never gets ahead of it, and the replicas keep redirecting to it.
		relay := f.StartUnregisteredNode("relay")
		relay.SetBehavior(fakecluster.Behavior{MaxPageCount: 1, PageSize: 1})
		f.SetBehavior(fakecluster.Behavior{Redirect: describeRelay(relay)})
		appendEvents(f.scanner, 100)
		consumer, _ := f.newConsumer(client.ConsumerOptions{})
		requireRecords(t, consumer, f.Log, 1)
		requireEqual(t, "streams of the relay", len(relay.ListTailRequests()), 1)
		for _, node := range f.Nodes {
			if requests := node.ListTailRequests(); node.Name == consumer.GetSource() {
				requireEqual(t, "failed relay", requests[len(requests)-1].GetFailedRelays()[0], relay.Target.Address)
			}
		}
	})
}

func TestRedirectLoopEndsAtAReplica(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		relay := f.StartUnregisteredNode("relay")
		f.SetBehavior(fakecluster.Behavior{Redirect: describeRelay(relay)})
		relay.SetBehavior(fakecluster.Behavior{Redirect: describeRelay(relay)})
		consumer, _ := f.newConsumer(client.ConsumerOptions{})
		requireRecords(t, consumer, f.Log, 1)
	})
}

func TestConsumerStopsWhenItsKeyIsRevoked(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		consumer, _ := f.newConsumer(client.ConsumerOptions{})
		requireRecords(t, consumer, f.Log, 1)
		requireEqual(t, "CanRead", consumer.CanRead(f.scanner.Signers[0].GetPublicKey()), true)
		f.Log.Admin.Revoke(f.scanner)
		for _, err := range consumer.ReadRecords(withTimeout(t, time.Minute)) {
			if err != nil {
				testutil.RequireCode(t, err, entry.CodePermissionDenied)
			}
		}
	})
}

// withholdEvents returns the behavior of a source that turns every event into a stub citing position.
func (f *fixture) withholdEvents(position uint64) fakecluster.Behavior {
	return alterPages(func(page *api.Page) {
		editRecords(page, func(records []entry.Record) []entry.Record {
			for i := range records {
				records[i].Data, _ = entry.EraseEvents(f.Log.ID, records[i].Data, func(int, entry.KeyHash) uint64 { return position })
			}
			return records
		})
	})
}

func TestStubWithoutACoveringTombstoneReplacesTheSource(t *testing.T) {
	runInVirtualTime(t, 3, func(_ *testing.T, f *fixture) {
		earlierTombstone := f.Log.Admin.EraseKey("container")
		position := f.scanner.AppendEvent("scan", "container", "payload")
		for _, cited := range []uint64{
			1 << 60, position, earlierTombstone, f.Log.AppendCheckpoint(), f.Log.Admin.EraseKey("other"), f.Log.Admin.EraseEvent("container", position, 1),
		} {
			f.requireFaultIsDetected(f.withholdEvents(cited), entry.CodeInvalidStub)
		}
	})
}

func TestStubCitingARejectedTombstoneIsRefusedAfterARestart(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		appendEvents(f.scanner, 1)
		targets := []entry.Target{{KeyHash: entry.HashKey(f.Log.ID, []byte("container"))}}
		unauthorized := f.scanner.AppendUnchecked(entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: targets}})
		first, _ := f.newConsumer(client.ConsumerOptions{})
		requireRecords(t, first, f.Log, 1)
		f.requireFaultIsDetected(f.withholdEvents(unauthorized.Position), entry.CodeInvalidStub)
	})
}

func TestCompactedLogVerifies(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		appendEvents(f.scanner, 20)
		tombstone := f.Log.Admin.EraseKey("container")
		f.Log.Compact()
		f.SetBehavior(fakecluster.Behavior{PageSize: 4})
		consumer, _ := f.newConsumer(client.ConsumerOptions{})
		requireEqual(t, "cited tombstone", requireRecords(t, consumer, f.Log, 1)[5].Entry.Events[0].ErasedBy, tombstone)
	})
}

func TestOneInvalidSignatureBesideAValidMajorityIsIgnored(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.SetBehavior(alterPages(func(page *api.Page) {
			head := f.Log.SignHead(f.Log.GetPosition(), f.Country.NodeSigners...)
			head.Signatures[0].Value[0] ^= 1
			page.Head = head.Encode()
		}))
		consumer, _ := f.newConsumer(client.ConsumerOptions{})
		requireRecords(t, consumer, f.Log, 1)
	})
}

func TestConsumerLeavesASourceThatIsSlowerThanTheShardGrows(t *testing.T) {
	testutil.SkipIfShort(t)
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		relay := f.StartUnregisteredNode("relay")
		// Each page has one record under the newest head, and three more arrive while it is sent.
		var mutex sync.Mutex
		slow := alterPages(func(*api.Page) {
			time.Sleep(50 * time.Millisecond)
			mutex.Lock()
			defer mutex.Unlock()
			appendEvents(f.scanner, 3)
		})
		slow.PageSize = 1
		relay.SetBehavior(slow)
		// The replicas seem to be behind, so comparing heads cannot be what ends the stream.
		f.SetBehavior(fakecluster.Behavior{MaxPosition: 1})
		consumer, _ := f.newConsumer(client.ConsumerOptions{Relays: []string{relay.Target.Address}})
		testutil.WaitUntil(t, "a replica is the source", func() bool {
			_, _ = consumer.Next(withTimeout(t, time.Millisecond)) // Only the source matters here.
			return strings.HasPrefix(consumer.GetSource(), "nl-")
		})
	})
}

// relayFunction is a subscriber.Relay that accepts no connection.
type relayFunction func(subscriber.ReaderState, []client.Record)

func (relayFunction) GetOffer() (*api.RelayOffer, *stripe.Table) { return nil, nil }

func (f relayFunction) PublishPages(state subscriber.ReaderState, _ []subscriber.RelayedPage, records []client.Record) {
	f(state, records)
}

func TestRelayPassesOnEventsBeforeNextAndARevocationOnlyAfterIt(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		reader := f.Log.AddWriter("reader", entry.PermissionRead)
		var relayedPosition, readablePosition atomic.Uint64
		relay := relayFunction(func(state subscriber.ReaderState, records []client.Record) {
			if first := records[0].Position; first != relayedPosition.Load()+1 {
				t.Errorf("the relay received position %d after %d", first, relayedPosition.Load())
			}
			last := records[len(records)-1].Position
			if state.CanReadAt(reader.Signers[0].GetPublicKey(), 0) {
				readablePosition.Store(last)
			}
			relayedPosition.Store(last)
		})
		consumer, _ := f.newRelayingConsumer(relay, client.ConsumerOptions{})
		requireRecords(t, consumer, f.Log, 1)
		start := f.Log.GetPosition()
		appendEvents(f.scanner, 3)
		testutil.WaitUntil(t, "the events are passed on without a call of Next", func() bool { return relayedPosition.Load() == start+3 })

		f.Log.Admin.Revoke(reader)
		appendEvents(f.scanner, 3)
		requireRecords(t, consumer, f.Log, start+1)
		requireEqual(t, "last position passed on", relayedPosition.Load(), f.Log.GetPosition())
		requireEqual(t, "last position that the revoked key may receive", readablePosition.Load(), start+3)
	})
}
