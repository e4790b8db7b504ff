package heap

import (
	"runtime"
	"runtime/metrics"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const headroomBytes = 64 << 20

func TestPercentFollowsTheAllocationRateWithinItsBounds(t *testing.T) {
	tested := tuner{minBytes: headroomBytes, maxBytes: 1 << 30}
	for _, step := range []struct {
		bytesPerSecond            float64
		baseBytes                 uint64
		collectionCount, expected int
	}{
		{0, 64 << 20, 1, 200}, {1 << 30, 64 << 20, 1, 225}, {64 << 20, 128 << 20, 20, 350},
		{1 << 30, 64 << 20, 20, 400}, {1 << 30, 512 << 20, 20, 300}, {0, 64 << 20, 1, 200},
	} {
		var actual int
		for range step.collectionCount {
			actual = tested.updateHeadroom(step.bytesPerSecond, step.baseBytes)
		}
		if actual != step.expected {
			t.Errorf("GOGC is %d after %d collections at %g bytes/s, expected %d", actual, step.collectionCount, step.bytesPerSecond, step.expected)
		}
	}
}

func readHeapGoal() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func TestHeadroomDoesNotMultiplyALargeHeap(t *testing.T) {
	t.Setenv("GOGC", "")
	if KeepHeadroom(headroomBytes, headroomBytes); readHeapGoal() < headroomBytes {
		t.Errorf("the goal of a small heap is %d bytes, expected at least %d", readHeapGoal(), headroomBytes)
	}
	const liveBytes = 256 << 20
	live := make([]byte, liveBytes)
	runtime.GC()
	testutil.WaitUntil(t, "the goal is twice the live heap and the headroom", func() bool {
		return readHeapGoal() > 2*liveBytes+headroomBytes/2 && readHeapGoal() < 2*liveBytes+2*headroomBytes
	})
	runtime.KeepAlive(live)
}
