package proxy

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestRequestThatAnEarlierReleaseStoredKeepsItsReceipt(t *testing.T) {
	const link, urn = "https://id.gs1.org/00/195212340000000010", "urn:epc:id:sscc:9521234.1000000001"
	requestKeys := []string{"urn:epc:id:bic:CSQU3054383", "HTTPS://BRAND.EXAMPLE/00/195212340000000010", "URN:EPC:ID:SSCC:9521234.1000000001", urn, "https://BRAND.EXAMPLE/00/195212340000000010", "Box"}
	// Release c66c6c60ddc0 stored these.
	storedKeys := []string{requestKeys[0], requestKeys[1], requestKeys[2], link, link, "Box"}
	var stored, repeated Content
	for index, key := range requestKeys {
		stored.Events = append(stored.Events, entry.NewEvent("scan", []byte(storedKeys[index]), nil))
		repeated.Events = append(repeated.Events, entry.NewEvent("scan", epcis.NormalizeKey([]byte(key)), nil))
		repeated.RequestKeys = append(repeated.RequestKeys, []byte(key))
	}
	cluster, directory := fakecluster.Start(t, 1), t.TempDir()
	logClient := cluster.NewClient(cluster.Log.AddWriter("scanner", entry.PermissionAppend).Signers[0])
	outbox := testutil.Must(client.OpenOutbox(directory, cluster.Log.Name))
	testutil.RequireNoError(t, outbox.Enqueue(newRequest("key", stored).OutboxEntry))
	testutil.RequireNoError(t, outbox.Upload(t.Context(), logClient, nil))
	testutil.RequireNoError(t, outbox.Close())
	savedPosition := cluster.Log.GetPosition()

	appender := testutil.Must(OpenAppender(logClient, directory, time.Hour))
	defer appender.Close()
	if result := appender.AppendEvents(t.Context(), cluster.Log.Name, "key", repeated); result.Receipt.Position != savedPosition {
		t.Errorf("the repeat has the result %+v, expected position %d", result, savedPosition)
	}
	repeated.Events[0].Type = "other"
	testutil.RequireCode(t, appender.AppendEvents(t.Context(), cluster.Log.Name, "key", repeated).Err, entry.CodeAlreadyExists)
}
