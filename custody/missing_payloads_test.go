package custody

import (
	"bytes"
	"math"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
	"github.com/ridgeway-exchange/chainlog/view"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

func TestEveryReadOfALastPayloadFetchesAMissingOne(t *testing.T) {
	log := logtest.NewLog(t)
	source := memorysource.NewShard(log)
	openView := func(source viewsource.Source, options view.Options) *view.View {
		v := testutil.Must(view.OpenSources(NewDefinition(), map[entry.ShardName]viewsource.Source{viewtest.Shard: source}, options))
		t.Cleanup(func() { testutil.RequireNoError(t, v.Close()) })
		return v
	}
	payload := strings.Repeat("x", 1000)
	for _, key := range []string{"box", "CSQU3054383", "stored"} {
		log.Admin.AppendEvent("scanned", key, payload)
	}
	checkpoint := log.AppendCheckpoint()
	attester := openView(&memorysource.Attester{Source: source, Writer: log.AddWriter("attester", entry.PermissionAttest)}, view.Options{Attest: true})
	testutil.WaitUntil(t, "the checkpoint is attested", func() bool { return attester.GetStatus()[0].AttestedCheckpoint == checkpoint })
	v := openView(statePartSource{source}, view.Options{MinAttestationCount: 1})
	for _, key := range []string{"box", "CSQU3054383"} {
		if shipment, _, err := GetShipment(t.Context(), v, viewtest.Shard, key, 0); err != nil || string(shipment.LastPayload) != payload {
			t.Errorf("GetShipment(%s) = %+v, %v; expected the payload", key, shipment, err)
		}
	}
	stored, _, _, err := ReadStoredRows(t.Context(), v, viewtest.Shard, []string{"stored"}, ReadOptions{}, math.MaxInt)
	if err != nil || !bytes.Contains(stored.Rows[0].State, []byte(payload)) || v.GetStatus()[0].RestoredFrom != checkpoint {
		t.Errorf("ReadStoredRows = %+v, %v; expected the payload, from a restored view", stored, err)
	}
}
