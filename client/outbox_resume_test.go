package client_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/bbolt"
	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// newScanClient returns the client of a key whose grant allows only the events of newEvent.
func (f *fixture) newScanClient() *client.Client {
	return f.NewClient(f.Log.Admin.Delegate(entry.Grant{Subject: "device", Permissions: entry.PermissionAppend, TypePrefixes: []string{"scan"}}).Signers[0])
}

func makeHoldEntries(count int, eventType string) (entries []client.OutboxEntry) {
	for index := range count {
		id := fmt.Appendf(nil, "hold-%06d", index)
		entries = append(entries, client.OutboxEntry{ID: id, Events: []entry.Event{{Type: eventType, Key: id}}})
	}
	return entries
}

func TestOutboxWhoseCreationWasCutShortOpens(t *testing.T) {
	directory := t.TempDir()
	path := client.GetOutboxPath(directory, shard)
	testutil.RequireNoError(t, testutil.Must(bbolt.Open(path, 0o600, nil)).Close())
	initial := testutil.Must(os.ReadFile(path))
	for byteCount := 512; byteCount < len(initial); byteCount += os.Getpagesize() - 256 {
		testutil.RequireNoError(t, os.WriteFile(path, initial[:byteCount], 0o600))
		outbox, err := client.OpenOutbox(directory, shard)
		testutil.RequireNoError(t, err)
		enqueuePayloads(t, outbox, "first")
		testutil.RequireNoError(t, outbox.Close())
	}
}

func TestRefusalsOnAFullDiskDoNotStopTheUpload(t *testing.T) {
	testutil.SkipIfShort(t)
	disk := testutil.MountSmallDisk(t, 8<<20)
	if disk == "" {
		return
	}
	f := newFixture(t, 1)
	outbox := openOutbox(t, disk)
	testutil.RequireNoError(t, outbox.Enqueue(makeHoldEntries(3000, strings.Repeat("hold", 10))...))
	enqueuePayloads(t, outbox, "last")
	if os.WriteFile(filepath.Join(disk, "padding"), make([]byte, 8<<20), 0o600) == nil {
		t.Fatal("the padding did not fill the disk")
	}
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.newScanClient(), nil))
	f.requireUploaded(outbox, "last")
	testutil.RequireCode(t, testutil.Must(outbox.GetResult([]byte("hold-002999"))).Err, entry.CodeTypeNotAllowed)
}

func TestRefusalsOfManyKeysOnAFullDiskDoNotStopTheUpload(t *testing.T) {
	testutil.SkipIfShort(t)
	if disk := testutil.MountSmallDisk(t, 16<<20); disk != "" {
		testutil.RequireNoError(t, uploadManyKeysOnFullDisk(t, disk))
	}
}

func TestRefusalsOfManyKeysFitASmallDisk(t *testing.T) {
	testutil.SkipIfShort(t)
	if disk := testutil.MountSmallDisk(t, 8<<20); disk != "" {
		testutil.RequireNoError(t, uploadManyKeysOnFullDisk(t, disk))
	}
}

// uploadManyKeysOnFullDisk returns the error of Enqueue.
func uploadManyKeysOnFullDisk(t *testing.T, disk string) error {
	f := newFixture(t, 1)
	outbox, entries := openOutbox(t, disk), makeHoldEntries(100, "hold")
	for index := range entries {
		entries[index].ID = append(entries[index].ID, make([]byte, 200)...)
		for keyIndex := range 100 {
			entries[index].Events = append(entries[index].Events, entry.Event{Type: "hold", Key: []byte{'k', byte(keyIndex)}})
		}
	}
	if err := outbox.Enqueue(entries...); err != nil {
		return err
	}
	if os.WriteFile(filepath.Join(disk, "padding"), make([]byte, 16<<20), 0o600) == nil {
		t.Fatal("the padding did not fill the disk")
	}
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.newScanClient(), nil))
	requireQueuedCount(t, outbox, 0)
	return nil
}

func TestLongQueueIsUploadedOnAFullDisk(t *testing.T) {
	testutil.SkipIfShort(t)
	disk := testutil.MountSmallDisk(t, 24<<20)
	if disk == "" {
		return
	}
	f := newFixture(t, 1)
	outbox := openOutbox(t, disk)
	testutil.RequireNoError(t, outbox.Enqueue(makeHoldEntries(20000, "hold")...))
	if os.WriteFile(filepath.Join(disk, "padding"), make([]byte, 24<<20), 0o600) == nil {
		t.Fatal("the padding did not fill the disk")
	}
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.newScanClient(), nil))
	requireQueuedCount(t, outbox, 0)
}

func TestInterruptedUploadResumesOnAFullDisk(t *testing.T) { resumeOnFullDisk(t, false) }

func TestInterruptedUploadIsSignedAgainOnAFullDisk(t *testing.T) { resumeOnFullDisk(t, true) }

func resumeOnFullDisk(t *testing.T, isGrantReplaced bool) {
	resumePayloadsOnFullDisk(t, isGrantReplaced, makePayloads(strings.Repeat("p", 200), 3000))
}

