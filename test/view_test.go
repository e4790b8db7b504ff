package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/view"
)

type shipmentLine struct {
	Position uint64 `json:"position"`
	Found    bool   `json:"found"`
	State    struct {
		Holder      string          `json:"holder"`
		CustomsHold bool            `json:"customs_hold"`
		EventCount  int             `json:"event_count"`
		LastPayload json.RawMessage `json:"last_payload"`
	} `json:"state"`
}

type viewDigestLine struct {
	StateDigest  string `json:"state_digest"`
	RowCount     int    `json:"row_count"`
	RestoredFrom uint64 `json:"restored_from"`
}

// viewCluster is the shard nl/rtm with two attesting views.
type viewCluster struct {
	*harness.Cluster
	t *testing.T
}

func startViewCluster(t *testing.T) viewCluster {
	t.Parallel()
	return viewCluster{harness.StartCluster(t, devcluster.Options{ViewCount: 2}), t}
}

func (c viewCluster) appendEvent(key, eventType, payload string) string {
	c.t.Helper()
	line := fmt.Sprintf(`{"key":%q,"type":%q,"payload":%s}`, key, eventType, payload)
	return fmt.Sprint(harness.DecodeLine[harness.ResultLine](c.t, c.MustRun(line, "append", "nl/rtm")).Position)
}

func (c viewCluster) getShipment(arguments ...string) shipmentLine {
	c.t.Helper()
	return harness.DecodeLine[shipmentLine](c.t, c.MustRun("", append([]string{"get", "NLRTM"}, arguments...)...))
}

func (c viewCluster) getDigest(process *devcluster.Process) viewDigestLine {
	c.t.Helper()
	return harness.DecodeLine[viewDigestLine](c.t, c.MustRun("", "digest", "nl/rtm", "--view", process.Address))
}

// createSnapshot writes a checkpoint and waits for two attestations of it.
func (c viewCluster) createSnapshot() view.Snapshot {
	c.t.Helper()
	ctx := harness.NewContext(c.t)
	receipt, err := c.Client.CreateCheckpoint(ctx, "nl/rtm")
	if err != nil {
		c.t.Fatal(err)
	}
	created, err := view.WaitForSnapshot(ctx, c.Client, "nl/rtm", view.SnapshotFilter{MinCheckpoint: receipt.Position}, 2)
	if err != nil {
		c.t.Fatal(err)
	}
	return created
}

func TestViewServesAcknowledgedWritesAndRefusesOtherReads(t *testing.T) {
	c := startViewCluster(t)
	c.appendEvent("box", "loaded", `{"holder":"carrier"}`)
	position := c.appendEvent("box", "customs_hold", `[1,"<&>"]`)
	for _, process := range c.Views {
		state := c.getShipment("box", "--min-position", position, "--view", process.Address).State
		if state.Holder != "carrier" || !state.CustomsHold || state.EventCount != 2 || string(state.LastPayload) != `[1,"<&>"]` {
			t.Errorf("%s has state %+v", process.Name, state)
		}
	}
	if holdings := harness.DecodeLine[struct{ Keys []string }](t, c.MustRun("", "holdings", "nl/rtm", "carrier")); !slices.Equal(holdings.Keys, []string{"box"}) {
		t.Errorf("holdings = %v, expected box", holdings.Keys)
	}
	if line := c.getShipment("absent"); line.Found || line.Position == 0 {
		t.Errorf("absent key = %+v", line)
	}
	c.RequireFailureAtTimeout(2*time.Second, harness.NewRefusal(entry.CodePositionNotReached), "", "get", "nl/rtm", "box", "--min-position", "1000000")

	keyFile := filepath.Join(t.TempDir(), "outsider.key")
	if err := client.SaveKey(keyFile, entry.GenerateSigner()); err != nil {
		t.Fatal(err)
	}
	requireError(t, c.Run("", "get", "nl/rtm", "box", "--key-file", keyFile), entry.CodePermissionDenied)

	if err := c.Views[0].Pause(); err != nil {
		t.Fatal(err)
	}
	c.Nodes[0].Kill()
	c.appendEvent("box", "customs_release", `{}`)
	if state := c.getShipment("box").State; state.CustomsHold || state.EventCount != 3 {
		t.Errorf("with a paused view and a killed node, state = %+v", state)
	}
	c.Views[0].Kill()
	c.Nodes[1].Kill()
	if line := c.getShipment("box", "--min-position", position); !line.Found {
		t.Errorf("without a majority, shipment = %+v", line)
	}
}

