package readservice

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// feedReplica implements feed.Replica.
type feedReplica struct{ shard *ServedShard }

func (r feedReplica) ReadPage(ctx context.Context, from, to uint64) (*api.Page, error) {
	return r.shard.readPage(ctx, r.shard.head.Load(), from, to, defaultPageBytes)
}

func (r feedReplica) NewAnchoredPage(last uint64) (*api.Page, error) {
	return r.shard.newAnchoredPage(r.shard.head.Load(), last)
}

func (r feedReplica) GetSetIndex() (index, replicaCount int) {
	return r.shard.service.backend.GetSetIndex(r.shard.name)
}

func (r feedReplica) GetFeatureLevel() entry.FeatureLevel {
	return r.shard.service.backend.GetFeatureLevel()
}
