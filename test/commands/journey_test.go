package commands

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	journeyShards = "nl/*,be/*"
	// journeyPallet has several listed spellings.
	journeyPallet = "https://id.gs1.org/00/340123450000000017"
)

// journeyOutput has members of the output of verify and of get.
type journeyOutput struct {
	State      json.RawMessage
	Containers []string
	Shards     []struct {
		Shard     entry.ShardName
		HeadSize  uint64 `json:"head_size"`
		Timestamp time.Time
	}
	OmittedCountries []string `json:"omitted_countries"`
}

// startTwoCountries gives the brokers of startBrokerCluster their parties in be too.
func startTwoCountries(t *testing.T, shards ...entry.ShardName) *brokerCluster {
	c := startBrokerCluster(t, shards...)
	for _, name := range []string{"a", "b"} {
		c.MustRun("", "grant", "be/*", "--public-key", c.getSigner(name).GetPublicKey().String(), "--subject", name, "--allow", "append,read-own", "--party", name)
	}
	return c
}

func proveJourney(t *testing.T, cluster *harness.Cluster, shards, key string) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "journey.json")
	cluster.MustRun("", "prove", shards, "--key", key, "--with-containers", "--output", path)
	return path
}

// requireJourneyEqualsGet returns the output of verify for a new proof of key.
func requireJourneyEqualsGet(t *testing.T, cluster *harness.Cluster, shards, key string) journeyOutput {
	t.Helper()
	journey := harness.DecodeLine[journeyOutput](t, cluster.MustRun("", "verify", proveJourney(t, cluster, shards, key), "--key", key, "--shards", shards))
	if expected := harness.DecodeLine[journeyOutput](t, cluster.MustRun("", "get", shards, key)).State; string(journey.State) != string(expected) {
		t.Fatalf("the journey of %s has the state\n%s, but get has\n%s", key, journey.State, expected)
	}
	return journey
}

func formatPacking(action, parent, child string) string {
	return fmt.Sprintf(`{"type":"EPCISDocument","epcisBody":{"eventList":[{"type":"AggregationEvent","eventTime":%q,"action":%q,"parentID":%q,"childEPCs":[%q]}]}}`,
		time.Now().UTC().Format(time.RFC3339Nano), action, parent, child)
}

func TestJourneyGuideExample(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl/rtm", "be/anr"}, ReplicaCount: 1})
	if output := runGuideExample(t, cluster, "journeys.md"); !regexp.MustCompile(`(?s)be/anr +\d+ +20.*nl/rtm +\d+ +20.*holder +scheldt.*vet +on CSQU3054383`).MatchString(output) {
		t.Errorf("the example printed:\n%s", output)
	}
}

func TestJourneyHasTheCustodyThatGetGives(t *testing.T) {
	c := startTwoCountries(t, "nl", "be/anr")
	shards, keys := []string{"nl", "be/anr"}, []string{journeyPallet, "CSQU3054383", "ship"}
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 60 {
		if step == 15 {
			c.MustRun("", "shard", "create", "nl/rtm")
			shards = append(shards, "nl/rtm")
		}
		shard, level, signer := shards[random.IntN(len(shards))], random.IntN(len(keys)), []string{"admin", "a", "b"}[random.IntN(3)]
		switch choice := random.IntN(12); {
		case choice < 3:
			document := formatPacking([]string{"ADD", "ADD", "DELETE"}[choice], keys[level%2+1], keys[level%2])
			c.MustRun(document, "append", shard, "--format", "epcis", "--key-file", c.getKeyPath(signer))
		case choice < 6:
			c.appendAs(signer, shard, keys[level], "moved", fmt.Sprintf(`{"holder":"%c"}`, 'a'+random.IntN(2)))
		case choice < 10:
			c.appendAs(signer, shard, keys[level], []string{"customs_hold.vet", "customs_release.vet"}[choice%2], "{}")
		case choice == 10:
			position := c.appendAs(signer, shard, keys[level], "moved", `{"holder":"erased"}`)
			c.MustRun("", "erase", shard, "--position", fmt.Sprint(position))
		default:
			c.appendAs(signer, shard, keys[level], "noted", "{}")
			c.MustRun("", "erase", shard, "--key", keys[level], "--remove-hold", "customs_hold.vet", "--port-only")
		}
		if step%4 == 3 {
			requireJourneyEqualsGet(t, c.Cluster, journeyShards, journeyPallet)
		}
	}
}

