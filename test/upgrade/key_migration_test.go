package upgrade

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

const linkPrefix = "https://id.gs1.org/01/04012345123456/21/"

// spellingPrefixes are followed by a serial number. The last three are unlisted.
var spellingPrefixes = []string{
	linkPrefix, "urn:epc:id:sgtin:4012345.012345.",
	"https://brand.example/01/04012345123456/21/", "HTTPS://ID.GS1.ORG/01/04012345123456/21/", "https://id.gs1.org/gtin/04012345123456/ser/",
}

// spellingModel is the events of some shipments, and the custody that follows from them.
type spellingModel struct{ events []modelEvent }

type modelEvent struct {
	serial, spellingIndex int
	eventType, holder     string
	position              uint64
	index                 int
	isErased              bool
}

func (e modelEvent) getKey() string { return fmt.Sprint(spellingPrefixes[e.spellingIndex], e.serial) }

// appendRandomEntries appends entries with events of several shipments.
func (m *spellingModel) appendRandomEntries(cluster *harness.Cluster, random *rand.Rand, shipmentCount, entryCount int) {
	eventTypes := []string{"customs_hold.vet", "customs_hold.vet", "customs_hold", "customs_release.vet", "customs_release", "loaded"}
	for range entryCount {
		var events []entry.Event
		for index := range 1 + random.IntN(3) {
			event := modelEvent{serial: random.IntN(shipmentCount), spellingIndex: random.IntN(len(spellingPrefixes)), index: index}
			event.eventType, event.holder = eventTypes[random.IntN(len(eventTypes))], fmt.Sprint("party", len(m.events))
			m.events, events = append(m.events, event), append(events, entry.NewEvent(event.eventType, []byte(event.getKey()), fmt.Appendf(nil, `{"holder":%q}`, event.holder)))
		}
		position := cluster.AppendVerbatim("nl/rtm", events...)
		for index := range events {
			m.events[len(m.events)-1-index].position = position
		}
	}
}

// eraseRandomEvents erases about a third of the events by position.
func (m *spellingModel) eraseRandomEvents(cluster *harness.Cluster, random *rand.Rand) {
	var lines strings.Builder
	for index, event := range m.events {
		if !event.isErased && random.IntN(3) == 0 {
			m.events[index].isErased = true
			fmt.Fprintf(&lines, `{"position":%d,"index":%d}`+"\n", event.position, event.index)
		}
	}
	cluster.MustRun(lines.String(), "erase", "nl/rtm", "--from-file", "-")
}

// getCustody returns the holder and the sorted names of the open holds. A release lifts the holds of its own spelling, and of all others if it is listed.
func (m *spellingModel) getCustody(serial int) (holder string, holdNames []string) {
	var open []modelEvent
	for _, event := range m.events {
		if event.serial != serial {
			continue
		}
		if !event.isErased {
			holder = event.holder
		}
		if name, isRelease := strings.CutPrefix(event.eventType, "customs_release"); isRelease {
			open = slices.DeleteFunc(open, func(hold modelEvent) bool {
				return hold.eventType == "customs_hold"+name && (event.spellingIndex < 2 || event.spellingIndex == hold.spellingIndex)
			})
		} else if event.eventType != "loaded" {
			open = append(open, event)
		}
	}
	for _, hold := range open {
		holdNames = append(holdNames, strings.TrimPrefix(strings.TrimPrefix(hold.eventType, "customs_hold"), "."))
	}
	return holder, slices.Compact(slices.Sorted(slices.Values(holdNames)))
}

func (m *spellingModel) requireAnswers(t *testing.T, cluster *harness.Cluster, shipmentCount int) {
	t.Helper()
	for serial := range shipmentCount {
		link := fmt.Sprint(linkPrefix, serial)
		state := harness.DecodeLine[struct {
			State struct {
				Holder string
				Holds  []struct{ Name string }
			}
		}](t, cluster.MustRun("", "get", "nl/rtm", link)).State
		var holdNames []string
		for _, hold := range state.Holds {
			holdNames = append(holdNames, hold.Name)
		}
		holdNames = slices.Compact(slices.Sorted(slices.Values(holdNames)))
		if holder, expectedNames := m.getCustody(serial); state.Holder != holder || !slices.Equal(holdNames, expectedNames) {
			t.Errorf("shipment %d has the holder %q and the holds %q, expected %q and %q", serial, state.Holder, holdNames, holder, expectedNames)
		}
		history := cluster.MustRun("", "history", "nl/rtm", link).Stdout
		for _, event := range m.events {
			if expected := event.serial == serial && !event.isErased; strings.Contains(history, `"`+event.holder+`"`) != expected {
				t.Errorf("the history of shipment %d has %+v: %t, expected %t", serial, event, !expected, expected)
			}
		}
	}
}

