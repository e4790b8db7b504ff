package client

import (
	"context"
	"fmt"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// PlanSplit returns the registry change that opens the port with the given name and ID, once it is created.
// The Client's key needs a grant from the root keys with the configure permission in the country's shard.
func (c *Client) PlanSplit(ctx context.Context, port entry.ShardName, portID entry.Hash) (entry.PlanSplit, error) {
	state, err := c.getWriterState(ctx, entry.ShardName(port.GetCountry()), c.signer.GetPublicKey())
	if err != nil {
		return entry.PlanSplit{}, err
	}
	content := newSplitEntry(port, portID)
	grant, refusal := state.selectGrant(&content, 0, endedGrants{})
	if refusal != nil {
		return entry.PlanSplit{}, fmt.Errorf("split %s from shard %s: %w", port, state.shard, refusal)
	}
	// The split has no sequence number, since another process with this key can take one before the nodes submit it.
	content.Grant = grant.Position
	content.Sign(state.shardID, c.signer)
	return entry.PlanSplit{Port: port, Entry: content.Encode()}, nil
}

// EnsureSplit appends the split of a registered port to its country's shard, unless that has it already.
// If the shard refuses the planned split, or there is none, the Client's key needs the grant that PlanSplit does.
func (c *Client) EnsureSplit(ctx context.Context, port entry.ShardName) error {
	route, err := c.cluster.resolveShard(ctx, port)
	if err != nil {
		return err
	}
	definition, _ := route.state.GetShard(port)
	countryShard := entry.ShardName(port.GetCountry())
	if definition.PlannedSplit != nil {
		// Submit would report a reversible verdict as unknown. A delayed copy is harmless, since a port has only one split.
		if result := c.SubmitNew(ctx, countryShard, definition.PlannedSplit)[0]; result.Outcome != Refused {
			return result.Err
		}
	}
	if _, err = c.appendEntry(ctx, countryShard, newSplitEntry(port, definition.ID)); entry.GetCode(err) == entry.CodeInvalidTarget {
		return nil // The shard has an earlier split of this port.
	}
	return err
}

func newSplitEntry(port entry.ShardName, portID entry.Hash) entry.Entry {
	return entry.Entry{Kind: entry.KindSplit, Split: &entry.Split{Port: port, PortID: portID}}
}
