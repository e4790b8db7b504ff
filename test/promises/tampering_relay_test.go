package promises

import (
	"context"
	"crypto/tls"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// alteration alters a page, whose records end with an events entry that has its bodies, and returns the
// records to send in their place. It returns nil to send nothing from then on.
type alteration struct {
	name  string
	alter func(page *api.Page, records []entry.Record, shardID entry.Hash) []entry.Record
}

var alterations = []alteration{
	{"altered payload", func(_ *api.Page, records []entry.Record, _ entry.Hash) []entry.Record {
		last := &records[len(records)-1]
		e, _ := entry.Decode(last.Data) // canAlter has decoded it.
		e.Events[0].Payload[0] ^= 1
		last.Data = e.Encode()
		return records
	}},
	{"altered timestamp", func(_ *api.Page, records []entry.Record, _ entry.Hash) []entry.Record {
		records[0].Timestamp++
		return records
	}},
	{"repeated record", func(_ *api.Page, records []entry.Record, _ entry.Hash) []entry.Record {
		return append(records, records[0])
	}},
	{"skipped position", func(page *api.Page, records []entry.Record, _ entry.Hash) []entry.Record {
		page.FirstPosition++
		return records
	}},
	{"withheld body", func(_ *api.Page, records []entry.Record, shardID entry.Hash) []entry.Record {
		last := &records[len(records)-1]
		last.Data, _ = entry.EraseEvents(shardID, last.Data, func(int, entry.KeyHash) uint64 { return last.Position + 1 })
		return records
	}},
	{"head without signatures", func(page *api.Page, records []entry.Record, _ entry.Hash) []entry.Record {
		page.Head = page.Head[:slices.Index(page.Head, "—"[0])]
		return records
	}},
	{"withheld pages", func(*api.Page, []entry.Record, entry.Hash) []entry.Record { return nil }},
}

// tamperingRelay passes on a replica's tail stream. After a few unaltered pages of each stream, it applies the next alteration.
type tamperingRelay struct {
	*fixture
	address string

	mutex            sync.Mutex
	streamCount      int
	alterationCounts map[string]int
}

func startTamperingRelay(f *fixture) *tamperingRelay {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	f.requireNoError("listen", err)
	relay := &tamperingRelay{fixture: f, address: listener.Addr().String(), alterationCounts: map[string]int{}}
	server := transport.Server{
		GetCertificate: func() *tls.Certificate { return f.Client.GetCertificate() },
		Streams:        map[transport.Protocol]transport.StreamHandler{transport.ProtocolTail: relay.serveStream},
	}
	done := make(chan error)
	go func() { done <- server.Serve(f.t.Context(), listener) }()
	f.t.Cleanup(func() { f.requireNoError("serve the tampering relay", <-done) })
	return relay
}

func (r *tamperingRelay) countAlterations() map[string]int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.alterationCounts)
}

func (r *tamperingRelay) serveStream(ctx context.Context, subscriber *transport.Conn) error {
	var request api.TailRequest
	if err := subscriber.ReadMessage(transport.FrameTailRequest, &request); err != nil {
		return err
	}
	shard := entry.ShardName(request.Shard)
	shardID, err := r.Client.GetShardID(ctx, shard)
	if err != nil {
		return err
	}
	endpoints, err := r.Client.ListEndpoints(ctx, shard)
	if err != nil {
		return err
	}
	source := endpoints[rand.IntN(len(endpoints))].Node
	upstream, err := transport.Dial(ctx, r.Client.GetCertificate(), transport.Target{Address: source.Address, PublicKey: source.PublicKey}, transport.ProtocolTail)
	if err != nil {
		return err
	}
	defer upstream.Close()
	defer context.AfterFunc(ctx, func() { upstream.Close() })()
	if err := upstream.WriteMessage(transport.FrameTailRequest, &api.TailRequest{Shard: request.Shard, FromPosition: request.FromPosition, RefuseRedirect: true}); err != nil {
		return err
	}
	return r.forwardFrames(subscriber, upstream, shardID)
}

func (r *tamperingRelay) forwardFrames(subscriber, upstream *transport.Conn, shardID entry.Hash) error {
	r.mutex.Lock()
	chosen, unalteredPageCount := alterations[r.streamCount%len(alterations)], r.streamCount%4
	r.streamCount++
	r.mutex.Unlock()
	for hasAltered, isWithholding := false, false; ; {
		frameType, payload, err := upstream.ReadFrame()
		if err != nil {
			return err
		}
		frame := transport.EndFrame(append(transport.BeginFrame(nil, frameType), payload...), 0)
		var page api.Page
		if frameType == transport.FramePage && !hasAltered && transport.DecodeFrame(payload, &page) == nil {
			records, _ := entry.DecodeRecords(page.FirstPosition, page.Records) // A damaged page is passed on as it is.
			if unalteredPageCount--; unalteredPageCount < 0 && canAlter(records) {
				records = chosen.alter(&page, records, shardID)
				hasAltered, isWithholding = true, records == nil
				frame = r.encodeAlteredPage(chosen, &page, records)
			}
		}
		if frameType == transport.FramePage && isWithholding {
			continue
		}
		if _, err := subscriber.Write(frame); err != nil {
			return err
		}
	}
}

func canAlter(records []entry.Record) bool {
	if len(records) == 0 {
		return false
	}
	last, err := entry.Decode(records[len(records)-1].Data)
	return err == nil && len(last.Events) > 0 && !last.HasStubs()
}

func (r *tamperingRelay) encodeAlteredPage(applied alteration, page *api.Page, records []entry.Record) []byte {
	r.mutex.Lock()
	r.alterationCounts[applied.name]++
	r.mutex.Unlock()
	page.Records, page.RecordCount = nil, uint32(len(records))
	for _, record := range records {
		page.Records = entry.AppendRecord(page.Records, record)
	}
	frame, _ := transport.AppendFrame(nil, transport.FramePage, page) // A page has no field that can fail to encode.
	return frame
}
