package ingest

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestRefusedLineDoesNotFollowALaterLineOfItsBatch(t *testing.T) {
	t.Parallel()
	for input, expected := range map[string]string{"3=hold 1=release": "hold", "2=block 1=release": "block", "1=release 2=block 3=hold": "release block hold"} {
		f := newFixture(t)
		f.appendLines(f.writer, AssumeNothing, "1=release 2=block")
		unrestricted := f.cluster.NewClient(f.cluster.Country.AdminSigner)
		f.appendLines(unrestricted, AssumeNothing, input)
		f.requireLog(expected)
	}
}

func TestRefusedLineIsRetriedBehindAnEarlierLostLine(t *testing.T) {
	t.Parallel()
	f, input := newFixture(t), "1=scan1 2=scan2 3=release"
	f.appendLines(f.writer, AssumeNothing, input)
	f.restoreShard()
	f.appendLines(f.cluster.NewClient(f.cluster.Country.AdminSigner), AssumeNothing, input)
	f.requireLog("scan1 scan2 release")
}

// requireRepeatIsNeeded checks that an empty input fails after restoreShard, until input is repeated.
func (f *fixture) requireRepeatIsNeeded(input string) {
	f.t.Helper()
	if !f.appendLines(f.writer, AssumeNothing, "").hasFailure {
		f.t.Error("the upload has succeeded without the repeated lines")
	}
	f.requireLog("scan1")
	if f.appendLines(f.writer, AssumeRepeat, input).hasFailure || f.appendLines(f.writer, AssumeNothing, "").hasFailure {
		f.t.Error("the repeat or the next upload has failed")
	}
}

func TestEmptyInputFailsForLostLinesThatWereRepeatedOffline(t *testing.T) {
	t.Parallel()
	for _, input := range []string{"9=scan1 8=scan2 7=scan3", "scan1 scan2 scan3"} {
		testutil.RunBubble(t, func(t *testing.T) {
			f := newClusterFixture(t, fakecluster.StartInVirtualTime(t, 1))
			f.appendLines(f.writer, AssumeNothing, input)
			f.cluster.SetBehavior(fakecluster.Behavior{IsDown: true})
			f.appendLines(f.writer, AssumeRepeat, input+" scan4")
			f.restoreShard()
			f.requireRepeatIsNeeded(input)
			f.requireLog("scan1 scan2 scan3 scan4")
		})
	}
}

func TestEmptyInputFailsWhileTheReceiptOfARepeatedLineIsDeferred(t *testing.T) {
	t.Parallel()
	testutil.RunBubble(t, func(t *testing.T) {
		f, input := newClusterFixture(t, fakecluster.StartInVirtualTime(t, 1)), "1=scan1 2=scan2"
		f.appendLines(f.writer, AssumeNothing, input)
		f.cluster.SetBehavior(fakecluster.Behavior{UnprovablePosition: f.cluster.Log.GetPosition()})
		f.appendLines(f.writer, AssumeNothing, input)
		if !f.appendLines(f.writer, AssumeNothing, "").hasFailure {
			t.Error("the upload has succeeded without a proof of the repeated lines")
		}
		f.restoreShard()
		f.requireRepeatIsNeeded(input)
		f.requireLog("scan1 scan2")
	})
}

func TestLostLinesKeepTheirOrderAfterAnOfflineRepeat(t *testing.T) {
	t.Parallel()
	const input = "1=scan1 2=scan2 3=scan3 4=scan4"
	for _, repeats := range [][]string{{input}, {"", input}, {"2=scan2", "3=scan3", "4=scan4"}, {"4=scan4", "3=scan3", "2=scan2"}} {
		for _, restoresTwice := range []bool{false, true} {
			testutil.RunBubble(t, func(t *testing.T) {
				f := newClusterFixture(t, fakecluster.StartInVirtualTime(t, 1))
				if f.appendLines(f.writer, AssumeNothing, input); restoresTwice {
					f.cluster.SetBehavior(fakecluster.Behavior{Log: f.cluster.Log.Fork(f.cluster.Log.GetPosition() - 1)})
					f.appendLines(f.writer, AssumeNothing, "")
				}
				f.cluster.SetBehavior(fakecluster.Behavior{IsDown: true})
				f.appendLines(f.writer, AssumeNothing, "4=scan4")
				f.restoreShard()
				for index, repeat := range repeats {
					if hasFailure := f.appendLines(f.writer, AssumeNothing, repeat).hasFailure; hasFailure && index == len(repeats)-1 {
						t.Errorf("the last of the repeats %q has failed", repeats)
					}
				}
				f.requireLog("scan1 scan2 scan3 scan4")
			})
		}
	}
}

