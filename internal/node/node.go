// Package node is the server process that hosts the replicas of many shards of one country.
package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
)

// Bootstrap prepares config.DataDirectory for the first start of a node that the registry's
// genesis lists. Call it once, when the country is created. A node that is added later, or whose
// disk is replaced, starts without it and copies its shards from its peers.
func Bootstrap(config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	return os.MkdirAll(config.DataDirectory, 0o700)
}

// Node is a running node.
type Node struct{}

// Start opens the data directory and returns once the node listens. Shards become available as
// they elect leaders. The node runs until ctx ends or it fails; call Wait in both cases.
func Start(ctx context.Context, config Config, logger *slog.Logger) (*Node, error) {
	return nil, errors.ErrUnsupported
}

// Wait blocks until the node has stopped and released its files. It returns nil after the context
// of Start ended, and otherwise the failure that stopped the node.
func (n *Node) Wait() error { return nil }
