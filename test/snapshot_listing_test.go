package test

import (
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/view"
)

func TestListingReachesTheUsableSnapshotBehindThoseOfOneAttester(t *testing.T) {
	c := startViewCluster(t)
	c.appendEvent("box", "loaded", `{}`)
	usable, ctx := c.createSnapshot(), harness.NewContext(t)
	for _, process := range c.Views {
		process.Kill()
	}
	writer := c.Client.NewWriter("nl/rtm", client.WriterOptions{})
	defer writer.Close()
	// No replica stores these manifests, as after their deletion.
	for index := range byte(10) {
		checkpoint := testutil.Must(c.Client.CreateCheckpoint(ctx, "nl/rtm")).Position
		attest := &entry.Attest{Checkpoint: checkpoint, ViewName: custody.Name, ViewVersion: custody.Version, ManifestHash: entry.Hash{1, index}}
		results := make(chan error, 1)
		testutil.RequireNoError(t, writer.AppendEntryAsync(ctx, entry.Entry{Kind: entry.KindAttest, Attest: attest}, func(result client.Result) { results <- result.Err }))
		testutil.RequireNoError(t, <-results)
	}
	listed := testutil.Must(view.ListSnapshots(ctx, c.Client, "nl/rtm", view.SnapshotFilter{}))
	if !slices.ContainsFunc(listed, func(s view.Snapshot) bool { return s.ManifestHash == usable.ManifestHash }) {
		t.Errorf("the listing is %+v, expected the snapshot at position %d", listed, usable.Checkpoint)
	}
}
