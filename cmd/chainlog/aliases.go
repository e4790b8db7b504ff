package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
)

// findOtherHostLinks returns the results of viewservice.FindOtherHostLinks in those of shards that have
// a view in the configuration. It warns of the others and of each failure, which must not prevent an erasure.
func (app *application) findOtherHostLinks(ctx context.Context, shards []entry.ShardName, keys []string) ([]string, error) {
	config, err := app.loadConfig()
	if err != nil {
		return nil, err
	}
	views, errs := app.newViewClient(), make([]error, len(shards))
	links := client.MapShards(shards, func(shard entry.ShardName) (links []string) {
		if addresses := config.Countries[shard.GetCountry()].Views; len(addresses) != 0 {
			links, errs[slices.Index(shards, shard)] = viewservice.FindOtherHostLinks(ctx, views, viewservice.Query{Shard: shard, Addresses: addresses}, keys)
		} else if viewservice.HasGS1Identifier(keys) {
			errs[slices.Index(shards, shard)] = fmt.Errorf("the configuration has no views for %s", shard.GetCountry())
		}
		return links
	})
	for index, err := range errs {
		if err != nil {
			app.printNotice("warning: no view of %s answered, so events under another host's Digital Link are left out unless the replicas have indexed that spelling, as they do for new events: %s", shards[index], describeError(err))
		}
	}
	return slices.Concat(links...), nil
}

// findUnlistedSpellings returns the results of client.Client.FindUnlistedSpellings in shards, also
// if one of them fails. bounds may be nil.
func (app *application) findUnlistedSpellings(ctx context.Context, shards []entry.ShardName, bounds map[entry.ShardName]client.Query, keys []string) ([]string, error) {
	errs := make([]error, len(shards))
	spellings := client.MapShards(shards, func(shard entry.ShardName) []string {
		spellings, err := app.logClient.FindUnlistedSpellings(ctx, shard, keys, bounds[shard])
		if err != nil {
			errs[slices.Index(shards, shard)] = fmt.Errorf("search %s for events under other hosts' Digital Links: %w", shard, err)
		}
		return spellings
	})
	return slices.Concat(spellings...), cmp.Or(errs...)
}
