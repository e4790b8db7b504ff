package split

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestPlannedSplitOfARotatedKeyIsReplaced(t *testing.T) {
	f, successor := startFixture(t, singleNode), entry.GenerateSigner()
	creation, plan := f.planPort(f.Nodes...)
	f.MustRun("", "rotate", "nl", "--new-public-key", successor.GetPublicKey().String())
	f.configureRegistry(creation, plan)
	ctx, operator := harness.NewContext(t), testutil.Must(f.Client.WithKey(successor))
	defer operator.Close()
	testutil.RequireNoError(t, operator.EnsureSplit(ctx, port))
	harness.WaitUntil(t, "the port is open", func() bool {
		shard, err := operator.ResolveWriteShard(ctx, port)
		return err == nil && shard == port
	})
}
