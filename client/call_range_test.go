package client_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestReplicasWithoutARangeDoNotOutvoteTheOneThatHoldsIt(t *testing.T) {
	var callCount atomic.Int64
	logClient := fakecluster.Start(t, 3).NewClient(entry.GenerateSigner())
	_, err := client.CallReplicas(t.Context(), logClient, "nl/rtm", func(context.Context, client.Endpoint) (bool, error) {
		if callCount.Add(1) < 3 {
			return false, entry.Errorf(entry.CodeRangeUnavailable, "the replica is backfilling")
		}
		return true, nil
	})
	testutil.RequireNoError(t, err)
}
