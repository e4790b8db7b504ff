package viewsource_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
	"github.com/ridgeway-exchange/chainlog/view"
)

type truncatedSource struct{ viewsource.Source }

func (truncatedSource) GetHeadPosition(context.Context) (uint64, error) {
	return 0, entry.Errorf(entry.CodeTruncated, "the shard was rolled back")
}

func TestStartingViewStopsAtATruncation(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		log := logtest.NewLog(t)
		sources := map[entry.ShardName]viewsource.Source{log.Name: truncatedSource{memorysource.NewShard(log)}}
		v := testutil.Must(view.OpenSources(custody.NewDefinition(), sources, view.Options{Logger: slog.New(slog.DiscardHandler)}))
		defer func() { _ = v.Close() }()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		testutil.RequireCode(t, v.WaitForFailure(ctx), entry.CodeTruncated)
	})
}
