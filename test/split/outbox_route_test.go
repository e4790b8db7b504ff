package split

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func (f *fixture) openOutbox() *client.Outbox {
	outbox := testutil.Must(client.OpenOutbox(f.t.TempDir(), port))
	f.t.Cleanup(func() { testutil.RequireNoError(f.t, outbox.Close()) })
	outbox.RoutesToCountry = true
	return outbox
}

func (f *fixture) enqueueKeys(outbox *client.Outbox, keys ...string) {
	for _, key := range keys {
		testutil.RequireNoError(f.t, outbox.Enqueue(client.OutboxEntry{ID: []byte(key), Events: []entry.Event{newEvent(key)}}))
	}
}

// uploadWithoutReceipts saves the queued entries, which stay queued and signed because their receipt files cannot be written.
func (f *fixture) uploadWithoutReceipts(outbox *client.Outbox, holder *client.Client) {
	outbox.ReceiptDirectory = filepath.Join(f.t.TempDir(), "absent")
	testutil.RequireCode(f.t, outbox.Upload(harness.NewContext(f.t), holder, nil), entry.CodeInternal)
	outbox.ReceiptDirectory = ""
}

func (f *fixture) restoreSingleNode(backup string) {
	node := f.Nodes[0]
	node.Kill()
	testutil.RequireNoError(f.t, node.Wipe())
	harness.Run(f.t, "", "restore", "nl/*", backup, "--config", node.Command[slices.Index(node.Command, "--config")+1]).RequireExitCode(f.t, 0)
	f.MustStart(node)
	f.MustRun("", "recover", "nl/*", "--head", filepath.Join(backup, "heads"))
}

func TestOutboxFollowsAPortThatARestoreLosesAndThatOpensAgain(t *testing.T) {
	f, backup := startFixture(t, singleNode), t.TempDir()
	f.MustRun("", "backup", "nl/*", backup)
	f.MustRun("", "shard", "create", "NLAMS")
	f.waitUntilOpen()
	outboxes := map[entry.ShardName]*client.Outbox{country: f.openOutbox(), port: f.openOutbox()}
	for _, outbox := range outboxes {
		f.enqueueKeys(outbox, "saved")
		testutil.RequireNoError(t, outbox.Upload(harness.NewContext(t), f.Client, nil))
		f.enqueueKeys(outbox, "signed")
		f.uploadWithoutReceipts(outbox, f.Client)
		f.enqueueKeys(outbox, "unsigned")
	}
	f.restoreSingleNode(backup)
	for _, shard := range []entry.ShardName{country, port} {
		if shard == port {
			f.MustRun("", "shard", "create", "NLAMS")
		}
		ctx, outbox := harness.NewContext(t), outboxes[shard]
		testutil.Must(f.Client.GetConfirmedRegistry(ctx, "nl"))
		testutil.RequireNoError(t, outbox.CheckReceipts(ctx, f.Client))
		testutil.RequireCode(t, testutil.Must(outbox.GetResult([]byte("saved"))).Err, entry.CodeChainMismatch)
		f.enqueueKeys(outbox, "saved")
		testutil.RequireNoError(t, outbox.Upload(ctx, f.Client, nil))
		var keys []string
		for _, record := range f.ReadLog(shard) {
			for _, event := range record.Events {
				keys = append(keys, event.Key)
			}
		}
		if expected := []string{"saved", "signed", "unsigned"}; !slices.Equal(keys, expected) {
			t.Errorf("%s has the keys %q, expected %q", shard, keys, expected)
		}
	}
}

func TestOutboxKeepsAnUnansweredSignatureWhileItsPortIsLost(t *testing.T) {
	f, earlierBackup, laterBackup := startFixture(t, singleNode), t.TempDir(), t.TempDir()
	f.MustRun("", "backup", "nl/*", earlierBackup)
	f.MustRun("", "shard", "create", "NLAMS")
	f.waitUntilOpen()
	outbox := f.openOutbox()
	f.enqueueKeys(outbox, "signed")
	f.uploadWithoutReceipts(outbox, f.Client)
	f.MustRun("", "backup", "nl/*", laterBackup)
	for _, backup := range []string{earlierBackup, laterBackup} {
		f.restoreSingleNode(backup)
		ctx := harness.NewContext(t)
		testutil.Must(f.Client.GetConfirmedRegistry(ctx, "nl"))
		testutil.RequireNoError(t, outbox.CheckReceipts(ctx, f.Client))
		f.enqueueKeys(outbox, "signed")
		testutil.RequireNoError(t, outbox.Upload(ctx, f.Client, nil))
	}
	eventCount := 0
	for _, record := range slices.Concat(f.ReadLog(country), f.ReadLog(port)) {
		eventCount += len(record.Events)
	}
	if eventCount != 1 {
		t.Errorf("the shards have %d events, expected 1", eventCount)
	}
}

