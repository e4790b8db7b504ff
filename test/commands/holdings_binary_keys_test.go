package commands

import (
	"encoding/base64"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestHoldingsPagesCoverKeysThatAreNotUTF8(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl", "nl/rtm"}, NodeCount: 1, ReplicaCount: 1, ViewCount: 1})
	writer := cluster.Client.NewWriter("nl/rtm", client.WriterOptions{})
	defer writer.Close()
	expected := []string{"0\xfe\x00", "0\xff\x00", "K\xd6LN-0", "K\xd6LN-1", "K\xd6LN-2", "Malm\xf6-0", "Malm\xf6-1", "plain"}
	for _, key := range expected {
		testutil.Must(writer.Append(t.Context(), entry.NewEvent("loaded", []byte(key), []byte(`{"holder":"carrier"}`))))
	}
	type holdingsPage struct {
		Keys      [][]byte `json:"keys_base64"`
		Truncated bool     `json:"truncated"`
	}
	for _, shards := range []string{"nl/rtm", "nl/*"} {
		var keys, afterFlags []string
		for isTruncated := true; isTruncated && len(keys) <= len(expected); {
			page := harness.DecodeLine[holdingsPage](t, cluster.MustRun("", append([]string{"holdings", shards, "carrier", "--limit", "2"}, afterFlags...)...))
			for _, key := range page.Keys {
				keys, afterFlags = append(keys, string(key)), []string{"--after-base64", base64.StdEncoding.EncodeToString(key)}
			}
			isTruncated = page.Truncated && len(page.Keys) > 0
		}
		if !slices.Equal(keys, expected) {
			t.Errorf("the pages of %s have the keys %q, expected %q", shards, keys, expected)
		}
	}
	if result := cluster.Run("", "holdings", "nl/rtm", "carrier", "--after", "K\uFFFDLN-1"); result.ExitCode != 2 {
		t.Errorf("--after with a replaced byte returned %v, expected a usage error", result)
	}
}
