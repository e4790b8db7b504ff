package archive

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/proof"
)

const (
	headsDirectory    = "heads"
	maxHeadProofBytes = 4 * proof.MaxHeadBytes
)

// headProof shows that a signed head includes a chain hash, and with it the order and timestamps of all earlier records.
type headProof struct {
	Head          proof.Head   `json:"head"`
	InclusionPath []entry.Hash `json:"inclusion_path"`
}

func proveHead(store *storage.ShardStore, head proof.Head, position uint64) (headProof, error) {
	path, err := store.NewProver(head.Size).ProveInclusion(position)
	return headProof{head, path}, err
}

// checkInclusion does not check the head's signatures.
func (p headProof) checkInclusion(position uint64, chainHash entry.Hash) error {
	return proof.CheckInclusion(p.InclusionPath, position, chainHash, p.Head.Size, p.Head.Root)
}

func (l Location) getHeadName(position uint64, chainHash entry.Hash) string {
	return fmt.Sprintf("%s%016d/%x", l.getPrefix(headsDirectory), position, chainHash[:])
}

// StoreSegmentHead stores head, with the proof that it covers the segment of store that ends at lastPosition.
func (l Location) StoreSegmentHead(ctx context.Context, store *storage.ShardStore, head proof.Head, lastPosition uint64) error {
	chainHash, err := store.GetChainHash(lastPosition)
	if err != nil {
		return err
	}
	proved, err := proveHead(store, head, lastPosition)
	if err != nil {
		return err
	}
	content, err := json.Marshal(proved)
	if err != nil {
		return err
	}
	return l.Bucket.PutMarker(ctx, l.getHeadName(lastPosition, chainHash), content)
}

// CheckSegmentHead fails unless a stored head includes chainHash at lastPosition, and passes verifyHead.
func (l Location) CheckSegmentHead(ctx context.Context, lastPosition uint64, chainHash entry.Hash, verifyHead func(proof.Head) error) error {
	_, err := l.readSegmentHead(ctx, lastPosition, chainHash, verifyHead)
	return err
}

// ReadSegmentEnd implements storage.ArchiveConfig.ReadSegmentEnd. The left siblings in the inclusion path of a record are the frontier before it.
func (l Location) ReadSegmentEnd(ctx context.Context, lastPosition uint64, chainHash entry.Hash) (storage.Start, error) {
	proved, err := l.readSegmentHead(ctx, lastPosition, chainHash, func(proof.Head) error { return nil })
	if err != nil {
		return storage.Start{}, err
	}
	siblings, path := map[int]entry.Hash{}, proved.InclusionPath
	for level := 0; len(path) > 0; level++ {
		// The last node of a level has no right sibling. checkInclusion has checked the length of the path.
		if offset := (lastPosition - 1) >> level; offset&1 == 1 || offset < (proved.Head.Size-1)>>level {
			siblings[level], path = path[0], path[1:]
		}
	}
	frontier, err := proof.ReadFrontier(lastPosition-1, func(level int, _ uint64) (entry.Hash, error) { return siblings[level], nil })
	frontier.Append(chainHash)
	return storage.Start{Position: lastPosition, ChainHash: chainHash, Frontier: frontier}, err
}

func (l Location) readSegmentHead(ctx context.Context, lastPosition uint64, chainHash entry.Hash, verifyHead func(proof.Head) error) (proved headProof, _ error) {
	name := l.getHeadName(lastPosition, chainHash)
	listed, err := l.Bucket.List(ctx, name)
	if err == nil && len(listed) == 0 {
		err = fs.ErrNotExist
	}
	if err != nil {
		return proved, fmt.Errorf("read object %s: %w", name, err)
	}
	// Two stores may have different sizes.
	for _, object := range listed {
		proved, err = objectstore.ReadAnyCopy(ctx, l.Bucket, isDamage, func(ctx context.Context) (headProof, error) {
			return l.readHeadObject(ctx, object, lastPosition, chainHash, verifyHead)
		})
		if !isDamage(err) {
			break
		}
	}
	return proved, err
}

func (l Location) readHeadObject(ctx context.Context, object objectstore.Object, lastPosition uint64, chainHash entry.Hash, verifyHead func(proof.Head) error) (proved headProof, _ error) {
	content, err := l.readObject(ctx, object, maxHeadProofBytes)
	if err != nil {
		return proved, err
	}
	if err = json.Unmarshal(content, &proved); err == nil {
		err = proved.checkInclusion(lastPosition, chainHash)
	}
	if err == nil {
		err = verifyHead(proved.Head)
	}
	if err != nil {
		return proved, newInvalidError(object.Name, err)
	}
	return proved, nil
}