func TestLineWithAnIDWaitsForLinesThatAreKnownToBeLost(t *testing.T) {
	t.Parallel()
	for name, input := range map[string]string{"lost": "1=scan1 2=scan2 3=scan3", "refused": "1=scan1 2=scan2 3=hold"} {
		t.Run(name, func(t *testing.T) {
			f, lastLine := newFixture(t), strings.Fields(input)[2]
			f.appendLines(f.writer, AssumeNothing, input)
			f.restoreShard()
			unrestricted := f.cluster.NewClient(f.cluster.Country.AdminSigner)
			f.appendLines(unrestricted, AssumeNothing, "")
			f.appendLines(unrestricted, AssumeNothing, lastLine)
			f.requireLog("scan1")
			f.appendLines(unrestricted, AssumeNothing, input)
			f.requireLog("scan1 scan2 " + strings.TrimPrefix(lastLine, "3="))
		})
	}
}

func TestOfflineRepeatWaitsForTheLostLinesOfAnEarlierInput(t *testing.T) {
	t.Parallel()
	for skipsLost, expected := range map[bool]string{false: "scan1 scan2 scan3 scan4", true: "scan1 scan4"} {
		testutil.RunBubble(t, func(t *testing.T) {
			f := newClusterFixture(t, fakecluster.StartInVirtualTime(t, 1))
			for _, input := range []string{"scan1", "scan2", "scan3"} {
				f.appendLines(f.writer, AssumeNothing, input)
			}
			f.cluster.SetBehavior(fakecluster.Behavior{IsDown: true})
			f.appendLines(f.writer, AssumeRepeat, "scan3")
			f.restoreShard()
			for _, input := range []string{"", "scan4"} {
				if !f.appendLines(f.writer, AssumeNothing, input).hasFailure {
					t.Errorf("input %q has succeeded, although scan2 is lost", input)
				}
			}
			f.requireLog("scan1")
			input := "scan2"
			if f.options.SkipsLostEntries = skipsLost; skipsLost {
				input = ""
			} else {
				f.appendLines(f.writer, AssumeRepeat, input)
				f.requireLog("scan1 scan2")
				input = "scan3"
			}
			if f.appendLines(f.writer, AssumeRepeat, input).hasFailure {
				t.Errorf("input %q has failed", input)
			}
			f.requireLog(expected)
			// The outbox has no copy of scan3. Its repeat must append it exactly once, also after --skip-lost.
			f.options.SkipsLostEntries = false
			for range 2 {
				if f.appendLines(f.writer, AssumeRepeat, "scan3").hasFailure {
					t.Error("the repeat of scan3 has failed")
				}
			}
			if skipsLost {
				expected += " scan3"
			}
			f.requireLog(expected)
		})
	}
}

func TestRepeatOfALostLineSupersedesOnlyEarlierRefusedLines(t *testing.T) {
	t.Parallel()
	t.Run("later", func(t *testing.T) {
		f := newFixture(t)
		f.appendLines(f.writer, AssumeNothing, "1=scan1 2=scan2 3=hold")
		f.restoreShard()
		f.appendLines(f.writer, AssumeNothing, "2=scan2")
		f.appendLines(f.cluster.NewClient(f.cluster.Country.AdminSigner), AssumeNothing, "3=hold")
		f.requireLog("scan1 scan2 hold")
	})
	t.Run("earlier", func(t *testing.T) {
		f, input := newFixture(t), "1=scan1 2=release 3=scan3"
		unrestricted := f.cluster.NewClient(f.cluster.Country.AdminSigner)
		f.appendLines(unrestricted, AssumeNothing, input)
		f.restoreShard()
		f.appendLines(f.writer, AssumeNothing, input)
		f.appendLines(unrestricted, AssumeNothing, input)
		f.requireLog("scan1 scan3")
	})
}

