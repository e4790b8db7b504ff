package custody

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/view"
)

// A snapshot's stub has no key until its history is read, which may need the object store. It can be
// an unlisted spelling only of a shipment that has a posting or a hold reference, so no other waits for it.

// listKeyAliases is listAliases. Unless waitsForStubs is set, it adds key to stubLinks in place of a wait for every stub.
func (s *rowSet) listKeyAliases(reader *view.Reader, key string) []string {
	if s.waitsForStubs || !epcis.HasUnlistedSpellings(key) || !reader.MayHaveUnlistedSpellings(s.shard) || !reader.HasUnknownKeys(s.shard) {
		return listAliases(reader, s.shard, key)
	}
	s.stubLinks = append(s.stubLinks, key)
	for _, spelling := range epcis.ListSpellings(key) {
		reader.Get(s.shard, []byte(spelling)) // This waits for a stub under that spelling.
	}
	return listIndexedAliases(reader, s.shard, reader.GetPartialIndex(s.shard).(*index), key)
}

// areStubsUnrelated reports whether the replicas show that none of stubLinks has an unlisted spelling up to position.
// It is false if they cannot. At entry.FeatureLevelInitial their postings may be incomplete.
func (s *rowSet) areStubsUnrelated(ctx context.Context, logClient *client.Client, position uint64) bool {
	if logClient == nil {
		return false
	}
	state, err := logClient.GetCachedRegistry(ctx, s.shard.GetCountry())
	if err != nil || state.GetFeatureLevel() < entry.FeatureLevelRecordedFacts {
		return false
	}
	links := slices.Compact(slices.Sorted(slices.Values(s.stubLinks)))
	for part := range slices.Chunk(links, proof.MaxSelectorKeys) {
		for positions, err := range logClient.FindUnlistedPositions(ctx, s.shard, part, client.Query{To: position}) {
			if err != nil || len(positions) != 0 {
				return false
			}
		}
	}
	references, err := logClient.FindHoldReferences(ctx, s.shard, links)
	return err == nil && len(references) == 0
}
