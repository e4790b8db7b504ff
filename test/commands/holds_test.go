package commands

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/view"
)

type holdsAnswer struct {
	Holds []struct {
		Key, Name     string
		MayBeReleased bool `json:"may_be_released"`
	}
}

func TestOpenHoldsGuideRuns(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl/rtm"}, ReplicaCount: 1, ViewCount: 1})
	if output := runGuideExample(t, cluster, "open-holds.md"); !regexp.MustCompile(`nl/rtm: 2\n.*RCXU1234565 +vet.*\n.*MSKU9070323 +\(no name\).*\n.*nl/rtm: 0\n`).MatchString(output) {
		t.Errorf("the example printed %s", output)
	}
	harness.WaitUntil(t, "both holds are a second old", func() bool {
		return len(harness.DecodeLine[holdsAnswer](t, cluster.MustRun("", "holds", "nl/rtm", "--older-than", "1s")).Holds) == 2
	})
	response, err := startProxy(t, cluster).sendRequest("holds?shard=nl/*&older_than=1s", "")
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	var answer holdsAnswer
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil || len(answer.Holds) != 2 || answer.Holds[0].Key != "RCXU1234565" {
		t.Errorf("the proxy answered %s with %v, %v", response.Status, answer, err)
	}
	cluster.Run("", "holds", "nl/rtm", "--older-than", "never").RequireExitCode(t, 2)

	keyFile := filepath.Join(t.TempDir(), "broker.key")
	key := harness.DecodeLine[struct {
		PublicKey string `json:"public_key"`
	}](t, cluster.MustRun("", "key", "generate", keyFile)).PublicKey
	cluster.MustRun("", "grant", "nl/rtm", "--public-key", key, "--subject", "broker", "--allow", "append,read-own", "--party", "broker")
	requireRefusalText(t, cluster.Run("", "holds", "nl/rtm", "--key-file", keyFile), `"permission_denied"`)
}

