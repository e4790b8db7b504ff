package client

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// Pin is a holder's consent to grants. In a shard for which its key has pins, it signs only under a grant with a
// pinned subject that the pinned issuer, its successor by rotation, or one of its ancestors has signed.
type Pin struct {
	// PublicKey is the holder's.
	PublicKey entry.PublicKey `json:"public_key"`
	// Shard is a name, or a pattern such as "nl/*". A port without pins has those of the shard that it was split from.
	Shard   entry.ShardName `json:"shard"`
	Issuer  entry.PublicKey `json:"issuer"`
	Subject string          `json:"subject"`
}

// checkPins refuses a pin that could match nothing, since its key would then count as unpinned.
func checkPins(pins []Pin) error {
	for index, pin := range pins {
		country, isWildcard := parseWildcard(pin.Shard)
		isValidShard := pin.Shard.IsValid() || isWildcard && string(pin.Shard) == country+"/*" && entry.GetRegistryName(country).IsValid()
		if !isValidShard || pin.Subject == "" || !pin.PublicKey.IsValid() || !pin.Issuer.IsValid() {
			return entry.Errorf(entry.CodeInvalidArgument, "pin %d needs a valid public_key and issuer, a subject, and a shard such as nl/rtm or nl/*", index)
		}
	}
	return nil
}

// SavePins adds pins to the configuration file at path. With shouldReplace, it removes the others of their keys and shards.
func SavePins(path string, pins []Pin, shouldReplace bool) error {
	if err := checkPins(pins); err != nil {
		return err
	}
	config, err := LoadConfig(path)
	if err != nil {
		return err
	}
	config.Pins = append(slices.DeleteFunc(config.Pins, func(old Pin) bool {
		return slices.ContainsFunc(pins, func(pin Pin) bool {
			return pin == old || shouldReplace && pin.PublicKey == old.PublicKey && pin.coversShard(old.Shard)
		})
	}), pins...)
	return SaveConfig(path, config)
}

func (p *Pin) coversShard(shard entry.ShardName) bool {
	return p.Shard == shard || string(p.Shard) == shard.GetCountry()+"/*"
}

// listPins returns the pins of key for shard.
func (c *Client) listPins(state *registry.State, shard entry.ShardName, key entry.PublicKey) (pins []*api.Pin) {
	for _, pin := range c.cluster.pins {
		if pin.PublicKey == key && pin.coversShard(shard) {
			pins = append(pins, &api.Pin{Issuer: pin.Issuer[:], Subject: pin.Subject})
		}
	}
	if definition, _ := state.GetShard(shard); len(pins) == 0 && definition.Inherits {
		return c.listPins(state, entry.ShardName(shard.GetCountry()), key)
	}
	return pins
}

// AcceptGrant appends an entry without events under the grant at position, after which the key's clients without
// pins use it. It returns that grant's pin, and then those of the other live grants that the Client accepts in shard.
func (c *Client) AcceptGrant(ctx context.Context, shard entry.ShardName, position uint64) (Receipt, []Pin, error) {
	key := c.signer.GetPublicKey()
	grants, err := c.listGrants(ctx, shard, stateQuery{publicKey: key, includeUnaccepted: true, includeIssuers: true})
	if err != nil {
		return Receipt{}, nil, err
	}
	var pins []Pin
	for _, grant := range grants {
		pin := Pin{PublicKey: key, Shard: shard, Subject: grant.Subject}
		copy(pin.Issuer[:], grant.issuerKey)
		if grant.Position == position {
			pins = slices.Insert(slices.DeleteFunc(pins, func(other Pin) bool { return other == pin }), 0, pin)
		} else if !grant.IsUnaccepted && grant.Permissions != entry.PermissionRead && !slices.Contains(pins, pin) {
			pins = append(pins, pin)
		}
	}
	writer := c.NewWriter(shard, WriterOptions{Grant: position})
	defer writer.Close()
	receipt, err := writer.Append(ctx)
	return receipt, pins, err
}
