package proxy

import (
	"context"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestOnlyAStoredRequestIsUnknown(t *testing.T) {
	cluster, directory := fakecluster.Start(t, 1), t.TempDir()
	signer := cluster.Log.AddWriter("scanner", entry.PermissionAppend).Signers[0]
	appender := testutil.Must(OpenAppender(cluster.NewClient(signer), directory, time.Hour))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	checkOutcome := func(idempotencyKey string, expected client.Outcome) {
		t.Helper()
		content := Content{Events: []entry.Event{entry.NewEvent("scan", []byte("box"), nil)}}
		if result := appender.AppendEvents(ctx, cluster.Log.Name, idempotencyKey, content); result.Outcome != expected {
			t.Errorf("request %q is %s (%v), expected %s", idempotencyKey, result.Outcome, result.Err, expected)
		}
	}
	// The upload of the first request ends ctx, and gets no answer.
	cluster.SetBehavior(fakecluster.Behavior{InterceptAppend: func([]byte, func([]byte) *api.AppendResult) *api.AppendResult {
		cancel()
		<-t.Context().Done()
		return nil
	}})
	checkOutcome("stored", client.Unknown)
	checkOutcome("behind an upload", client.Refused)
	checkOutcome("stored", client.Unknown)
	appender.Close()

	cluster.SetBehavior(fakecluster.Behavior{IsDown: true})
	appender = testutil.Must(OpenAppender(cluster.NewClient(signer), directory, time.Hour))
	defer appender.Close()
	checkOutcome("without a registry", client.Refused)
	checkOutcome("stored", client.Unknown)
}

func TestRepeatOfARefusedRequestIsNotUnknownInAnOutage(t *testing.T) {
	cluster, directory := fakecluster.Start(t, 1), t.TempDir()
	signer := cluster.Log.Admin.Delegate(entry.Grant{Subject: "gate", Permissions: entry.PermissionAppend, TypePrefixes: []string{"gate_"}}).Signers[0]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, expected := range []entry.Code{entry.CodeTypeNotAllowed, entry.CodeUnavailable} {
		appender := testutil.Must(OpenAppender(cluster.NewClient(signer), directory, time.Hour))
		result := appender.AppendEvents(ctx, cluster.Log.Name, "key", Content{Events: []entry.Event{entry.NewEvent("scan", []byte("box"), nil)}})
		appender.Close()
		testutil.RequireCode(t, result.Err, expected)
		cluster.SetBehavior(fakecluster.Behavior{IsDown: true})
		cancel()
	}
}

func TestOnlyARequestThatIsBeingStoredWaitsForTheDisk(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		stored, other := newRequest("stored", Content{}), newRequest("other", Content{})
		u := &uploader{outbox: testutil.Must(client.OpenOutbox(t.TempDir(), "nl/rtm")), storingBatch: []*request{stored}, stored: make(chan struct{})}
		defer func() { testutil.RequireNoError(t, u.outbox.Close()) }()
		for _, pending := range []*request{stored, other} {
			go func() { pending.result <- u.getUnansweredResult(pending, context.Canceled) }()
		}
		if synctest.Wait(); len(stored.result) != 0 || len(other.result) != 1 {
			t.Errorf("during the sync, the requests have %d and %d results, expected 0 and 1", len(stored.result), len(other.result))
		}
		close(u.stored)
		<-stored.result
	})
}

func TestRepeatOfARefusedRequestIsNotQueuedWithAnUnresolvedCondition(t *testing.T) {
	cluster := fakecluster.StartWithoutShards(t, 1)
	cluster.CreateShard("nl")
	port, directory := cluster.CreateShard("nl/ams"), t.TempDir()
	logClient := cluster.NewClient(port.Admin.Delegate(entry.Grant{Subject: "gate", Permissions: entry.PermissionAppend, TypePrefixes: []string{"gate_"}}).Signers[0])
	content := Content{Events: []entry.Event{entry.NewEvent("scan", []byte("box"), nil)}, IfLastPosition: new(uint64)}
	outbox := testutil.Must(client.OpenOutbox(directory, port.Name))
	testutil.RequireNoError(t, outbox.Enqueue(newRequest("key", content).OutboxEntry))
	testutil.RequireNoError(t, outbox.Upload(t.Context(), logClient, func(result client.OutboxResult) { testutil.RequireCode(t, result.Err, entry.CodeTypeNotAllowed) }))
	testutil.RequireNoError(t, outbox.Close())

	appender := testutil.Must(OpenAppender(logClient, directory, time.Hour))
	defer appender.Close()
	// The cluster has no ConditionService. Only a queued request would get entry.CodeTypeNotAllowed.
	testutil.RequireCode(t, appender.AppendEvents(t.Context(), port.Name, "key", content).Err, entry.CodeUnavailable)
}

