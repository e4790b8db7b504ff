package viewservice

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strconv"
	"sync"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// cursorHeader is the response header with the view's client.Cursor in the shard of the request's first query.
const cursorHeader = "Chainlog-Cursor"

// epochHeader has the number of the last epoch in that shard.
const epochHeader = "Chainlog-Epoch"

// formatHeaderName returns the name of cursorHeader or epochHeader for the request's query with the given index.
func formatHeaderName(name string, queryIndex int) string {
	if queryIndex == 0 {
		return name
	}
	return name + "-" + strconv.Itoa(queryIndex)
}

func (h handler) addHistoryHeaders(ctx context.Context, header http.Header, shard entry.ShardName, queryIndex int) error {
	cursor, err := h.view.GetCursor(ctx, shard)
	if err != nil {
		return err
	}
	epochNumber, err := h.view.GetEpochNumber(ctx, shard)
	header.Set(formatHeaderName(cursorHeader, queryIndex), cursor.String())
	header.Set(formatHeaderName(epochHeader, queryIndex), strconv.FormatUint(epochNumber, 10))
	return err
}

// HistoryCheck compares the history of each view that answers one query with that of the replicas. A position
// alone does not show that a view has missed a restore. It is safe for concurrent use.
type HistoryCheck struct {
	// AllowsOutage accepts an answer if no replica is reachable within half of Client.Timeout.
	AllowsOutage bool

	// accepted has a viewShard as each key. A view's process follows only one history.
	accepted sync.Map
}

// viewShard names a view by its connection, since one address can lead to several.
type viewShard struct {
	conn  net.Conn
	shard entry.ShardName
}

// checkView fails if a majority shows that the shard lacks the record in header, or if the latest signed head
// contradicts it. A view of 9733fbdfae7e sends no header.
func (h *HistoryCheck) checkView(ctx context.Context, c *Client, view viewShard, header http.Header, queryIndex int) error {
	cursorHeader, epochHeader := formatHeaderName(cursorHeader, queryIndex), formatHeaderName(epochHeader, queryIndex)
	if h == nil || header.Get(cursorHeader) == "" {
		return nil
	}
	if _, isAccepted := h.accepted.Load(view); isAccepted {
		return nil
	}
	cursor, err := client.ParseCursor(header.Get(cursorHeader))
	if err != nil {
		return entry.Errorf(entry.CodeMalformedFrame, "header %s: %s", cursorHeader, entry.AsError(err).Message)
	}
	epochNumber, _ := strconv.ParseUint(header.Get(epochHeader), 10, 64) // 0 is the strictest value.
	timeout := c.Timeout
	if h.AllowsOutage {
		timeout /= 2
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err = c.Log.CheckCursorInEpoch(ctx, view.shard, cursor, epochNumber)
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
