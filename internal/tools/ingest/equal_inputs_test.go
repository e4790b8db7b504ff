package ingest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// interruptingResult cancels a run once it has printed lineCount results.
type interruptingResult struct {
	runResult
	lineCount int
	cancel    context.CancelFunc
}

func (r *interruptingResult) FlushOutput() error {
	if len(r.results) >= r.lineCount {
		r.cancel()
	}
	return nil
}

// interruptLines is appendLines for a run that is interrupted after lines, while its input stays open.
func (f *fixture) interruptLines(logClient *client.Client, assumption Assumption, lines string) *runResult {
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	inputs, options := f.parseLines(lines), f.options
	result := &interruptingResult{lineCount: len(inputs), cancel: cancel}
	options.Assumption, result.hasFailure = assumption, true
	result.run = testutil.Must(OpenRun(ctx, logClient, options, result))
	err := result.run.AppendInput(ctx, func(yield func(Entry) bool) {
		slices.Values(inputs)(yield)
		<-ctx.Done()
	})
	if !result.isAmbiguous() {
		testutil.RequireCode(f.t, err, entry.CodeCanceled)
	}
	testutil.RequireNoError(f.t, result.run.Close(false))
	return &result.runResult
}

// requireStop requires that a run with AssumeRepeat stops at an ambiguous line.
func (f *fixture) requireStop(lines string) {
	f.t.Helper()
	if result := f.appendLines(f.writer, AssumeRepeat, lines); !result.isAmbiguous() {
		f.t.Fatalf("input %q has the results %v, expected a stop at an ambiguous line", lines, result.results)
	}
}

func TestRepeatThatFitsTwoUnfinishedInputsStops(t *testing.T) {
	t.Parallel()
	for answer, expected := range map[Assumption]string{AssumeRepeat: "scan_in scan_out scan_in", AssumeNew: "scan_in scan_out scan_in scan_out"} {
		f := newFixture(t)
		f.appendLines(f.reader, AssumeNothing, "scan_in scan_out")
		f.appendLines(f.reader, AssumeNew, "scan_in")
		f.requireStop("scan_in scan_out")
		f.appendLines(f.writer, answer, "scan_in scan_out")
		f.requireLog(expected)
	}
}

func TestRetryOfAnInputWhoseSourceEndedEarlyIsNotTakenForALaterInput(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.appendLines(f.reader, AssumeNothing, "scan_in")
	f.appendLines(f.reader, AssumeNew, "scan_in scan_out")
	f.requireStop("scan_in scan_out")
	f.appendLines(f.writer, AssumeNew, "scan_in scan_out")
	f.requireLog("scan_in scan_in scan_out scan_out")
}

func TestRetryOfAnInterruptedInputTakesNoLineOfAnotherInput(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.appendLines(f.reader, AssumeNothing, "scan_in")
	f.appendLines(f.writer, AssumeNothing, "")
	f.interruptLines(f.writer, AssumeNew, "scan_out")
	f.requireStop("scan_out scan_in")
	f.appendLines(f.writer, AssumeNew, "scan_out scan_in")
	f.requireLog("scan_in scan_out scan_in")
}

func TestNewLineIsNotTakenForALostOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.appendLines(f.writer, AssumeNothing, "scan_kept")
	f.appendLines(f.writer, AssumeNothing, "scan_in scan_out")
	f.restoreShard()
	f.requireAmbiguity(true, "scan_in")
	f.appendLines(f.writer, AssumeNew, "scan_in")
	f.appendLines(f.writer, AssumeRepeat, "scan_in scan_out")
	f.requireLog("scan_kept scan_in scan_in scan_out")
}

func TestPipedRepeatOfARefusedLineDoesNotFollowALaterEvent(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	admin := f.cluster.NewClient(f.cluster.Country.AdminSigner)
	f.appendLines(f.writer, AssumeNothing, "release")
	f.appendLines(f.writer, AssumeNothing, "scan_hold")
	if !f.appendLines(admin, AssumeNothing, "release").isAmbiguous() {
		t.Error("the repeat of the refused line is not ambiguous")
	}
	f.appendLines(admin, AssumeRepeat, "release")
	f.requireLog("scan_hold")
}

