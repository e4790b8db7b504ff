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
	name := l.getHeadName(lastPosition, chainHash)
	listed, err := l.Bucket.List(ctx, name)
	if err == nil && len(listed) == 0 {
		err = fs.ErrNotExist
	}
	if err != nil {
		return fmt.Errorf("read object %s: %w", name, err)
	}
	// Two stores may have different sizes.
	for _, object := range listed {
		_, err = objectstore.ReadAnyCopy(ctx, l.Bucket, isDamage, func(ctx context.Context) (any, error) {
			return nil, l.checkHeadObject(ctx, object, lastPosition, chainHash, verifyHead)
		})
		if !isDamage(err) {
			break
		}
	}
	return err
}

func (l Location) checkHeadObject(ctx context.Context, object objectstore.Object, lastPosition uint64, chainHash entry.Hash, verifyHead func(proof.Head) error) error {
	content, err := l.readObject(ctx, object, maxHeadProofBytes)
	if err != nil {
		return err
	}
	var proved headProof
	if err = json.Unmarshal(content, &proved); err == nil {
		err = proved.checkInclusion(lastPosition, chainHash)
	}
	if err == nil {
		err = verifyHead(proved.Head)
	}
	if err != nil {
		return newInvalidError(object.Name, err)
	}
	return nil
}
