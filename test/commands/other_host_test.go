package commands

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// findAliasPosition returns the position of the last alias of link.
func findAliasPosition(t *testing.T, cluster *harness.Cluster, shard entry.ShardName, link string) uint64 {
	t.Helper()
	records := testutil.Must(cluster.Client.GetHistory(t.Context(), shard, []byte(spelling.GetAliasKey(testutil.Must(cluster.Client.GetShardID(t.Context(), shard)), link))))
	if len(records) == 0 {
		t.Fatalf("%s has no alias in %s", link, shard)
	}
	return records[len(records)-1].Position
}

func TestErasedHoldsUnderAnotherHostsDigitalLink(t *testing.T) {
	t.Parallel()
	const linkPrefix, storedPrefix = "https://id.gs1.org/01/09521234000013/21/", "https://id.ridgeway.example/01/09521234000013/21/"
	for _, erasesFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("erases before the migration: ", erasesFirst), func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, NodeCount: 1, ReplicaCount: 1, ViewCount: 1})
			shardID := testutil.Must(cluster.Client.GetShardID(t.Context(), "nl/rtm"))
			newEvent := func(eventType, key string) entry.Event { return entry.NewEvent(eventType, []byte(key), []byte(`{}`)) }
			var erasedLines strings.Builder
			appendToErase := func(events ...entry.Event) {
				position := cluster.AppendVerbatim("nl/rtm", events...)
				for index := range events {
					fmt.Fprintf(&erasedLines, `{"position":%d,"index":%d}`+"\n", position, index)
				}
			}
			expectedHolds := map[string]bool{"held": true, "released": false, "reopened": true, "erasedRelease": false, "neighbor": false, "shared": true, "unreferenced": true, "unreferencedNeighbor": false}
			for _, serial := range []string{"held", "released", "reopened", "erasedRelease"} {
				appendToErase(newEvent("customs_hold", storedPrefix+serial))
			}
			cluster.AppendVerbatim("nl/rtm", newEvent("customs_release", linkPrefix+"released"), newEvent("customs_release", linkPrefix+"reopened"))
			appendToErase(newEvent("customs_hold", storedPrefix+"reopened"))
			appendToErase(newEvent("customs_release", storedPrefix+"erasedRelease"))
			appendToErase(newEvent("inspected", storedPrefix+"neighbor"), newEvent("customs_hold", storedPrefix+"shared"))
			// The tombstones of c66c6c6 have no reference, so the postings decide.
			position := cluster.AppendVerbatim("nl/rtm", newEvent("inspected", storedPrefix+"unreferencedNeighbor"), newEvent("customs_hold", storedPrefix+"unreferenced"))
			unreferenced := entry.NewTombstones([]entry.Target{
				{KeyHash: entry.HashKey(shardID, []byte(storedPrefix+"unreferencedNeighbor")), Position: position}, {KeyHash: entry.HashKey(shardID, []byte(storedPrefix+"unreferenced")), Position: position, Index: 1},
			})
			var flags []string
			if !erasesFirst {
				cluster.Migrate()
			}
			cluster.MustRun(erasedLines.String(), "erase", "nl/rtm", "--from-file", "-")
			testutil.RequireNoError(t, cluster.Client.AppendEntries(t.Context(), "nl/rtm", unreferenced...)[0].Err)
			if erasesFirst {
				for serial := range expectedHolds {
					flags = append(flags, "--erased-key", linkPrefix+serial)
				}
				cluster.Migrate(flags...)
			}
			requireHolds := func() {
				t.Helper()
				for serial, expected := range expectedHolds {
					if answer := harness.DecodeLine[custodyAnswer](t, cluster.MustRun("", "get", "nl/rtm", linkPrefix+serial)); answer.State.CustomsHold != expected {
						t.Errorf("get of %s = %+v, expected customs_hold %t", serial, answer, expected)
					}
				}
			}
			requireHolds()
			cluster.MustRun("", "compact", "nl/rtm")
			removeIndex(t, cluster, cluster.Nodes[0])
			for _, serial := range []string{"held", "unreferenced"} {
				cluster.Run(`{"key":"`+linkPrefix+serial+`","type":"customs_release","if_last_position":0}`, "append", "nl/rtm").RequireExitCode(t, 3)
			}
			requireHolds()
			for _, serial := range []string{"held", "unreferenced"} {
				cluster.MustRun(`{"key":"`+linkPrefix+serial+`","type":"customs_release"}`, "append", "nl/rtm")
				expectedHolds[serial] = false
			}
			requireHolds()
		})
	}
}

func TestConditionSeesAHoldThatIsStoredUnderAnotherSpelling(t *testing.T) {
	t.Parallel()
	const storedKey = "urn:epc:id:sscc:9521234.1000000001"
	cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, ReplicaCount: 1})
	cluster.AppendVerbatim("nl/rtm", entry.NewEvent("customs_hold", []byte(storedKey), []byte(`{}`)))
	cluster.Migrate()
	if cluster.Run(`{"key":"`+storedKey+`","type":"customs_release","if_last_position":0}`, "append", "nl/rtm").ExitCode == 0 {
		t.Error("the release was saved")
	}
}