func TestRefusedLineIsSupersededOnlyByALaterOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	admin := f.cluster.NewClient(f.cluster.Country.AdminSigner)
	f.appendLines(f.writer, AssumeNothing, "1=first 2=second 3=third 4=fourth")
	f.appendLines(admin, AssumeNothing, "1=first")
	f.appendLines(admin, AssumeNothing, "3=third")
	f.appendLines(admin, AssumeNothing, "2=second 4=fourth")
	f.requireLog("first third fourth")
}

// modelInput is an input of which the outbox has seen the first queuedCount lines.
type modelInput struct {
	lines       []string
	queuedCount int
}

// The model is a user whose inputs differ in little. Runs fail or are interrupted, and the user retries them later, in any order.
// It answers each stop truthfully. The log must then have each intended event once.
func TestLogHasEachEventOnceAfterRetriesInAnyOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 1))
		var expected, steps []string
		var unfinished []*modelInput
		runInput := func(input *modelInput, assumption Assumption, mayFail bool) {
			logClient, lineCount, run := f.writer, len(input.lines), f.appendLines
			if mayFail && random.IntN(2) == 0 {
				logClient = f.reader
			}
			if mayFail && random.IntN(3) == 0 {
				lineCount, run = max(input.queuedCount, 1+random.IntN(lineCount)), f.interruptLines
			}
			for range lineCount + 1 {
				result := run(logClient, assumption, strings.Join(input.lines[:lineCount], " "))
				steps = append(steps, fmt.Sprintf("\n%p %q: %d lines under assumption %d, stop reason %d after %d results", input, input.lines, lineCount, assumption, result.run.StopReason, len(result.results)))
				if !result.isAmbiguous() {
					if input.queuedCount = lineCount; result.hasFailure {
						unfinished = append(unfinished, input)
					}
					return
				}
				stopIndex := len(result.results) - 1
				if assumption = AssumeNew; stopIndex < input.queuedCount {
					assumption = AssumeRepeat
				}
				input.queuedCount = max(input.queuedCount, stopIndex)
			}
			t.Fatalf("seed %d: no answer ends the stops: %s", seed, steps)
		}
		retryInput := func(mayFail bool) {
			index := random.IntN(len(unfinished))
			input := unfinished[index]
			unfinished = slices.Delete(unfinished, index, index+1)
			runInput(input, AssumeRepeat, mayFail)
		}
		for range 6 {
			if len(unfinished) > 0 && random.IntN(3) == 0 {
				retryInput(true)
				continue
			}
			input := &modelInput{}
			for range 1 + random.IntN(3) {
				input.lines = append(input.lines, "scan"+string(rune('a'+random.IntN(2))))
			}
			expected = append(expected, input.lines...)
			runInput(input, AssumeNothing, true)
		}
		for len(unfinished) > 0 {
			retryInput(false)
		}
		if actual := slices.Sorted(slices.Values(f.readLog())); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
			t.Errorf("seed %d: the log has %q, expected %q in any order: %s", seed, actual, expected, steps)
		}
	}
}

func TestRepeatOfAFinishedInputIsNotTakenForAnInterruptedOne(t *testing.T) {
	t.Parallel()
	for answer, expected := range map[Assumption]string{AssumeRepeat: "scan_in scan_out scan_in", AssumeNew: "scan_in scan_out scan_in scan_out"} {
		f := newFixture(t)
		f.appendLines(f.writer, AssumeNothing, "scan_in scan_out")
		f.interruptLines(f.writer, AssumeNew, "scan_in")
		f.requireStop("scan_in scan_out")
		f.appendLines(f.writer, answer, "scan_in scan_out")
		f.requireLog(expected)
	}
}
