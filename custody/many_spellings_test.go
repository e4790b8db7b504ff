package custody

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/view"
)

func TestMergeOfSpellingsAllocatesInProportionToTheirNumber(t *testing.T) {
	const link, rowCount, maxBytesPerRow = "https://id.gs1.org/00/195212340000000010", 2000, 16 << 10
	rows := StoredRows{Shard: "nl"}
	for number := range rowCount {
		event := &view.Event{
			Key: fmt.Append(nil, link, "?scan=", number), Type: "delivered", Payload: fmt.Appendf(nil, `{"holder":"party%d"}`, number),
			Position: uint64(number + 2), Timestamp: time.Unix(int64(number+1), 0),
		}
		rows.Rows = append(rows.Rows, StoredRow{Key: string(event.Key), State: testutil.Must(reduceEvent(nil, event))})
	}
	var merger Merger
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	testutil.RequireNoError(t, merger.AddRows(rows))
	testutil.RequireNoError(t, merger.AddRows(rows))
	runtime.ReadMemStats(&after)
	if bytesPerRow := (after.TotalAlloc - before.TotalAlloc) / rowCount; bytesPerRow > maxBytesPerRow {
		t.Errorf("AddRows allocated %d bytes per row, expected at most %d", bytesPerRow, maxBytesPerRow)
	}
	if shipment := merger.GetShipment(link); shipment.EventCount != rowCount || shipment.Holder != fmt.Sprint("party", rowCount-1) {
		t.Errorf("EventCount = %d and Holder = %q, expected %d and the last party", shipment.EventCount, shipment.Holder, rowCount)
	}
}