func TestErasureOfAnotherHostsDigitalLinkWithoutViews(t *testing.T) {
	t.Parallel()
	const link, storedKey = "https://id.gs1.org/00/195212340000000010", "https://id.ridgeway.example/00/195212340000000010"
	cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, ReplicaCount: 1})
	for _, key := range []string{link, storedKey} {
		cluster.AppendVerbatim("nl/rtm", entry.NewEvent("inspected", []byte(key), []byte(`{"driver":1}`)))
	}
	position := cluster.AppendVerbatim("nl/rtm", entry.NewEvent("inspected", []byte(storedKey+"?driver=1"), nil))
	cluster.Migrate()
	aliasPosition := findAliasPosition(t, cluster, "nl/rtm", link)
	aliasKey := string(testutil.Must(cluster.Client.GetRecord(t.Context(), "nl/rtm", aliasPosition)).Entry.Events[0].Key)
	for _, flags := range [][]string{{"--position", fmt.Sprint(aliasPosition), "--index", "1"}, {"--key", aliasKey}} {
		if result := cluster.Run("", append([]string{"erase", "nl/rtm", "--remove-hold", "all"}, flags...)...); result.ExitCode != 3 || !strings.Contains(result.Stderr, "unsafe_change") {
			t.Errorf("expected a refusal to erase an alias: %s", result)
		}
	}
	_, err := cluster.Client.PlanErasureRequest(t.Context(), client.ErasureRequest{Shards: []entry.ShardName{"nl/rtm"}, Events: []client.EventReference{{Position: aliasPosition, Index: new(0)}}})
	testutil.RequireCode(t, err, entry.CodeUnsafeChange)
	// The erasure of only the canonical spelling keeps the aliases.
	testutil.RequireNoError(t, cluster.Client.AppendEntries(t.Context(), "nl/rtm", cluster.NewKeyTombstones("nl/rtm", []byte(link))...)[0].Err)
	cluster.MustRun("", "erase", "nl/rtm", "--key", link)
	if log := cluster.MustRun("", "read", "nl/rtm").Stdout; strings.Contains(log, "driver") || strings.Contains(log, "ridgeway.example") || !strings.Contains(log, spelling.AliasType) {
		t.Errorf("expected only the stubs of the events up to position %d and of their aliases: %s", position, log)
	}
}

func TestConditionOfPortCoversOtherSpellingsInBothShards(t *testing.T) {
	t.Parallel()
	const link = "https://id.gs1.org/00/195212340000000010"
	for _, storedKey := range []string{"urn:epc:id:sscc:9521234.1000000001", "https://id.ridgeway.example/00/195212340000000010"} {
		cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, Shards: []entry.ShardName{"nl"}, ReplicaCount: 1})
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
		sum := countryHold + appendHold("nl/ams")
		if cluster.Migrate(); strings.HasPrefix(storedKey, "https:") {
			sum = findAliasPosition(t, cluster, "nl", link) + findAliasPosition(t, cluster, "nl/ams", link)
		}
		requireActualPosition(0, sum)
		requireActualPosition(countryHold, sum)
		appendRelease(sum).RequireExitCode(t, 0)
	}
}

func TestReadersFollowTheAliasOfEachKindOfSpelling(t *testing.T) {
	t.Parallel()
	const link = "https://id.gs1.org/01/09521234000013/21/A%2FB"
	storedKeys := []string{
		"https://brand.example/01/9521234000013/21/A%2FB", link + "?17=270101",
		"https://id.gs1.org/gtin/09521234000013/ser/A%2FB", "urn:epc:id:sgtin:9521234.000001.A/B",
	}
	cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial})
	writer := cluster.Client.NewWriter("nl/rtm", client.WriterOptions{Timeout: harness.Timeout})
	defer writer.Close()
	stalePositions := []uint64{0}
	for _, key := range storedKeys {
		stalePositions = append(stalePositions, cluster.AppendVerbatim("nl/rtm", entry.NewEvent("customs_hold", []byte(key), []byte(`{"driver":1}`)),
			entry.NewEvent("scanned", []byte("https://brand.example/01/9521234000013/21/C"), []byte(`{"other":1}`))))
	}
	cluster.Migrate()
	for _, position := range stalePositions {
		_, err := writer.AppendIf(t.Context(), position, entry.NewEvent("customs_release", []byte(link), nil))
		if failure, expected := entry.AsError(err), findAliasPosition(t, cluster, "nl/rtm", link); failure == nil || failure.LastPosition != expected {
			t.Errorf("the release with the condition %d returned %v, expected a failed condition with position %d", position, err, expected)
		}
	}
	if records := testutil.Must(cluster.Client.GetHistory(t.Context(), "nl/rtm", []byte(link))); len(records) != len(storedKeys) {
		t.Errorf("GetHistory has %d records, expected %d", len(records), len(storedKeys))
	}
	proofPath, bareProofPath := filepath.Join(t.TempDir(), "history.json"), filepath.Join(t.TempDir(), "bare.json")
	cluster.MustRun("", "prove", "nl/rtm", "--key", link, "--output", proofPath)
	cluster.MustRun("", "prove", "nl/rtm", "--key", link, "--output", bareProofPath, "--omit-content")
	verifyBareProof := []string{"verify", bareProofPath, "--key", link}
	for _, key := range storedKeys {
		verifyBareProof = append(verifyBareProof, "--key", key)
	}
	for _, arguments := range [][]string{{"verify", proofPath, "--key", link}, verifyBareProof, {"audit", "nl/rtm", "--key", link}} {
		if result := cluster.MustRun("", arguments...); strings.Count(result.Stdout, `"type":"customs_hold"`) != len(storedKeys) {
			t.Errorf("expected %d holds: %s", len(storedKeys), result)
		}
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
