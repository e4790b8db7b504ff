package ingest

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestEntryOfAnotherInputIsAmbiguousInEveryState(t *testing.T) {
	t.Parallel()
	for state := range entryAccepted + 1 {
		for _, relation := range []relation{relationNone, relationLongerFile} {
			if verdict := decideLine(evidence{relation: relation, state: state}, AssumeNothing); verdict != verdictAmbiguous {
				t.Errorf("verdict %d for state %d and relation %d, expected %d", verdict, state, relation, verdictAmbiguous)
			}
		}
	}
}

func TestNoVerdictOnAnAcceptedEntryIsAGuess(t *testing.T) {
	t.Parallel()
	for relation := range relationCurrent + 1 {
		for flags := range 4 {
			for assumption := range AssumeNew + 1 {
				found := evidence{relation: relation, state: entryAccepted, isEdited: flags&1 != 0, isPartial: flags&2 != 0}
				isProved := (relation == relationSameFile || relation == relationCurrent) && !found.isEdited
				verdict := decideLine(found, assumption)
				mayLose := verdict == verdictRepeat && (found.isPartial || !isProved && assumption != AssumeRepeat)
				mayDouble := verdict == verdictNew && assumption != AssumeNew
				isStuck := verdict == verdictAmbiguous && (assumption == AssumeNew || assumption == AssumeRepeat && !found.isPartial)
				if mayLose || mayDouble || isStuck {
					t.Errorf("verdict %d for %+v under assumption %d", verdict, found, assumption)
				}
			}
		}
	}
}

// The model is a user who sends new inputs from a small alphabet, lets some grow, retries each failed run,
// and answers each stop truthfully. The log must then have exactly what the user meant.
func TestLogHasEachIntendedEventOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		var expected, input []string
		for range 12 {
			truth := AssumeRepeat
			if len(input) == 0 || random.IntN(3) != 0 {
				truth, input = AssumeNew, nil
			}
			sentCount := len(input)
			for range 1 + random.IntN(2) {
				line := "scan" + string(rune('a'+random.IntN(2)))
				if truth == AssumeRepeat {
					// One flag cannot say that some lines are repeats and equal ones are new.
					line += "/" + string(rune('A'+len(expected)))
				}
				input, expected = append(input, line), append(expected, line)
			}
			logClient := []*client.Client{f.writer, f.reader}[random.IntN(2)]
			result := f.appendLines(logClient, AssumeNothing, strings.Join(input, " "))
			if result.isAmbiguous() {
				result = f.appendLines(logClient, truth, strings.Join(input, " "))
			}
			// A repeat that fits two earlier inputs stops again, at a line that it has sent before.
			for stopCount := 0; result.isAmbiguous() && len(result.results) <= sentCount && stopCount < sentCount; stopCount++ {
				result = f.appendLines(logClient, AssumeRepeat, strings.Join(input, " "))
			}
			if result.hasFailure {
				f.appendLines(f.writer, AssumeRepeat, []string{"", strings.Join(input, " ")}[random.IntN(2)])
			}
			if actual := f.readLog(); !slices.Equal(actual, expected) {
				t.Fatalf("seed %d: after input %q the log has %q, expected %q", seed, input, actual, expected)
			}
		}
	}
}

func TestEqualInputIsAmbiguousHoweverThePreviousRunEnded(t *testing.T) {
	t.Parallel()
	for name, appendEarlierInputs := range map[string]func(*fixture){
		"saved":        func(f *fixture) { f.appendLines(f.writer, AssumeNothing, "scan_in") },
		"queued":       func(f *fixture) { f.appendLines(f.reader, AssumeNothing, "scan_in") },
		"refused line": func(f *fixture) { f.appendLines(f.writer, AssumeNothing, "scan_in refused") },
		"not the latest": func(f *fixture) {
			f.appendLines(f.reader, AssumeNothing, "scan_in scan2")
			f.appendLines(f.reader, AssumeNothing, "scan3")
		},
		"stopped": func(f *fixture) {
			f.appendLines(f.reader, AssumeNothing, "scan2")
			f.requireAmbiguity(true, "scan_in scan2")
		},
		"earlier release": func(f *fixture) { f.enqueueAsFirstRelease("scan_in") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			appendEarlierInputs(f)
			f.requireAmbiguity(true, "scan_in")
			f.requireAmbiguity(true, "scan_in scan_out")
			earlierLog := strings.Join(f.readLog(), " ")
			f.appendLines(f.writer, AssumeRepeat, "scan_in")
			f.requireLog(earlierLog)
			f.appendLines(f.writer, AssumeNew, "scan_in")
			f.requireLog(earlierLog + " scan_in")
		})
	}
}

func TestRetryOfANewInputDoesNotRepeatTheEarlierEqualOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.appendLines(f.writer, AssumeNothing, "scan1 scan2")
	f.appendLines(f.reader, AssumeNew, "scan1") // This run ends before its second line.
	f.requireStop("scan1 scan2")
	f.appendLines(f.writer, AssumeNew, "scan1 scan2")
	f.requireLog("scan1 scan2 scan1 scan2")
}

