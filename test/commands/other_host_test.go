package commands

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestEventsUnderAnotherHostsDigitalLink(t *testing.T) {
	t.Parallel()
	const link, storedKey = "https://id.gs1.org/00/195212340000000010", "https://id.ridgeway.example/00/195212340000000010"
	cluster := harness.StartCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, ReplicaCount: 1, ViewCount: 1})
	appendEvent := func(eventType string) uint64 {
		return cluster.AppendVerbatim("nl/rtm", entry.NewEvent(eventType, []byte(storedKey), []byte(`{}`)))
	}
	getShipment := func() custodyAnswer {
		return harness.DecodeLine[custodyAnswer](t, cluster.MustRun("", "get", "nl/rtm", link))
	}

	appendEvent("inspected")
	if !strings.Contains(cluster.MustRun("", "history", "nl/rtm", link).Stdout, "inspected") {
		t.Error("history omits the event")
	}
	cluster.MustRun("", "erase", "nl/rtm", "--key", link)
	if getShipment().Found {
		t.Error("get finds the shipment after the erasure of its key")
	}

	requireHold := func(key string, expected bool) {
		t.Helper()
		if answer := harness.DecodeLine[custodyAnswer](t, cluster.MustRun("", "get", "nl/rtm", key)); answer.State.CustomsHold != expected {
			t.Errorf("get of %s = %+v, expected customs_hold %t", key, answer, expected)
		}
	}
	eraseEntry := func(position uint64) { cluster.MustRun("", "erase", "nl/rtm", "--position", fmt.Sprint(position)) }
	eraseEntry(appendEvent("customs_hold"))
	requireHold(link, true)
	cluster.AppendVerbatim("nl/rtm", entry.NewEvent("customs_release", []byte(link), nil))
	requireHold(link, false)
	eraseEntry(appendEvent("customs_hold"))
	requireHold(link, true)
	eraseEntry(appendEvent("customs_release"))
	requireHold(link, false)

	const otherPath = "/01/09521234000013/21/A"
	position := cluster.AppendVerbatim("nl/rtm", entry.NewEvent("inspected", []byte(storedKey), nil), entry.NewEvent("customs_hold", []byte("https://brand.example"+otherPath), nil))
	for _, index := range []string{"0", "1"} {
		cluster.MustRun("", "erase", "nl/rtm", "--position", fmt.Sprint(position), "--index", index)
	}
	requireHold(link, false)
	requireHold("https://id.gs1.org"+otherPath, true)

	// The previous release's tombstones have no reference, so the postings decide.
	const unreferencedKey, unreferencedLink = "https://brand.example/01/09521234000013/21/B", "https://id.gs1.org/01/09521234000013/21/B"
	unreferenced := entry.Target{
		KeyHash:  entry.HashKey(testutil.Must(cluster.Client.GetShardID(t.Context(), "nl/rtm")), []byte(unreferencedKey)),
		Position: cluster.AppendVerbatim("nl/rtm", entry.NewEvent("customs_hold", []byte(unreferencedKey), nil)),
	}
	testutil.RequireNoError(t, cluster.Client.AppendEntries(t.Context(), "nl/rtm", entry.NewTombstones([]entry.Target{unreferenced})...)[0].Err)
	requireHold(unreferencedLink, true)

	eraseEntry(appendEvent("customs_hold"))
	cluster.MustRun("", "compact", "nl/rtm")
	cluster.Nodes[0].Stop()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(cluster.Nodes[0].DataDirectory, "storage", "index")))
	cluster.MustStart(cluster.Nodes[0])
	requireHold(link, true)
	requireHold("https://id.gs1.org"+otherPath, true)

	// A second erasure that names the stored key adds the missing reference.
	cluster.MustRun(fmt.Sprintf(`{"position":%d,"index":0,"key":%q}`, unreferenced.Position, unreferencedKey), "erase", "nl/rtm", "--from-file", "-")
	requireHold(unreferencedLink, true)
	cluster.AppendVerbatim("nl/rtm", entry.NewEvent("customs_release", []byte(link), nil))
	requireHold(link, false)
}

func TestConditionSeesAHoldThatIsStoredUnderAnotherSpelling(t *testing.T) {
	t.Parallel()
	const storedKey = "urn:epc:id:sscc:9521234.1000000001"
	cluster := harness.StartCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, ReplicaCount: 1})
	cluster.AppendVerbatim("nl/rtm", entry.NewEvent("customs_hold", []byte(storedKey), []byte(`{}`)))
	if cluster.Run(`{"key":"`+storedKey+`","type":"customs_release","if_last_position":0}`, "append", "nl/rtm").ExitCode == 0 {
		t.Error("the release was saved")
	}
}

