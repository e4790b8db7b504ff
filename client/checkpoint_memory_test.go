package client_test

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestConsumerBatchesCountTheBytesOfCheckpointStates(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.Start(t, 1)
	cluster.Log.AppendLargeCheckpoints(40)
	consumer := testutil.Must(cluster.NewClient(cluster.Log.Admin.Signers[0]).NewConsumer(t.Context(), fakecluster.Shard, client.ConsumerOptions{}))
	defer consumer.Close()
	for position := uint64(0); position < cluster.Log.GetPosition(); {
		batch, stateBytes := testutil.Must(consumer.Next(t.Context())), 0
		for _, record := range batch.Records {
			if position++; record.Position != position || record.Rejected != nil || len(record.State) != len(cluster.Log.GetVerdict(position).State) {
				t.Fatalf("position %d has another record or verdict than in the log", position)
			}
			stateBytes += len(record.State)
		}
		if batch.Recycle(); stateBytes > 20<<20 {
			t.Errorf("a batch has %d bytes of states, expected at most 20 MiB", stateBytes)
		}
	}
}
