package node

import (
	"context"
	"fmt"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/readservice"
	"github.com/ridgeway-exchange/chainlog/internal/server/witness"
)

// cosigningInterval is the mean pause between two submissions of a shard's head to the witnesses.
const cosigningInterval = 2 * time.Second

// witnessProblems maps the results that need an operator to their problem codes. An unavailable
// witness is only a metric, so that it holds up no procedure that waits for a healthy status.
var witnessProblems = map[witness.Result]string{witness.ResultConflict: problemWitnessConflict, witness.ResultRejected: problemWitnessRejected}

// witnessedShard is a replica as a witness.Shard.
type witnessedShard struct {
	*readservice.ServedShard
	replica *hostedShard
}

// ProveConsistency implements witness.Shard.
func (s witnessedShard) ProveConsistency(oldSize, newSize uint64) ([]entry.Hash, error) {
	return s.GetStore().ProveConsistency(oldSize, newSize)
}

// ConfirmPosition implements witness.Shard.
func (s witnessedShard) ConfirmPosition(ctx context.Context) (uint64, error) {
	return s.replica.ConfirmPosition(ctx)
}

func (n *Node) newCollector() *witness.Collector {
	return witness.NewCollector(witness.CollectorOptions{
		Interval: cosigningInterval, Logger: n.logger,
		ListWitnesses: func() []entry.Witness { return n.registry.GetVersion().ListWitnesses() },
		ListShards: func() (shards []witness.HeadSource) {
			for name, hosted := range n.shards.Load().byName {
				// The registry is served from the node's copy, so hosted.reads does not cover it.
				if served, err := n.reads.FindShard(string(name)); err == nil {
					shards = append(shards, witnessedShard{served, hosted})
				}
			}
			return shards
		},
	})
}

// checkWitnesses records the first refusal of each kind as a problem.
func (n *Node) checkWitnesses() {
	problems := map[string]error{}
	for _, status := range n.collector.ListStatuses() {
		if code, found := witnessProblems[status.Result]; found && problems[code] == nil {
			problems[code] = fmt.Errorf("shard %s at witness %s: %w", status.Shard, status.Witness, status.Err)
		}
	}
	for _, code := range witnessProblems {
		n.health.recordProblem(n.logger, code, problems[code])
	}
}

func (n *Node) collectWitnessMetrics(out sampler) {
	for _, status := range n.collector.ListStatuses() {
		labels := []string{"shard", string(status.Shard), "witness", status.Witness}
		out.emitFlag("witness_cosigning", "Whether the witness cosigned the last submitted head.", status.Result == witness.ResultCosigned, labels...)
		out.emitGauge("witness_cosigned_position", "Size of the last head that the witness cosigned.", float64(status.CosignedSize), labels...)
	}
}

// openWitnessService opens the witness for other countries, if the configuration has one.
func (n *Node) openWitnessService(context.Context) error {
	config := n.config.Witness
	if config == nil {
		return nil
	}
	trust, err := client.LoadTrust(config.TrustFile)
	if err != nil {
		return fmt.Errorf("witness.trust_file: %w", err)
	}
	ownCountry := n.registry.GetVersion().GetCountry()
	for country, seeds := range config.Seeds {
		if _, isPinned := trust.Countries[country]; !isPinned || len(seeds) == 0 || country == ownCountry {
			return fmt.Errorf("witness.seeds: country %q needs an address and an entry in %s, and must not be the node's own", country, config.TrustFile)
		}
	}
	seedCache := witness.LoadSeedCache(config.StateDirectory, n.logger)
	registries, err := client.New(client.Options{Trust: trust, Seeds: seedCache.ExtendSeeds(config.Seeds), Logger: n.logger})
	if err != nil {
		return err
	}
	n.addCleanup(func() error {
		registries.Close()
		return nil
	})
	n.witness, err = witness.OpenService(witness.ServiceOptions{
		Name: witness.DescribeNode(ownCountry, entry.Node{Name: n.config.Name}).Name, Signer: n.credentials.signer,
		Directory: config.StateDirectory, Logger: n.logger,
		GetRegistry: func(ctx context.Context, country string) (*client.Registry, error) {
			state, err := registries.GetCachedRegistry(ctx, country)
			if err == nil {
				seedCache.SaveAddresses(state)
			}
			return state, err
		},
	})
	if err != nil {
		return fmt.Errorf("witness.state_directory: %w", err)
	}
	n.addCleanup(n.witness.Close)
	return nil
}
