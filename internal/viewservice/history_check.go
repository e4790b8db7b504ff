package viewservice

import (
	"context"
	"errors"
	"sync"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// cursorHeader is the response header with the view's client.Cursor in the shard of the request's first query.
const cursorHeader = "Chainlog-Cursor"

// HistoryCheck compares the history of each view that answers one query with that of the replicas. A position
// alone does not show that a view has missed a restore. It is safe for concurrent use.
type HistoryCheck struct {
	// AllowsOutage accepts an answer if no replica is reachable within half of Client.Timeout.
	AllowsOutage bool

	// accepted has a viewShard as each key. A view's process follows only one history.
	accepted sync.Map
}

// checkView fails if a majority shows that the shard lacks the record in header, or if the latest signed head has
// another record at its position. A view of 9733fbdfae7e sends no header.
func (h *HistoryCheck) checkView(ctx context.Context, c *Client, view viewShard, header string) error {
	if h == nil || header == "" {
		return nil
	}
	if _, isAccepted := h.accepted.Load(view); isAccepted {
		return nil
	}
	cursor, err := client.ParseCursor(header)
	if err != nil {
		return entry.Errorf(entry.CodeMalformedFrame, "header %s: %s", cursorHeader, entry.AsError(err).Message)
	}
	timeout := c.Timeout
	if h.AllowsOutage {
		timeout /= 2
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err = c.Log.CheckCursor(ctx, view.shard, cursor)
	switch _, isConflict := errors.AsType[*client.CursorConflictError](err); {
	case isConflict:
		return err
	case entry.GetCode(err) == entry.CodeChainMismatch:
		return entry.Errorf(entry.CodeChainMismatch, "it has the entry %s, which shard %s lacks, as after a restore; restart the view", cursor, view.shard)
	case err != nil && entry.GetCode(err) != entry.CodeNoQuorum && !h.AllowsOutage:
		return err
	}
	h.accepted.Store(view, nil)
	return nil
}
