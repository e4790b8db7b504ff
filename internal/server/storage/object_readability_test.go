package storage

import (
	"errors"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestFailedObjectReadIsReportedWhileItsRetryFails(t *testing.T) {
	t.Parallel()
	f := newArchiveFixture(t, newHistory(t, 29).extend(100), 1, 100)
	testutil.RequireNoError(t, f.runArchivers())
	replica, ctx := f.replicas[0], t.Context()
	refuseRequest := func(string) error { return errOutage }
	for _, deletesObject := range []bool{false, true} {
		f.bucket.intercept = refuseRequest
		testutil.RequireNoError(t, replica.RetryFailedReads(ctx)) // No read is left to retry.
		replica.ProbeObjects(ctx)
		for range 2 {
			if err := replica.RetryFailedReads(ctx); !errors.Is(err, errOutage) {
				t.Fatalf("RetryFailedReads returned %v, expected %v", err, errOutage)
			}
		}
		if f.bucket.intercept = nil; deletesObject {
			delete(f.bucket.objects, f.bucket.listSegmentNames()[0])
		}
		testutil.RequireNoError(t, replica.RetryFailedReads(ctx))
	}
}

func TestUnreadableObjectIsStillReportedAfterARestart(t *testing.T) {
	t.Parallel()
	f := newArchiveFixture(t, newHistory(t, 29).extend(100), 1, 100)
	testutil.RequireNoError(t, f.runArchivers())
	f.bucket.intercept = func(operation string) error {
		if operation == "read" {
			return errOutage
		}
		return nil
	}
	f.replicas[0].ProbeObjects(t.Context())
	testutil.RequireNoError(t, f.runArchivers()) // One failure may be transient.
	if err := f.replicas[0].RetryFailedReads(t.Context()); !errors.Is(err, errOutage) {
		t.Fatalf("RetryFailedReads returned %v, expected %v", err, errOutage)
	}
	f.restartReplica(0)
	_ = f.runArchivers()
	if err := f.replicas[0].RetryFailedReads(t.Context()); !errors.Is(err, errOutage) {
		t.Fatalf("after a restart, RetryFailedReads returned %v, expected %v", err, errOutage)
	}
	f.bucket.intercept = nil
	f.checkSettled()
}
