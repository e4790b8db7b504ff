package ingest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// requireOutcomes appends lines, of which that at failingIndex, if any, fails the writers' check.
func (f *fixture) requireOutcomes(logClient *client.Client, assumption Assumption, lines string, failingIndex int, expected string) {
	f.t.Helper()
	inputs, options, result := f.parseLines(lines), f.options, &runResult{}
	if options.Assumption = assumption; failingIndex >= 0 {
		inputs[failingIndex].CheckErr = entry.Errorf(entry.CodeInvalidArgument, "eventTime has no offset")
	}
	run := testutil.Must(OpenRun(f.t.Context(), logClient, options, result))
	testutil.RequireNoError(f.t, run.AppendInput(f.t.Context(), slices.Values(inputs)))
	testutil.RequireNoError(f.t, run.Close(!result.hasFailure))
	var outcomes []string
	for _, lineResult := range result.results {
		outcomes = append(outcomes, string(lineResult.Outcome))
	}
	if actual := strings.Join(outcomes, " "); actual != expected {
		f.t.Fatalf("input %q has the outcomes %q, expected %q", lines, actual, expected)
	}
}

func TestLineThatFailsTheCheckKeepsItsEarlierReceipt(t *testing.T) {
	for _, lines := range []string{"scan/a scan/b scan/c", "1=scan/a 2=scan/b 3=scan/c"} {
		for failingIndex := range 3 {
			f := newFixture(t)
			f.requireOutcomes(f.writer, AssumeNothing, lines, -1, "saved saved saved")
			position := f.cluster.Log.GetPosition()
			f.requireOutcomes(f.writer, AssumeRepeat, lines, failingIndex, "saved saved saved")
			f.requireOutcomes(f.writer, AssumeRepeat, lines+" scan/d", 3, "saved saved saved refused")
			if actual := f.cluster.Log.GetPosition(); actual != position {
				t.Errorf("the log has %d entries, expected %d", actual, position)
			}
		}
	}
}

func TestNewLineThatFailsTheCheckIsRefusedAndStartsNoInput(t *testing.T) {
	f := newFixture(t)
	for range 2 {
		f.requireOutcomes(f.writer, AssumeNothing, "scan/a scan/b", 0, "refused")
	}
	f.requireOutcomes(f.writer, AssumeNothing, "scan/a scan/b", -1, "saved saved")
	f.requireOutcomes(f.writer, AssumeNew, "scan/a scan/b", 0, "refused")
}

func TestEntriesOfADocumentFailTheCheckUpToItsLastMisreadEvent(t *testing.T) {
	const format = `{"type":"AggregationEvent","action":"ADD","eventTime":"2026-03-01T08:00:00Z","parentID":"urn:tote","childQuantityList":[{"epcClass":"urn:lot","quantity":%d}]}`
	text := fmt.Sprintf(`{"type":"EPCISDocument","epcisBody":{"eventList":[`+format+","+format+","+format+`]}}`, 1, -1, 1)
	inputs := slices.Collect(MapEPCISDocument(testutil.Must(epcis.ReadUncheckedDocument(strings.NewReader(text)))))
	for index, expected := range []bool{true, true, false} {
		if err := inputs[index].CheckErr; inputs[index].Err != nil || strings.Contains(fmt.Sprint(err), "event 2 of eventList") != expected {
			t.Errorf("entry %d has CheckErr = %v, expected a failure of event 2: %t", index, err, expected)
		}
	}
}
