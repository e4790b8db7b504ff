package erasure

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestEraseNamesOnlyTheCopiesOfTheSameEvent(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	for name, members := range map[string]string{"anonymous": "", "identified": `"eventID":"urn:example:reused",`} {
		// The events differ only in their objects. The last one takes two entries.
		objectCounts := []int{1, 1, 3, 2, 1, entry.MaxEvents + 2}
		var events []string
		for eventIndex, objectCount := range objectCounts {
			var objects []string
			for objectIndex := range objectCount {
				objects = append(objects, fmt.Sprintf(`"urn:%s:%d:%d"`, name, eventIndex, objectIndex))
			}
			events = append(events, fmt.Sprintf(`{%s"type":"ObjectEvent","action":"OBSERVE","eventTime":"2026-03-01T08:00:00Z","epcList":[%s]}`, members, strings.Join(objects, ",")))
		}
		cluster.MustRun(`{"type":"EPCISDocument","epcisBody":{"eventList":[`+strings.Join(events, ",")+`]}}`, "append", "nl/rtm", "--format", "epcis")
		for eventIndex, objectCount := range objectCounts {
			prefix := fmt.Sprintf("urn:%s:%d:", name, eventIndex)
			for _, objectIndex := range []int{0, objectCount - 1} {
				var line struct {
					Copies []struct{ Key string } `json:"remaining_copies"`
				}
				key := fmt.Sprint(prefix, objectIndex)
				testutil.RequireNoError(t, json.Unmarshal([]byte(cluster.MustRun("", "erase", "nl/rtm", "--key", key, "--dry-run", "--json").Stdout), &line))
				if len(line.Copies) != objectCount-1 {
					t.Errorf("key %s has %d remaining copies, expected %d", key, len(line.Copies), objectCount-1)
				}
				for _, remaining := range line.Copies {
					if !strings.HasPrefix(remaining.Key, prefix) {
						t.Fatalf("key %s has the copy %s, which is of another event", key, remaining.Key)
					}
				}
			}
		}
	}
}
