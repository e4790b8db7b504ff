package recorder

import (
	"context"
	"iter"
	"math/rand/v2"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/test/promises/history"
)

// maxOwnReadLength bounds the positions that one read of own events covers.
const maxOwnReadLength = 500

// broker has a key with read-own. It and its scanner append to the same event keys as the other writers.
type broker struct {
	*Shard
	keyClient *client.Client
	grants    []uint64
	views     []apiconnect.ViewServiceClient
	random    *rand.Rand
}

func (l *Load) startBroker(ctx context.Context, s *Shard, seed uint64) error {
	grant := entry.Grant{Subject: "broker", Party: "broker", Permissions: entry.PermissionAppend | entry.PermissionReadOwn | entry.PermissionGrant, Depth: 1}
	brokerClient, brokerGrant, err := s.issueGrant(ctx, s.client, entry.GenerateSigner(), grant)
	if err != nil {
		return err
	}
	grant.Subject, grant.Permissions, grant.Depth = "scanner", entry.PermissionAppend, 0
	scannerClient, scannerGrant, err := s.issueGrant(ctx, brokerClient, entry.GenerateSigner(), grant)
	if err != nil {
		return err
	}
	for _, keyClient := range []*client.Client{brokerClient, scannerClient} {
		writer := s.newWriter(keyClient, l.options)
		l.operations.Go(func() { writer.appendAtRate(l.operations.ctx, l.getMinorRate()) })
	}
	b := &broker{Shard: s, keyClient: brokerClient, grants: []uint64{brokerGrant, scannerGrant}, random: rand.New(rand.NewPCG(seed, brokerGrant))}
	for _, address := range s.listViews() {
		b.views = append(b.views, newViewService(brokerClient, address))
	}
	l.operations.repeatTask(l.options.OwnReadInterval, b.readOnce)
	return nil
}

// getMinorRate returns the rate of a writer that is not one of LoadOptions.WriterCount.
func (l *Load) getMinorRate() float64 { return max(5, float64(l.options.Rate)/10) }

// readOnce reads own events, or makes a call that needs the read permission.
func (b *broker) readOnce(ctx context.Context) {
	sample := b.chooseSample(b.random)
	if sample.writer == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	read, key := history.OwnRead{Grants: b.grants}, sample.writer.BuildEvents(sample.number)[0].Key
	from := sample.position - b.random.Uint64N(min(sample.position, maxOwnReadLength))
	var err error
	switch b.random.IntN(8) {
	case 0:
		read.Operation = "FindRecords"
		read.Positions, err = collectPositions(b.keyClient.FindRecords(ctx, b.Name, client.Query{Key: []byte(key)}))
	case 1:
		read.Operation = "StreamRecords"
		read.Positions, err = collectPositions(b.keyClient.StreamRecords(ctx, b.Name, []uint64{sample.position}))
	case 2:
		read.Operation = "Consumer"
		read.Positions, err = b.consumeOnce(ctx, from)
	case 3:
		read.Operation = "GetShipment"
		read.Positions, err = b.readViews(ctx, key, sample.position)
	case 4:
		read.Operation = "FindOwnRecords of a key"
		read.Positions, err = collectPositions(b.keyClient.FindOwnRecords(ctx, b.Name, client.Query{Key: []byte(key)}))
	default:
		read.Operation = "FindOwnRecords"
		if read.Positions, err = collectPositions(b.keyClient.FindOwnRecords(ctx, b.Name, client.Query{From: from, To: sample.position})); err == nil {
			read.From, read.To = from, sample.position
		}
	}
	read.Code = string(entry.GetCode(err))
	b.Record(func(h *history.Shard) { h.OwnReads = append(h.OwnReads, read) })
}

func collectPositions(records iter.Seq2[client.Record, error]) (positions []uint64, _ error) {
	for record, err := range records {
		if err != nil {
			return positions, err
		}
		positions = append(positions, record.Position)
	}
	return positions, nil
}

func (b *broker) consumeOnce(ctx context.Context, from uint64) (positions []uint64, _ error) {
	consumer, err := b.keyClient.NewConsumer(ctx, b.Name, client.ConsumerOptions{From: from})
	if err != nil {
		return nil, err
	}
	defer consumer.Close()
	batch, err := consumer.Next(ctx)
	if err != nil {
		return nil, err
	}
	for _, record := range batch.Records {
		positions = append(positions, record.Position)
	}
	return positions, nil
}

// readViews returns the position of key's last event from each view that discloses it, and the last view's error.
func (b *broker) readViews(ctx context.Context, key string, minPosition uint64) (positions []uint64, err error) {
	for _, service := range b.views {
		var response *connect.Response[api.GetShipmentResponse]
		response, err = service.GetShipment(ctx, connect.NewRequest(&api.GetShipmentRequest{Query: b.newViewQuery(minPosition), Key: key}))
		if err == nil {
			positions = append(positions, response.Msg.Shipment.GetLastPosition())
		}
	}
	return positions, err
}
