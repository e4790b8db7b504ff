package client

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// Cursor names the last record that a reader has processed. Unlike a position, it belongs to one history,
// so a read that resumes from it notices a restore. The zero value precedes the genesis.
type Cursor struct {
	Position  uint64     `json:"position"`
	ChainHash entry.Hash `json:"chain_hash"`
}

// ParseCursor parses the result of Cursor.String.
func ParseCursor(text string) (cursor Cursor, err error) {
	position, chainHash, _ := strings.Cut(text, ":")
	if cursor.Position, err = strconv.ParseUint(position, 10, 63); err != nil || cursor.Position == 0 || cursor.ChainHash.UnmarshalText([]byte(chainHash)) != nil {
		return Cursor{}, entry.Errorf(entry.CodeInvalidArgument, "the cursor is %.100q; expected POSITION:CHAIN_HASH of an entry", text)
	}
	return cursor, nil
}

// String returns POSITION:CHAIN_HASH.
func (c Cursor) String() string { return fmt.Sprintf("%d:%s", c.Position, c.ChainHash) }

// CursorConflictError has entry.CodeNoQuorum. It reports that a signed head contradicts a cursor, or may do so.
// A restore has then abandoned one of the two histories, and only a majority can show which.
type CursorConflictError struct {
	Err *entry.Error
}

// Error implements error.
func (e *CursorConflictError) Error() string { return e.Err.Error() }

// Unwrap returns Err.
func (e *CursorConflictError) Unwrap() error { return e.Err }

// CheckCursor fails with entry.CodeChainMismatch if a majority shows that the shard's chain lacks cursor.
// Unlike CheckReceipt, it succeeds without a majority if the latest signed head has it.
// If that head has another record there, the error is a *CursorConflictError.
func (c *Client) CheckCursor(ctx context.Context, shard entry.ShardName, cursor Cursor) error {
	return c.CheckCursorInEpoch(ctx, shard, cursor, entry.MaxEpochNumber)
}

// CheckCursorInEpoch is CheckCursor for a reader whose history has epochNumber. If no majority answers and
// the latest signed head ends before cursor, a later epoch in that head gives a *CursorConflictError too, as does feature level 1.
func (c *Client) CheckCursorInEpoch(ctx context.Context, shard entry.ShardName, cursor Cursor, epochNumber uint64) error {
	head, isConfirmed, err := c.GetHead(ctx, shard, 0)
	if err != nil {
		return err
	}
	err = c.checkReceiptInHead(ctx, Receipt{Shard: shard, Position: cursor.Position, ChainHash: cursor.ChainHash}, head)
	switch {
	case entry.GetCode(err) != entry.CodeChainMismatch:
		return err
	case !isConfirmed && cursor.Position > 0 && cursor.Position <= head.Size:
		return &CursorConflictError{entry.Errorf(entry.CodeNoQuorum, "a replica of %s has another record than the entry %s, as after a restore, and no majority answers", shard, cursor)}
	case !isConfirmed:
		if err := c.checkLastEpoch(ctx, shard, head.Size, epochNumber); err != nil {
			return &CursorConflictError{entry.Errorf(entry.CodeNoQuorum, "no majority of %s answers, and the entry %s may be abandoned: %s", shard, cursor, entry.AsError(err).Message)}
		}
		return entry.Errorf(entry.CodeNoQuorum, "the reachable replicas of %s lack the entry %s, and no majority answers", shard, cursor)
	}
	return newCursorError(shard, cursor)
}

// checkLastEpoch fails unless a replica lists no epoch above maxNumber among its first size records.
func (c *Client) checkLastEpoch(ctx context.Context, shard entry.ShardName, size, maxNumber uint64) error {
	if maxNumber == entry.MaxEpochNumber {
		return nil
	}
	for record, err := range c.FindRecords(ctx, shard, Query{Kind: entry.KindEpoch, To: size, AllowIncomplete: true}) {
		if err != nil {
			return err
		} else if record.Entry.Epoch.Number > maxNumber {
			return entry.Errorf(entry.CodeChainMismatch, "its history lacks the recovery at position %d of a replica", record.Position)
		}
	}
	return nil
}

func newCursorError(shard entry.ShardName, cursor Cursor) error {
	return entry.Errorf(entry.CodeChainMismatch, "shard %s lacks the entry %s, as after a restore; discard what you have read since an earlier cursor that it accepts, or read from the start", shard, cursor)
}
