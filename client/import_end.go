package client

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// FindImportEnd returns the last inherit entry of port, which is open. Its Entry.Inherit.End is set.
func (c *Client) FindImportEnd(ctx context.Context, port entry.ShardName) (Record, error) {
	var lastPosition uint64 = entry.GenesisPosition
	for list, err := range c.FindPositions(ctx, port, Query{Kind: entry.KindInherit}) {
		if err != nil {
			return Record{}, err
		} else if len(list.Positions) > 0 {
			lastPosition = list.Positions[len(list.Positions)-1]
		}
	}
	record, err := c.GetRecord(ctx, port, lastPosition)
	if err == nil && (record.Entry.Inherit == nil || record.Entry.Inherit.End == nil) {
		return Record{}, entry.Errorf(entry.CodeInvalidInheritance, "the inherit entries of port %s have no end", port)
	}
	return record, err
}