func TestFirstRepeatAfterARestoreAppendsALostRequestAgain(t *testing.T) {
	cluster := fakecluster.Start(t, 1)
	signer, backupPosition := cluster.Log.AddWriter("scanner", entry.PermissionAppend).Signers[0], cluster.Log.GetPosition()
	directory, content := t.TempDir(), Content{Events: []entry.Event{entry.NewEvent("scan", []byte("box"), nil)}}
	for range 2 {
		cluster.Log = cluster.Log.Fork(backupPosition)
		cluster.SetBehavior(fakecluster.Behavior{Log: cluster.Log})
		appender := testutil.Must(OpenAppender(cluster.NewClient(signer), directory, time.Hour))
		result := appender.AppendEvents(t.Context(), cluster.Log.Name, "key", content)
		appender.Close()
		if testutil.RequireNoError(t, result.Err); result.Receipt.Position != backupPosition+1 || cluster.Log.GetPosition() != backupPosition+1 {
			t.Errorf("the receipt has position %d and the log %d, expected %d", result.Receipt.Position, cluster.Log.GetPosition(), backupPosition+1)
		}
	}
}

func TestLostRequestThatIsRepeatedInAnOutageIsUploadedAfterIt(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		cluster := fakecluster.StartInVirtualTime(t, 1)
		signer, backupPosition := cluster.Log.AddWriter("scanner", entry.PermissionAppend).Signers[0], cluster.Log.GetPosition()
		appender := testutil.Must(OpenAppender(cluster.NewClient(signer), t.TempDir(), time.Hour))
		defer appender.Close()
		content := Content{Events: []entry.Event{entry.NewEvent("scan", []byte("box"), nil)}}
		testutil.RequireNoError(t, appender.AppendEvents(t.Context(), cluster.Log.Name, "key", content).Err)
		cluster.SetBehavior(fakecluster.Behavior{IsDown: true})
		testutil.RequireCode(t, appender.AppendEvents(t.Context(), cluster.Log.Name, "key", content).Err, entry.CodeOutcomeUnknown)
		restored := cluster.Log.Fork(backupPosition)
		cluster.SetBehavior(fakecluster.Behavior{Log: restored})
		if time.Sleep(time.Minute); restored.GetPosition() != backupPosition+1 {
			t.Errorf("the log has position %d, expected %d", restored.GetPosition(), backupPosition+1)
		}
	})
}

func TestStartWritesNothingToAnOutboxThatAFullDiskLeftUninitialized(t *testing.T) {
	cluster, directory := fakecluster.Start(t, 1), t.TempDir()
	testutil.RequireNoError(t, os.WriteFile(client.GetOutboxPath(directory, "nl/rtm"), nil, 0o600))
	testutil.RequireNoError(t, testutil.Must(bbolt.Open(client.GetOutboxPath(directory, "nl/ams"), 0o600, nil)).Close())
	testutil.RequireNoError(t, testutil.Must(client.OpenOutbox(directory, "nl/vli")).Close())
	appender := testutil.Must(OpenAppender(cluster.NewClient(cluster.Country.AdminSigner), directory, time.Hour))
	defer appender.Close()
	if len(appender.uploaders) != 1 || appender.uploaders["nl/vli"] == nil {
		t.Errorf("the start has opened the outboxes %v, expected only nl/vli", appender.uploaders)
	}
	testutil.RequireNoError(t, appender.AppendEvents(t.Context(), "nl/rtm", "key", Content{Events: []entry.Event{entry.NewEvent("scan", []byte("box"), nil)}}).Err)
}

