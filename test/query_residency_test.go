package test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// observedSource calls observe with the keys of each request for rows.
type observedSource struct {
	viewservice.Source
	observe func(shard entry.ShardName, keys []string)
}

func (s observedSource) ReadRows(ctx context.Context, query *custody.Query, keys []string, listsChildren, hasAllFacts bool) (custody.StoredRows, error) {
	s.observe(query.Shard, keys)
	return s.Source.ReadRows(ctx, query, keys, listsChildren, hasAllFacts)
}

// residencyFixture has the shards nl/rtm and de/ham. Its queries fail the test if they send
// nl/rtm a key that contains "german", or de/ham one that contains "dutch".
type residencyFixture struct {
	*harness.Cluster
	t *testing.T
}

func startResidencyFixture(t *testing.T, level entry.FeatureLevel) residencyFixture {
	options := devcluster.Options{Shards: []entry.ShardName{"nl/rtm", "de/ham"}, NodeCount: 1, ReplicaCount: 1, ViewCount: 1, FeatureLevel: level}
	if level == entry.FeatureLevelInitial {
		return residencyFixture{harness.StartReleasedCluster(t, options), t}
	}
	return residencyFixture{harness.StartCluster(t, options), t}
}

func (f residencyFixture) appendEvent(shard entry.ShardName, eventType, key, payload string) uint64 {
	return f.AppendVerbatim(shard, entry.NewEvent(eventType, []byte(key), []byte(payload)))
}

// appendPacking appends an event that packs child into parent under each of keys.
func (f residencyFixture) appendPacking(shard entry.ShardName, parent, child string, keys ...string) {
	for _, key := range keys {
		f.appendEvent(shard, "packing", key, fmt.Sprintf(`{"type":"AggregationEvent","action":"ADD","eventTime":"2001-01-01T00:00:00Z","parentID":%q,"childEPCs":[%q]}`, parent, child))
	}
}

func (f residencyFixture) newReader() *custody.Reader {
	views := viewservice.Source{
		Client:    &viewservice.Client{Log: f.Client, Timeout: harness.Timeout},
		Addresses: map[entry.ShardName][]string{},
		History:   &viewservice.HistoryCheck{},
	}
	reader, markers := &custody.Reader{Log: f.Client}, map[entry.ShardName]string{"nl/rtm": "german", "de/ham": "dutch"}
	for shard := range markers {
		views.Addresses[shard] = []string{f.ListViews(shard.GetCountry())[0].Address}
		reader.Queries = append(reader.Queries, custody.Query{Shard: shard, MinPosition: testutil.Must(f.Client.GetConfirmedHead(f.t.Context(), shard, 0)).Size})
	}
	reader.Source = observedSource{views, func(shard entry.ShardName, keys []string) {
		for _, key := range keys {
			if strings.Contains(key, markers[shard]) {
				f.t.Errorf("the view of %s got the key %q from the other country's records", shard, key)
			}
		}
	}}
	return reader
}

func (f residencyFixture) requireItemCustody(expectedHolder string, expectedHoldCount int) {
	f.t.Helper()
	if shipment := testutil.Must(f.newReader().GetShipment(f.t.Context(), "item")); shipment.Holder != expectedHolder || len(shipment.Holds) != expectedHoldCount {
		f.t.Errorf("item has the holder %q and the holds %v, expected %q and %d holds", shipment.Holder, shipment.Holds, expectedHolder, expectedHoldCount)
	}
}

func (f residencyFixture) requireHoldings(party string, expectedKeys ...string) {
	f.t.Helper()
	if keys := testutil.Must(f.newReader().ListHoldings(f.t.Context(), party, "", 0)).Keys; !slices.Equal(keys, expectedKeys) {
		f.t.Errorf("%s holds %q, expected %q", party, keys, expectedKeys)
	}
}

