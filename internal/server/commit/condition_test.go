package commit

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestMalformedErasureConditionsAreRefused(t *testing.T) {
	t.Parallel()
	for name, message := range map[string]*api.ConditionalEntry{
		"both conditions":   {IfUnchangedSince: 1, IfLastPosition: new(uint64)},
		"partial key hash":  {IfUnchangedSince: 1, WatchedKeyHashes: make([]byte, keyHashBytes+1)},
		"too many keys":     {IfUnchangedSince: 1, WatchedKeyHashes: make([]byte, keyHashBytes*(entry.MaxWatchedKeys+1))},
		"no position":       {WatchedKeyHashes: make([]byte, keyHashBytes)},
		"partial signature": {IfUnchangedSince: 1, FallbackSignature: make([]byte, 63)},
	} {
		if _, err := newRequestEntries(nil, []*api.ConditionalEntry{message}, ""); entry.GetCode(err) != entry.CodeInvalidArgument {
			t.Errorf("%s: err = %v, expected invalid_argument", name, err)
		}
	}
}

func TestErasureConditionNeedsATombstone(t *testing.T) {
	t.Parallel()
	condition, tombstone := &replica.Condition{IsErasure: true}, entry.NewTombstones(make([]entry.Target, 1))[0]
	testutil.RequireCode(t, checkCondition(condition, &entry.Entry{Kind: entry.KindEvents, Events: make([]entry.Event, 1)}), entry.CodeInvalidArgument)
	testutil.RequireCode(t, checkCondition(&replica.Condition{}, &tombstone), entry.CodeInvalidArgument)
}
