package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/ridgeway-exchange/chainlog/client"
)

// schema runs as one transaction. Its lock orders the first starts of several shards' sinks.
const schema = `
SELECT pg_advisory_xact_lock(hashtext('chainlog_schema'));
CREATE TABLE IF NOT EXISTS chainlog_cursors (shard text PRIMARY KEY, position bigint NOT NULL, chain_hash bytea NOT NULL);
CREATE TABLE IF NOT EXISTS chainlog_events (
	shard text, position bigint, index integer, timestamp timestamptz NOT NULL, type text NOT NULL, subject text NOT NULL,
	key_hash bytea NOT NULL, key bytea NOT NULL, payload bytea NOT NULL,
	PRIMARY KEY (shard, position, index),
	UNIQUE (shard, key_hash, position, index) -- The index of deletions.
)`

var eventColumns = []string{"shard", "position", "index", "timestamp", "type", "subject", "key_hash", "key", "payload"}

// eventTable is the rows of one shard, which reflect exactly the entries through cursor.
type eventTable struct {
	connection *pgx.Conn
	shard      string
	cursor     client.Cursor
}

// loadCursor creates the tables and the zero cursor if they are missing.
func (t *eventTable) loadCursor(ctx context.Context) error {
	if _, err := t.connection.Exec(ctx, schema); err != nil {
		return err
	}
	var chainHash []byte
	err := t.connection.QueryRow(ctx,
		`INSERT INTO chainlog_cursors VALUES ($1, 0, $2) ON CONFLICT (shard) DO UPDATE SET shard = $1 RETURNING position, chain_hash`,
		t.shard, t.cursor.ChainHash[:]).Scan(&t.cursor.Position, &chainHash)
	copy(t.cursor.ChainHash[:], chainHash)
	return err
}

// moveCursor commits changeRows together with next. It fails if another process has moved the cursor, so no batch applies twice.
func (t *eventTable) moveCursor(ctx context.Context, next client.Cursor, changeRows func(pgx.Tx) error) error {
	err := pgx.BeginFunc(ctx, t.connection, func(transaction pgx.Tx) error {
		result, err := transaction.Exec(ctx,
			`UPDATE chainlog_cursors SET position = $4, chain_hash = $5 WHERE shard = $1 AND position = $2 AND chain_hash = $3`,
			t.shard, t.cursor.Position, t.cursor.ChainHash[:], next.Position, next.ChainHash[:])
		if err != nil {
			return err
		} else if result.RowsAffected() != 1 {
			return fmt.Errorf("the stored cursor of shard %s is no longer %s", t.shard, t.cursor)
		}
		return changeRows(transaction)
	})
	if err == nil {
		t.cursor = next
	}
	return err
}

func (t *eventTable) applyBatch(ctx context.Context, batch client.ChangeBatch) error {
	return t.moveCursor(ctx, batch.Cursor, func(transaction pgx.Tx) error {
		_, err := transaction.CopyFrom(ctx, pgx.Identifier{"chainlog_events"}, eventColumns, pgx.CopyFromSlice(len(batch.Inserts), func(index int) ([]any, error) {
			event := &batch.Inserts[index]
			// A nil payload would be NULL.
			return []any{t.shard, event.Position, event.Index, event.Timestamp, replaceNUL(event.Type), replaceNUL(event.Subject),
				event.KeyHash[:], event.Key, append([]byte{}, event.Payload...)}, nil
		}))
		if err != nil {
			return err
		}
		var statements pgx.Batch
		for _, deletion := range batch.Deletions {
			statements.Queue(`DELETE FROM chainlog_events WHERE shard = $1 AND key_hash = $2 AND position BETWEEN $3 AND $4 AND ($5 OR index = $6)`,
				t.shard, deletion.KeyHash[:], deletion.FirstPosition, deletion.LastPosition, deletion.Index == client.AnyIndex, deletion.Index)
		}
		return transaction.SendBatch(ctx, &statements).Close()
	})
}

func (t *eventTable) deleteAll(ctx context.Context) error {
	return t.moveCursor(ctx, client.Cursor{}, func(transaction pgx.Tx) error {
		_, err := transaction.Exec(ctx, `DELETE FROM chainlog_events WHERE shard = $1`, t.shard)
		return err
	})
}

// replaceNUL replaces the one character that PostgreSQL's text cannot hold.
func replaceNUL(value string) string { return strings.ReplaceAll(value, "\x00", "\uFFFD") }