func resumePayloadsOnFullDisk(t *testing.T, isGrantReplaced bool, payloads []string) {
	testutil.SkipIfShort(t)
	disk := testutil.MountSmallDisk(t, 12<<20)
	if disk == "" {
		return
	}
	f := newFixture(t, 1)
	outbox := openOutbox(t, disk)
	enqueuePayloads(t, outbox, payloads...)
	testutil.FillDisk(t, disk)
	if f.interruptUpload(outbox, payloads[0], false); isGrantReplaced {
		f.Log.Admin.Append(entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: f.scanner.Grant}})
		f.Log.AddWriter("scanner", entry.PermissionAppend)
	}
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	f.requireUploaded(outbox, payloads...)
}

func TestQueueWithoutARefusalReserveIsUploadedOnAFullDisk(t *testing.T) {
	testutil.SkipIfShort(t)
	disk := testutil.MountSmallDisk(t, 8<<20)
	if disk == "" {
		return
	}
	f := newFixture(t, 1)
	outbox := openOutbox(t, disk)
	testutil.RequireNoError(t, outbox.Enqueue(makeHoldEntries(3000, strings.Repeat("hold", 10))...))
	testutil.RequireNoError(t, outbox.DetachRefusalReserve())
	if os.WriteFile(filepath.Join(disk, "padding"), make([]byte, 8<<20), 0o600) == nil {
		t.Fatal("the padding did not fill the disk")
	}
	testutil.ExpectFailure(t, "no space left on device", outbox.Upload(t.Context(), f.newScanClient(), nil))
}

func TestUnorderedUploadPassesAllWaitingEntriesWithOneStateQuery(t *testing.T) {
	for _, expectedCode := range []entry.Code{entry.CodeTypeNotAllowed, entry.CodeUnavailable} {
		t.Run(string(expectedCode), func(t *testing.T) {
			f := newFixture(t, 1)
			device, outbox := f.newScanClient(), openOutbox(t, t.TempDir())
			var queryCount atomic.Int64
			f.SetBehavior(fakecluster.Behavior{AlterMessage: func(message proto.Message) {
				if state, isState := message.(*api.GetWriterStateResponse); isState {
					queryCount.Add(1)
					state.IsAcceptanceIncomplete = expectedCode == entry.CodeUnavailable
				}
			}})
			outbox.IsUnordered, outbox.MayRefuse = true, func([]byte) bool { return expectedCode == entry.CodeUnavailable }
			const waitingCount = 50
			testutil.RequireNoError(t, outbox.Enqueue(makeHoldEntries(waitingCount, "hold")...))
			enqueuePayloads(t, outbox, "passing")
			testutil.RequireCode(t, outbox.Upload(t.Context(), device, nil), expectedCode)
			f.requirePayloads("passing")
			requireQueuedCount(t, outbox, waitingCount)
			// A slow response is requested again.
			if count := queryCount.Load(); count >= waitingCount {
				t.Errorf("the upload made %d state queries, expected fewer than its %d waiting entries", count, waitingCount)
			}
		})
	}
}

func TestEntryThatIsEnqueuedDuringAnUploadIsRefusedByTheNext(t *testing.T) {
	f := newFixture(t, 1)
	device, outbox := f.newScanClient(), openOutbox(t, t.TempDir())
	enqueuePayloads(t, outbox, "first")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if outbox.Upload(ctx, device, func(client.OutboxResult) {
		testutil.RequireNoError(t, outbox.Enqueue(makeHoldEntries(1, "hold")...))
		cancel()
	}) == nil {
		t.Fatal("the canceled upload succeeded")
	}
	enqueuePayloads(t, outbox, "last")
	testutil.RequireNoError(t, outbox.Upload(t.Context(), device, nil))
	f.requireUploaded(outbox, "first", "last")
}

func TestUnorderedUploadPassesAConditionThatTheShardCannotCheck(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		outbox := openOutbox(t, t.TempDir())
		outbox.IsUnordered = true
		testutil.RequireNoError(t, outbox.Enqueue(client.OutboxEntry{ID: []byte("conditional"), Events: []entry.Event{newEvent("conditional")}, IfLastPosition: new(uint64)}))
		enqueuePayloads(t, outbox, "plain")
		// A replica answers so while the index of the key's old events is in an unreachable object store.
		f.interceptAppends(func(decoded *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
			if hasPayload(decoded, "conditional") {
				return fakecluster.NewRefusal(entry.Errorf(entry.CodeNotReady, "cannot look up the key's latest event"))
			}
			return handle(data)
		})
		testutil.RequireCode(t, outbox.Upload(t.Context(), f.client, nil), entry.CodeNotReady)
		testutil.RequireNoError(t, testutil.Must(outbox.GetResult([]byte("plain"))).Err)
		enqueuePayloads(t, outbox, "later")
		startTime := time.Now()
		testutil.RequireCode(t, outbox.Upload(t.Context(), f.client, nil), entry.CodeNotReady)
		requireEqual(t, "the later entry was delayed", time.Since(startTime) > time.Second, false)
		f.SetBehavior(fakecluster.Behavior{})
		time.Sleep(testutil.WaitTimeout + time.Second)
		testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
		f.requireUploaded(outbox, "plain", "later", "conditional")
	})
}

func TestInterruptedUploadWithUnorderedIDsIsSignedAgainOnAFullDisk(t *testing.T) {
	var payloads []string
	for index := range 1500 {
		payloads = append(payloads, fmt.Sprintf("%.16x", sha256.Sum256(fmt.Append(nil, index))))
	}
	resumePayloadsOnFullDisk(t, true, payloads)
}
