package client_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// openClient connects to the cluster that `chainlog dev` runs in the working directory.
func openClient() *client.Client {
	config, err := client.LoadConfig(".chainlog/config.json")
	if err != nil {
		log.Panic(err)
	}
	cl, err := client.Open(config)
	if err != nil {
		log.Panic(err)
	}
	return cl
}

// Append one event, and read it back with a proof.
func Example() {
	ctx, cl := context.Background(), openClient()
	defer cl.Close()
	writer := cl.NewWriter("nl/rtm", client.WriterOptions{})
	defer writer.Close()

	receipt, err := writer.Append(ctx, entry.Event{Type: "loaded", Key: []byte("RCXU1234565"), Payload: []byte(`{"vessel":"Maas"}`)})
	if err != nil {
		log.Panicf("%s: %v", client.GetOutcome(err), err) // refused or unknown
	}
	record, err := cl.GetRecord(ctx, receipt.Shard, receipt.Position)
	if err != nil {
		log.Panic(err)
	}
	fmt.Println(record.ChainHash == receipt.ChainHash, string(record.Entry.Events[0].Payload))
}

// Pipeline many entries over one connection.
func ExampleWriter_AppendAsync() {
	ctx, cl := context.Background(), openClient()
	defer cl.Close()
	writer := cl.NewWriter("nl/rtm", client.WriterOptions{})
	defer writer.Close()

	counts := map[client.Outcome]int{}
	for i := range 100 {
		events := []entry.Event{{Type: "scanned", Key: fmt.Appendf(nil, "parcel-%d", i)}}
		// Callbacks run one at a time and in order, so counts needs no lock.
		if err := writer.AppendAsync(ctx, events, func(result client.Result) { counts[result.Outcome]++ }); err != nil {
			log.Panic(err)
		}
	}
	if err := writer.Flush(ctx); err != nil {
		log.Panic(err)
	}
	fmt.Println(counts)
}

// Verify a shard from its genesis up to a current head.
func ExampleConsumer() {
	ctx, cl := context.Background(), openClient()
	defer cl.Close()
	head, _, err := cl.GetHead(ctx, "nl/rtm", 0)
	if err != nil {
		log.Panic(err)
	}
	consumer, err := cl.NewConsumer(ctx, "nl/rtm", client.ConsumerOptions{HeadFile: "heads/nl-rtm"})
	if err != nil {
		log.Panic(err)
	}
	defer consumer.Close()

	eventCount := 0
	for record, err := range consumer.ReadRecords(ctx) {
		if err != nil {
			fmt.Println(err)
			return
		}
		if record.Rejected == nil {
			eventCount += len(record.Entry.Events)
		}
		if record.Position == head.Size {
			break
		}
	}
	fmt.Println(eventCount, "events")
}

// Let a new key append scans in every shard of a country. Running it again with the same key
// finishes the shards that failed.
func ExampleClient_Grant() {
	ctx, cl := context.Background(), openClient()
	defer cl.Close()
	shards, err := cl.ResolveShards(ctx, "nl/*")
	if err != nil {
		log.Panic(err)
	}
	grant := entry.Grant{
		PublicKey: entry.GenerateSigner().GetPublicKey(), Subject: "gate-7", Permissions: entry.PermissionAppend,
		TypePrefixes: []string{"scan"}, ExpiresAt: time.Now().AddDate(0, 0, 30).UnixMicro(),
	}
	results := client.MapShards(shards, func(shard entry.ShardName) client.Result { return cl.Grant(ctx, shard, grant)[0] })
	for i, result := range results {
		fmt.Println(shards[i], result.Outcome)
	}
}

// Queue a scan without a network, and upload it later.
func ExampleOutbox() {
	outbox, err := client.OpenOutbox("outbox", "nl/rtm")
	if err != nil {
		log.Panic(err)
	}
	scan := client.OutboxEntry{ID: []byte("gate-7/000123"), Events: []entry.Event{{Type: "scanned", Key: []byte("RCXU1234565")}}}
	if err := outbox.Enqueue(scan); err != nil {
		log.Panic(err)
	}

	cl := openClient()
	defer cl.Close()
	err = outbox.Upload(context.Background(), cl, func(result client.OutboxResult) { fmt.Println(string(result.ID), result.Outcome) })
	if err != nil {
		fmt.Println("the rest stays queued:", err)
	}
	if err := outbox.Close(); err != nil {
		fmt.Println(err)
	}
}
