package main

import (
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

func TestParcelIsInDepotOfItsLatestScan(t *testing.T) {
	tester := viewtest.New(t, definition)
	tester.Append("parcel-1", "scanned", `{"depot":"north"}`)
	mistake := tester.Append("parcel-1", "scanned", `{"depot":"south"}`)
	tester.EraseEvent("parcel-1", mistake, 0)
	if keys := tester.FindKeys("north"); !slices.Equal(keys, []string{"parcel-1"}) {
		t.Errorf("depot north has %v, expected parcel-1", keys)
	}
}

func TestMalformedScanIsSkipped(t *testing.T) {
	tester := viewtest.New(t, definition)
	tester.Append("parcel-1", "scanned", `not JSON`)
	if row := tester.Get("parcel-1"); row.Found || row.SkippedCount != 1 || len(tester.ListSkipErrors()) != 1 {
		t.Errorf("row = %+v, expected no state and one skipped event", row)
	}
}

func TestDeliveredParcelExpires(t *testing.T) {
	tester := viewtest.New(t, definition)
	tester.Append("parcel-1", "scanned", `{"depot":"north"}`)
	tester.Append("parcel-1", "delivered", `{}`)
	tester.AdvanceClock(25 * time.Hour)
	if tester.Get("parcel-1").Found || len(tester.FindKeys("north")) != 0 {
		t.Error("the parcel remains after its expiry")
	}
}

func TestPagesOfADepotAreInAscendingOrder(t *testing.T) {
	tester := viewtest.New(t, definition)
	for _, key := range []string{"parcel-3", "parcel-1", "parcel-2"} {
		tester.Append(key, "scanned", `{"depot":"north"}`)
	}
	page, err := byDepot.ListKeys(t.Context(), tester.View, viewtest.Shard, "north", "parcel-1", 0, 1)
	if err != nil || !slices.Equal(page.Keys, []string{"parcel-2"}) || !page.IsTruncated {
		t.Errorf("the page is %+v, %v; expected parcel-2 and a further page", page, err)
	}
}
