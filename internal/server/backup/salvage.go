package backup

import (
	"context"
	"errors"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// salvageShard opens a shard whose state files or last record are damaged, at its last intact record. If the
// records do not verify, they stay aside until the run has copied them again.
func (b *Backup) salvageShard(ctx context.Context, name entry.ShardName, shardID entry.Hash) (*storage.ShardStore, error) {
	shard, err := b.store.SalvageShard(name, shardID)
	if err != nil {
		return nil, err
	}
	if state, verifyErr := shard.VerifySalvagedRecordsBeforeDamagedEnd(ctx); verifyErr == nil {
		chain := state.GetChain()
		if err := shard.StartAt(storage.Start{Position: state.GetPosition(), ChainHash: state.GetChainHash(), Frontier: chain.GetFrontier()}, nil); err != nil {
			return nil, errors.Join(err, shard.Close())
		}
	}
	return shard, nil
}

// readHeadFile returns the head at which a shard's last complete run ended.
func readHeadFile(directory string, name entry.ShardName) (proof.Head, error) {
	note, err := fileutil.ReadFile(getHeadPath(directory, name), fileutil.MaxSettingsBytes)
	if err != nil {
		return proof.Head{}, err
	}
	return proof.ParseHead(note)
}
