package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/tools/bench"
)

// runsMainVariable makes the test binary the command, since a measured view stays open until its process ends.
const runsMainVariable = "VIEWBENCH_RUNS_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runsMainVariable) != "" {
		main()
		return
	}
	m.Run()
}

func runCommand(t *testing.T, arguments ...string) []byte {
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.Env = append(os.Environ(), runsMainVariable+"=1")
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("viewbench %v: %v, with output %s", arguments, err, output)
	}
	return output
}

func TestViewReportsEachPhaseOfAGeneratedLog(t *testing.T) {
	directory := t.TempDir()
	runCommand(t, "generate", "-directory", directory, "-keys", "1000", "-groups", "40", "-group-events", "30", "-epcis")
	startSource(t, directory)
	runView := func(phases string) []byte {
		return runCommand(t, "view", "-directory", directory, "-shared-memory", t.TempDir(), "-phases", phases, "-interval", "1ms", "-digest")
	}
	output := runView("live:37,backlog400:3")
	if expected := regexp.MustCompile(`(?s)live +us/event .* delay p50 .*backlog400 +us/event .*memory +rows 1000 .*digest`); !expected.Match(output) {
		t.Errorf("output is %q, expected a match of %s", output, expected)
	}
	// The frequent groups above were taken in rounds.
	digest := regexp.MustCompile(`digest.*`)
	if actual, expected := string(digest.Find(output)), string(digest.Find(runView("backlog1:40"))); actual != expected {
		t.Errorf("rounds give %q, and single groups %q", actual, expected)
	}
}

func TestCompletedDocumentIsJSONWithAnEventTime(t *testing.T) {
	generateEvent, eventTime, documentCount := bench.NewEventGenerator(10), time.Unix(1_800_000_000, 0), 0
	for range 100 {
		var document struct{ EventTime time.Time }
		if json.Unmarshal(completeDocument(generateEvent(-1).Payload, eventTime), &document) == nil && document.EventTime.Equal(eventTime) {
			documentCount++
		}
	}
	if documentCount < 10 {
		t.Errorf("%d of 100 payloads have the eventTime, expected about half", documentCount)
	}
}
