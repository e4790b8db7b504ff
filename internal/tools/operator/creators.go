package operator

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// shardCreator is the origin of a shard's grant 1, which is a child of the root keys whoever created the shard.
type shardCreator struct {
	shard entry.ShardName
	key   entry.PublicKey
	// registryGrant is the grant that registered the shard. It is entry.RootGrant for a country's first shards.
	registryGrant uint64
}

func listCreators(ctx context.Context, logClient *client.Client, country string) ([]shardCreator, error) {
	state, err := logClient.GetRegistry(ctx, country)
	if err != nil {
		return nil, err
	}
	shards := state.ListShards()
	positions := make([]uint64, len(shards))
	for i, shard := range shards {
		positions[i] = shard.CreatedAt
	}
	slices.Sort(positions)
	positions = slices.Compact(positions)
	records, err := logClient.GetRecords(ctx, state.GetName(), positions...)
	if err != nil {
		return nil, err
	}
	creators := make([]shardCreator, len(shards))
	for i, shard := range shards {
		genesis, err := entry.Decode(shard.Genesis)
		if err != nil {
			return nil, err
		}
		creators[i] = shardCreator{shard.Name, genesis.Genesis.Creator.PublicKey, records[slices.Index(positions, shard.CreatedAt)].Entry.Grant}
	}
	return creators, nil
}

// CheckSingleCreator fails unless grant 1 belongs to the same operator in every shard of country.
func CheckSingleCreator(ctx context.Context, logClient *client.Client, country string) error {
	creators, err := listCreators(ctx, logClient, country)
	if err != nil {
		return err
	}
	first := creators[slices.IndexFunc(creators, func(creator shardCreator) bool { return creator.shard.IsRegistry() })]
	for _, creator := range creators {
		if creator.key != first.key && creator.registryGrant != entry.GenesisPosition {
			return newUnsafeChangeError("grant 1 differs between shards: key %s created %s, and key %s created %s; use --public-key, or name one shard",
				first.key, first.shard, creator.key, creator.shard)
		}
	}
	return nil
}

// CheckCreatedShards fails if a successor or a delegate of key in the registry created a shard, unless its
// grant there has ended, key or newKey holds it, or the root keys have rotated it.
func CheckCreatedShards(ctx context.Context, logClient *client.Client, country string, key, newKey entry.PublicKey) error {
	creators, err := listCreators(ctx, logClient, country)
	creators = slices.DeleteFunc(creators, func(creator shardCreator) bool { return creator.registryGrant == entry.RootGrant || creator.key == key })
	if len(creators) == 0 {
		return err
	}
	history, err := fetchGrantHistory(ctx, logClient, entry.GetRegistryName(country))
	if err != nil {
		return err
	}
	var remaining []entry.ShardName
	for _, creator := range creators {
		if !history.descendsFromKey(creator.registryGrant, key) {
			continue
		}
		state, err := getConfirmedVerifier(ctx, logClient, creator.shard)
		if entry.GetCode(err) == entry.CodePermissionDenied {
			// A key loses read access by its own rotation. Any other unreadable shard counts as remaining.
			if isRotated, err := logClient.IsGrantRotated(ctx, creator.shard, entry.GenesisPosition, key, newKey); err != nil || !isRotated {
				remaining = append(remaining, creator.shard)
			}
			continue
		} else if err != nil {
			return err
		}
		grant, isLive := findLiveGrant(state, entry.GenesisPosition)
		rotations, err := logClient.GetRecords(ctx, creator.shard, grant.Rotations...)
		if err != nil {
			return err
		}
		if isLive && grant.PublicKey != key && grant.PublicKey != newKey && !slices.ContainsFunc(rotations, func(rotation client.Record) bool { return rotation.Entry.Grant == entry.RootGrant }) {
			remaining = append(remaining, creator.shard)
		}
	}
	if len(remaining) > 0 {
		return newUnsafeChangeError("%v were created under the authority of key %s, and grant 1 may be live in each; "+
			"have the root keys replace it with 'chainlog rotate SHARD --grant 1 --prepare', or revoke it", remaining, key)
	}
	return nil
}
