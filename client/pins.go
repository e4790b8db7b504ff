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

// AddPin adds pin to the configuration. With shouldReplace, it removes the others of its key for its shards.
func (c *Config) AddPin(pin Pin, shouldReplace bool) error {
	if err := checkPins([]Pin{pin}); err != nil {
		return err
	}
	c.Pins = append(slices.DeleteFunc(c.Pins, func(old Pin) bool {
		return pin == old || shouldReplace && pin.PublicKey == old.PublicKey && pin.coversShard(old.Shard)
	}), pin)
	return nil
}

// ListOverlappingPins returns the pins of pin's key that share a shard with it.
func (c *Config) ListOverlappingPins(pin Pin) []Pin {
	return slices.DeleteFunc(slices.Clone(c.Pins), func(other Pin) bool {
		return other.PublicKey != pin.PublicKey || !other.coversShard(pin.Shard) && !pin.coversShard(other.Shard)
	})
}

func (p *Pin) coversShard(shard entry.ShardName) bool {
	return p.Shard == shard || string(p.Shard) == shard.GetCountry()+"/*"
}

// listRequestPins returns the pins for query in shard. A port without a shard has its own pins in the country's shard too.
func (c *Client) listRequestPins(state *registry.State, shard entry.ShardName, query stateQuery) []*api.Pin {
	if query.forPort != "" {
		if pins := c.listPins(state, query.forPort, query.publicKey); len(pins) > 0 {
			return pins
		}
	}
	return c.listPins(state, shard, query.publicKey)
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

// FetchPin returns the pin that matches the live grant of the Client's key at position.
func (c *Client) FetchPin(ctx context.Context, shard entry.ShardName, position uint64) (_ Pin, found bool, _ error) {
	pin := Pin{PublicKey: c.signer.GetPublicKey(), Shard: shard}
	grants, err := c.listGrants(ctx, shard, stateQuery{publicKey: pin.PublicKey, includeUnaccepted: true, includeIssuers: true})
	for _, grant := range grants {
		if grant.Position == position {
			pin.Subject = grant.Subject
			copy(pin.Issuer[:], grant.issuerKey)
			return pin, true, nil
		}
	}
	return Pin{}, false, err
}
