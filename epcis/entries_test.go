package epcis

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestEachEntryOfAnEventMayContinueInTheNext(t *testing.T) {
	for _, sizes := range []struct{ objectCount, identifierBytes, noteBytes int }{{1001, 8, 0}, {2500, 500, 0}, {30, 8, 50_000}} {
		var objects []string
		for index := range sizes.objectCount {
			objects = append(objects, fmt.Sprintf(`"urn:%0*d"`, sizes.identifierBytes, index))
		}
		document := testutil.Must(ReadDocument(strings.NewReader(fmt.Sprintf(
			`{"type":"EPCISDocument","epcisBody":{"eventList":[{"type":"ObjectEvent","action":"OBSERVE","eventID":"urn:id","eventTime":"2026-03-01T08:00:00Z","note":%q,"epcList":[%s]}]}}`,
			strings.Repeat("x", sizes.noteBytes), strings.Join(objects, ",")))))
		var entrySizes []EntrySize
		for mapped := range document.MapEntries(0) {
			entrySizes = append(entrySizes, MeasureEntry(mapped.Events))
		}
		if len(entrySizes) < 2 {
			t.Fatalf("%+v: the event has %d entries, expected several", sizes, len(entrySizes))
		}
		for index, next := range entrySizes[1:] {
			if !entrySizes[index].MayContinueIn(next) {
				t.Errorf("%+v: entry %+v does not continue in %+v", sizes, entrySizes[index], next)
			}
		}
	}
}
