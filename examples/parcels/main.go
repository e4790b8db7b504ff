// Command parcels is the example of docs/guides/write-a-view.md: a custom view, its attester and a read.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/view"
)

const shard entry.ShardName = "nl/rtm"

var (
	configPath = flag.String("config", ".chainlog/config.json", "client configuration `file`")
	attestKey  = flag.String("attest-with", "", "run an attester with the key in this `file`")
)

func main() {
	flag.Parse()
	if err := runCommand(); err != nil {
		log.Fatal(err)
	}
}

func runCommand() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	config, err := client.LoadConfig(*configPath)
	if err != nil {
		return err
	}
	if *attestKey != "" {
		config.KeyFile = *attestKey
	}
	logClient, err := client.Open(config)
	if err != nil {
		return err
	}
	defer logClient.Close()
	if *attestKey != "" {
		return view.RunAttester(ctx, logClient, definition, []entry.ShardName{shard}, view.Options{})
	}
	parcels, err := view.Open(ctx, logClient, definition, []entry.ShardName{shard}, view.Options{})
	if err != nil {
		return err
	}
	return errors.Join(scanAndRead(ctx, logClient, parcels), parcels.Close())
}

// scanAndRead appends an event and reads it back, by key and through the index.
func scanAndRead(ctx context.Context, logClient *client.Client, parcels *view.View) error {
	writer := logClient.NewWriter(shard, client.WriterOptions{})
	defer writer.Close()
	receipt, err := writer.Append(ctx, entry.Event{Key: []byte("parcel-1"), Type: "scanned", Payload: []byte(`{"depot":"north"}`)})
	if err != nil {
		return err
	}
	state, row, err := view.GetJSON[parcel](ctx, parcels, shard, []byte("parcel-1"), receipt.Position)
	if err != nil {
		return err
	}
	fmt.Printf("parcel-1 at position %d: %+v, restored from %d\n", row.Position, state, parcels.GetStatus()[0].RestoredFrom)

	var keys []string
	_, err = parcels.ReadAt(ctx, view.Positions{shard: receipt.Position}, func(reader *view.Reader) error {
		for row := range reader.FindRows(shard, "north") {
			keys = append(keys, string(row.Key))
		}
		return nil
	})
	if err != nil {
		return err
	}
	fmt.Println("in depot north:", keys)
	return listParcels(ctx, parcels, receipt.Position)
}

// listParcels prints a page of the ordered index, and counts all rows.
func listParcels(ctx context.Context, parcels *view.View, minPosition uint64) error {
	page, err := byDepot.ListKeys(ctx, parcels, shard, "north", "", minPosition, 100)
	if err != nil {
		return err
	}
	rowCount := 0
	for _, err := range parcels.ScanRows(ctx, shard, minPosition) {
		if err != nil {
			return err
		}
		rowCount++
	}
	fmt.Printf("first page of depot north: %v; rows: %d\n", page.Keys, rowCount)
	return nil
}
