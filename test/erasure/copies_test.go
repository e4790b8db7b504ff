package erasure

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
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

// formatIdentifiedEvents returns a document of events that have one eventID, and differ only in their objects.
func formatIdentifiedEvents(eventID string, objectLists ...[]string) string {
	var events []string
	for _, objects := range objectLists {
		events = append(events, fmt.Sprintf(`{"eventID":%q,"type":"ObjectEvent","action":"OBSERVE","eventTime":"2026-03-01T08:00:00Z","epcList":%s}`, eventID, testutil.Must(json.Marshal(objects))))
	}
	return `{"type":"EPCISDocument","epcisBody":{"eventList":[` + strings.Join(events, ",") + `]}}`
}

// appendInOneEntry appends the log events of all events of document as one entry.
func appendInOneEntry(t *testing.T, cluster *harness.Cluster, document string) {
	t.Helper()
	parsed := testutil.Must(epcis.ReadDocument(strings.NewReader(document)))
	var events []entry.Event
	for index := range parsed.CountEvents() {
		events = append(events, slices.Collect(parsed.MapEntries(index))[0].Events...)
	}
	testutil.RequireNoError(t, cluster.Client.AppendEntries(t.Context(), portShard, entry.Entry{Kind: entry.KindEvents, Events: events})[0].Err)
}

// checkCopies fails unless the remaining copies of the erasure of key, or only its possible ones if isUncertain, are under the other keys of objects.
func checkCopies(t *testing.T, cluster *harness.Cluster, key string, objects []string, isUncertain bool) error {
	t.Helper()
	plan := testutil.Must(cluster.Client.PlanErasureRequest(t.Context(), client.ErasureRequest{Shards: []entry.ShardName{portShard}, Keys: []string{key}}))[0]
	if isUncertain != (len(plan.PossibleCopies) != 0) {
		return fmt.Errorf("key %.40s has %d possible copies with isUncertain = %t", key, len(plan.PossibleCopies), isUncertain)
	}
	if isUncertain && len(plan.Copies) != 0 {
		return fmt.Errorf("key %.40s has %d certain copies, expected only possible ones", key, len(plan.Copies))
	}
	var actual []string
	for _, remaining := range slices.Concat(plan.Copies, plan.PossibleCopies) {
		actual = append(actual, remaining.Key)
	}
	expected := slices.DeleteFunc(slices.Clone(objects), func(object string) bool { return object == key })
	if !slices.Equal(slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(expected))) {
		return fmt.Errorf("key %.40s has %d copies, expected %d", key, len(actual), len(expected))
	}
	return nil
}

func TestEraseTellsApartTheEventsThatReuseAnEventID(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	for name, testCase := range map[string]struct {
		objectCounts []int
		isOneEntry   bool
		nameBytes    int
	}{
		"shared-entry":    {[]int{2, 1, 3, 2}, true, 1},
		"after-full":      {[]int{entry.MaxEvents, 1, entry.MaxEvents, 2}, false, 1},
		"shortened-first": {[]int{2*entry.MaxEvents + 2}, false, entry.MaxEntryBytes / (2 * entry.MaxEvents)},
	} {
		objectLists := make([][]string, len(testCase.objectCounts))
		for eventIndex, objectCount := range testCase.objectCounts {
			for index := range objectCount {
				objectLists[eventIndex] = append(objectLists[eventIndex], fmt.Sprintf("urn:%s:%d:%0*d", name, eventIndex, testCase.nameBytes, index))
			}
		}
		if document := formatIdentifiedEvents("urn:"+name, objectLists...); testCase.isOneEntry {
			appendInOneEntry(t, cluster, document)
		} else {
			cluster.MustRun(document, "append", "nl/rtm", "--format", "epcis")
		}
		for _, objects := range objectLists {
			isShortened := testCase.nameBytes > 1
			if err := errors.Join(checkCopies(t, cluster, objects[0], objects, isShortened), checkCopies(t, cluster, objects[len(objects)-1], objects, isShortened)); err != nil {
				t.Error(err)
			}
		}
		if objects := objectLists[0]; len(objectLists) == 1 {
			// No payload lists the later parts of a shortened event.
			testutil.ExpectFailure(t, "possible copies with isUncertain = false", checkCopies(t, cluster, objects[0], objects, false))
			cluster.MustRun("", "erase", "nl/rtm", "--key", objects[0])
			testutil.RequireNoError(t, checkCopies(t, cluster, objects[len(objects)-1], objects[1:], true))
		}
	}
}

func TestEraseTellsApartSingleObjectEventsThatShareAnEntryAndAnEventID(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	// The last entry of one event with 1,002 objects has the same payloads.
	appendInOneEntry(t, cluster, formatIdentifiedEvents("urn:reused", []string{"urn:first"}, []string{"urn:second"}))
	testutil.ExpectFailure(t, "has 1 possible copies", checkCopies(t, cluster, "urn:first", nil, false))
	for key, otherKey := range map[string]string{"urn:first": "urn:second", "urn:second": "urn:first"} {
		result := cluster.MustRun("", "erase", "nl/rtm", "--key", key, "--dry-run", "--json")
		if strings.Contains(result.Stdout, "remaining_copies") || strings.Contains(result.Stderr, "chainlog erase") || !strings.Contains(result.Stdout, `"possible_copies":[{"key":"`+otherKey) {
			t.Errorf("the output is %s%s, expected %s only as a possible copy", result.Stdout, result.Stderr, otherKey)
		}
	}
}
