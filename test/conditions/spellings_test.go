package conditions

import (
	"fmt"
	"testing"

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

func TestReleaseIsNeverSavedAfterAnUnseenHoldUnderAnotherSpelling(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial}), t.Context()
	var checkedPositions, holdPositions [4]uint64
	for serial := range holdPositions {
		spellings := listContainerSpellings(t, serial)
		checkedPositions[serial] = cluster.AppendVerbatim(shard, newEvent("received", spellings[1-serial%2]))
		holdPositions[serial] = cluster.AppendVerbatim(shard, newEvent("customs_hold", spellings[serial%2]))
	}
	cluster.Migrate()
	broker := newWriter(t, cluster)
	for serial, holdPosition := range holdPositions {
		release := newEvent("customs_release", listContainerSpellings(t, serial)[1-serial%2])
		_, err := broker.AppendIf(ctx, checkedPositions[serial], release)
		requireFailedCondition(t, err, holdPosition)
		testutil.Must(broker.AppendIf(ctx, holdPosition, release))
	}
}
