package node

import (
	"context"
	"errors"
	"log/slog"
)

// errRegistrySuperseded makes the node start again in its process. Its shards, peers and permissions all derive
// from the registry, and any of them may be absent from the recovered one.
var errRegistrySuperseded = errors.New("a recovery has abandoned records of this node's copy of the registry")

func (n *Node) waitForRegistrySupersession(ctx context.Context) error {
	select {
	case <-n.registry.GetSupersession():
		return errRegistrySuperseded
	case <-ctx.Done():
		return nil
	}
}

// runSuccessor starts the stopped node again, and returns the result of its Wait.
func runSuccessor(ctx context.Context, config Config, logger *slog.Logger) error {
	successor, err := Start(ctx, config, logger)
	switch {
	case err == nil:
		return successor.Wait()
	case errors.Is(err, context.Canceled):
		return nil
	}
	return err
}
