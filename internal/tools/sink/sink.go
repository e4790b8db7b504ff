// Package sink keeps a PostgreSQL table equal to the events of some shards that are not erased.
//
// Each batch of a shard's change feed commits together with the shard's cursor, on the condition that the stored cursor is
// unchanged. So the table survives a kill at any moment, and two sinks of one shard apply nothing twice.
package sink

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/ridgeway-exchange/chainlog/changefeed"
	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const retryDelay = time.Second

// Postgres writes shards to one database.
type Postgres struct {
	pool      *pgxpool.Pool
	newClient func() (*client.Client, error)
	logger    *slog.Logger
}

// OpenPostgres connects to the database at databaseURL, which the PG variables of the environment complete, and creates the tables.
// newClient must return a new client in each call.
func OpenPostgres(ctx context.Context, databaseURL string, newClient func() (*client.Client, error), logger *slog.Logger) (*Postgres, error) {
	config, err := pgxpool.ParseConfig(databaseURL)
	if err != nil {
		// The library's message quotes the URL, and cannot hide the password of a malformed one.
		return nil, entry.Errorf(entry.CodeInvalidConfiguration, "the database's URL or a PG variable is invalid; expected a URL such as postgres://USER@HOST/DATABASE")
	}
	config.ConnConfig.RuntimeParams["client_encoding"] = "UTF8"
	pool, err := pgxpool.NewWithConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	if err := createTables(ctx, pool); err != nil {
		pool.Close()
		return nil, fmt.Errorf("open the database: %w", err)
	}
	return &Postgres{pool, newClient, logger}, nil
}

// Close releases the connections.
func (p *Postgres) Close() { p.pool.Close() }

// CopyShard follows shard until ctx ends, or until an error that no retry can repair.
func (p *Postgres) CopyShard(ctx context.Context, shard entry.ShardName) error {
	for {
		err := p.copyBatches(ctx, shard)
		if ctx.Err() != nil {
			return nil //nolint:nilerr // The end of ctx is the normal end.
		} else if isPermanent(err) {
			return fmt.Errorf("shard %s: %w", shard, err)
		}
		p.logger.Warn("the sink retries", "shard", shard, "error", err)
		wait.Sleep(ctx, retryDelay)
	}
}

// isPermanent reports a missing permission, an outdated program, or a statement that the database's schema, constraints, indexes or triggers refuse.
func isPermanent(err error) bool {
	if refusal, isRefusal := errors.AsType[*pgconn.PgError](err); isRefusal {
		const dataException, constraintViolation, accessRuleViolation, limitExceeded, triggerException = "22", "23", "42", "54", "P0"
		return slices.ContainsFunc([]string{dataException, constraintViolation, accessRuleViolation, limitExceeded, triggerException},
			func(class string) bool { return strings.HasPrefix(refusal.Code, class) })
	}
	code := entry.GetCode(err)
	return code == entry.CodePermissionDenied || code == entry.CodeUnsupportedVersion
}

// copyBatches runs until an error. It opens its own client, since one that has seen a lost history refuses the restored one.
func (p *Postgres) copyBatches(ctx context.Context, shard entry.ShardName) error {
	logClient, err := p.newClient()
	if err != nil {
		return err
	}
	defer logClient.Close()
	table := &shardTable{pool: p.pool, shard: string(shard)}
	if err := table.loadCursor(ctx); err != nil {
		return err
	}
	for batch, err := range changefeed.ReadBatches(ctx, logClient, shard, table.cursor) {
		if entry.GetCode(err) == entry.CodeChainMismatch {
			// The lost entries may include erasures, so deleting only the later rows would not be exact.
			if err := table.deleteAll(ctx); err != nil {
				return err
			}
			return fmt.Errorf("deleted the shard's rows, to copy them again: %w", err)
		}
		if err == nil {
			err = table.applyBatch(ctx, batch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