// openSource writes lines to the file at path, and makes it the next run's source.
func (f *fixture) openSource(path, lines string, modifiedTime int64) {
	testutil.RequireNoError(f.t, os.WriteFile(path, []byte(lines), 0o600))
	testutil.RequireNoError(f.t, os.Chtimes(path, time.Time{}, time.Unix(modifiedTime, 0)))
	f.options.Source = testutil.Must(os.Open(path))
}

func TestFileIsARepeatOnlyIfItIsUntouched(t *testing.T) {
	t.Parallel()
	f, path := newFixture(t), filepath.Join(t.TempDir(), "scans")
	for _, step := range []struct {
		lines        string
		modifiedTime int64
		isAmbiguous  bool
	}{{"scan1", 1, false}, {"scan1", 1, false}, {"scan1", 2, true}, {"scan1 scan1", 3, true}, {"scan2", 4, false}, {"scan1 scan1 scan3", 5, true}} {
		f.openSource(path, step.lines, step.modifiedTime)
		f.requireAmbiguity(step.isAmbiguous, step.lines)
	}
	f.requireLog("scan1 scan2")
}

func TestRewrittenFileIsNotTakenForAGrownOne(t *testing.T) {
	t.Parallel()
	for assumption, expected := range map[Assumption]string{AssumeNothing: "scan1", AssumeRepeat: "scan1 scan1 scan2", AssumeNew: "scan1 scan1 scan1 scan2"} {
		f, path := newFixture(t), filepath.Join(t.TempDir(), "scans")
		f.openSource(path, "scan1", 1)
		f.requireAmbiguity(false, "scan1")
		f.openSource(path, "scan1 scan1 scan2", 2)
		f.appendLines(f.writer, assumption, "scan1 scan1 scan2")
		f.openSource(path, "scan1 scan1 scan2", 2)
		f.requireAmbiguity(assumption == AssumeNothing, "scan1 scan1 scan2")
		f.requireLog(expected)
	}
}

func TestGrownFileRepeatsOnlyItsOwnLines(t *testing.T) {
	t.Parallel()
	f, path := newFixture(t), filepath.Join(t.TempDir(), "scans")
	f.openSource(path, "scan1", 1)
	f.requireAmbiguity(false, "scan1")
	f.appendLines(f.writer, AssumeNew, "scan1 scan2")
	f.openSource(path, "scan1 scan2", 2)
	f.appendLines(f.writer, AssumeRepeat, "scan1 scan2")
	f.requireLog("scan1 scan1 scan2 scan2")
}

func TestIDAloneIdentifiesALine(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	first := f.appendLines(f.writer, AssumeNothing, "a=scan").results[0]
	f.requireAmbiguity(false, "b=scan c=refused")
	results := f.appendLines(f.writer, AssumeNew, "c=scan_c a=scan a=scan_other d=scan_d d=scan_d d=scan_other").results
	if results[1].Receipt != first.Receipt || results[3].Receipt != results[4].Receipt {
		t.Errorf("the results are %v, expected the same receipt for the same ID", results)
	}
	testutil.RequireCode(t, results[2].Err, entry.CodeAlreadyExists)
	testutil.RequireCode(t, results[5].Err, entry.CodeAlreadyExists)
	f.requireLog("scan scan scan_c scan_d")
}

func TestNewGrantSavesNoRefusedLineAfterALaterEventOfItsKey(t *testing.T) {
	t.Parallel()
	for _, lines := range []string{"release release/other scan_hold", "1=release 2=release/other 3=scan_hold"} {
		f := newFixture(t)
		f.appendLines(f.writer, AssumeNothing, lines)
		results := f.appendLines(f.cluster.NewClient(f.cluster.Country.AdminSigner), AssumeRepeat, lines).results
		testutil.RequireCode(t, results[0].Err, entry.CodeTypeNotAllowed)
		f.requireLog("scan_hold release/other")
	}
}

// enqueueAsFirstRelease stores neither a run nor fingerprints, like commit 85b67b10b040.
func (f *fixture) enqueueAsFirstRelease(lines string) {
	outbox := testutil.Must(client.OpenOutbox(f.options.OutboxDirectory, f.options.Shard))
	var chain lineChain
	var id inputID
	for _, input := range f.parseLines(lines) {
		if chain.addEntry(input); chain.count == 1 {
			id = chain.deriveInputID()
		}
		testutil.RequireNoError(f.t, outbox.Enqueue(client.OutboxEntry{ID: chain.encodeID(id), Events: input.Events}))
	}
	testutil.RequireNoError(f.t, outbox.Close())
}

func TestLinesAfterACorrectedOneOfTheFirstReleaseAreRecognized(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.enqueueAsFirstRelease("mistyped scan_later")
	f.requireAmbiguity(true, "scan_corrected scan_later")
	f.appendLines(f.writer, AssumeRepeat, "scan_corrected scan_later")
	f.requireLog("scan_later scan_corrected")
}
