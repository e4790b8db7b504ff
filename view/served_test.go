package view

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestStoppedShardRecordsThatItHasServed(t *testing.T) {
	f := newFixture(t)
	v := f.openView(f.Source, Options{})
	testutil.WaitUntil(t, "the shard serves", func() bool { return v.getStatus().Phase == PhaseServing })
	testutil.RequireNoError(t, v.Close())
	if status := v.getStatus(); status.Phase != PhaseStopped || !status.HasServed {
		t.Fatalf("status is %+v, expected a stopped shard that has served", status)
	}
}
