package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// The production state is built by the commands that an operator would use, in this order:
//
//  1. The cluster starts with one shard for each country, whose log time is LogAge behind.
//  2. The first writer task of the country appends events of some keys there, and splits every port from it.
//  3. Each task waits for the last split before it grants its keys, so that no port inherits another's grants.
//  4. The first writer task of each port appends the history. A checkpoint then ends the backdating.
//  5. Each writer task reads both logs up to that checkpoint, and so learns the keys' last positions.

const (
	// ProductionLogAge is the default LogAge of the production workload, which needs more than minProductionLogAge.
	ProductionLogAge    = 48 * time.Hour
	minProductionLogAge = 24 * time.Hour
	// One key in countryKeyInterval, of the first maxCountryEventCount such keys, has an event from before the split.
	countryKeyInterval   = 100
	maxCountryEventCount = 10000
)

func (w *Workload) validateProduction() error {
	switch {
	case !w.IsProduction:
	case w.LogAge <= minProductionLogAge || w.HistoryFactor < 1:
		return entry.Errorf(entry.CodeInvalidArgument, "log age is %s and history factor is %d; the production workload needs over %s and at least 1", w.LogAge, w.HistoryFactor, minProductionLogAge)
	case w.PayloadBytes != 0 || w.Retention != 0 || w.EraseFraction != 0:
		return entry.Errorf(entry.CodeInvalidArgument, "the production workload takes no payload bytes, retention or erase fraction")
	}
	return nil
}

func getCountryShard(port entry.ShardName) entry.ShardName { return entry.ShardName(port.GetCountry()) }

// listInitialShards returns the shards with which the cluster of ports is created.
func (w *Workload) listInitialShards(ports []entry.ShardName) (shards []entry.ShardName) {
	if !w.IsProduction {
		return ports
	}
	for _, port := range ports {
		if !slices.Contains(shards, getCountryShard(port)) {
			shards = append(shards, getCountryShard(port))
		}
	}
	return shards
}

// listCoveredShards returns port, and its predecessor if it has one.
func (w *Workload) listCoveredShards(port entry.ShardName) []entry.ShardName {
	if w.IsProduction {
		return []entry.ShardName{port, getCountryShard(port)}
	}
	return []entry.ShardName{port}
}

// listPorts returns the plan's shards in the country of port, the busiest first.
func (p *Plan) listPorts(port entry.ShardName) (ports []entry.ShardName) {
	for _, shard := range p.Shards {
		if shard.Name.GetCountry() == port.GetCountry() {
			ports = append(ports, shard.Name)
		}
	}
	return ports
}

// selectCountryGrants returns the grants that the holders of portGrants need in the country's shard.
// The attesters of the country's busiest port attest there too.
func selectCountryGrants(portGrants []entry.Grant, isBusiestPort bool) (grants []entry.Grant) {
	for _, grant := range portGrants {
		if grant.Permissions &^= entry.PermissionAppend; !isBusiestPort {
			grant.Permissions &^= entry.PermissionAttest
		}
		if grant.Permissions != 0 {
			grants = append(grants, grant)
		}
	}
	return grants
}

// splitPorts runs in the first writer task of the country's busiest port.
func (r *writerRunner) splitPorts(ctx context.Context) error {
	country, source := getCountryShard(r.shard.Name), newEventSource(&r.plan.Workload, r.shard.Keys)
	err := r.appendSetupEntries(ctx, country, min(1+(r.shard.Keys-1)/countryKeyInterval, maxCountryEventCount), func(index int) entry.Entry {
		source.fillSingleKeyEvent(&source.events[0], uint64(index*countryKeyInterval))
		return entry.Entry{Kind: entry.KindEvents, Events: source.events[:1]}
	})
	if err != nil {
		return fmt.Errorf("write the history of %s: %w", country, err)
	}
	countryOperator := operator.Operator{Client: r.client, Country: string(country)}
	for _, port := range r.plan.listPorts(r.shard.Name) {
		// On separate hosts, a node may start later than this worker.
		err := wait.RetryUntilSuccess(ctx, pollInterval, func() error {
			_, err := countryOperator.CreateShard(ctx, operator.ShardOptions{Name: port})
			return err
		})
		if err != nil {
			return fmt.Errorf("split %s from %s: %w", port, country, err)
		}
	}
	_, err = r.client.CreateCheckpoint(ctx, country)
	return err
}

// waitForPorts returns once every port in the country of port is open.
func (w *worker) waitForPorts(ctx context.Context, port entry.ShardName) error {
	if !w.plan.IsProduction {
		return nil
	}
	ports := w.plan.listPorts(port)
	last := ports[len(ports)-1]
	return wait.RetryUntilSuccess(ctx, pollInterval, func() error {
		shard, err := w.client.ResolveWriteShard(ctx, last)
		if err == nil && shard != last {
			return fmt.Errorf("%s is not yet split from %s; see the output of the country's first writer", last, shard)
		}
		return err
	})
}