func TestJourneyCoversSpellingsFromTheFirstFeatureLevel(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1, ViewCount: 1, FeatureLevel: entry.FeatureLevelInitial})
	const urn = "urn:epc:id:sscc:4012345.3000000001"
	var positions []uint64
	otherLink := strings.Replace(journeyPallet, "id.gs1.org", "other.example", 1)
	for _, event := range [][2]string{
		{otherLink, "customs_hold.open"}, {urn, "customs_hold.lifted"}, {journeyPallet, "customs_release.lifted"},
	} {
		positions = append(positions, cluster.AppendVerbatim("nl/rtm", entry.Event{Key: []byte(event[0]), Type: event[1]}))
	}
	if state := string(requireJourneyEqualsGet(t, cluster, "nl/rtm", journeyPallet).State); !strings.Contains(state, "other.example") || strings.Contains(state, `"name":"lifted"`) {
		t.Errorf("the state is %s, expected only the hold under the other host's link", state)
	}
	// The hold stays open, but the replicas no longer know its spelling.
	cluster.MustRun("", "erase", "nl/rtm", "--position", fmt.Sprint(positions[0]))
	result := cluster.Run("", "prove", "nl/rtm", "--key", journeyPallet, "--with-containers", "--output", filepath.Join(t.TempDir(), "journey.json"))
	if !strings.Contains(result.RequireExitCode(t, 3).Stdout, "erased hold") {
		t.Errorf("expected a refusal that names the erased hold: %s", result)
	}
	if state := requireJourneyEqualsGet(t, cluster, "nl/rtm", otherLink).State; !strings.Contains(string(state), `"customs_hold":true`) {
		t.Errorf("with the hold's spelling the state is %s, expected that hold", state)
	}
}

// startJourneyCluster packs journeyPallet into a container on a ship. The port nl/rtm lifts a hold of its country's shard.
func startJourneyCluster(t *testing.T) *brokerCluster {
	c := startTwoCountries(t, "nl", "be/anr", "be/zee")
	c.appendAs("a", "nl", "box", "customs_hold.lifted", "{}")
	c.MustRun(formatPacking("ADD", "box", journeyPallet), "append", "nl", "--format", "epcis")
	c.MustRun("", "shard", "create", "nl/rtm")
	c.appendAs("a", "nl/rtm", "box", "customs_release.lifted", "{}")
	c.MustRun(formatPacking("ADD", "ship", "box"), "append", "nl/rtm", "--format", "epcis")
	c.appendAs("admin", "be/anr", "ship", "moved", `{"holder":"carrier"}`)
	c.appendAs("b", "be/anr", "box", "customs_hold.open", "{}")
	c.appendAs("b", "be/anr", "other", "secret", `"secret"`)
	return c
}

func TestVerifyStatesTheScopeOfAJourney(t *testing.T) {
	c := startJourneyCluster(t)
	journey := requireJourneyEqualsGet(t, c.Cluster, journeyShards, "urn:epc:id:sscc:4012345.3000000001")
	if !regexp.MustCompile(`^{"holder":"carrier","customs_hold":true,"holds":\[{"name":"open"[^\]]*\]}\]`).Match(journey.State) || !slices.Equal(journey.Containers, []string{"box", "ship"}) || len(journey.Shards) != 4 {
		t.Errorf("the journey has the state %s in %+v", journey.State, journey)
	}
	for _, shard := range journey.Shards {
		if expected := testutil.Must(c.Client.GetRecord(harness.NewContext(t), shard.Shard, shard.HeadSize)).Timestamp; shard.Timestamp.UnixMicro() != expected {
			t.Errorf("the head %+v has the wrong time, expected %d", shard, expected)
		}
	}
	path, partialPath := proveJourney(t, c.Cluster, journeyShards, journeyPallet), proveJourney(t, c.Cluster, "be/anr", journeyPallet)
	c.requireRefusal("b", entry.CodePermissionDenied, "prove", journeyShards, "--key", "box", "--with-containers", "--output", path)
	for _, node := range c.Nodes {
		node.Stop()
	}
	c.MustRun("", "verify", path, "--as-of", "2000-01-01")
	if partial := harness.DecodeLine[journeyOutput](t, c.MustRun("", "verify", partialPath, "--shards", "BE/ANR")); !slices.Equal(partial.OmittedCountries, []string{"nl"}) {
		t.Errorf("the omitted countries are %v, expected nl", partial.OmittedCountries)
	}
	for expected, arguments := range map[string][]string{
		"lacks the shards [be/zee]": {partialPath}, "lacks the shards [nl/*]": {partialPath, "--shards", "be/anr,nl/*"},
		"before --as-of": {path, "--as-of", "2200-01-01"}, "is the journey of key": {path, "--key", "box"},
	} {
		if result := c.Run("", append([]string{"verify"}, arguments...)...).RequireExitCode(t, 5); !strings.Contains(result.Stdout, expected) {
			t.Errorf("expected %q: %s", expected, result)
		}
	}
}

