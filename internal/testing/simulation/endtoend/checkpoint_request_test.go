package endtoend

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestReadersThatRequestOneCheckpointTogetherGetItAtOnce(t *testing.T) {
	runSimulation(t, 0, func(t *testing.T) {
		c := startCluster(t)
		signer := c.grantNewKey(entry.PermissionRead)
		previous := testutil.Must(c.administrator.CreateCheckpoint(t.Context(), shard)).Position
		c.grantNewKey(entry.PermissionRead)
		time.Sleep(2 * time.Second)
		var requests sync.WaitGroup
		startTime := time.Now()
		for index := range 16 {
			_, reader := c.startClient(fmt.Sprint("view ", index), signer)
			requests.Go(func() {
				if _, err := reader.EnsureCheckpoint(t.Context(), shard, previous); err != nil || time.Since(startTime) > 500*time.Millisecond {
					t.Errorf("request %d took %s and returned %v, expected a checkpoint within 500ms", index, time.Since(startTime), err)
				}
			})
		}
		requests.Wait()
		previous = testutil.Must(c.administrator.EnsureCheckpoint(t.Context(), shard, previous)).Position
		c.grantNewKey(entry.PermissionRead)
		if testutil.Must(c.administrator.EnsureCheckpoint(t.Context(), shard, previous)); time.Since(startTime) < time.Second {
			t.Errorf("two checkpoints were appended within %s, expected at most one a second", time.Since(startTime))
		}
	})
}
