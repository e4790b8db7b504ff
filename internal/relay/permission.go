package relay

import (
	"context"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// permissionCheckInterval precedes each request of WaitForReadPermission.
const permissionCheckInterval = 3 * time.Second

// WaitForReadPermission returns true once the client's key may read shard, or false if ctx ends first.
func WaitForReadPermission(ctx context.Context, logClient *client.Client, shard entry.ShardName) bool {
	for wait.Sleep(ctx, permissionCheckInterval) {
		if logClient.CheckReadPermission(ctx, shard) == nil {
			return true
		}
	}
	return false
}
