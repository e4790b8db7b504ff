package storage

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
)

// Continuation is what a damaged log holds after a record of its history.
type Continuation struct {
	// Page has the next consecutive records whose frames are intact, and lead to a stored chain hash.
	Page []byte
	// LastPosition ends the log's records, intact or not. It is 0 if the log is not known to be of that history.
	LastPosition uint64
}

// ReadQuarantinedContinuation returns the best Continuation of after among the logs in the quarantine that have listedName.
// It needs no state file, and changes nothing.
func (s *Store) ReadQuarantinedContinuation(ctx context.Context, listedName entry.ShardName, shardID entry.Hash, after batch.Anchor) (best Continuation, _ error) {
	directories, err := s.ListQuarantinedShards()
	if err != nil {
		return best, err
	}
	for directory, name := range directories {
		if name != listedName {
			continue
		}
		shard := s.newQuarantinedShard(directory, shardID)
		ids, err := listLogIDs(shard.store.files, shard.directory)
		if err != nil {
			return best, err
		}
		for _, id := range ids {
			log, err := shard.findQuarantinedLog(ctx, id)
			var found Continuation
			if log != nil {
				found, err = (&StoredLog{shard, log}).readContinuation(after)
			}
			if err != nil {
				return best, err
			}
			if len(found.Page) > len(best.Page) {
				best.Page = found.Page
			}
			best.LastPosition = max(best.LastPosition, found.LastPosition)
		}
	}
	return best, nil
}

func (l *StoredLog) readContinuation(after batch.Anchor) (found Continuation, _ error) {
	local, frames := l.GetLocalRange(), l.NewFrameReader()
	if after.Position+1 < local.From || after.Position >= local.To {
		return found, nil
	}
	isLinked := after.Position == 0
	if after.Position >= local.From {
		frame, err := frames.ReadFrame(after.Position)
		if err != nil {
			return found, err
		}
		isLinked = frame.RowHash == after.ChainHash
	}
	var page []byte
	for position, chainHash := after.Position+1, after.ChainHash; position <= local.To && len(found.Page) < copyPageBytes; position++ {
		frame, err := frames.ReadFrame(position)
		if err != nil {
			return found, err
		}
		if frame.Data == nil {
			break
		}
		page, chainHash = entry.AppendRecord(page, frame.Record), frames.ComputeChainHash(chainHash, &frame.Record)
		if frame.RowHash == chainHash {
			found.Page, isLinked = page, true
		} else if frame.RowHash != (entry.Hash{}) {
			break
		}
	}
	if isLinked {
		found.LastPosition = local.To
	}
	return found, nil
}