func TestRestartedViewRestoresAttestedSnapshot(t *testing.T) {
	c := startViewCluster(t)
	c.MustRun(harness.FormatEvents("key", 300), "append", "nl/rtm")
	c.RequireFailureAtTimeout(2*time.Second, harness.NewRefusal(entry.CodeNotReady), "", "snapshots", "nl/rtm", "--wait")
	created := c.createSnapshot()
	if listed := harness.DecodeLine[view.Snapshot](t, c.MustRun("", "snapshots", "nl/rtm", "--wait")); listed.ManifestHash != created.ManifestHash || listed.RowCount != 300 {
		t.Errorf("snapshots --wait printed %+v, expected %+v", listed, created)
	}
	if hash, err := view.RecomputeManifestHash(harness.NewContext(t), c.Client, custody.NewDefinition(), "nl/rtm", created.Checkpoint); err != nil || hash != created.ManifestHash {
		t.Errorf("RecomputeManifestHash = %s, %v; expected %s", hash, err, created.ManifestHash)
	}
	c.killAndDeleteSavedState(c.Views[0])
	c.Nodes[0].Kill()
	c.appendEvent("key-7", "scanned", `{}`)
	c.MustStart(c.Views[0])
	expected := c.getDigest(c.Views[1])
	if expected.RestoredFrom = created.Checkpoint; c.getDigest(c.Views[0]) != expected || expected.RowCount != 300 {
		t.Errorf("restored view has digest %+v, expected %+v", c.getDigest(c.Views[0]), expected)
	}
	// The restored attester agrees with the live one on the next snapshot.
	c.createSnapshot()
}

func containsMarker(t *testing.T, directory string) (found bool) {
	err := filepath.WalkDir(directory, func(path string, file fs.DirEntry, err error) error {
		if err == nil && !file.IsDir() {
			// A file that vanishes during the walk holds nothing.
			data, _ := os.ReadFile(path)
			found = found || bytes.Contains(data, []byte("marker-"))
		} else if path != directory && os.IsNotExist(err) {
			return nil
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return found
}

func TestErasureReachesRunningAndReturningViewsAndTheirCaches(t *testing.T) {
	c := startViewCluster(t)
	c.appendEvent("box", "loaded", `{"holder":"carrier"}`)
	position := c.appendEvent("box", "received", `{"holder":"marker-event"}`)
	c.appendEvent("marker-key", "loaded", `{}`)
	checkpoint := c.createSnapshot().Checkpoint
	for _, process := range c.Views {
		c.killAndDeleteSavedState(process)
		if c.MustStart(process); !containsMarker(t, process.DataDirectory) {
			t.Fatalf("the cache of %s does not hold the markers before the erasure", process.Name)
		}
	}
	c.Views[0].Kill()
	c.MustRun("", "erase", "nl/rtm", "--position", position, "--no-links")
	c.MustRun("", "erase", "nl/rtm", "--key", "marker-key")
	c.MustRun("", "compact", "nl/rtm")
	c.MustStart(c.Views[0])
	for _, process := range c.Views {
		if state := c.getShipment("box", "--view", process.Address).State; state.Holder != "carrier" || state.EventCount != 1 {
			t.Errorf("%s has state %+v, expected only the first event", process.Name, state)
		}
		if digest := c.getDigest(process); digest != c.getDigest(c.Views[1]) || digest.RowCount != 1 || digest.RestoredFrom != checkpoint {
			t.Errorf("%s has digest %+v, expected one row from checkpoint %d", process.Name, digest, checkpoint)
		}
		if containsMarker(t, process.DataDirectory) {
			t.Errorf("the cache of the running %s holds a marker", process.Name)
		}
	}
	for _, process := range c.Views {
		if process.Stop(); containsMarker(t, process.DataDirectory) || strings.Contains(process.ReadLogTail(), "marker-") {
			t.Errorf("the cache or the log of %s holds a marker", process.Name)
		}
	}
	// With an empty cache the view gets the stubbed chunk from a replica.
	c.MustStart(c.Views[1])
	if err := os.RemoveAll(c.Views[0].DataDirectory); err != nil {
		t.Fatal(err)
	}
	if c.MustStart(c.Views[0]); c.getDigest(c.Views[0]) != c.getDigest(c.Views[1]) {
		t.Errorf("digests differ after a restore from the compacted snapshot")
	}
}

func TestViewPassesOverSnapshotsOfRevokedAttesterAndStopsWhenRevokedItself(t *testing.T) {
	c := startViewCluster(t)
	c.appendEvent("box", "loaded", `{}`)
	c.createSnapshot()
	revoked := c.Views[1]
	signer, err := client.LoadKey(revoked.Command[len(revoked.Command)-1])
	if err != nil {
		t.Fatal(err)
	}
	c.MustRun("", "revoke", "nl/rtm", "--public-key", signer.GetPublicKey().String())
	harness.WaitUntil(t, "the revoked view stops", func() bool { return strings.Contains(revoked.ReadLogTail(), "view is stopped") })
	c.killAndDeleteSavedState(c.Views[0])
	c.MustStart(c.Views[0])
	if digest := c.getDigest(c.Views[0]); digest.RestoredFrom != 0 || digest.RowCount != 1 || !strings.Contains(c.Views[0].ReadLogTail(), "revoked or expired") {
		t.Errorf("digest = %+v, expected a replay after a refusal that names the revocation", digest)
	}
	if listed := harness.DecodeLine[view.Snapshot](t, c.MustRun("", "snapshots", "nl/rtm")); len(listed.Attesters) != 1 {
		t.Errorf("snapshots lists the attesters %v, expected one", listed.Attesters)
	}
}
