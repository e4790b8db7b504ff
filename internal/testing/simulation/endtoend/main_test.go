package endtoend

import (
	"runtime"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/node"
)

// TestMain leaves one processor, so that the order of goroutines varies less, and the machine's number of cores changes no run.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	node.ReadCPUTime = func() time.Duration { return 0 }
	m.Run()
}

// runSimulation runs scenario in virtual time. seed determines the output of crypto/rand.
func runSimulation(t *testing.T, seed uint64, scenario func(*testing.T)) {
	cryptotest.SetGlobalRandom(t, seed)
	synctest.Test(t, scenario)
}
