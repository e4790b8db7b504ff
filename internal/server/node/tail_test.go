package node

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

func TestStoreThatLacksOldRecordsIsAlwaysAProblem(t *testing.T) {
	for name, test := range map[string]struct {
		status        archive.Status
		expectedCodes []string
	}{
		"current":                    {archive.Status{}, nil},
		"behind":                     {archive.Status{Age: time.Minute}, []string{"archive_behind"}},
		"behind and unreachable":     {archive.Status{Age: time.Minute, Err: errors.New("timeout")}, []string{"archive_behind"}},
		"behind after a handover":    {archive.Status{Age: time.Minute, Err: objectstore.ErrNotOwner}, []string{"store_not_owned"}},
		"objects of another's store": {archive.Status{UnknownNames: []string{"tail"}, Err: objectstore.ErrNotOwner}, []string{"store_not_owned"}},
	} {
		var codes []string
		for _, problem := range listStoreProblems("nl/rtm", "the object store", test.status) {
			codes = append(codes, problem.Code)
		}
		if !slices.Equal(codes, test.expectedCodes) {
			t.Errorf("%s: the problems are %v, expected %v", name, codes, test.expectedCodes)
		}
	}
}
