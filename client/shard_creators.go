package client

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
)

// shardCreator is the origin of a shard's grant 1, which is a child of the root keys whoever created the shard.
type shardCreator struct {
	shard entry.ShardName
	key   entry.PublicKey
	// registryGrant is the grant that registered the shard. It is entry.RootGrant for a country's first shards.
	registryGrant uint64
}

func (c *Client) listCreators(ctx context.Context, country string) ([]shardCreator, error) {
	state, err := c.GetRegistry(ctx, country)
	if err != nil {
		return nil, err
	}
	// A port that inherits has the creator of its country's shard.
	shards := slices.DeleteFunc(slices.Clone(state.ListShards()), func(shard registry.ShardDefinition) bool { return shard.Inherits })
	positions := make([]uint64, len(shards))
	for i, shard := range shards {
		positions[i] = shard.CreatedAt
	}
	slices.Sort(positions)
	positions = slices.Compact(positions)
	records, err := c.GetRecords(ctx, state.GetName(), positions...)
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
func (c *Client) CheckSingleCreator(ctx context.Context, country string) error {
	creators, err := c.listCreators(ctx, country)
	if err != nil {
		return err
	}
	first := creators[slices.IndexFunc(creators, func(creator shardCreator) bool { return creator.shard.IsRegistry() })]
	for _, creator := range creators {
		if creator.key != first.key && creator.registryGrant != entry.GenesisPosition {
			return entry.Errorf(entry.CodeUnsafeChange, "grant 1 differs between shards: key %s created %s, and key %s created %s; use --public-key, or name one shard",
				first.key, first.shard, creator.key, creator.shard)
		}
	}
	return nil
}

// checkCreatedShards fails if a successor or a delegate of key in the registry created a shard, unless its
// grant there has ended, key or newKey holds it, or the root keys have rotated it.
func (c *Client) checkCreatedShards(ctx context.Context, country string, key, newKey entry.PublicKey) error {
	creators, err := c.listCreators(ctx, country)
	creators = slices.DeleteFunc(creators, func(creator shardCreator) bool { return creator.registryGrant == entry.RootGrant || creator.key == key })
	if len(creators) == 0 {
		return err
	}
	rotated, err := c.fetchRotatedGrants(ctx, entry.GetRegistryName(country))
	if err != nil {
		return err
	}
	var remaining []entry.ShardName
	for _, creator := range creators {
		if isDescendant, err := c.descendsFromKey(ctx, entry.GetRegistryName(country), creator.registryGrant, key, rotated); err != nil {
			return err
		} else if !isDescendant {
			continue
		}
		state, err := c.GetConfirmedVerifier(ctx, creator.shard)
		if entry.GetCode(err) == entry.CodePermissionDenied {
			// A key loses read access by its own rotation. Any other unreadable shard counts as remaining.
			if isRotated, err := c.isGrantRotated(ctx, creator.shard, entry.GenesisPosition, key, newKey); err != nil || !isRotated {
				remaining = append(remaining, creator.shard)
			}
			continue
		} else if err != nil {
			return err
		}
		grant, isLive := state.FindLiveGrant(entry.GenesisPosition)
		rotations, err := c.GetRecords(ctx, creator.shard, grant.Rotations...)
		if err != nil {
			return err
		}
		if isLive && grant.PublicKey != key && grant.PublicKey != newKey && !slices.ContainsFunc(rotations, func(rotation Record) bool { return rotation.Entry.Grant == entry.RootGrant }) {
			remaining = append(remaining, creator.shard)
		}
	}
	if len(remaining) > 0 {
		return entry.Errorf(entry.CodeUnsafeChange, "%v were created under the authority of key %s, and grant 1 may be live in each; "+
			"have the root keys replace it with 'chainlog rotate SHARD --grant 1 --prepare', or revoke it", remaining, key)
	}
	return nil
}

// descendsFromKey reports whether key has held the grant at position, or one of its ancestors.
func (c *Client) descendsFromKey(ctx context.Context, shard entry.ShardName, position uint64, key entry.PublicKey, rotated map[uint64]*rotatedGrant) (bool, error) {
	for position != entry.RootGrant {
		record, err := c.GetRecord(ctx, shard, position)
		if err != nil {
			return false, err
		}
		if issued := record.Entry.GetCreatedGrant(); issued != nil && issued.PublicKey == key || rotated[position] != nil && slices.Contains(rotated[position].keys, key) {
			return true, nil
		}
		position = min(record.Entry.Grant, position-1)
	}
	return false, nil
}

// FindCreatorGrant returns the position of the grant of shard's creator: 1, or in a port that has inherited
// its grants, that of the country's grant 1. It needs no permission.
func (c *Client) FindCreatorGrant(ctx context.Context, shard entry.ShardName) (uint64, error) {
	state, err := c.getAgreedGrants(ctx, shard, newHeldGrantsQuery(c.signer.GetPublicKey()))
	if err != nil {
		return 0, err
	}
	return max(state.inheritedCreator, entry.GenesisPosition), nil
}