func TestRequestForARegistryIsNotQueued(t *testing.T) {
	cluster := fakecluster.Start(t, 1)
	appender := testutil.Must(OpenAppender(cluster.NewClient(cluster.Log.AddWriter("scanner", entry.PermissionAppend).Signers[0]), t.TempDir(), time.Hour))
	defer appender.Close()
	content := Content{Events: []entry.Event{entry.NewEvent("scan", []byte("box"), nil)}}
	testutil.RequireCode(t, appender.AppendEvents(t.Context(), "nl/_registry", "key", content).Err, entry.CodeInvalidArgument)
}

func TestRepeatGetsItsReceiptOnceTheShardCanProveIt(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		cluster := fakecluster.StartInVirtualTime(t, 1)
		appender := testutil.Must(OpenAppender(cluster.NewClient(cluster.Country.AdminSigner), t.TempDir(), time.Hour))
		defer appender.Close()
		content := Content{Events: []entry.Event{entry.NewEvent("scan", []byte("box"), nil)}}
		sendRequest := func() error { return appender.AppendEvents(t.Context(), cluster.Log.Name, "key", content).Err }
		testutil.RequireNoError(t, sendRequest())
		cluster.SetBehavior(fakecluster.Behavior{UnprovablePosition: cluster.Log.GetPosition()})
		testutil.RequireCode(t, sendRequest(), entry.CodeOutcomeUnknown)
		cluster.SetBehavior(fakecluster.Behavior{})
		testutil.RequireNoError(t, sendRequest())
	})
}

func TestRepeatWithAnUnprovableReceiptDelaysNoOtherRequest(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		cluster := fakecluster.StartInVirtualTime(t, 1)
		options := cluster.GetClientOptions(cluster.Country.AdminSigner)
		options.Timeout = 10 * time.Second
		logClient := testutil.Must(client.New(options))
		defer logClient.Close()
		appender := testutil.Must(OpenAppender(logClient, t.TempDir(), time.Hour))
		defer appender.Close()
		content := Content{Events: []entry.Event{entry.NewEvent("scan", []byte("box"), nil)}}
		sendRequest := func(key string) error { return appender.AppendEvents(t.Context(), cluster.Log.Name, key, content).Err }
		testutil.RequireNoError(t, sendRequest("repeated"))
		cluster.SetBehavior(fakecluster.Behavior{UnprovablePosition: cluster.Log.GetPosition()})
		testutil.RequireCode(t, sendRequest("repeated"), entry.CodeOutcomeUnknown)
		repeatErrors := make(chan error)
		go func() { repeatErrors <- sendRequest("repeated") }()
		synctest.Wait()
		startTime := time.Now()
		testutil.RequireNoError(t, sendRequest("new"))
		if duration := time.Since(startTime); duration > time.Second {
			t.Errorf("the new request took %s, expected at most 1s", duration)
		}
		testutil.RequireCode(t, <-repeatErrors, entry.CodeOutcomeUnknown)
	})
}

func TestUnknownResultStatesThatARepeatIsNotQueued(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		cluster := fakecluster.StartInVirtualTime(t, 1)
		appender := testutil.Must(OpenAppender(cluster.NewClient(cluster.Country.AdminSigner), t.TempDir(), time.Hour))
		defer appender.Close()
		content := Content{Events: []entry.Event{entry.NewEvent("scan", []byte("box"), nil)}}
		testutil.RequireNoError(t, appender.AppendEvents(t.Context(), cluster.Log.Name, "saved", content).Err)
		for _, key := range []string{"saved", "new"} {
			cluster.SetBehavior(fakecluster.Behavior{IsDown: true})
			err := appender.AppendEvents(t.Context(), cluster.Log.Name, key, content).Err
			if testutil.RequireCode(t, err, entry.CodeOutcomeUnknown); strings.Contains(err.Error(), "not queued") != (key == "saved") {
				t.Errorf("the request with key %q has the result %v", key, err)
			}
			cluster.SetBehavior(fakecluster.Behavior{})
			time.Sleep(time.Minute)
			testutil.RequireNoError(t, appender.AppendEvents(t.Context(), cluster.Log.Name, key, content).Err)
		}
	})
}
