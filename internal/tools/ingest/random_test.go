package ingest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

var seedCount = flag.Uint64("seeds", 12, "the number of random sequences to compare with orderModel")

func TestRandomRunsAndRestoresMatchTheModel(t *testing.T) {
	t.Parallel()
	runSeeds(t, "")
}

func TestRandomRunsOnAFullDiskMatchTheModel(t *testing.T) {
	testutil.SkipIfShort(t)
	if disk := testutil.MountSmallDisk(t, 2<<20); disk != "" {
		runSeeds(t, disk)
	}
}

func runSeeds(t *testing.T, smallDisk string) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			testutil.RunBubble(t, func(t *testing.T) {
				d := &randomDevice{fixture: newClusterFixture(t, fakecluster.StartInVirtualTime(t, 1)), random: rand.New(rand.NewPCG(seed, 0)), smallDisk: smallDisk}
				if d.histories = []*logtest.Log{d.cluster.Log}; smallDisk != "" {
					d.options.OutboxDirectory = filepath.Join(smallDisk, "outbox")
					defer func() { testutil.RequireNoError(t, os.RemoveAll(d.options.OutboxDirectory)) }()
				}
				for range 30 {
					d.takeStep()
				}
				d.repeatAllInputs()
			})
		})
	}
}

// randomDevice runs append between restores, and checks each run against an orderModel.
type randomDevice struct {
	*fixture
	model  orderModel
	random *rand.Rand
	// inputs has the latest version of each input.
	inputs    [][]*modelLine
	histories []*logtest.Log
	smallDisk string
	steps     []string
}

// runFaults are the conditions of one run.
type runFaults struct {
	isOffline, refusesHolds, isDiskFull, skipsLost bool
	// From the attempt with the number firstUnanswered, if that is not 0, the device learns no result. The shard still handles those up to lastHandled.
	firstUnanswered, lastHandled int32
}

func (d *randomDevice) requireNoError(err error) {
	if d.t.Helper(); err != nil {
		d.t.Fatalf("%v, after:\n%s", err, strings.Join(d.steps, "\n"))
	}
}

func (d *randomDevice) createLines(count, group int) (lines []*modelLine) {
	for range count {
		lines = append(lines, d.model.addLine([]string{"scan", "scan", "hold"}[d.random.IntN(3)], fmt.Sprint(d.random.IntN(3)), group))
	}
	return lines
}

func (d *randomDevice) takeStep() {
	faults := runFaults{isOffline: d.random.IntN(6) == 0, refusesHolds: d.random.IntN(3) == 0}
	if d.random.IntN(3) == 0 {
		faults.firstUnanswered = 1 + d.random.Int32N(3)
		faults.lastHandled = faults.firstUnanswered - 1 + d.random.Int32N(4)
	}
	isDiskFull, choice := d.smallDisk != "" && d.random.IntN(2) == 0, d.random.IntN(20)
	if len(d.inputs) == 0 || choice < 2 && len(d.inputs) < 3 {
		lines := d.createLines(2+d.random.IntN(3), d.random.IntN(2)*(len(d.inputs)+1))
		d.inputs = append(d.inputs, lines)
		d.runAppend(lines, lines, faults)
		return
	}
	input := &d.inputs[d.random.IntN(len(d.inputs))]
	switch group := (*input)[0].group; {
	case choice < 4:
		added := d.createLines(1, group)
		*input = append(*input, added...)
		d.runAppend(*input, added, faults)
	case choice == 4 && group != 0:
		index, correction := 1+d.random.IntN(len(*input)-1), d.createLines(1, group)
		(*input)[index].isReplaced, (*input)[index] = true, correction[0]
		// Some corrections merge the last two lines.
		if last := len(*input) - 1; index == last-1 && d.random.IntN(2) == 0 {
			(*input)[last].isReplaced, *input = true, (*input)[:last]
		}
		d.runAppend(*input, correction, faults)
	case choice < 9:
		faults.isDiskFull = isDiskFull
		d.runAppend(*input, nil, faults)
	case choice < 12:
		// An input without IDs is recognized by its first line.
		faults.isDiskFull = isDiskFull
		d.runAppend(slices.DeleteFunc(slices.Clone(*input), func(line *modelLine) bool { return d.random.IntN(2) == 0 && (group == 0 || line != (*input)[0]) }), nil, faults)
	case choice < 14:
		faults.isDiskFull, faults.skipsLost = isDiskFull, d.random.IntN(4) == 0
		d.runAppend(nil, nil, faults)
	default:
		d.restoreHistory(choice < 17)
	}
}