func TestKeyWithoutReadPermissionFindsAnEntryUnderEachSignatureOfALiveKey(t *testing.T) {
	f, emptyBackup, firstBackup := startFixture(t, singleNode), t.TempDir(), t.TempDir()
	former, present := f.addKey(f.Client, "former", 0), f.addKey(f.Client, "present", 0)
	restoreBackup := func(backup string) {
		f.restoreSingleNode(backup)
		testutil.Must(f.Client.GetConfirmedRegistry(harness.NewContext(t), "nl"))
	}
	// The signature of a second entry continues its session, so a history without the first needs another one.
	// The last call leaves firstBackup with every entry but its own second one, whose sequence number is open there.
	uploadUnanswered := func(outbox *client.Outbox, key string) {
		f.enqueueKeys(outbox, "before "+key)
		err := outbox.Upload(harness.NewContext(t), former, func(client.OutboxResult) {
			f.MustRun("", "backup", "nl/*", firstBackup)
			f.enqueueKeys(outbox, key)
			outbox.ReceiptDirectory = filepath.Join(t.TempDir(), "absent")
		})
		outbox.ReceiptDirectory = ""
		testutil.RequireCode(t, err, entry.CodeInternal)
	}
	f.MustRun("", "backup", "nl/*", emptyBackup)
	kept, lost := f.openOutbox(), f.openOutbox()
	uploadUnanswered(kept, "kept")
	uploadUnanswered(lost, "lost")
	restoreBackup(emptyBackup)
	f.uploadWithoutReceipts(kept, former)
	f.uploadWithoutReceipts(lost, former)
	restoreBackup(firstBackup)
	for _, outbox := range []*client.Outbox{kept, lost} {
		testutil.RequireNoError(t, outbox.Upload(harness.NewContext(t), present, nil))
	}
	var keys []string
	for _, record := range f.ReadLog(country) {
		for _, event := range record.Events {
			keys = append(keys, event.Key)
		}
	}
	if expected := []string{"before kept", "kept", "before lost", "lost"}; !slices.Equal(keys, expected) {
		t.Errorf("the log has the keys %q, expected %q", keys, expected)
	}
}

func TestOutboxWithoutAnEpochFollowsAPortThatARestoreLoses(t *testing.T) {
	f, backup, directory := startFixture(t, singleNode), t.TempDir(), t.TempDir()
	f.MustRun("", "backup", "nl/*", backup)
	f.MustRun("", "shard", "create", "NLAMS")
	f.waitUntilOpen()
	outbox := testutil.Must(client.OpenOutbox(directory, port))
	f.enqueueKeys(outbox, "saved")
	testutil.RequireNoError(t, errors.Join(outbox.Upload(harness.NewContext(t), f.Client, nil), outbox.Close()))
	// Release 9733fbdfae7e did not store this key.
	database := testutil.Must(bbolt.Open(client.GetOutboxPath(directory, port), 0o600, nil))
	testutil.RequireNoError(t, errors.Join(database.Update(func(tx *bbolt.Tx) error {
		return tx.Bucket([]byte("shard/1")).Delete([]byte("shard epoch"))
	}), database.Close()))
	f.restoreSingleNode(backup)
	f.MustRun("", "shard", "create", "NLAMS")
	testutil.Must(f.Client.GetConfirmedRegistry(harness.NewContext(t), "nl"))
	outbox = testutil.Must(client.OpenOutbox(directory, port))
	defer func() { testutil.RequireNoError(t, outbox.Close()) }()
	testutil.ExpectFailure(t, "belongs to the shard with ID", outbox.CheckReceipts(harness.NewContext(t), f.Client))
}

