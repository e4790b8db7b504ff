// Command postgres keeps a PostgreSQL table equal to the events of a shard that are not erased.
// docs/guides/change-feed.md explains it.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

const retryDelay = time.Second

func main() {
	configPath := flag.String("config", ".chainlog/config.json", "the client's configuration `FILE`")
	databaseURL := flag.String("database", "", "PostgreSQL connection `URL` (default: from PGHOST and the like)")
	flag.Parse()
	if flag.NArg() != 1 {
		log.Fatal("usage: postgres [-config FILE] [-database URL] SHARD")
	}
	if err := runSink(*configPath, *databaseURL, flag.Arg(0)); err != nil {
		log.Fatal(err)
	}
}

// runSink returns after a signal, or with an error that needs an operator.
func runSink(configPath, databaseURL, shardName string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	shard, err := entry.ParseShardName(shardName)
	if err != nil {
		return err
	}
	config, err := client.LoadConfig(configPath)
	if err != nil {
		return err
	}
	database, err := pgx.ParseConfig(databaseURL)
	if err != nil {
		return err
	}
	for {
		err := copyChanges(ctx, config, database, shard)
		if entry.GetCode(err) == entry.CodePermissionDenied {
			return err
		} else if ctx.Err() == nil {
			log.Printf("%v; resuming in %s", err, retryDelay)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(retryDelay):
		}
	}
}

// copyChanges runs until an error. It opens its own client, since one that has seen a lost history refuses the restored one.
func copyChanges(ctx context.Context, config *client.Config, database *pgx.ConnConfig, shard entry.ShardName) error {
	connection, err := pgx.ConnectConfig(ctx, database)
	if err != nil {
		return err
	}
	defer connection.Close(ctx) //nolint:errcheck // The server rolls back what is not committed.
	logClient, err := client.Open(config)
	if err != nil {
		return err
	}
	defer logClient.Close()
	events := &eventTable{connection: connection, shard: string(shard)}
	if err := events.loadCursor(ctx); err != nil {
		return err
	}
	for batch, err := range logClient.ReadChanges(ctx, shard, events.cursor) {
		if entry.GetCode(err) == entry.CodeChainMismatch {
			// The lost entries may include erasures, so deleting only the later rows would not be exact.
			if resetErr := events.deleteAll(ctx); resetErr != nil {
				return resetErr
			}
			return fmt.Errorf("deleted the shard's rows: %w", err)
		}
		if err == nil {
			err = events.applyBatch(ctx, batch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
