package viewservice

import (
	"context"
	"log/slog"
	"math"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
	"github.com/ridgeway-exchange/chainlog/view"
)

func TestQueryWaitsAtMostOneMinute(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		log := logtest.NewLog(t)
		sources := map[entry.ShardName]viewsource.Source{log.Name: memorysource.NewShard(log)}
		v := testutil.Must(view.OpenSources(custody.NewDefinition(), sources, view.Options{Logger: slog.New(slog.DiscardHandler)}))
		defer func() { testutil.RequireNoError(t, v.Close()) }()
		ctx, startTime := transport.WithPeer(t.Context(), transport.Peer{PublicKey: entry.GenerateSigner().GetPublicKey()}), time.Now()
		_, err := serveQuery[struct{}](ctx, handler{view: v}, &api.ViewQuery{Shard: string(log.Name), MinPosition: 1000, WaitMs: math.MaxUint32}, nil)
		if testutil.RequireCode(t, err, entry.CodePositionNotReached); time.Since(startTime) != time.Minute {
			t.Errorf("the query waited for %s, expected 1m", time.Since(startTime))
		}
	})
}

func TestClientRepeatsAWaitUntilItsDeadline(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		deadline := time.Now().Add(150 * time.Second)
		_, err := callUntilDeadline(t.Context(), nil, Query{}, deadline, func(_ context.Context, _ apiconnect.ViewServiceClient, query *api.ViewQuery) (*connect.Response[struct{}], error) {
			time.Sleep(min(time.Duration(query.WaitMs)*time.Millisecond, time.Minute))
			return nil, entry.Errorf(entry.CodePositionNotReached, "the view is behind")
		})
		if testutil.RequireCode(t, err, entry.CodePositionNotReached); time.Until(deadline) != 0 {
			t.Errorf("the call ended %s before its deadline", time.Until(deadline))
		}
	})
}
