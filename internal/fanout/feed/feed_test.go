package feed

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport/transporttest"
)

// buildPage returns records whose data spells their position and label.
func buildPage(from, to uint64, label string) *api.Page {
	page := &api.Page{FirstPosition: from, RecordCount: uint32(to - from + 1)}
	for position := from; position <= to; position++ {
		page.Records = entry.AppendRecord(page.Records, entry.Record{Data: fmt.Appendf(nil, "%d %s", position, label)})
	}
	return page
}

// testSource is a tail server with one feed.
type testSource struct {
	t         *testing.T
	server    *Server
	feed      *Feed
	target    transport.Target
	dial      func(context.Context) (*transport.Conn, error)
	isRevoked atomic.Bool
}

func startSource(t *testing.T, budget int64, options Options) *testSource {
	source := newSource(t, budget, options)
	streams := map[transport.Protocol]transport.StreamHandler{transport.ProtocolTail: source.serveTail}
	source.target = transporttest.StartServer(t, entry.GenerateSigner(), http.NotFoundHandler(), streams)
	source.dial = func(ctx context.Context) (*transport.Conn, error) {
		return transport.Dial(ctx, transporttest.NewCertificate(t, entry.GenerateSigner()), source.target, transport.ProtocolTail)
	}
	return source
}

func newSource(t *testing.T, budget int64, options Options) *testSource {
	source := &testSource{t: t, server: NewServer(budget)}
	options.Authorize = func(context.Context, transport.Peer) error {
		if source.isRevoked.Load() {
			return entry.Errorf(entry.CodePermissionDenied, "revoked")
		}
		return nil
	}
	options.Admit = options.Authorize
	source.feed = source.server.AddFeed("nl/rtm", options)
	return source
}

func (s *testSource) serveTail(ctx context.Context, conn *transport.Conn) error {
	return s.server.ServeTail(ctx, conn, func(string) (*Feed, error) { return s.feed, nil })
}

func (s *testSource) publish(from, to uint64, hasTombstone bool) {
	s.feed.PublishPage(buildPage(from, to, "body"), hasTombstone)
}

type testSubscriber struct {
	t    *testing.T
	conn *transport.Conn
	next uint64
}

func (s *testSource) subscribe(request *api.TailRequest) *testSubscriber {
	s.t.Helper()
	conn, err := s.dial(s.t.Context())
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { conn.Close() })
	if err := errors.Join(conn.SetDeadline(time.Now().Add(time.Minute)), conn.WriteMessage(transport.FrameTailRequest, request)); err != nil {
		s.t.Fatal(err)
	}
	return &testSubscriber{t: s.t, conn: conn, next: request.FromPosition}
}

// skipStatus returns the next frame that is not a TailStatus.
func (s *testSubscriber) skipStatus() (transport.FrameType, []byte, error) {
	for {
		if frameType, payload, err := s.conn.ReadFrame(); frameType != transport.FrameTailStatus {
			return frameType, payload, err
		}
	}
}

func (s *testSubscriber) expectAccepted() *testSubscriber {
	s.t.Helper()
	if err := s.conn.ReadMessage(transport.FrameTailStatus, &api.TailStatus{}); err != nil {
		s.t.Fatal(err)
	}
	return s
}

func (s *testSubscriber) expectRecordsThrough(last uint64, label string) {
	s.t.Helper()
	for s.next <= last {
		frameType, payload, err := s.skipStatus()
		var page api.Page
		if err != nil || frameType != transport.FramePage || transport.DecodeFrame(payload, &page) != nil {
			s.t.Fatalf("at position %d: got frame type %d and error %v, expected a page", s.next, frameType, err)
		}
		expected := buildPage(s.next, s.next+uint64(page.RecordCount)-1, label)
		if page.FirstPosition != s.next || string(page.Records) != string(expected.Records) {
			s.t.Fatalf("got %q from position %d, expected %q", page.Records, page.FirstPosition, expected.Records)
		}
		s.next += uint64(page.RecordCount)
	}
}

