package main

import (
	"context"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// portOpeningPeriod is how long after its creation a port may still lack its country's grants.
	portOpeningPeriod = time.Minute
	grantPollInterval = 100 * time.Millisecond
)

// connectWriter returns the result of ResolveWriteShard and its writer. The caller closes that, even
// after an error. While a port opens, it waits up to timeout for the key's grant to be carried over.
func connectWriter(ctx context.Context, logClient *client.Client, shard entry.ShardName, options client.WriterOptions, timeout time.Duration) (*client.Writer, entry.ShardName, error) {
	shard, err := logClient.ResolveWriteShard(ctx, shard)
	writer := logClient.NewWriter(shard, options)
	if err != nil {
		return writer, shard, err
	}
	err = writer.Connect(ctx)
	if entry.GetCode(err) != entry.CodeUnknownGrant || !isAwaitingGrant(ctx, logClient, shard) {
		return writer, shard, err
	}
	for deadline := time.Now().Add(timeout); entry.GetCode(err) == entry.CodeUnknownGrant && time.Now().Before(deadline); {
		wait.Sleep(ctx, grantPollInterval)
		err = writer.Connect(ctx)
	}
	return writer, shard, err
}

// checkWriteShard fails if port has got its own shard since ResolveWriteShard returned writeShard for it.
func checkWriteShard(ctx context.Context, logClient *client.Client, port, writeShard entry.ShardName) error {
	if writeShard == port {
		return nil
	}
	currentShard, err := logClient.ResolveWriteShard(ctx, port)
	if err == nil && currentShard != writeShard {
		err = entry.Errorf(entry.CodeUnavailable, "%s now has its own shard, which a condition in %s does not cover; run append again", port, writeShard)
	}
	return err
}

// isAwaitingGrant reports whether port was just added to a country in whose shard the key has a grant.
func isAwaitingGrant(ctx context.Context, logClient *client.Client, port entry.ShardName) bool {
	// After a failure the caller reports the missing grant, which is the better message.
	grants, _ := logClient.ListGrants(ctx, entry.ShardName(port.GetCountry()), logClient.GetSigner().GetPublicKey())
	if len(grants) == 0 {
		return false
	}
	shardID, _ := logClient.GetShardID(ctx, port)
	log, _ := logClient.GetRegistryLog(ctx, port.GetCountry())
	for _, record := range slices.Backward(log.Records) {
		if time.Since(time.UnixMicro(record.Timestamp)) > portOpeningPeriod {
			break
		}
		if decoded, err := entry.Decode(record.Data); err == nil && decoded.Configure != nil {
			for _, change := range decoded.Configure.Changes {
				if creation, isCreation := change.(entry.CreateShard); isCreation && entry.ComputeShardID(creation.Genesis) == shardID {
					return true
				}
			}
		}
	}
	return false
}
