package registrycopy

import (
	"context"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// fork is a majority-signed head of headSize that does not match a copy of copySize.
type fork struct {
	copySize, headSize uint64
}

// CheckFork fails if the copy has met a majority-signed head of another history, and has not grown since.
func (c *Copy) CheckFork() error {
	if found := c.fork.Load(); found != nil && found.copySize == c.GetVersion().Size {
		return entry.Errorf(entry.CodeForkDetected, "a majority of the replicas of %s signed a head of size %d that does not match this node's copy of size %d",
			c.name, found.headSize, found.copySize)
	}
	return nil
}

// detectFork records a conflict with the head in note. extensionErr is the result of extending the copy to it.
func (c *Copy) detectFork(note []byte, extensionErr error) {
	version := c.GetVersion()
	head, err := proof.ParseHead(note)
	if err != nil || version.Size == 0 {
		return
	}
	isConflicting := entry.GetCode(extensionErr).IsIntegrityFailure()
	if head.Size <= version.Size {
		root, err := c.store.GetRoot(head.Size)
		isConflicting = err == nil && root != head.Root
	}
	if isConflicting && version.VerifyHead(c.name, head) == nil {
		c.fork.Store(&fork{copySize: version.Size, headSize: head.Size})
	}
}

// compareWithSource finds a history that is too short for pollSource to receive.
func (c *Copy) compareWithSource(ctx context.Context, client apiconnect.ReadServiceClient) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	if response, err := client.GetHead(ctx, connect.NewRequest(&api.GetHeadRequest{Shard: string(c.name)})); err == nil {
		c.detectFork(response.Msg.Head, nil)
	}
}