func (s *testSubscriber) expectError(code entry.Code) {
	s.t.Helper()
	if frameType, _, err := s.skipStatus(); entry.GetCode(err) != code {
		s.t.Fatalf("got frame type %d and error %v, expected %s", frameType, err, code)
	}
}

// expectRedirect returns the address of the first relay in the next redirect.
func (s *testSubscriber) expectRedirect() string {
	s.t.Helper()
	frameType, payload, err := s.skipStatus()
	var redirect api.TailRedirect
	if err != nil || frameType != transport.FrameTailRedirect || transport.DecodeFrame(payload, &redirect) != nil {
		s.t.Fatalf("got frame type %d and error %v, expected a redirect", frameType, err)
	}
	return redirect.Relays[0].Address
}

func TestRelayServesFromAnyHeldPosition(t *testing.T) {
	source := startSource(t, 0, Options{RetentionBytes: 1 << 20})
	source.publish(11, 500, false)
	source.publish(501, 510, false)
	source.subscribe(&api.TailRequest{FromPosition: 10}).expectAccepted().expectError(entry.CodeRangeUnavailable)
	var subscribers []*testSubscriber
	for _, from := range []uint64{11, 12, 500, 501, 510, 511, 515} {
		subscribers = append(subscribers, source.subscribe(&api.TailRequest{FromPosition: from, Compress: from%2 == 1}))
	}
	source.publish(511, 520, false)
	for _, subscriber := range subscribers {
		subscriber.expectRecordsThrough(520, "body")
	}
}

func TestRelayKeepsPagesBeforeTombstoneFromNewSubscribers(t *testing.T) {
	source := startSource(t, 0, Options{RetentionBytes: 1 << 20})
	live := source.subscribe(&api.TailRequest{FromPosition: 1}).expectAccepted()
	source.publish(1, 10, false)
	source.publish(11, 11, true)
	live.expectRecordsThrough(11, "body")
	source.subscribe(&api.TailRequest{FromPosition: 5}).expectError(entry.CodeRangeUnavailable)
}

func TestRelayKeepsMorePagesUntilItHasCaughtUp(t *testing.T) {
	source := startSource(t, 0, Options{RetentionBytes: 300})
	source.feed.ObserveHead(catchUpLag + 1)
	for from := uint64(1); from < 50; from += 10 {
		source.publish(from, from+9, false)
	}
	source.subscribe(&api.TailRequest{FromPosition: 1}).expectRecordsThrough(50, "body")
	source.feed.mutex.Lock()
	source.feed.laggedAt = time.Now().Add(-MaxPageAge)
	source.feed.mutex.Unlock()
	source.feed.ObserveHead(catchUpLag + 1)
	source.publish(51, 60, false)
	source.subscribe(&api.TailRequest{FromPosition: 41}).expectError(entry.CodeRangeUnavailable)
}

func TestLateSubscriberIsRedirectedToARelayThatIsCatchingUpFarAhead(t *testing.T) {
	const retainedRecordCount = 1024
	for headPosition, isRedirected := range map[uint64]bool{3 * retainedRecordCount: false, 3 * catchUpLag: true} {
		set, feed := subscriberSet{bytesPerSecond: peakBytesPerSecond}, counters{position: headPosition}
		addStream := func(next uint64, relay *offeredRelay) []*api.Relay {
			stream := &pageStream{relay: relay, request: &api.TailRequest{FromPosition: 1, RelayOffer: &api.RelayOffer{RetentionBytes: retainedRecordCount << 10}}}
			stream.next.Store(next)
			set.addStream(stream)
			return set.admitFullStream(stream, feed, peakBytesPerSecond)
		}
		addStream(3*retainedRecordCount, &offeredRelay{Relay: &api.Relay{Address: "127.0.0.1:1"}})
		if relays := addStream(1, nil); (len(relays) > 0) != isRedirected {
			t.Errorf("with the head at %d, the redirect names %v; expected a redirect: %t", headPosition, relays, isRedirected)
		}
	}
}

// stubReplica stores only stubs.
type stubReplica struct{}