func TestOpenHoldsAgreeWithGet(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, Shards: []entry.ShardName{"nl"}, ReplicaCount: 1, ViewCount: 1}), harness.NewContext(t)
	spellings := [][]string{
		{"plain"}, {"other"}, {"CSQU3054383", "urn:epc:id:bic:CSQU3054383"}, {"MSKU9070323", "urn:epc:id:bic:MSKU9070323"},
		{"https://id.gs1.org/00/195212340000000010", "urn:epc:id:sscc:9521234.1000000001", "https://brand.example/00/195212340000000010"},
	}
	random := rand.New(rand.NewPCG(1, 2))
	appendRandomEvents := func(shard entry.ShardName, count, spellingCount int) {
		for range count {
			keys := spellings[random.IntN(len(spellings))]
			eventType := []string{"customs_hold.", "customs_hold.", "customs_release."}[random.IntN(3)] + strconv.Itoa(random.IntN(2))
			cluster.AppendVerbatim(shard, entry.NewEvent(eventType, []byte(keys[random.IntN(min(spellingCount, len(keys)))]), nil))
		}
	}
	eraseEvent := func(shard string, position uint64) {
		cluster.MustRun("", "erase", shard, "--position", strconv.FormatUint(position, 10), "--index", "0")
	}
	appendRandomEvents("nl", 40, 3)
	erasedPosition := cluster.AppendVerbatim("nl", entry.NewEvent("customs_hold.erased", []byte("plain"), nil))
	keylessPosition := cluster.AppendVerbatim("nl", entry.NewEvent("customs_hold.keyless", []byte("keyless"), nil))
	cluster.AppendVerbatim("nl", entry.NewEvent("customs_hold", []byte("removed"), nil))
	cluster.MustRun("", "upgrade", "finalize", "nl")
	cluster.MustRun("", "shard", "create", "nl/ams")
	local := testutil.Must(view.Open(ctx, cluster.Client, custody.NewDefinition(), []entry.ShardName{"nl", "nl/ams"}, view.Options{Logger: slog.New(slog.DiscardHandler)}))
	t.Cleanup(func() { _ = local.Close() })
	addresses := []string{cluster.Views[0].Address}
	remote := viewservice.Source{Client: &viewservice.Client{Log: cluster.Client, Timeout: harness.Timeout}, Addresses: map[entry.ShardName][]string{"nl": addresses, "nl/ams": addresses}}

	requireAgreement := func(source custody.Source, shards ...entry.ShardName) []custody.OpenHold {
		t.Helper()
		reader := &custody.Reader{Source: source, Log: cluster.Client}
		for _, shard := range shards {
			reader.Queries = append(reader.Queries, custody.Query{Shard: shard, MinPosition: testutil.Must(cluster.Client.GetConfirmedHead(ctx, shard, 0)).Size})
		}
		var expected, actual []string
		for _, keys := range append(spellings, []string{"keyless"}, []string{"removed"}) {
			if shipment := testutil.Must(reader.GetShipment(ctx, keys[0])); shipment != nil {
				for _, hold := range shipment.Holds {
					expected = append(expected, fmt.Sprintf("%+v", hold))
				}
			}
		}
		holds := testutil.Must(reader.ListHolds(ctx, time.Time{}))
		for _, hold := range holds {
			if hold.MayBeReleased != (hold.Key == "") {
				t.Errorf("MayBeReleased of %+v is wrong", hold)
			} else if hold.Key == "" {
				hold.Key = "keyless"
			}
			actual = append(actual, fmt.Sprintf("%+v", hold.Hold))
		}
		slices.Sort(expected)
		if slices.Sort(actual); !slices.Equal(actual, expected) || len(actual) == 0 {
			t.Fatalf("the holds of %v are\n%q, and get shows\n%q", shards, actual, expected)
		}
		if !slices.IsSortedFunc(holds, func(a, b custody.OpenHold) int { return a.Time.Compare(b.Time) }) {
			t.Errorf("the holds are not in order of time: %v", holds)
		}
		middle := holds[len(holds)/2].Time
		if older := testutil.Must(reader.ListHolds(ctx, middle)); len(older) != slices.IndexFunc(holds, func(hold custody.OpenHold) bool { return hold.Time.Equal(middle) }) {
			t.Errorf("the holds before %s are %v, of %v", middle, older, holds)
		}
		return holds
	}
	for round := range 3 {
		appendRandomEvents("nl/ams", 8, 1)
		appendRandomEvents("nl", 4, 1)
		if round == 1 {
			eraseEvent("nl", erasedPosition)
			eraseEvent("nl", keylessPosition)
			cluster.MustRun("", "erase", "nl", "--key", "removed", "--remove-hold", "all")
		}
		requireAgreement(remote, "nl")
		requireAgreement(remote, "nl/ams", "nl")
	}
	holds := requireAgreement(custody.NewViewSource(local), "nl/ams", "nl")
	if !slices.ContainsFunc(holds, func(hold custody.OpenHold) bool { return hold.Key == "" }) {
		t.Errorf("no hold has an erased key: %v", holds)
	}
	if listed := harness.DecodeLine[holdsAnswer](t, cluster.MustRun("", "holds", "nl/ams")).Holds; len(listed) != len(holds) {
		t.Errorf("the command lists %v, expected %v", listed, holds)
	}
	if listed, _, err := custody.ListHolds(ctx, local, "nl/ams", time.Time{}, 0); err != nil || len(listed) != len(holds) {
		t.Errorf("ListHolds returned %v, %v, expected %v", listed, err, holds)
	}

	query := custody.Query{Shard: "nl"}
	var paged []string
	for page := (custody.RowsOnHold{}); paged == nil || len(page.NextKeyHash) != 0; {
		page = testutil.Must(custody.ListRowsOnHold(ctx, local, query, page.NextKeyHash, 1))
		paged = append(paged, page.Rows[0].Key)
	}
	if rows := testutil.Must(remote.ListRowsOnHold(ctx, query, nil)).Rows; !slices.EqualFunc(rows, paged, func(row custody.StoredRow, key string) bool { return row.Key == key }) {
		t.Errorf("pages of one row have the keys %q, and one page has %v", paged, rows)
	}
}