func TestCorrectedInputIsRepeatedAfterARestore(t *testing.T) {
	t.Parallel()
	const original = "scan1 scan2 scanTypo scan4"
	for corrected, expected := range map[string]string{
		"scan1 scan2 scan3 scan4":    "scan1 scan2 scan4 scan3",
		"scan1 scan3 scan4":          "scan1 scan4 scan3",
		"scan1 scan2 scanTypo scan5": "scan1 scan2 scanTypo scan5",
		"scan1 scan2 scan3":          "scan1 scan2 scan3",
		"scan1 scan2 scan4 scan5":    "scan1 scan2 scan4 scan5",
	} {
		for _, correction := range []string{"before the restore", "after it", "before an offline repeat"} {
			testutil.RunBubble(t, func(t *testing.T) {
				f := newClusterFixture(t, fakecluster.StartInVirtualTime(t, 1))
				if f.appendLines(f.writer, AssumeNothing, original); correction != "after it" {
					f.appendLines(f.writer, AssumeRepeat, corrected)
				}
				if correction == "before an offline repeat" {
					f.cluster.SetBehavior(fakecluster.Behavior{IsDown: true})
					f.appendLines(f.writer, AssumeRepeat, corrected)
				}
				if f.restoreShard(); f.appendLines(f.writer, AssumeRepeat, corrected).hasFailure {
					t.Errorf("%q, corrected %s, has failed", corrected, correction)
				}
				f.requireLog(expected)
			})
		}
	}
}

func TestPartialRepeatOfACorrectedInputWaitsForTheLinesThatItOmits(t *testing.T) {
	t.Parallel()
	f, corrected := newFixture(t), "scan1 scan2 scan3 scan4"
	f.appendLines(f.writer, AssumeNothing, "scan1 scanTypo scan3 scan4")
	f.appendLines(f.writer, AssumeRepeat, corrected)
	f.restoreShard()
	f.appendLines(f.writer, AssumeRepeat, "scan1 scan2 scan4")
	f.requireLog("scan1")
	f.appendLines(f.writer, AssumeRepeat, corrected)
	f.requireLog("scan1 scan3 scan4 scan2")
}

func TestLostLineThatIsRefusedIsRetriedIfItIsTheLastOfItsKey(t *testing.T) {
	t.Parallel()
	f, input := newFixture(t), "1=scan1 2=scan2 3=hold"
	unrestricted := f.cluster.NewClient(f.cluster.Country.AdminSigner)
	f.appendLines(unrestricted, AssumeNothing, input)
	f.restoreShard()
	f.appendLines(f.writer, AssumeNothing, "")
	f.options.SkipsLostEntries = true
	f.appendLines(f.writer, AssumeNothing, "3=hold")
	f.appendLines(f.writer, AssumeNothing, "2=scan2")
	f.appendLines(unrestricted, AssumeNothing, input)
	f.requireLog("scan1 scan2 hold")
}

func TestSupersededLineHasTheResultOfEachHistoryThatARestoreBringsBack(t *testing.T) {
	t.Parallel()
	f, input := newFixture(t), "1=scan1 2=release 3=scan3"
	unrestricted := f.cluster.NewClient(f.cluster.Country.AdminSigner)
	f.appendLines(unrestricted, AssumeNothing, input)
	withRelease := f.cluster.Log
	f.restoreShard()
	f.appendLines(f.writer, AssumeNothing, input)
	for _, log := range []*logtest.Log{withRelease, f.cluster.Log, withRelease} {
		f.cluster.Log = log
		f.cluster.SetBehavior(fakecluster.Behavior{Log: log})
		expectedLog, expectedOutcome := "scan1 scan3", client.Refused
		if log == withRelease {
			expectedLog, expectedOutcome = "scan1 release scan3", client.Saved
		}
		if result := f.appendLines(unrestricted, AssumeNothing, input).results[1]; result.Outcome != expectedOutcome {
			t.Errorf("the release has the result %v in the log %q", result, f.readLog())
		}
		f.requireLog(expectedLog)
	}
}

// appendWithPauses repeats lines as a pipe that pauses after each.
func (f *fixture) appendWithPauses(lines string) {
	options := f.options
	options.Assumption = AssumeRepeat
	run := testutil.Must(OpenRun(f.t.Context(), f.writer, options, &runResult{}))
	testutil.RequireNoError(f.t, run.AppendInput(f.t.Context(), func(yield func(Entry) bool) {
		for _, input := range f.parseLines(lines) {
			if !yield(input) {
				return
			}
			time.Sleep(time.Second)
		}
	}))
	testutil.RequireNoError(f.t, run.Close(false))
}

func TestStreamedRepeatOfACorrectedInputKeepsTheOrder(t *testing.T) {
	t.Parallel()
	for corrected, expected := range map[string]string{"scan1 scan3 scan2": "scan1 scan2 scan3", "scan1 scan3": "scan1 scan3"} {
		testutil.RunBubble(t, func(t *testing.T) {
			f := newClusterFixture(t, fakecluster.StartInVirtualTime(t, 1))
			f.appendLines(f.writer, AssumeNothing, "scan1 scan2")
			f.appendWithPauses(corrected)
			f.restoreShard()
			f.appendWithPauses(corrected)
			f.requireLog(expected)
		})
	}
}

