package node

import (
	"strconv"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// collectGrantExpiry reports the live grants without a renewal that end first: one that may grant or configure, and one that may not.
func collectGrantExpiry(out sampler, hosted *hostedShard, shardName string) {
	earliest, now := map[string]entry.GrantState{}, time.Now().UnixMicro()
	for from := uint64(entry.GenesisPosition); from != 0; {
		var grants []entry.GrantState
		hosted.UseVerifier(func(state *verifier.Verifier) {
			grants, from = state.ListUnrenewedGrants(from, max(now, state.GetTimestamp()))
		})
		for _, grant := range grants {
			role := "leaf"
			if grant.Permissions&(entry.PermissionGrant|entry.PermissionConfigure) != 0 {
				role = "issuer"
			}
			if other, found := earliest[role]; !found || grant.ExpiresAt < other.ExpiresAt {
				earliest[role] = grant
			}
		}
	}
	for role, grant := range earliest {
		out.emitGauge("grant_expiry_timestamp_seconds", "Expiry of the live grant of this role that ends first and has no renewal.", float64(time.UnixMicro(grant.ExpiresAt).Unix()),
			"shard", shardName, "role", role, "grant", strconv.FormatUint(grant.Position, 10))
	}
}
