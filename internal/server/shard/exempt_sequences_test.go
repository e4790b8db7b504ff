package shard

import (
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/wal"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestUnconfirmedFillersAreRenewedByAnExemptEntryOrBySpace(t *testing.T) {
	var tracker exemptSequenceTracker
	requireAdmitted := func(grant uint64, expectedCount int) {
		t.Helper()
		count := 0
		for count <= expectedCount && tracker.admitFiller(&entry.Entry{Kind: entry.KindEvents, Grant: grant, Sequence: uint64(count) + 1}) {
			count++
		}
		if count != expectedCount {
			t.Fatalf("grant %d got %d fillers, expected %d", grant, count, expectedCount)
		}
	}
	requireAdmitted(2, maxUnconfirmedFillers)
	requireAdmitted(3, maxUnconfirmedFillers)
	tracker.recordSubmissions([]replica.Submission{{Prepared: &verifier.Prepared{Entry: entry.Entry{Kind: entry.KindRevoke, Grant: 2, Session: 1}}}})
	requireAdmitted(2, maxUnconfirmedFillers)
	requireAdmitted(3, 0)
	tracker.resetCounts()
	requireAdmitted(3, maxUnconfirmedFillers)
}

func TestUnconfirmedFillersOfManyGrantsFitTheReserve(t *testing.T) {
	const grantCount, bytesPerFiller = 100, 256
	var tracker exemptSequenceTracker
	byteCount := 0
	for grant := range uint64(grantCount) {
		for filler := (entry.Entry{Kind: entry.KindEvents, Grant: grant + 1, Sequence: 1}); tracker.admitFiller(&filler); filler.Sequence++ {
			byteCount += bytesPerFiller
		}
	}
	var err error
	if byteCount > wal.DefaultReserveBytes {
		err = fmt.Errorf("%d bytes of fillers exceed the reserve", byteCount)
	}
	testutil.ExpectFailure(t, "exceed the reserve", err)
}
