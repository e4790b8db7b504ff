package viewtest

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/view"
)

// recordingTest keeps the errors and cleanups of a test instead of acting on them.
type recordingTest struct {
	testing.TB
	errorCount int
	cleanup    func()
}

func (r *recordingTest) Errorf(string, ...any)  { r.errorCount++ }
func (r *recordingTest) Cleanup(cleanup func()) { r.cleanup = cleanup }

func TestReduceThatDependsOnOutsideStateFailsTest(t *testing.T) {
	for step, expectedErrorCount := range map[int64]int{0: 0, 1: 1} {
		var outside atomic.Int64
		recorded := &recordingTest{TB: t}
		tester := New(recorded, view.Definition{Name: "counter", Version: 1, Reduce: func(state []byte, _ *view.Event) ([]byte, error) {
			return fmt.Append(state, outside.Add(step)), nil
		}})
		tester.Append("key", "counted", "")
		if recorded.cleanup(); recorded.errorCount != expectedErrorCount {
			t.Errorf("step %d: %d errors, expected %d", step, recorded.errorCount, expectedErrorCount)
		}
	}
}
