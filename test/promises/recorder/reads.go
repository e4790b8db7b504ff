package recorder

import (
	"context"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/test/promises/history"
	"github.com/ridgeway-exchange/chainlog/test/promises/spec"
)

// viewWaitTime is how long a view may wait for a read's minimum position.
const viewWaitTime = 200 * time.Millisecond

// getViewService returns a client of the view at address. The checker judges every answer, so the
// view needs no authentication, which would fail whenever the replicas do.
func (r *Recorder) getViewService(address string) apiconnect.ViewServiceClient {
	service, found := r.viewServices.Load(address)
	if !found {
		service, _ = r.viewServices.LoadOrStore(address, newViewService(r.client, address))
	}
	return service.(apiconnect.ViewServiceClient)
}

func newViewService(keyClient *client.Client, address string) apiconnect.ViewServiceClient {
	target := transport.Target{Address: address, Unauthenticated: true}
	return transport.NewViewClient(transport.NewHTTPClient(keyClient.GetCertificate(), target), target.GetURL())
}

func (s *Shard) newViewQuery(minPosition uint64) *api.ViewQuery {
	return &api.ViewQuery{Shard: string(s.Name), MinPosition: minPosition, WaitMs: uint32(viewWaitTime.Milliseconds())}
}

// readView makes one read: of a key at its receipt or at a position that no entry has yet, or of the digest.
func (s *Shard) readView(ctx context.Context, address string, random *rand.Rand) {
	sample := s.chooseSample(random)
	if sample.writer == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	minPosition := sample.position
	switch random.IntN(8) {
	case 0:
		_, _ = s.readDigest(ctx, address, minPosition) // The history has the error.
		return
	case 1:
		minPosition = s.getLatest().position + 1 + random.Uint64N(100)
	}
	key := sample.writer.BuildEvents(sample.number)[0].Key
	read := history.ViewRead{ViewQuery: history.ViewQuery{View: address, MinPosition: minPosition}, Key: key}
	response, err := s.getViewService(address).GetShipment(ctx, connect.NewRequest(&api.GetShipmentRequest{Query: s.newViewQuery(minPosition), Key: key}))
	if read.Code = string(entry.GetCode(err)); err == nil {
		shipment := response.Msg.Shipment
		read.Position, read.Row = response.Msg.Position, history.Row{
			EventCount: shipment.GetEventCount(), LastPosition: shipment.GetLastPosition(),
			LastType: shipment.GetLastType(), LastPayload: string(shipment.GetLastPayload()),
		}
	}
	s.Record(func(h *history.Shard) { h.ViewReads = append(h.ViewReads, read) })
}

// readDigest records a view's digest, and returns its position.
func (s *Shard) readDigest(ctx context.Context, address string, minPosition uint64) (uint64, error) {
	digest := history.Digest{ViewQuery: history.ViewQuery{View: address, MinPosition: minPosition}}
	response, err := s.getViewService(address).GetDigest(ctx, connect.NewRequest(&api.GetDigestRequest{Query: s.newViewQuery(minPosition)}))
	if digest.Code = string(entry.GetCode(err)); err == nil {
		digest.Position, digest.StateDigest = response.Msg.Position, spec.Hash(response.Msg.StateDigest)
		digest.RowCount, digest.RestoredFrom = response.Msg.RowCount, response.Msg.RestoredFrom
	}
	s.Record(func(h *history.Shard) { h.Digests = append(h.Digests, digest) })
	return digest.Position, err
}

func (s *Shard) readHead(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	_, err := s.getConfirmedHead(ctx)
	s.recordIntegrityFailure("get a head", err)
}

// getConfirmedHead records a head, and fails unless a majority confirmed it.
func (s *Shard) getConfirmedHead(ctx context.Context) (proof.Head, error) {
	acknowledgedPosition := s.getLatest().position
	head, isConfirmed, err := s.client.GetHead(ctx, s.Name, 0)
	if err != nil {
		return head, err
	}
	recorded := history.Head{Note: string(head.Encode()), MinPosition: acknowledgedPosition}
	if !isConfirmed {
		recorded.MinPosition, err = 0, entry.Errorf(entry.CodeNoQuorum, "no majority confirmed the head of %s at position %d", s.Name, head.Size)
	}
	s.Record(func(h *history.Shard) { h.Heads = append(h.Heads, recorded) })
	return head, err
}

func (s *Shard) waitForConfirmedHead(ctx context.Context) (head proof.Head, err error) {
	err = wait.RetryUntilSuccess(ctx, pollInterval, func() (err error) {
		head, err = s.getConfirmedHead(ctx)
		return err
	})
	return head, err
}

// readKey records the history of a key up to the latest receipt.
func (s *Shard) readKey(ctx context.Context, random *rand.Rand) {
	sample := s.chooseSample(random)
	if sample.writer == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	read := history.KeyRead{Key: sample.writer.BuildEvents(sample.number)[0].Key, ToPosition: s.getLatest().position}
	keyHash := spec.HashKey(s.id, []byte(read.Key))
	for record, err := range s.client.FindRecords(ctx, s.Name, client.Query{Key: []byte(read.Key), To: read.ToPosition}) {
		if err != nil {
			return // Faults, a replica with a damaged segment among them, may fail a read.
		}
		for index, event := range record.Entry.Events {
			if event.KeyHash == keyHash {
				read.Events = append(read.Events, history.Stub{Address: history.Address{Position: record.Position, Index: index}, ErasedBy: event.ErasedBy})
			}
		}
	}
	s.Record(func(h *history.Shard) { h.KeyReads = append(h.KeyReads, read) })
}
