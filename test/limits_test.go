package test

import (
	"flag"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/authority"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

var usesMaxGrants = flag.Bool("max-grants", false, "fill shards with grants up to their limits")

// appendEntries appends count entries that must all be saved, and returns the last position.
func appendEntries(t *testing.T, logClient *client.Client, count int, newEntry func(index int) entry.Entry) uint64 {
	t.Helper()
	writer := logClient.NewWriter("nl/rtm", client.WriterOptions{Timeout: harness.Timeout})
	defer writer.Close()
	var position atomic.Uint64
	for index := 0; index < count && !t.Failed(); index++ {
		testutil.RequireNoError(t, writer.AppendEntryAsync(t.Context(), newEntry(index), func(result client.Result) {
			if position.Store(result.Receipt.Position); result.Err != nil && !t.Failed() {
				t.Errorf("entry %d of %d: %v", index, count, result.Err)
			}
		}))
	}
	if err := writer.Flush(t.Context()); err != nil || t.Failed() {
		t.Fatalf("flush: %v", err)
	}
	return position.Load()
}

func newLargestGrant(key entry.PublicKey, depth uint8) entry.Entry {
	grant := entry.Grant{PublicKey: key, Subject: strings.Repeat("s", entry.MaxTextBytes), Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: depth}
	for index := range entry.MaxTypePrefixes {
		grant.TypePrefixes = append(grant.TypePrefixes, fmt.Sprintf("%0*d", entry.MaxTypeBytes, index))
	}
	return entry.Entry{Kind: entry.KindGrant, NewGrant: &grant}
}

// appendDeepestAuthority returns a client at the end of the longest delegation chain, whose grant has had the most rotations.
func appendDeepestAuthority(t *testing.T, admin *client.Client) *client.Client {
	holder, position := admin, uint64(0)
	grants := testutil.Must(admin.ListGrants(t.Context(), "nl/rtm", admin.GetSigner().GetPublicKey()))
	for depth := int(grants[0].Depth) - 1; depth >= 0; depth-- {
		signer := entry.GenerateSigner()
		position = appendEntries(t, holder, 1, func(int) entry.Entry { return newLargestGrant(signer.GetPublicKey(), uint8(depth)) })
		holder = testutil.Must(admin.WithKey(signer))
	}
	var signer *entry.Signer
	appendEntries(t, admin, authority.MaxRotations, func(int) entry.Entry {
		signer = entry.GenerateSigner()
		return entry.Entry{Kind: entry.KindRotate, Rotate: &entry.Rotate{Grant: position, PublicKey: signer.GetPublicKey()}}
	})
	return testutil.Must(admin.WithKey(signer))
}

func TestEntriesAtEveryLimitReachEveryInterface(t *testing.T) {
	t.Parallel()
	c := viewCluster{harness.StartCluster(t, devcluster.Options{ViewCount: 2, ConfigureNode: func(config *node.Config) { config.MaxReplayedRecords = 100 }}), t}
	deepest, longestType, longestKey := appendDeepestAuthority(t, c.Client), strings.Repeat("0", entry.MaxTypeBytes), strings.Repeat("k", entry.MaxKeyBytes)
	const maxOverheadBytes = 256
	largestPosition := appendEntries(t, deepest, 20, func(int) entry.Entry {
		payload := harness.GenerateRandomText(entry.MaxEntryBytes - entry.MaxKeyBytes - entry.MaxTypeBytes - maxOverheadBytes)
		return entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{{Type: longestType, Key: []byte(longestKey), Payload: []byte(payload)}}}
	})
	var events []entry.Event
	var keys [][]byte
	for index := range max(entry.MaxEvents, entry.MaxTargets) {
		keys = append(keys, fmt.Append(nil, "erased-", index))
		events = append(events, entry.Event{Type: longestType, Key: keys[index]})
	}
	erasedPosition := appendEntries(t, deepest, 1, func(int) entry.Entry { return entry.Entry{Kind: entry.KindEvents, Events: events} })
	tombstones := c.NewKeyTombstones("nl/rtm", keys...)
	appendEntries(t, c.Client, len(tombstones), func(index int) entry.Entry { return tombstones[index] })
	const largeGrantCount = 2100
	holderKey := entry.GenerateSigner().GetPublicKey()
	appendEntries(t, c.Client, largeGrantCount, func(int) entry.Entry { return newLargestGrant(holderKey, 0) })
	if held, err := c.Client.ListGrants(harness.NewContext(t), "nl/rtm", holderKey); len(held) != largeGrantCount {
		t.Errorf("ListGrants returned %d grants and %v, expected %d", len(held), err, largeGrantCount)
	}
	if *usesMaxGrants {
		grantCount := len(testutil.Must(c.Client.GetVerifier(t.Context(), "nl/rtm")).ListGrants())
		appendEntries(t, c.Client, authority.MaxGrants-grantCount, func(int) entry.Entry {
			return entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: entry.GenerateSigner().GetPublicKey(), Subject: "scanner", Permissions: entry.PermissionAppend}}
		})
	}
	snapshot := c.createSnapshot()
	checkpoint, err := c.Client.GetCheckpoint(harness.NewContext(t), "nl/rtm", snapshot.Checkpoint)
	testutil.RequireNoError(t, err)
	if t.Logf("the state has %d bytes", len(checkpoint.State)); len(checkpoint.State) <= transport.MaxMessageBytes {
		t.Fatal("the state fits in one message")
	}

	c.Nodes[0].Kill()
	testutil.RequireNoError(t, c.Nodes[0].Wipe())
	c.killAndDeleteSavedState(c.Views[0])
	c.MustStart(c.Nodes[0], c.Views[0])
	testutil.RequireNoError(t, c.WaitUntilHealthy(harness.NewContext(t)))
	if digest := c.getDigest(c.Views[0]); digest.RestoredFrom != snapshot.Checkpoint || digest.RowCount != 1 {
		t.Errorf("the restarted view has digest %+v, expected one row from checkpoint %d", digest, snapshot.Checkpoint)
	}
	directory := t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	for _, command := range [][]string{
		{"prove", "nl/rtm", fmt.Sprint(largestPosition), "--output", getPath("largest")}, {"verify", getPath("largest")},
		{"prove", "nl/rtm", fmt.Sprint(erasedPosition), "--output", getPath("erased")}, {"verify", getPath("erased")},
		{"prove", "nl/rtm", "--key", longestKey, "--output", getPath("history")}, {"verify", getPath("history")},
		{"get", "nl/rtm", longestKey}, {"history", "nl/rtm", longestKey}, {"grants", "nl/rtm"},
		{"read", "nl/rtm", "--from", fmt.Sprint(snapshot.Checkpoint + 1)},
		{"audit", "nl/rtm"}, {"export", "nl/rtm", getPath("export")},
		{"backup", "nl/rtm", getPath("backup")}, {"compact", "nl/rtm"},
	} {
		c.MustRun("", command...)
	}
}