// restoreHistory brings back any earlier history, or a prefix of it.
func (d *randomDevice) restoreHistory(losesSuffix bool) {
	source := d.histories[d.random.IntN(len(d.histories))]
	position := source.GetPosition()
	if losesSuffix {
		position -= d.random.Uint64N(position + 2 - d.firstPosition)
	}
	d.cluster.Log = source.Fork(position)
	d.histories = append(d.histories, d.cluster.Log)
	d.model.restoreLog(d.readLog())
	d.steps = append(d.steps, fmt.Sprint("restore ", d.model.log))
}

func (d *randomDevice) applyFaults(faults runFaults) *client.Client {
	var attemptCount atomic.Int32
	d.cluster.SetBehavior(fakecluster.Behavior{Log: d.cluster.Log, IsDown: faults.isOffline, InterceptAppend: func(data []byte, handle func([]byte) *api.AppendResult) *api.AppendResult {
		if number := attemptCount.Add(1); faults.firstUnanswered == 0 || number < faults.firstUnanswered {
			return handle(data)
		} else if number <= faults.lastHandled {
			handle(data)
		}
		return nil
	}})
	options := d.cluster.GetClientOptions(d.cluster.Country.AdminSigner)
	if options.Timeout = time.Second; faults.refusesHolds {
		options.Signer = d.writer.GetSigner()
	}
	return testutil.Must(client.New(options))
}

// runAppend sends lines, of which newLines were never sent, and reports whether each has a final result.
func (d *randomDevice) runAppend(lines, newLines []*modelLine, faults runFaults) (isFinished bool) {
	logClient := d.applyFaults(faults)
	defer logClient.Close()
	if faults.isDiskFull {
		filler := testutil.FillDisk(d.t, d.smallDisk)
		defer func() { testutil.RequireNoError(d.t, os.Remove(filler)) }()
	}
	assumption := AssumeRepeat
	if len(lines) == len(newLines) {
		assumption = AssumeNothing
	}
	d.options.SkipsLostEntries = faults.skipsLost
	run, err := d.runLines(logClient, assumption, strings.Trim(fmt.Sprint(lines), "[]"))
	d.steps = append(d.steps, fmt.Sprintf("append %v with %+v gives %v", lines, faults, d.readLog()))
	isFinished = err == nil && !slices.ContainsFunc(run.results, func(result client.Result) bool { return result.Outcome == client.Unknown })
	if entry.GetCode(err) != entry.CodeOutcomeUnknown && (!faults.isDiskFull || !strings.Contains(fmt.Sprint(err), "no space")) {
		d.requireNoError(err)
	}
	for _, line := range d.model.lines {
		if slices.Contains(lines, line) && err == nil {
			line.isResent, line.isRequeued, line.isSkipped = true, line.isRequeued || !faults.isOffline && !faults.isDiskFull, false
		}
		// An offline run skips the lines that an earlier one has found to be lost.
		line.isSkipped = line.isSkipped || faults.skipsLost && line.wasSaved
	}
	d.requireNoError(d.model.checkAppends(d.readLog(), newLines))
	for index := range min(len(lines), len(run.results)) {
		d.requireNoError(d.model.checkResult(lines[index], run.results[index], d.firstPosition))
	}
	if !isFinished && !faults.isOffline && !faults.isDiskFull && faults.firstUnanswered == 0 && !d.model.mayStop() {
		d.requireNoError(fmt.Errorf("the queue has stopped with %v: %w", run.results, err))
	}
	return isFinished
}

// repeatAllInputs checks that the documented remedy gives every line a final result.
func (d *randomDevice) repeatAllInputs() {
	for round := range 2 {
		for _, input := range d.inputs {
			if !d.runAppend(input, nil, runFaults{}) && round == 1 {
				d.requireNoError(fmt.Errorf("%v is still queued", input))
			}
		}
	}
}
