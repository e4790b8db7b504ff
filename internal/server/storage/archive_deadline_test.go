package storage

import (
	"slices"
	"testing"
	"time"
)

func TestRewriteStartsEarlierWithASmallMaintenanceBudget(t *testing.T) {
	t.Parallel()
	f := newRewriteFixture(t)
	f.compactAt(f.eraseNextKey())
	f.requireRewriteCount(0)
	// The two objects take 140 s at the estimate. The limiter keeps its rate.
	names := f.bucket.listSegmentNames()
	f.replicas[0].store.options.MaintenanceBytesPerSecond = (len(f.bucket.objects[names[0]]) + len(f.bucket.objects[names[1]])) * rewriteReadCount * rewriteBudgetDivisor / 140
	f.AdvanceClock(testErasureDeadline - 3*time.Minute)
	f.requireRewriteCount(2)
}

func TestStatusNamesTheObjectsThatAnOutageKeepsPastTheErasureDeadline(t *testing.T) {
	t.Parallel()
	f := newRewriteFixture(t)
	f.compactAt(f.eraseNextKey())
	f.bucket.intercept = func(operation string) error {
		if operation == "put" {
			return errOutage
		}
		return nil
	}
	for _, expected := range [][]string{nil, f.bucket.listSegmentNames()} {
		f.AdvanceClock(testErasureDeadline - time.Second)
		_ = f.runArchivers()
		if actual := f.replicas[0].archiver.GetStatus().OverdueNames; !slices.Equal(actual, expected) {
			t.Fatalf("the overdue objects are %v, expected %v", actual, expected)
		}
	}
	f.bucket.intercept = nil
	if f.checkSettled(); len(f.replicas[0].archiver.GetStatus().OverdueNames) > 0 {
		t.Fatal("an object is overdue after its rewrite")
	}
}