// visitDeletions calls visit once without each element and each member below *value.
func visitDeletions(value *any, path string, visit func(path string)) {
	switch original := (*value).(type) {
	case []any:
		for index := range original {
			*value = slices.Delete(slices.Clone(original), index, index+1)
			visit(fmt.Sprint(path, "/", index))
			*value = original
			visitDeletions(&original[index], fmt.Sprint(path, "/", index), visit)
		}
	case map[string]any:
		for _, name := range slices.Sorted(maps.Keys(original)) {
			member := original[name]
			delete(original, name)
			visit(path + "/" + name)
			original[name] = &member
			if name != "inclusion_path" && name != "signatures" && path != "/registries" {
				visitDeletions(&member, path+"/"+name, visit)
			}
			original[name] = member
		}
	}
}

func TestAlteredJourneyIsRefused(t *testing.T) {
	c := startJourneyCluster(t)
	trust := verifier.Trust{RegistryIDs: testutil.Must(client.LoadTrust(filepath.Join(filepath.Dir(c.ConfigPath), "trust.json"))).Countries}
	data := testutil.Must(os.ReadFile(proveJourney(t, c.Cluster, journeyShards, "box")))
	verifyData := func(data []byte, alter func(*verifier.JourneyFile)) error {
		var file verifier.JourneyFile
		err := verifier.DecodeFile(data, &file)
		if alter(&file); err == nil {
			_, err = custody.VerifyJourney(t.Context(), &file, trust)
		}
		return err
	}
	testutil.RequireNoError(t, verifyData(data, func(*verifier.JourneyFile) {}))
	var decoded any
	testutil.RequireNoError(t, json.Unmarshal(data, &decoded))
	isField := regexp.MustCompile(`(records|lists)/\d+/\w+$`)
	visitDeletions(&decoded, "", func(path string) {
		if !isField.MatchString(path) && verifyData(testutil.Must(json.Marshal(decoded)), func(*verifier.JourneyFile) {}) == nil {
			t.Errorf("the journey is valid without %s", path)
		}
	})
	for expected, alter := range map[string]func(*verifier.JourneyFile){
		`lacks the history of the shipment or container "ship"`: func(file *verifier.JourneyFile) {
			for index := range file.Shards {
				file.Shards[index].Histories = file.Shards[index].Histories[:1]
			}
		},
		"is neither":   func(file *verifier.JourneyFile) { file.Key = "ship" },
		"shard be/zee": func(file *verifier.JourneyFile) { file.Shards[1].LastLeaf.Timestamp++ },
		"is repeated": func(file *verifier.JourneyFile) {
			file.Shards[0].Histories = append(file.Shards[0].Histories, file.Shards[0].Histories[0])
		},
	} {
		if err := verifyData(data, alter); !entry.GetCode(err).IsIntegrityFailure() || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected an integrity failure with %q", err, expected)
		}
	}

	// Parts from before and after the opening of a port do not make one journey.
	var earlier verifier.JourneyFile
	testutil.RequireNoError(t, json.Unmarshal(data, &earlier))
	c.MustRun("", "shard", "create", "nl/ams")
	later := testutil.Must(os.ReadFile(proveJourney(t, c.Cluster, journeyShards, "box")))
	for expected, alter := range map[string]func(*verifier.JourneyFile){
		"precedes the split of nl/ams": func(file *verifier.JourneyFile) { file.Shards[2] = earlier.Shards[2] },
		"registry lacks the port nl/ams": func(file *verifier.JourneyFile) {
			file.Registries, file.Shards = earlier.Registries, slices.Delete(file.Shards, 3, 4)
		},
	} {
		if err := verifyData(later, alter); entry.GetCode(err) != entry.CodeInvalidProof || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}