func TestOtherKeyUploadsAnEntryThatWasSignedForTheCountryShard(t *testing.T) {
	f := startFixture(t, singleNode)
	first, second, outbox := f.addKey(f.Client, "first", 0), f.addKey(f.Client, "second", 0), f.openOutbox()
	f.enqueueKeys(outbox, "saved")
	// The upload signs the second entry in the session of the first, and cannot send it.
	ctx, cancel := context.WithCancel(harness.NewContext(t))
	defer cancel()
	err := outbox.Upload(ctx, first, func(client.OutboxResult) {
		f.enqueueKeys(outbox, "signed")
		cancel()
	})
	if err == nil {
		t.Fatal("the canceled upload succeeded")
	}
	f.MustRun("", "shard", "create", "NLAMS")
	f.waitUntilOpen()
	// Only the end of the first key's grant rules out that the country's shard still saves the signed copy.
	if err := outbox.Upload(harness.NewContext(t), second, nil); entry.GetCode(err) != entry.CodeWrongKey || !strings.Contains(err.Error(), "revoke the grant") {
		t.Fatalf("the upload returned %v, expected wrong_key with the advice to revoke the grant", err)
	} else if !strings.Contains(err.Error(), "before that port opened") {
		t.Errorf("the upload returned %v, expected the opening of the port as the cause", err)
	}
	f.MustRun("", "revoke", "nl/*", "--public-key", formatKey(first))
	testutil.RequireNoError(t, outbox.Upload(harness.NewContext(t), second, nil))
	if shard := testutil.Must(outbox.GetResult([]byte("signed"))).Receipt.Shard; shard != port {
		t.Errorf("the entry is saved in %q, expected %s", shard, port)
	}
}

func TestPortRotatesAnUnusedKeyWithoutItsCountryShard(t *testing.T) {
	f, countryNode, spareNode := startSeparatedFixture(t)
	scanner := f.addKey(f.addKey(f.Client, "broker", 1), "scanner", 0)
	f.MustRun("", "shard", "create", "NLAMS", "--nodes", spareNode.Name)
	f.requireSavedIn(port, f.openWriter(f.Client))
	countryNode.Kill()
	_, err := f.Client.PlanRotation(harness.NewContext(t), port, scanner.GetSigner().GetPublicKey(), entry.GenerateSigner().GetPublicKey())
	testutil.ExpectFailure(t, "reaches no majority of shard nl, which knows the grants", err)
}

func TestPortRotatesTheGrantsThatDoNotDependOnItsCountryShard(t *testing.T) {
	f, countryNode, spareNode := startSeparatedFixture(t)
	ctx, broker := harness.NewContext(t), testutil.Must(f.Client.WithKey(entry.GenerateSigner()))
	defer broker.Close()
	brokerGrant := entry.Grant{PublicKey: broker.GetSigner().GetPublicKey(), Subject: "broker", Permissions: entry.PermissionAppend | entry.PermissionRead | entry.PermissionGrant, Depth: 1}
	testutil.RequireNoError(t, f.Client.Grant(ctx, country, brokerGrant)[0].Err)
	unused, direct := f.addKey(broker, "unused", 0).GetSigner().GetPublicKey(), f.addKey(f.Client, "direct", 0).GetSigner().GetPublicKey()
	testutil.RequireNoError(t, broker.Grant(ctx, country, entry.Grant{PublicKey: direct, Subject: "forged", Permissions: entry.PermissionAppend})[0].Err)
	f.MustRun("", "shard", "create", "NLAMS", "--nodes", spareNode.Name)
	f.requireSavedIn(port, f.openWriter(f.Client))
	countryNode.Kill()
	requireSubject := func(key entry.PublicKey, subject string) {
		t.Helper()
		if held := testutil.Must(f.Client.ListGrants(ctx, port, key)); len(held) != 1 || held[0].Subject != subject {
			t.Fatalf("key %s holds %+v, expected only the grant of %q", key, held, subject)
		}
	}

	successor := entry.GenerateSigner().GetPublicKey()
	testutil.RequireNoError(t, testutil.Must(broker.Rotate(ctx, port, unused, successor))[0].Err)
	requireSubject(successor, "unused")

	successor = entry.GenerateSigner().GetPublicKey()
	_, err := f.Client.Rotate(ctx, port, direct, successor)
	testutil.RequireCode(t, err, entry.CodeUnsafeChange)
	requireSubject(successor, "direct")
	requireSubject(direct, "forged")
}
