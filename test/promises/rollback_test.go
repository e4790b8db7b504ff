package promises

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// rollback is a cluster whose replicas have all been replaced by images that lack acknowledged entries.
type rollback struct {
	*fixture
	// consumer has returned lostPosition, and headFile holds a head that covers it.
	consumer     *client.Consumer
	headFile     string
	lostPosition uint64
}

func (f *fixture) appendEntries(count int) (lastPosition uint64) {
	for range count {
		result := f.shard.AppendOnce(f.newContext())
		f.requireNoError("append", result.Err)
		lastPosition = result.Receipt.Position
	}
	return lastPosition
}

func (f *fixture) openConsumer(headFile string) *client.Consumer {
	consumer, err := f.Client.NewConsumer(f.newContext(), mainShard, client.ConsumerOptions{HeadFile: headFile})
	f.requireNoError("start a consumer", err)
	f.t.Cleanup(consumer.Close)
	return consumer
}

// readUntil returns the last position that consumer returned, once that reaches position or an error occurs.
func (f *fixture) readUntil(consumer *client.Consumer, position uint64) (lastPosition uint64, err error) {
	for record, err := range consumer.ReadRecords(f.newContext()) {
		if err != nil || record.Position == position {
			return max(lastPosition, record.Position), err
		}
		lastPosition = record.Position
	}
	return lastPosition, nil
}

// rollBackEveryReplica leaves the nodes down.
func rollBackEveryReplica(t *testing.T, isRebooted bool) *rollback {
	r := &rollback{fixture: startFixture(t, fixtureOptions{}), headFile: filepath.Join(t.TempDir(), "head")}
	r.appendEntries(3)
	var images []string
	for _, process := range r.Nodes {
		process.Kill()
	}
	for _, process := range r.Nodes {
		images = append(images, r.copyDisk(process))
	}
	r.MustStart(r.Nodes...)
	r.waitUntilHealthy()
	r.lostPosition = r.appendEntries(10)
	r.consumer = r.openConsumer(filepath.Join(t.TempDir(), "head"))
	stoppedConsumer := r.openConsumer(r.headFile)
	for _, consumer := range []*client.Consumer{r.consumer, stoppedConsumer} {
		_, err := r.readUntil(consumer, r.lostPosition)
		r.requireNoError("consume", err)
	}
	stoppedConsumer.Close()
	for index, process := range r.Nodes {
		r.restoreDisk(process, images[index], isRebooted)
	}
	return r
}

// requireConflict returns the evidence file of the conflict that must stop consumer before any new record.
func (r *rollback) requireConflict(consumer *client.Consumer) string {
	r.t.Helper()
	lastPosition, err := r.readUntil(consumer, r.lostPosition+1)
	conflict, isConflict := errors.AsType[*client.ConflictError](err)
	if !isConflict || conflict.Known.Size != r.lostPosition || lastPosition > r.lostPosition {
		r.t.Fatalf("the consumer returned position %d and error %v, expected a conflict with its head at %d", lastPosition, err, r.lostPosition)
	}
	if _, err := os.Stat(conflict.EvidenceFile); err != nil {
		r.t.Fatalf("the conflict %v left no evidence: %v", conflict, err)
	}
	return conflict.EvidenceFile
}

func TestConsumersStopWithEvidenceWhenEveryReplicaRebootsFromAnOldImage(t *testing.T) {
	t.Parallel()
	r := rollBackEveryReplica(t, true)
	r.MustStart(r.Nodes...)
	r.requireConflict(r.consumer)

	// Nothing on the nodes shows the rollback, so they append, and their log passes the lost one.
	r.appendEntries(20)
	evidenceFile := r.requireConflict(r.openConsumer(r.headFile))
	result := harness.Run(t, "", "verify", evidenceFile, "--trust", r.TrustPath, "--json").RequireExitCode(t, 0)
	if verdict := harness.DecodeLine[struct{ Fork, Valid bool }](t, result); !verdict.Fork || !verdict.Valid {
		t.Errorf("the evidence does not prove a fork: %s", result)
	}
}

func TestShardRefusesAppendsWhenEveryRunningMachineGetsAnOldImage(t *testing.T) {
	t.Parallel()
	r := rollBackEveryReplica(t, false)
	r.MustStart(r.Nodes...)
	harness.WaitUntil(t, "status names recover", func() bool { return strings.Contains(r.Run("", "status").Stdout, "chainlog recover") })
	r.RequireFailureAtTimeout(outageDuration, harness.Failure{ExitCode: 3}, `{"key":"k","type":"t","payload":0}`, "append", string(mainShard))
	r.Run("", "recover", "nl/*").RequireExitCode(t, 3)
	r.RecoverWithLoss("nl/*").RequireExitCode(t, 0)
	r.requireConflict(r.consumer)
}