func (stubReplica) ReadPage(_ context.Context, from, to uint64) (*api.Page, error) {
	return buildPage(from, min(to, from+99), "stub"), nil
}
func (stubReplica) NewAnchoredPage(uint64) (*api.Page, error) { return &api.Page{}, nil }
func (stubReplica) GetSetIndex() (int, int)                   { return 0, 1 }
func (stubReplica) GetFeatureLevel() entry.FeatureLevel       { return entry.LatestFeatureLevel }

func TestReplicaSendsLivePagesFromMemoryAndThoseBeforeATombstoneFromStorage(t *testing.T) {
	source := startSource(t, 0, Options{RetentionBytes: 1 << 20, Replica: stubReplica{}})
	live := source.subscribe(&api.TailRequest{FromPosition: 1}).expectAccepted()
	source.publish(1, 200, false)
	source.publish(201, 250, true)
	live.expectRecordsThrough(250, "body")
	late := source.subscribe(&api.TailRequest{FromPosition: 150})
	late.expectRecordsThrough(250, "stub")
	source.feed.PublishHead(3 * catchUpLag)
	late.expectRecordsThrough(3*catchUpLag, "stub")
}

func TestRevocationEndsStreamBeforeNextPage(t *testing.T) {
	source := startSource(t, 0, Options{RetentionBytes: 1 << 20})
	subscriber := source.subscribe(&api.TailRequest{FromPosition: 1}).expectAccepted()
	source.isRevoked.Store(true)
	source.publish(1, 1, false)
	subscriber.expectError(entry.CodePermissionDenied)
	source.subscribe(&api.TailRequest{FromPosition: 1}).expectError(entry.CodePermissionDenied)
}

func buildRelayRequest(port uint32) *api.TailRequest {
	return &api.TailRequest{FromPosition: 1, RelayOffer: &api.RelayOffer{Port: port, RetentionBytes: 1 << 30}}
}

func TestSourceOverBudgetRedirectsANewSubscriber(t *testing.T) {
	source := startSource(t, 1000, Options{RetentionBytes: 1 << 20})
	var subscribers []*testSubscriber
	for port := range uint32(minFullStreams) {
		subscribers = append(subscribers, source.subscribe(buildRelayRequest(port+1)).expectAccepted())
	}
	source.publish(1, 100, false)
	for _, subscriber := range subscribers {
		subscriber.expectRecordsThrough(100, "body")
	}
	source.feed.subscribers.measureRate(source.feed.getCounters().addedBytes, time.Second)
	if address := source.subscribe(&api.TailRequest{FromPosition: 1, FailedRelays: []string{"127.0.0.1:1"}}).expectRedirect(); address != "127.0.0.1:2" {
		t.Fatalf("redirected to %s, expected the relay that has not failed", address)
	}
	source.subscribe(&api.TailRequest{FromPosition: 1, RefuseRedirect: true}).expectRecordsThrough(100, "body")
	source.subscribe(&api.TailRequest{FromPosition: 1, FailedRelays: []string{"127.0.0.1:1", "127.0.0.1:2"}}).expectRecordsThrough(100, "body")
}

func TestStalledSubscriberDelaysNoOther(t *testing.T) {
	source := startSource(t, 0, Options{RetentionBytes: 1 << 20})
	source.subscribe(&api.TailRequest{FromPosition: 1}).expectAccepted()
	reader := source.subscribe(&api.TailRequest{FromPosition: 1}).expectAccepted()
	label := string(make([]byte, 64<<10))
	// 32 MiB is more than the socket buffers of the stalled subscriber hold.
	for position := uint64(1); position <= 512; position++ {
		source.feed.PublishPage(buildPage(position, position, label), false)
		reader.expectRecordsThrough(position, label)
	}
	if source.feed.pageBytes > 1<<20 {
		t.Fatalf("the feed holds %d bytes, above its retention", source.feed.pageBytes)
	}
}

func TestRelayFarBehindRefusesASubscriber(t *testing.T) {
	source := startSource(t, 0, Options{RetentionBytes: 1 << 20})
	source.publish(1, 10, false)
	source.subscribe(&api.TailRequest{FromPosition: 10 + maxRelayLag}).expectAccepted()
	source.subscribe(&api.TailRequest{FromPosition: 11 + maxRelayLag}).expectError(entry.CodeRangeUnavailable)
}
