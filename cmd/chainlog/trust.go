package main

import (
	"context"
	"log/slog"

	"github.com/spf13/pflag"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// trustFlags are what prove, verify, export and audit take on trust.
type trustFlags struct {
	// path is the trust file. It is the configuration's if empty.
	path            string
	witnessKeys     []string
	minWitnessCount uint
}

func (f *trustFlags) addWitnessFlags(flags *pflag.FlagSet) {
	flags.StringArrayVar(&f.witnessKeys, "witness", nil, "trust the witness with this C2SP verifier `KEY`, and not the registry's (repeatable)")
	flags.UintVar(&f.minWitnessCount, "min-witnesses", 0, "require `N` witnesses' cosignatures (default: every --witness)")
}

func (app *application) loadTrust(flags trustFlags) (verifier.Trust, error) {
	policy := proof.WitnessPolicy{MinCount: int(min(flags.minWitnessCount, proof.MaxHeadSignatures))}
	for _, text := range flags.witnessKeys {
		witness, err := proof.ParseWitnessKey(text)
		if err != nil {
			return verifier.Trust{}, err
		}
		policy.Witnesses = append(policy.Witnesses, witness)
	}
	if policy.MinCount == 0 {
		policy.MinCount = len(policy.Witnesses)
	} else if len(policy.Witnesses) > 0 && policy.MinCount > len(policy.Witnesses) {
		return verifier.Trust{}, newUsageError("--min-witnesses is %d, but only %d --witness keys are given", flags.minWitnessCount, len(policy.Witnesses))
	}
	if flags.path == "" {
		config, err := app.loadConfig()
		if err != nil {
			return verifier.Trust{}, err
		}
		flags.path = config.TrustFile
	}
	trust, err := client.LoadTrust(flags.path)
	if err != nil {
		return verifier.Trust{}, asUsageError(err)
	}
	return verifier.Trust{RegistryIDs: trust.Countries, ReplicaSets: trust.ReplicaSets, WitnessPolicy: policy}, nil
}

// openClusterSources returns a source for each shard that pattern names.
func (app *application) openClusterSources(ctx context.Context, pattern string, flags trustFlags, minPosition uint64) ([]*audit.ClusterSource, error) {
	trust, err := app.loadTrust(flags)
	if err != nil {
		return nil, err
	}
	clusterClient, err := app.openClient()
	if err != nil {
		return nil, err
	}
	shards, err := app.resolveShards(ctx, pattern)
	sources := make([]*audit.ClusterSource, len(shards))
	for i, shard := range shards {
		sources[i] = &audit.ClusterSource{Client: clusterClient, Shard: shard, Trust: trust, MinPosition: minPosition, Logger: app.newLevelLogger(slog.LevelWarn)}
	}
	return sources, err
}

// openClusterSource is openClusterSources for a command that takes one shard.
func (app *application) openClusterSource(ctx context.Context, text string, flags trustFlags, minPosition uint64) (*audit.ClusterSource, error) {
	shard, err := app.resolveShard(ctx, text)
	if err != nil {
		return nil, err
	}
	sources, err := app.openClusterSources(ctx, string(shard), flags, minPosition)
	if err != nil {
		return nil, err
	}
	return sources[0], nil
}