func TestMigratedKeysMatchModel(t *testing.T) {
	t.Parallel()
	const shipmentCount, entryCount = 16, 40
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, NodeCount: 1, ReplicaCount: 1, ViewCount: 1})
			model, random := &spellingModel{}, rand.New(rand.NewPCG(seed, 0))
			model.appendRandomEntries(cluster, random, shipmentCount, entryCount)
			model.eraseRandomEvents(cluster, random)
			var flags, eraseArguments []string
			for serial := range shipmentCount {
				flags, eraseArguments = append(flags, "--erased-key", fmt.Sprint(linkPrefix, serial)), append(eraseArguments, "--key", fmt.Sprint(linkPrefix, serial))
			}
			cluster.Migrate(flags...)
			model.requireAnswers(t, cluster, shipmentCount)
			model.eraseRandomEvents(cluster, random)
			model.requireAnswers(t, cluster, shipmentCount)

			cluster.MustRun("", append([]string{"erase", "nl/rtm", "--remove-hold", "all"}, eraseArguments...)...)
			new(spellingModel).requireAnswers(t, cluster, shipmentCount)
			for serial := range shipmentCount {
				if answer := cluster.MustRun("", "get", "nl/rtm", fmt.Sprint(linkPrefix, serial)); harness.DecodeLine[struct{ Found bool }](t, answer).Found {
					t.Errorf("get finds shipment %d after the erasure of its key: %s", serial, answer)
				}
			}
			if log := cluster.MustRun("", "read", "nl/rtm").Stdout; strings.Contains(log, "party") || strings.Contains(log, "012345") {
				t.Errorf("the log has a payload or a spelling after the erasure of all keys: %s", log)
			}
		})
	}
}

func TestReadersRefuseAShardUntilItsKeysAreMigrated(t *testing.T) {
	t.Parallel()
	const link, storedKey = linkPrefix + "1", "https://brand.example/01/04012345123456/21/1"
	cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, NodeCount: 1, ReplicaCount: 1, ViewCount: 1})
	cluster.AppendVerbatim("nl/rtm", entry.NewEvent("customs_hold", []byte(storedKey), []byte(`{"holder":"carrier"}`)))
	erasedPosition := cluster.AppendVerbatim("nl/rtm", entry.NewEvent("customs_hold.vet", []byte("parcel"), nil))
	cluster.MustRun("", "erase", "nl/rtm", "--position", fmt.Sprint(erasedPosition))
	cluster.SetExecutable(harness.GetExecutable(t))
	cluster.Views[0].Stop()
	cluster.MustStart(cluster.Views[0])
	// This run raises the feature level, and stops at the erased hold.
	cluster.Run("", "upgrade", "migrate", "nl").RequireExitCode(t, 3)
	queries := [][]string{{"get", "nl/rtm", link}, {"get", "nl/rtm", "parcel"}, {"holdings", "nl/rtm", "carrier"}, {"history", "nl/rtm", link}}
	for _, arguments := range append(queries, []string{"erase", "nl/rtm", "--key", link}) {
		if result := cluster.Run("", append(arguments, "--timeout", "2s")...); result.ExitCode == 0 {
			t.Errorf("expected a refusal: %s", result)
		}
	}
	harness.WaitUntil(t, "the refusal names its remedy", func() bool {
		return strings.Contains(cluster.Run("", "get", "nl/rtm", link, "--timeout", "2s").Stderr, "upgrade migrate nl")
	})
	if result := cluster.MustRun("", "upgrade", "migrate", "nl", "--accept-unknown-holds"); !strings.Contains(result.Stdout, `"unknown_holds":[{"type":"customs_hold.vet"`) {
		t.Errorf("expected the accepted hold: %s", result)
	}
	for index, expected := range []string{`"customs_hold":true`, `"customs_hold":true`, storedKey, storedKey} {
		if result := cluster.MustRun("", queries[index]...); !strings.Contains(result.Stdout, expected) {
			t.Errorf("expected %s: %s", expected, result)
		}
	}
}

