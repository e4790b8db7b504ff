package ingest

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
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

func TestEmptyInputUploadsLostLinesThatWereRepeatedOffline(t *testing.T) {
	t.Parallel()
	for _, input := range []string{"9=scan1 8=scan2 7=scan3", "scan1 scan2 scan3"} {
		testutil.RunBubble(t, func(t *testing.T) {
			f := newClusterFixture(t, fakecluster.StartInVirtualTime(t, 1))
			f.appendLines(f.writer, AssumeNothing, input)
			f.cluster.SetBehavior(fakecluster.Behavior{IsDown: true})
			f.appendLines(f.writer, AssumeRepeat, input+" scan4")
			f.restoreShard()
			if f.appendLines(f.writer, AssumeNothing, "").hasFailure {
				t.Error("the upload has failed")
			}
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
		if f.appendLines(f.writer, AssumeNothing, "").hasFailure {
			t.Error("the upload has failed")
		}
		f.requireLog("scan1 scan2")
	})
}

func TestLostLinesKeepTheirOrderAfterAnOfflineRepeat(t *testing.T) {
	t.Parallel()
	const input = "1=scan1 2=scan2 3=scan3 4=scan4"
	for _, repeats := range [][]string{{input}, {"", input}, {"2=scan2", "3=scan3"}, {"3=scan3", "2=scan2"}} {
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
