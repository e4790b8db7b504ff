package storage

import (
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/index"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// Prover proves positions into one tree. Proofs in ascending order of position share one read of
// each tile, and all share the subtrees above it. It is not safe for concurrent use.
type Prover struct {
	shard *ShardStore
	size  uint64
	// subtrees holds the nodes that came from outside the current tile.
	subtrees map[index.Node]entry.Hash

	// chainHashes are those of the current tile, which follows position tileBase. If it is evicted, they
	// are only those of one group, and tileHeight is that of a group.
	tileHeight  int
	tileBase    uint64
	chainHashes []entry.Hash
	tile        proof.Tree // of chainHashes
}

// NewProver returns a Prover for the tree of the given size.
func (s *ShardStore) NewProver(size uint64) *Prover {
	return &Prover{shard: s, size: size, subtrees: map[index.Node]entry.Hash{}}
}

// ProveInclusion returns the path for proof.CheckInclusion.
func (p *Prover) ProveInclusion(position uint64) ([]entry.Hash, error) {
	return useLog(p.shard, func(log *recordLog) ([]entry.Hash, error) {
		if err := log.prepareTree(p.size); err != nil {
			return nil, err
		}
		if err := p.loadTile(log, position); err != nil {
			return nil, err
		}
		return proof.ProveInclusion(position, p.size, func(height int, offset uint64) (entry.Hash, error) {
			return p.readSubtree(log, height, offset)
		})
	})
}

// ReadSubtree is the tree's proof.SubtreeReader.
func (p *Prover) ReadSubtree(height int, offset uint64) (entry.Hash, error) {
	return useLog(p.shard, func(log *recordLog) (entry.Hash, error) {
		if err := log.prepareTree(p.size); err != nil {
			return entry.Hash{}, err
		}
		return p.readSubtree(log, height, offset)
	})
}

// GetChainHash is ShardStore.GetChainHash, without a read for a position in the tile of the last proof.
func (p *Prover) GetChainHash(position uint64) (entry.Hash, error) {
	if p.isInTile(position) {
		return p.chainHashes[position-p.tileBase-1], nil
	}
	return p.shard.GetChainHash(position)
}

func (p *Prover) isInTile(position uint64) bool {
	return position > p.tileBase && position-p.tileBase <= uint64(len(p.chainHashes))
}

// loadTile makes the tile of position the current one, unless it begins before the first record.
func (p *Prover) loadTile(log *recordLog, position uint64) error {
	height := TileHeight
	if log.isEvicted(position) {
		height = sealed.GroupHeight
	}
	tileBase := (position - 1) >> height << height
	if position == 0 || position > p.size || tileBase < log.base || p.isInTile(position) {
		return nil
	}
	chainHashes, err := log.readChainHashes(tileBase+1, min(tileBase+1<<height, p.size))
	if err != nil {
		return err
	}
	p.tileHeight, p.tileBase, p.chainHashes = height, tileBase, chainHashes
	p.tile.SetLeaves(chainHashes)
	return nil
}

func (p *Prover) readSubtree(log *recordLog, height int, offset uint64) (entry.Hash, error) {
	if height <= p.tileHeight && p.isInTile((offset+1)<<height) {
		return p.tile.ReadSubtree(height, offset-p.tileBase>>height)
	}
	node := index.Node{Height: uint8(height), Offset: offset}
	if hash, isFound := p.subtrees[node]; isFound {
		return hash, nil
	}
	hash, err := log.readSubtree(height, offset)
	if err == nil {
		p.subtrees[node] = hash
	}
	return hash, err
}
