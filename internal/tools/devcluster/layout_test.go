package devcluster

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestTooManyShardsAreRefusedBeforeAnyCountryIsWritten(t *testing.T) {
	const maxShardCount = 992
	options := Options{Directory: t.TempDir(), Shards: []entry.ShardName{"de/ham"}}
	for index := range maxShardCount + 1 {
		options.Shards = append(options.Shards, entry.ShardName(fmt.Sprintf("nl/%c%c%c", 'a'+index/26/26, 'a'+index/26%26, 'a'+index%26)))
	}
	_, err := Create(options)
	testutil.RequireCode(t, err, entry.CodeInvalidConfiguration)
	if expected := fmt.Sprintf("at most %d", maxShardCount); !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %q, expected it to contain %q", err, expected)
	}
	options.Shards = options.Shards[:len(options.Shards)-1]
	cluster, err := Create(options)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, cluster.Close())
}
