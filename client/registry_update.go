package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// A Client keeps its copy of a registry current in one of two ways. While it only appends, it checks a node
// once in each registrySourcePeriod, and after a failure or a receipt that cites a longer registry. From its first
// other use on, it follows the registry with long polls. Those would triple the goroutines and objects that a
// node holds for each writer, and so the length of its garbage collections (journal/decisions/garbage-collection.md).
const (
	// registrySourcePeriod is how long a Client relies on one node for registry entries, and so how long a node
	// that withholds them can delay them. Each change costs a handshake (journal/decisions/failover-under-load.md).
	registrySourcePeriod = 30 * time.Second
	// maxRegistryJitter keeps many clients' handshakes for the registry from delaying those for appends.
	maxRegistryJitter = 3 * time.Second
	// registryDistrustDelay follows a registry that does not verify.
	registryDistrustDelay = 10 * time.Second
	// registryPollInterval is the pause between two long polls.
	registryPollInterval = 200 * time.Millisecond
)

// followRegistry starts the long polls of a country's registry. If Writers have loaded it, the first call
// also waits for the entries since their last check.
func (c *cluster) followRegistry(ctx context.Context, code string) {
	country := c.countries[code]
	if country == nil {
		return
	}
	country.followOnce.Do(func() {
		defer close(country.followed)
		if country.current.Load() != nil {
			country.checkAnySource(context.WithoutCancel(ctx))
		}
	})
}

// checkRegistry makes a Client that only appends check a country's registry now, and waits for the result.
func (c *cluster) checkRegistry(ctx context.Context, code string) {
	country := c.countries[code]
	select {
	case <-country.followed:
	default:
		country.checkAnySource(ctx)
		// That check closes the connections of this one.
		country.checkRequested.Notify()
	}
}

// requestRegistryCheck makes a Client that only appends check a country's registry within maxRegistryJitter.
func (c *cluster) requestRegistryCheck(code string) {
	if country := c.countries[code]; country != nil {
		country.checkRequested.Notify()
	}
}

// keepCurrent applies new registry entries until the Client is closed. It starts with source, to which it is
// connected, for a random period, so that clients which start together do not dial together.
func (c *country) keepCurrent(source Endpoint) {
	period := rand.N(registrySourcePeriod)
	for ; c.waitForCheck(period); period = registrySourcePeriod {
		source = c.selectOtherSource(source)
		if err := c.checkSource(c.cluster.root.ctx, source); err != nil {
			c.checkRequested.Notify()
			c.pauseAfter(source, err)
			c.checkUnlistedSeeds()
		}
	}
	for ; c.cluster.root.ctx.Err() == nil; period = registrySourcePeriod {
		err := c.pollSource(source, period)
		if c.pauseAfter(source, err); err != nil {
			c.checkUnlistedSeeds()
		}
		source.HTTPClient.CloseIdleConnections()
		source = c.selectOtherSource(source)
	}
}

// waitForCheck holds no connection until the next check is due. It returns false once the registry is
// followed or the Client is closed.
func (c *country) waitForCheck(period time.Duration) bool {
	root := c.cluster.root
	// A connection is idle only some time after its last response.
	idle, due, requested := time.After(registryPollInterval), time.After(registryPollInterval+period), c.checkRequested
	for {
		select {
		case <-idle:
			for _, source := range c.listSources() {
				root.endpoints.getEndpoint(source).HTTPClient.CloseIdleConnections()
			}
		case <-requested:
			due, requested = time.After(rand.N(maxRegistryJitter)), nil
		case <-due:
			return true
		case <-c.followed:
			return false
		case <-root.ctx.Done():
			return false
		}
	}
}

// pauseAfter waits before the next request, for a time that depends on err, the result of the last one to source.
func (c *country) pauseAfter(source Endpoint, err error) {
	delay := registryPollInterval
	if entry.GetCode(err).IsIntegrityFailure() {
		c.cluster.logger.Warn("a node served a registry that does not verify", "registry", c.name, "node", source.Node.Name, "error", err)
		delay = registryDistrustDelay
	} else if err != nil {
		delay += rand.N(maxRegistryJitter)
	}
	wait.Sleep(c.cluster.root.ctx, delay)
}

// selectOtherSource returns previous only if there is no other.
func (c *country) selectOtherSource(previous Endpoint) Endpoint {
	sources := c.listSources()
	index := slices.IndexFunc(sources, func(other node) bool { return other.Address != previous.Node.Address })
	return c.cluster.root.endpoints.getEndpoint(sources[max(index, 0)])
}

// checkUnlistedSeeds follows the failure of a registered node, since the copy may list only nodes that were replaced.
func (c *country) checkUnlistedSeeds() {
	ctx, cancel := context.WithTimeout(c.cluster.root.ctx, registryCatchUpTimeout)
	defer cancel()
	registered := c.current.Load().state.ListNodes()
	c.checkAllSources(ctx, slices.DeleteFunc(slices.Clone(c.seeds), func(seed node) bool {
		return slices.ContainsFunc(registered, func(other entry.Node) bool { return other.Address == seed.Address })
	}), nil)
}

// checkAnySource is checkSource for the first node that answers. Without an answer the copy stays as it is,
// as it would between failing long polls.
func (c *country) checkAnySource(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, registryCatchUpTimeout)
	defer cancel()
	_, _ = callNodes(ctx, c.cluster.root, c.name, c.listSources(), func(ctx context.Context, source Endpoint) (struct{}, error) {
		return struct{}{}, c.checkSource(ctx, source)
	})
}

// checkSource applies the entries that source has now. Each request times out only if it makes no progress.
func (c *country) checkSource(ctx context.Context, source Endpoint) error {
	head, err := c.fetchHead(ctx, source)
	if err != nil {
		return err
	}
	return c.advanceToHead(ctx, source, head)
}

// fetchHead returns the unverified head of source's registry.
func (c *country) fetchHead(ctx context.Context, source Endpoint) (proof.Head, error) {
	response, err := transport.CallWithTimeout(ctx, registryCatchUpTimeout, source.newReadService().GetHead, &api.GetHeadRequest{Shard: string(c.name)})
	if err != nil {
		return proof.Head{}, err
	}
	return proof.ParseHead(response.GetHead())
}

// advanceToHead applies the entries of source up to its head.
func (c *country) advanceToHead(ctx context.Context, source Endpoint, head proof.Head) error {
	base := c.current.Load()
	if base.contradictsHead(head) {
		return c.replaceFrom(ctx, source, base, head)
	} else if base.reaches(head.Size) {
		return nil
	}
	return c.extendToHead(ctx, source, base, head, transport.NewPageSource(source.newReadService(), c.name))
}

// pollSource applies the entries that source supplies within period. It returns an earlier failure.
func (c *country) pollSource(source Endpoint, period time.Duration) error {
	ctx, cancel := context.WithCancel(c.cluster.root.ctx)
	defer cancel()
	// The node would answer a deadline with an error, which could arrive before ctx ends.
	defer time.AfterFunc(period, cancel).Stop()
	// A long poll misses a recovered history that is no longer than the copy.
	if err := c.checkSource(c.cluster.root.ctx, source); err != nil && ctx.Err() == nil {
		return err
	}
	for wait.Sleep(ctx, registryPollInterval) {
		if err := c.updateFrom(ctx, source, c.current.Load().log.Head.Size+1); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}
