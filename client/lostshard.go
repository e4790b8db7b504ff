package client

import (
	"context"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// CheckHeadOrigin fails with entry.CodeTruncated if the registry no longer has the shard of a head that
// the caller kept, or has another shard under its name.
func (c *Client) CheckHeadOrigin(ctx context.Context, kept proof.Head) error {
	name, keptID, err := proof.ParseOrigin(kept.Origin)
	if err != nil {
		return err
	}
	shardID, err := c.GetShardID(ctx, name)
	switch {
	case entry.GetCode(err) == entry.CodeUnknownShard:
		return entry.Errorf(entry.CodeTruncated, "a kept head shows %d entries of shard %s, but the registry has no such shard: it was lost", kept.Size, name)
	case err == nil && shardID != keptID:
		return entry.Errorf(entry.CodeTruncated, "a kept head shows %d entries of shard %s with ID %s, but that name now has ID %s: the shard was lost and created again",
			kept.Size, name, keptID, shardID)
	}
	return err
}

// newIndependentClient returns a Client of one country that shares no state with c, and so reads the
// registry again from its genesis.
func (c *country) newIndependentClient() (*Client, error) {
	code := c.name.GetCountry()
	trust := &Trust{Countries: map[string]entry.Hash{code: c.registryID}, ReplicaSets: c.current.Load().state.ListSetDigests()}
	options := Options{Trust: trust, Seeds: map[string][]string{}, Logger: c.cluster.logger}
	for _, source := range c.listSources() {
		options.Seeds[code] = append(options.Seeds[code], source.Address)
	}
	return New(options)
}

// detectLostShard runs after a replica's head could not be had. It stops the Consumer if the country's
// registry has lost the shard, or has replaced entries of the Client's copy, as after the restore of an
// old backup. Only majority-signed heads of the registry decide that, never the replica's answer.
func (c *Consumer) detectLostShard(cause error) {
	if code := entry.GetCode(cause); code != entry.CodeUnknownShard && !code.IsIntegrityFailure() || time.Since(c.registryCheckTime) < forkCheckInterval {
		return
	}
	ctx, cancel := c.client.withTimeout(c.ctx)
	defer cancel()
	own := c.client.cluster.countries[c.shard.GetCountry()]
	kept := own.current.Load().findCopyWithShard(c.shard, c.shardID)
	known := kept.log.Head
	independent, err := own.newIndependentClient()
	if err != nil {
		return
	}
	defer independent.Close()
	observed, isConfirmed, err := independent.GetHead(ctx, own.name, 0)
	if err != nil {
		return
	}
	current, err := independent.cluster.getRegistry(ctx, c.shard.GetCountry(), observed.Size)
	if err != nil {
		return
	}
	conflict := &ConflictError{Known: known, Observed: observed}
	expected, _ := kept.state.GetShard(c.shard)
	if actual, found := current.state.GetShard(c.shard); observed.Size < known.Size && actual.ID != expected.ID && (found || isConfirmed) {
		conflict.Err = entry.Errorf(entry.CodeTruncated, "shard %s with ID %s was lost: registry %s was rolled back from size %d to %d", c.shard, expected.ID, own.name, known.Size, observed.Size)
		c.stopWithEvidence(conflict, rollbackFile{fileHeader{fileVersion}, own.name, known, observed, time.Now().UTC()})
	} else if observed.Size >= known.Size {
		conflict.Fork, err = independent.CompareHeads(ctx, own.name, known, observed)
	}
	if conflict.Fork != nil {
		conflict.Err = entry.Errorf(entry.CodeForkDetected, "registry %s no longer has the history under which shard %s was read: its heads of sizes %d and %d conflict",
			own.name, c.shard, known.Size, observed.Size)
		c.stopWithEvidence(conflict, verifier.NewForkFile(own.name, current.log, *conflict.Fork))
	}
	if isConfirmed && err == nil {
		c.registryCheckTime = time.Now()
	}
}
