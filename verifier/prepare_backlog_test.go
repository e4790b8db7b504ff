package verifier_test

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// The backlog is long enough for two equations. Prepare, which uses none, gives the expected results.
func TestBacklogGetsTheResultsOfSeparateChecks(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	log := logtest.NewLog(t)
	log.AddWriter("writer", entry.PermissionAppend).AppendEvent("scan", "k", "a")
	distinct := log.ListRecords(1, log.GetPosition())
	valid, head := distinct[len(distinct)-1].Data, log.GetHead()
	altered := bytes.Replace(valid, []byte("scan"), []byte("scam"), 1)
	falseHead := head
	falseHead.Root[0]++
	const recordCount = 16<<10 + 3
	for name, test := range map[string]struct {
		changes      map[int][]byte
		head         proof.Head
		expectedCode entry.Code
	}{
		"valid signatures":             {map[int][]byte{7: {1, 2, 3}}, head, ""},
		"invalid at each share's edge": {map[int][]byte{0: altered, recordCount - 1: altered}, head, ""},
		"invalid head":                 {nil, falseHead, entry.CodeInvalidHead},
	} {
		records := slices.Repeat(distinct, recordCount)[:recordCount]
		for index, data := range test.changes {
			records[index].Data = data
		}
		prepared, err := verifier.PrepareRecordsAndHeads(log.Country.GetRegistry(), log.Name, records, []proof.Head{test.head}, nil)
		testutil.RequireCode(t, err, test.expectedCode)
		expectedByData := map[string]*verifier.Prepared{}
		for index := range prepared {
			data := records[index].Data
			if expectedByData[string(data)] == nil {
				expectedByData[string(data)] = &verifier.Prepare(log.ID, [][]byte{data})[0]
			}
			actual, expected := &prepared[index], expectedByData[string(data)]
			if actual.Digest != expected.Digest || (actual.Err != nil) != (test.changes[index] != nil) || actual.Err != nil && actual.Err.Error() != expected.Err.Error() {
				t.Fatalf("%s: record %d has digest %s and error %v, expected %s and %v", name, index, actual.Digest, actual.Err, expected.Digest, expected.Err)
			}
		}
	}
}
