package commands

import (
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestErrorDeclarationMatchesOnlyItsOriginal(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ViewCount: 1})
	const declaration = `,"errorDeclaration":{"declarationTime":"2026-01-02T00:00:00Z"}`
	// checkHolder imports one hand-over to the buyer for each of members.
	checkHolder := func(serial int, isBuyerExpected bool, members ...string) error {
		const buyer = "urn:example:buyer"
		key := fmt.Sprint("urn:epc:id:sgtin:4012345.012345.", serial)
		for _, member := range members {
			cluster.MustRun(fmt.Sprintf(`{"type":"EPCISDocument","epcisBody":{"eventList":[{"type":"ObjectEvent","action":"OBSERVE","bizStep":"receiving",
				"eventTime":"2026-01-01T00:00:00Z","eventTimeZoneOffset":"+00:00","epcList":[%q],
				"destinationList":[{"type":"possessing_party","destination":%q}],%s}]}}`, key, buyer, member), "append", "nl/rtm", "--format", "epcis")
		}
		holdings := harness.DecodeLine[struct{ Keys []string }](t, cluster.MustRun("", "holdings", "nl/rtm", buyer))
		isBuyer := false
		for _, heldKey := range holdings.Keys {
			isBuyer = isBuyer || heldKey[len(heldKey)-1] == key[len(key)-1]
		}
		if isBuyer != isBuyerExpected {
			return fmt.Errorf("wrong holder: isBuyer is %t", isBuyer)
		}
		return nil
	}
	const transaction = `"bizTransactionList":[{"bizTransaction":"urn:example:order","type":%q}]`
	shortType, longType := fmt.Sprintf(transaction, "po"), fmt.Sprintf(transaction, "urn:epcglobal:cbv:btt:po")
	testutil.RequireNoError(t, checkHolder(1, true, `"ext:count":1`, `"ext:count":1`+declaration, `"ext:count":2`))
	testutil.RequireNoError(t, checkHolder(2, false, longType, longType+declaration))
	testutil.RequireNoError(t, checkHolder(3, true, `"ext:count":123456789012345678`, `"ext:count":123456789012345678`+declaration, `"ext:count":123456789012345679`))
	testutil.RequireNoError(t, checkHolder(4, false, longType, shortType+declaration))
	const certificate = `"certificationInfo":"https://example.com/01/04012345123456/10/%s/21/5"`
	testutil.RequireNoError(t, checkHolder(5, true, fmt.Sprintf(certificate, "A"), fmt.Sprintf(certificate, "A")+declaration, fmt.Sprintf(certificate, "B")))
	const sensor = `"sensorElementList":[{"sensorReport":[{"type":"Temperature","value":4,"time":%q}]}]`
	testutil.RequireNoError(t, checkHolder(6, false, fmt.Sprintf(sensor, "2026-01-01T01:00:00+01:00"), fmt.Sprintf(sensor, "2026-01-01T00:00:00.000Z")+declaration))
}