func TestQueryOfTwoCountriesSendsNoStoredKeyToTheOther(t *testing.T) {
	t.Parallel()
	f := startResidencyFixture(t, entry.LatestFeatureLevel)
	f.appendPacking("nl/rtm", "dutch-tote", "item", "dutch-tote", "item")
	f.appendEvent("nl/rtm", "loaded", "dutch-tote", `{"holder":"carrier"}`)
	f.requireItemCustody("carrier", 0)
	f.requireHoldings("carrier", "dutch-tote", "item")

	// Both countries have events under the key of this container.
	f.appendPacking("nl/rtm", "container", "dutch-tote", "container", "dutch-tote")
	f.appendPacking("de/ham", "german-wagon", "container", "german-wagon", "container")
	f.appendEvent("de/ham", "customs_hold", "container", "")
	f.appendEvent("de/ham", "customs_hold", "german-wagon", `{"holder":"railway"}`)
	f.requireItemCustody("railway", 2)
	f.requireHoldings("railway", "container", "dutch-tote", "german-wagon", "item")
	f.requireHoldings("carrier")

	// Only a child's event names this pallet in de/ham.
	f.appendPacking("de/ham", "pallet", "german-item", "german-item")
	f.appendPacking("nl/rtm", "pallet", "dutch-item", "pallet", "dutch-item")
	f.appendEvent("nl/rtm", "loaded", "pallet", `{"holder":"depot"}`)
	f.requireHoldings("depot", "dutch-item", "german-item", "pallet")
}

func TestQueryOfTwoCountriesFindsTheOthersErasedEvents(t *testing.T) {
	t.Parallel()
	f := startResidencyFixture(t, entry.LatestFeatureLevel)
	f.appendPacking("nl/rtm", "tote", "item", "tote", "item")
	position := f.appendEvent("de/ham", "customs_hold", "tote", "")
	f.appendEvent("nl/rtm", "loaded", "tote", `{"holder":"carrier"}`)
	f.MustRun("", "erase", "de/ham", "--position", fmt.Sprint(position))
	f.requireItemCustody("carrier", 1)

	// The erased key may have had an unpacking.
	f.MustRun("", "erase", "de/ham", "--key", "tote", "--remove-hold", "all")
	f.requireItemCustody("", 0)
	f.requireHoldings("carrier", "tote")
}

func TestQueryOfTwoCountriesCoversUnlistedSpellingsWithoutSendingThem(t *testing.T) {
	t.Parallel()
	const path = "/01/04012345123456/21/7"
	const link, dutchSpelling, germanSpelling = "https://id.gs1.org" + path, "https://dutch.example" + path, "https://german.example" + path
	f := startResidencyFixture(t, entry.FeatureLevelInitial)
	f.appendPacking("nl/rtm", link, "item", link, "item")
	position := f.appendEvent("de/ham", "customs_hold", germanSpelling, `{"holder":"depot"}`)
	f.appendEvent("nl/rtm", "loaded", dutchSpelling, `{"holder":"carrier"}`)
	f.Migrate()
	f.requireItemCustody("carrier", 1)
	f.requireHoldings("carrier", dutchSpelling, "item")
	f.requireHoldings("depot")

	// Only the alias then names the spelling.
	target := entry.Target{KeyHash: entry.HashKey(testutil.Must(f.Client.GetShardID(t.Context(), "de/ham")), []byte(germanSpelling)), Position: position}
	testutil.RequireNoError(t, f.Client.AppendEntries(t.Context(), "de/ham", entry.NewTombstones([]entry.Target{target})...)[0].Err)
	f.requireItemCustody("carrier", 1)
}

func TestQueryOfTwoCountriesFindsAHolderUnderTheOtherCountrysSpelling(t *testing.T) {
	t.Parallel()
	const path = "/01/04012345123456/21/7"
	const link = "https://id.gs1.org" + path
	f := startResidencyFixture(t, entry.FeatureLevelInitial)
	f.appendPacking("nl/rtm", link, "item", link, "item")
	f.appendEvent("de/ham", "customs_hold", "https://german.example"+path, `{"holder":"depot"}`)
	f.Migrate()
	f.requireItemCustody("depot", 1)
}

func TestQueryOfTwoCountriesFindsAHoldThatOnlyItsReferenceNames(t *testing.T) {
	t.Parallel()
	const path = "/01/04012345123456/21/7"
	f := startResidencyFixture(t, entry.FeatureLevelInitial)
	f.appendPacking("nl/rtm", "https://id.gs1.org"+path, "item", "https://id.gs1.org"+path, "item")
	position := f.appendEvent("de/ham", "customs_hold", "https://german.example"+path, "")
	f.MustRun("", "erase", "de/ham", "--position", fmt.Sprint(position))
	f.MustRun("", "compact", "de/ham")
	// A new index has no posting for the erased spelling.
	replica := f.MustFindLeader("de/ham")
	replica.Stop()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(replica.DataDirectory, "storage", "index")))
	f.MustStart(replica)
	f.Migrate("--erased-key", "https://id.gs1.org"+path)
	f.requireItemCustody("", 1)
}