func TestErasureOfAnotherHostsDigitalLinkWithoutViews(t *testing.T) {
	t.Parallel()
	const link, storedKey = "https://id.gs1.org/00/195212340000000010", "https://id.ridgeway.example/00/195212340000000010"
	cluster := harness.StartCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, ReplicaCount: 1})
	for _, key := range []string{link, storedKey} {
		cluster.AppendVerbatim("nl/rtm", entry.NewEvent("inspected", []byte(key), []byte(`{"driver":1}`)))
	}
	if notices := cluster.MustRun("", "erase", "nl/rtm", "--key", link).Stderr; !strings.Contains(notices, "another host's Digital Link are left out") {
		t.Errorf("erase printed %q, expected a warning about other hosts' links", notices)
	}
	if strings.Contains(cluster.MustRun("", "history", "nl/rtm", storedKey).Stdout, "driver") {
		t.Error("the event remains")
	}
}

func TestConditionOfPortCoversOtherSpellingsInBothShards(t *testing.T) {
	t.Parallel()
	const link = "https://id.gs1.org/00/195212340000000010"
	for _, storedKey := range []string{"urn:epc:id:sscc:9521234.1000000001", "https://id.ridgeway.example/00/195212340000000010"} {
		cluster := harness.StartCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, Shards: []entry.ShardName{"nl"}, ReplicaCount: 1})
		cluster.MustRun(harness.FormatEvents("early", 50), "append", "nl")
		appendHold := func(shard entry.ShardName) uint64 {
			return cluster.AppendVerbatim(shard, entry.NewEvent("customs_hold", []byte(storedKey), []byte(`{}`)))
		}
		appendRelease := func(lastPosition uint64) harness.Result {
			return cluster.Run(fmt.Sprintf(`{"key":%q,"type":"customs_release","if_last_position":%d}`, link, lastPosition), "append", "nl/ams")
		}
		countryHold := appendHold("nl")
		cluster.CreatePortWithoutSplit(cluster.Client, "nl/ams")
		requireActualPosition := func(lastPosition, expected uint64) {
			result := appendRelease(lastPosition).RequireExitCode(t, 3)
			if actual := harness.DecodeLine[struct {
				LastPosition uint64 `json:"last_position"`
			}](t, result).LastPosition; actual != expected {
				t.Errorf("expected last_position %d: %s", expected, result)
			}
		}
		requireActualPosition(0, countryHold)
		sum := countryHold + appendHold("nl/ams")
		requireActualPosition(countryHold, sum)
		cluster.MustRun("", "upgrade", "finalize", "nl")
		appendRelease(sum).RequireExitCode(t, 0)
	}
}

func TestReplicasFindUnlistedSpellings(t *testing.T) {
	t.Parallel()
	const link = "https://id.gs1.org/01/09521234000013/21/A%2FB"
	storedKeys := []string{
		"https://brand.example/01/9521234000013/21/A%2FB", link + "?17=270101",
		"https://id.gs1.org/gtin/09521234000013/ser/A%2FB", "urn:epc:id:sgtin:9521234.000001.A/B",
	}
	cluster := harness.StartCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial})
	writer := cluster.Client.NewWriter("nl/rtm", client.WriterOptions{Timeout: harness.Timeout})
	defer writer.Close()
	var lastPosition uint64
	for _, key := range storedKeys {
		holdPosition := cluster.AppendVerbatim("nl/rtm", entry.NewEvent("customs_hold", []byte(key), []byte(`{"driver":1}`)),
			entry.NewEvent("scanned", []byte("https://brand.example/01/9521234000013/21/C"), []byte(`{"other":1}`)))
		// A replica that has yet to apply the hold refuses the condition with unsupported_version; see the known issues.
		for _, process := range cluster.Nodes {
			harness.WaitUntil(t, "node "+process.Name+" has applied the hold", func() bool {
				return uint64(len(cluster.ReadLog("nl/rtm", "--node", process.Name))) >= holdPosition
			})
		}
		_, err := writer.AppendIf(t.Context(), lastPosition, entry.NewEvent("customs_release", []byte(link), nil))
		if failure := entry.AsError(err); failure == nil || failure.LastPosition != holdPosition {
			t.Errorf("the release after the hold of %s returned %v, expected a failed condition with position %d", key, err, holdPosition)
		}
		lastPosition = holdPosition
	}
	requireCount := func(key, text string, expected int) {
		t.Helper()
		if history := cluster.MustRun("", "history", "nl/rtm", key).Stdout; strings.Count(history, text) != expected {
			t.Errorf("the history of %s is %q, expected %q %d times", key, history, text, expected)
		}
	}
	requireCount(link, "driver", len(storedKeys))
	cluster.MustRun("", "erase", "nl/rtm", "--key", link, "--remove-hold", "customs_hold")
	for _, key := range storedKeys {
		requireCount(key, "driver", 0)
	}
	requireCount("urn:epc:id:sgtin:9521234.000001.C", "other", len(storedKeys))
}