func TestRepeatedKeyMigrationAppendsOnlyWhatIsMissing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, NodeCount: 1, ReplicaCount: 1})
	shardID := testutil.Must(cluster.Client.GetShardID(t.Context(), "nl/rtm"))
	for serial := range 2 {
		cluster.AppendVerbatim("nl/rtm", entry.NewEvent("loaded", fmt.Append(nil, spellingPrefixes[2], serial), nil))
		position := cluster.AppendVerbatim("nl/rtm", entry.NewEvent("customs_hold", fmt.Append(nil, spellingPrefixes[3], serial), nil))
		cluster.MustRun("", "erase", "nl/rtm", "--position", fmt.Sprint(position))
	}
	// An interrupted run has appended these.
	cluster.AppendVerbatim("nl/rtm", spelling.NewAlias(shardID, spellingPrefixes[2]+"0"))
	cluster.AppendVerbatim("nl/rtm", entry.NewEvent("customs_hold", []byte(linkPrefix+"0"), nil))
	result := harness.DecodeLine[struct {
		AliasCount int `json:"alias_count"`
		Holds      []struct{ Key string }
	}](t, cluster.Migrate())
	if result.AliasCount != 1 || len(result.Holds) != 1 || result.Holds[0].Key != linkPrefix+"1" {
		t.Errorf("the migration has appended %+v, expected one alias and one hold for serial number 1", result)
	}
}

func TestKeysOfAStoppedCountryAreMigratedOnThisReleasesNodes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, NodeCount: 1, ReplicaCount: 1, ViewCount: 1})
	cluster.AppendVerbatim("nl/rtm", entry.NewEvent("customs_hold", []byte(spellingPrefixes[2]+"0"), nil), entry.NewEvent("loaded", []byte(linkPrefix+"1"), nil))
	// Without a hold reference, only the earlier release's posting names the shipment.
	erasedKey := []byte(spellingPrefixes[2] + "1")
	target := entry.Target{
		KeyHash:  entry.HashKey(testutil.Must(cluster.Client.GetShardID(t.Context(), "nl/rtm")), erasedKey),
		Position: cluster.AppendVerbatim("nl/rtm", entry.NewEvent("customs_hold", erasedKey, nil)),
	}
	testutil.RequireNoError(t, cluster.Client.AppendEntries(t.Context(), "nl/rtm", entry.NewTombstones([]entry.Target{target})...)[0].Err)
	cluster.UpgradeStoppedCountry()
	const release = `{"key":"` + linkPrefix + `0","type":"customs_release","if_last_position":0}`
	cluster.MustRun(`{"key":"parcel","type":"loaded","if_last_position":0}`, "append", "nl/rtm")
	if result := cluster.Run(release, "append", "nl/rtm", "--timeout", "2s"); result.ExitCode == 0 {
		t.Errorf("the operator's condition has missed the hold: %s", result)
	}
	cluster.Migrate()
	cluster.Run(release, "append", "nl/rtm").RequireExitCode(t, 3)
	for serial := range 2 {
		if result := cluster.MustRun("", "get", "nl/rtm", fmt.Sprint(linkPrefix, serial)); !strings.Contains(result.Stdout, `"customs_hold":true`) {
			t.Errorf("expected a hold: %s", result)
		}
	}
}

func TestConditionOfALaterPortWaitsForTheAliasesOfItsCountry(t *testing.T) {
	t.Parallel()
	cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, Shards: []entry.ShardName{"nl"}, NodeCount: 1, ReplicaCount: 1})
	cluster.AppendVerbatim("nl", entry.NewEvent("customs_hold", []byte(spellingPrefixes[2]+"0"), nil))
	cluster.MustRun("", "upgrade", "finalize", "nl")
	cluster.MustRun("", "shard", "create", "nl/rtm")
	cluster.UpgradeStoppedCountry()
	const release = `{"key":"` + linkPrefix + `0","type":"customs_release","if_last_position":0}`
	cluster.MustRun(`{"key":"parcel","type":"loaded","if_last_position":0}`, "append", "nl/rtm")
	if result := cluster.Run(release, "append", "nl/rtm", "--timeout", "2s"); result.ExitCode == 0 {
		t.Errorf("the operator's condition has missed the hold: %s", result)
	}
	cluster.Migrate()
	if result := cluster.Run(release, "append", "nl/rtm"); !strings.Contains(result.Stdout, string(entry.CodeConditionFailed)) {
		t.Errorf("expected a failed condition: %s", result)
	}
}

