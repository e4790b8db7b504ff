package conditions

import (
	"fmt"
	"sync"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// listContainerSpellings returns the URN and the canonical key of the container with serialNumber.
func listContainerSpellings(t *testing.T, serialNumber int) []string {
	t.Helper()
	for checkDigit := range 10 {
		if urn := fmt.Sprintf("urn:epc:id:bic:CSQU%06d%d", serialNumber, checkDigit); epcis.NormalizeIdentifier(urn) != urn {
			return []string{urn, epcis.NormalizeIdentifier(urn)}
		}
	}
	t.Fatalf("serial number %d has no valid check digit", serialNumber)
	return nil
}

func TestReleaseIsNeverSavedAfterAConcurrentHoldUnderAnotherSpelling(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial}), t.Context()
	broker := newWriter(t, cluster)
	for race := range 100 {
		// At this level, a true condition on a GS1 identifier is refused.
		spellings := listContainerSpellings(t, race)
		holdKey, releaseKey := spellings[race%2], spellings[1-race%2]
		checked := testutil.Must(broker.Append(ctx, newEvent("received", releaseKey)))
		var hold client.Receipt
		var holdErr error
		var racers sync.WaitGroup
		signedHold := cluster.SignVerbatim("nl/rtm", newEvent("customs_hold", holdKey))
		racers.Go(func() {
			result := cluster.Client.Submit(harness.NewContext(t), "nl/rtm", signedHold)[0]
			hold, holdErr = result.Receipt, result.Err
		})
		release, releaseErr := broker.AppendIf(ctx, checked.Position, newEvent("customs_release", releaseKey))
		racers.Wait()
		testutil.RequireNoError(t, holdErr)
		if releaseErr != nil {
			requireFailedCondition(t, releaseErr, hold.Position)
		} else if release.Position > hold.Position {
			t.Fatalf("the release of %s is at position %d, after the hold at %d", releaseKey, release.Position, hold.Position)
		}
		_, err := broker.AppendIf(ctx, hold.Position, newEvent("customs_release", releaseKey))
		testutil.RequireNoError(t, err)
	}
}
