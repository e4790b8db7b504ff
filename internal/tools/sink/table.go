package sink

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/ridgeway-exchange/chainlog/changefeed"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// schema runs as one transaction. Its lock orders the first starts of several processes.
const schema = `
SELECT pg_advisory_xact_lock(hashtext('chainlog_schema'));
CREATE TABLE IF NOT EXISTS chainlog_cursors (shard text PRIMARY KEY, position bigint NOT NULL, cursor jsonb NOT NULL);
DELETE FROM chainlog_cursors WHERE to_regclass('chainlog_events') IS NULL; -- They describe a dropped table.
CREATE TABLE IF NOT EXISTS chainlog_events (
	shard text, position bigint, index integer, timestamp timestamptz NOT NULL, type text NOT NULL, grant_position bigint NOT NULL, subject text NOT NULL,
	key_hash bytea NOT NULL, key text, payload jsonb, key_bytes bytea, payload_bytes bytea,
	PRIMARY KEY (shard, position, index),
	UNIQUE (key_hash, position, index, shard) -- The index of deletions.
)`

var eventColumns = []string{"shard", "position", "index", "timestamp", "type", "grant_position", "subject", "key_hash", "key", "key_bytes", "payload", "payload_bytes"}

// createTables creates the tables unless both exist, so that a role without the privilege CREATE can use existing ones.
func createTables(ctx context.Context, pool *pgxpool.Pool) error {
	var encoding string
	var hasTables bool
	err := pool.QueryRow(ctx, `SELECT current_setting('server_encoding'), to_regclass('chainlog_events') IS NOT NULL AND to_regclass('chainlog_cursors') IS NOT NULL`).Scan(&encoding, &hasTables)
	if err == nil && encoding != "UTF8" {
		return entry.Errorf(entry.CodeInvalidConfiguration, "the database's encoding is %s; expected UTF8, which can store every event", encoding)
	} else if err == nil && !hasTables {
		_, err = pool.Exec(ctx, schema)
	}
	return err
}

// shardTable is the rows of one shard, which reflect exactly cursor.
type shardTable struct {
	pool   *pgxpool.Pool
	shard  string
	cursor changefeed.Cursor
}

// loadCursor creates the zero cursor if the shard has none.
func (t *shardTable) loadCursor(ctx context.Context) error {
	return t.pool.QueryRow(ctx, `INSERT INTO chainlog_cursors VALUES ($1, 0, $2) ON CONFLICT (shard) DO UPDATE SET shard = $1 RETURNING cursor`,
		t.shard, changefeed.Cursor{}).Scan(&t.cursor)
}

// moveCursor commits changeRows together with next. It fails if another process has moved the cursor, so no batch applies twice.
func (t *shardTable) moveCursor(ctx context.Context, next changefeed.Cursor, changeRows func(pgx.Tx) error) error {
	err := pgx.BeginFunc(ctx, t.pool, func(transaction pgx.Tx) error {
		result, err := transaction.Exec(ctx, `UPDATE chainlog_cursors SET position = $3, cursor = $4 WHERE shard = $1 AND cursor = $2`, t.shard, t.cursor, next.Last.Position, next)
		if err != nil {
			return err
		} else if result.RowsAffected() != 1 {
			return fmt.Errorf("the stored cursor is no longer at position %d, as when another sink writes this shard", t.cursor.Last.Position)
		}
		return changeRows(transaction)
	})
	if err == nil {
		t.cursor = next
	}
	return err
}

func (t *shardTable) applyBatch(ctx context.Context, batch changefeed.Batch) error {
	return t.moveCursor(ctx, batch.Cursor, func(transaction pgx.Tx) error {
		_, err := transaction.CopyFrom(ctx, pgx.Identifier{"chainlog_events"}, eventColumns, pgx.CopyFromSlice(len(batch.Inserts), func(index int) ([]any, error) {
			event := &batch.Inserts[index]
			keyText, keyBytes := selectColumn(event.Key, isStorableText(event.Key))
			payloadJSON, payloadBytes := selectColumn(event.Payload, isStorableJSON(event.Payload))
			return []any{
				t.shard, event.Position, event.Index, event.Timestamp, replaceUnstorable(event.Type), event.Grant, replaceUnstorable(event.Subject),
				event.KeyHash[:], keyText, keyBytes, payloadJSON, payloadBytes,
			}, nil
		}))
		if err != nil || len(batch.Deletions) == 0 {
			return err
		}
		var statements pgx.Batch
		for _, deletion := range batch.Deletions {
			// Without the shard's column in front, the planner cannot prefer a scan of the positions in the primary key.
			statements.Queue(`DELETE FROM chainlog_events WHERE key_hash = $2 AND shard || '' = $1 AND position BETWEEN $3 AND $4 AND ($5 OR index = $6)`,
				t.shard, deletion.KeyHash[:], deletion.FirstPosition, deletion.LastPosition, deletion.Index == changefeed.AnyIndex, deletion.Index)
		}
		return transaction.SendBatch(ctx, &statements).Close()
	})
}

func (t *shardTable) deleteAll(ctx context.Context) error {
	return t.moveCursor(ctx, changefeed.Cursor{}, func(transaction pgx.Tx) error {
		_, err := transaction.Exec(ctx, `DELETE FROM chainlog_events WHERE shard = $1`, t.shard)
		return err
	})
}