func TestShardThatIsRestoredWithoutItsAliasesAnswersForNoSpelling(t *testing.T) {
	t.Parallel()
	cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, Shards: []entry.ShardName{"nl"}, NodeCount: 1, ReplicaCount: 1})
	cluster.AppendVerbatim("nl", entry.NewEvent("customs_hold", []byte(spellingPrefixes[2]+"0"), nil))
	cluster.AppendVerbatim("nl", entry.NewEvent("loaded", []byte(spellingPrefixes[2]+"1"), []byte(`{"driver":1}`)), entry.NewEvent("loaded", []byte(linkPrefix+"1"), nil))
	earlierBackup, laterBackup := t.TempDir(), t.TempDir()
	cluster.MustRun("", "backup", "nl/*", earlierBackup)
	cluster.Migrate()
	cluster.MustRun("", "shard", "create", "nl/rtm")
	cluster.MustRun("", "backup", "nl/*", laterBackup)
	cluster.Nodes[0].Stop()
	testutil.RequireNoError(t, cluster.Nodes[0].Wipe())
	// The registry keeps its record of the migration.
	shards, backups := []string{"nl/_registry", "nl", "nl/rtm"}, []string{laterBackup, earlierBackup, laterBackup}
	for index, shard := range shards {
		cluster.MustRun("", "restore", shard, backups[index], "--config", cluster.Nodes[0].Command[3])
	}
	cluster.MustStart(cluster.Nodes...)
	for _, shard := range shards {
		harness.WaitUntil(t, shard+" resumes", func() bool { return cluster.RecoverWithLoss(shard).ExitCode == 0 })
	}

	const release = `{"key":"` + linkPrefix + `0","type":"customs_release","if_last_position":0}`
	history, erasure := []string{"history", "nl", linkPrefix + "0"}, []string{"erase", "nl", "--key", linkPrefix + "1"}
	cluster.MustRun(`{"key":"parcel","type":"loaded","if_last_position":0}`, "append", "nl/rtm")
	for _, arguments := range [][]string{history, erasure, {"audit", "nl", "--key", linkPrefix + "0"}, {"append", "nl/rtm"}} {
		harness.WaitUntil(t, arguments[0]+" names the migration", func() bool {
			result := cluster.Run(release, append(arguments, "--timeout", "2s")...)
			if result.ExitCode == 0 {
				t.Fatalf("expected a refusal: %s", result)
			}
			return strings.Contains(result.Stdout+result.Stderr, "upgrade migrate nl")
		})
	}
	cluster.MustRun("", "upgrade", "migrate", "nl")
	if result := cluster.Run(release, "append", "nl/rtm"); !strings.Contains(result.Stdout, string(entry.CodeConditionFailed)) {
		t.Errorf("expected a failed condition: %s", result)
	}
	if result := cluster.MustRun("", history...); !strings.Contains(result.Stdout, "customs_hold") {
		t.Errorf("expected the hold: %s", result)
	}
	cluster.MustRun("", erasure...)
	if log := cluster.MustRun("", "read", "nl").Stdout; strings.Contains(log, "driver") {
		t.Errorf("the erasure has left the unlisted spelling: %s", log)
	}
}

func TestErasedHoldThatAPortHasReleasedStaysReleasedThere(t *testing.T) {
	t.Parallel()
	const link = linkPrefix + "0"
	cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, Shards: []entry.ShardName{"nl"}, NodeCount: 1, ReplicaCount: 1, ViewCount: 1})
	position := cluster.AppendVerbatim("nl", entry.NewEvent("customs_hold", []byte(spellingPrefixes[2]+"0"), nil))
	cluster.MustRun("", "erase", "nl", "--position", fmt.Sprint(position))
	cluster.MustRun("", "upgrade", "finalize", "nl")
	cluster.MustRun("", "shard", "create", "nl/rtm")
	cluster.MustRun(`{"key":"`+link+`","type":"customs_release"}`, "append", "nl/rtm")
	checkReleased := func(shard string) error {
		if answer := cluster.MustRun("", "get", shard, link).Stdout; !strings.Contains(answer, `"customs_hold":false`) {
			return fmt.Errorf("get of %s shows the hold: %s", shard, answer)
		}
		return nil
	}
	testutil.RequireNoError(t, checkReleased("nl/rtm"))
	cluster.Migrate()
	if checkReleased("nl") == nil {
		t.Error("get of nl omits the hold, which only the port has released")
	}
	testutil.ExpectFailure(t, "get of nl/rtm shows the hold", checkReleased("nl/rtm"))
}