func TestQueueDoesNotWaitForALineThatWasMergedWhileItWasQueued(t *testing.T) {
	t.Parallel()
	testutil.RunBubble(t, func(t *testing.T) {
		f := newClusterFixture(t, fakecluster.StartInVirtualTime(t, 1))
		f.appendLines(f.reader, AssumeNothing, "scan1 scanTypo1 scanTypo2")
		f.appendLines(f.writer, AssumeRepeat, "scan1 scan2")
		f.requireLog("scan1 scanTypo1 scanTypo2 scan2")
		f.restoreShard()
		f.appendLines(f.writer, AssumeRepeat, "scan1 scan2")
		f.requireLog("scan1 scan2")
	})
}

func TestPartialRepeatsStopBeforeALineThatWasRepeatedOffline(t *testing.T) {
	t.Parallel()
	for _, repeats := range [][]string{{"2=scan2", "3=scan3"}, {"3=scan3", "2=scan2"}} {
		for _, restoresTwice := range []bool{false, true} {
			testutil.RunBubble(t, func(t *testing.T) {
				f := newClusterFixture(t, fakecluster.StartInVirtualTime(t, 1))
				if f.appendLines(f.writer, AssumeNothing, "1=scan1 2=scan2 3=scan3 4=scan4"); restoresTwice {
					f.cluster.SetBehavior(fakecluster.Behavior{Log: f.cluster.Log.Fork(f.cluster.Log.GetPosition() - 1)})
					f.appendLines(f.writer, AssumeNothing, "")
				}
				f.cluster.SetBehavior(fakecluster.Behavior{IsDown: true})
				if err := f.appendLines(f.writer, AssumeNothing, "4=scan4").results[0].Err; !restoresTwice && !strings.Contains(fmt.Sprint(err), "not queued") {
					t.Errorf("the offline repeat has the error %v", err)
				}
				f.restoreShard()
				for _, repeat := range repeats {
					f.appendLines(f.writer, AssumeNothing, repeat)
				}
				if restoresTwice {
					// scan4 was known to be lost, so its offline repeat was queued.
					f.requireLog("scan1 scan2 scan3 scan4")
					return
				}
				for _, input := range []string{"", "5=scan5"} {
					if !f.appendLines(f.writer, AssumeNothing, input).hasFailure {
						t.Errorf("input %q has succeeded, although scan4 is lost", input)
					}
				}
				f.requireLog("scan1 scan2 scan3")
				f.appendLines(f.writer, AssumeNothing, "4=scan4")
				f.requireLog("scan1 scan2 scan3 scan4 scan5")
			})
		}
	}
}

func TestQueueDoesNotWaitForALineThatACorrectionHasDeleted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.appendLines(f.writer, AssumeNothing, "scan1 scanTypo scan3")
	f.appendLines(f.writer, AssumeRepeat, "scan1 scan3")
	f.restoreShard()
	testutil.ExpectFailure(t, "entries that a restore has lost", f.appendLines(f.writer, AssumeRepeat, "scan1 scan3").results[1].Err)
}

func TestQueueDoesNotWaitForALineThatAnUnfinishedInputHasReplaced(t *testing.T) {
	t.Parallel()
	testutil.RunBubble(t, func(t *testing.T) {
		f := newClusterFixture(t, fakecluster.StartInVirtualTime(t, 1))
		appendWithoutEnd := func(lines string) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			options := f.options
			options.Assumption = AssumeRepeat
			run := testutil.Must(OpenRun(ctx, f.writer, options, &runResult{}))
			isStopped := make(chan struct{})
			defer close(isStopped)
			testutil.RequireCode(t, run.AppendInput(ctx, func(yield func(Entry) bool) {
				for _, input := range f.parseLines(lines) {
					if !yield(input) {
						return
					}
				}
				<-isStopped
			}), entry.CodeCanceled)
			testutil.RequireNoError(t, run.Close(false))
		}
		f.appendLines(f.writer, AssumeNothing, "scan1 scanTypo")
		appendWithoutEnd("scan1 scan2 scan3")
		f.requireLog("scan1 scanTypo scan2 scan3")
		f.restoreShard()
		appendWithoutEnd("scan1 scan2 scan3")
		var err error
		if actual := strings.Join(f.readLog(), " "); actual != "scan1 scan2 scan3" {
			err = fmt.Errorf("the log has %q", actual)
		}
		testutil.ExpectFailure(t, `the log has "scan1"`, err)
	})
}
