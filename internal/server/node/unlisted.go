package node

import (
	"context"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/registrycopy"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// explainUnlistedNode logs, until ctx ends, why the node's copy of the registry lacks it. Once no known
// node answers, it also listens for announcements.
func (n *Node) explainUnlistedNode(ctx context.Context, sources registrycopy.Sources) {
	var listener sync.WaitGroup
	defer listener.Wait()
	startListener := sync.OnceFunc(func() { listener.Go(func() { n.listenForAnnouncements(ctx) }) })
	for delay := time.Second; wait.Sleep(ctx, delay); delay = min(2*delay, time.Minute) {
		switch size := n.registry.FetchLatestSize(ctx, sources); {
		case ctx.Err() != nil:
		case size == 0:
			startListener()
			n.logger.Warn("no known node serves the registry; unless one announces itself, put the address of a running node in seed_addresses and restart", "seed_addresses", sources.SeedAddresses)
		case size <= n.registry.GetVersion().Size:
			n.logger.Info("waiting until the registry lists this node; add it with `chainlog node add`", "public_key", sources.Self, "registry_position", size)
		}
	}
}
