package relay

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
	"github.com/ridgeway-exchange/chainlog/internal/transport/transporttest"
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
	isRevoked atomic.Bool
}

func startSource(t *testing.T, budget int64, options FeedOptions) *testSource {
	source := &testSource{t: t, server: NewServer(budget)}
	options.Authorize = func(context.Context, transport.Peer) error {
		if source.isRevoked.Load() {
			return entry.Errorf(entry.CodePermissionDenied, "revoked")
		}
		return nil
	}
	options.Admit = options.Authorize
	source.feed = source.server.AddFeed("nl/rtm", options)
	source.target = transporttest.StartServer(t, entry.GenerateSigner(), http.NotFoundHandler(), map[transport.Protocol]transport.StreamHandler{
		transport.ProtocolTail: func(ctx context.Context, conn *transport.Conn) error {
			return source.server.ServeTail(ctx, conn, func(string) (*Feed, error) { return source.feed, nil })
		},
	})
	return source
}

func (s *testSource) publish(from, to uint64, hasTombstone bool) {
	s.feed.Publish(buildPage(from, to, "body"), hasTombstone)
}

type testSubscriber struct {
	t    *testing.T
	conn *transport.Conn
	next uint64
}

func (s *testSource) subscribe(request *api.TailRequest) *testSubscriber {
	s.t.Helper()
	conn, err := transport.Dial(s.t.Context(), transporttest.NewCertificate(s.t, entry.GenerateSigner()), s.target, transport.ProtocolTail)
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
	source := startSource(t, 0, FeedOptions{RetentionBytes: 1 << 20})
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
	source := startSource(t, 0, FeedOptions{RetentionBytes: 1 << 20})
	live := source.subscribe(&api.TailRequest{FromPosition: 1}).expectAccepted()
	source.publish(1, 10, false)
	source.publish(11, 11, true)
	live.expectRecordsThrough(11, "body")
	source.subscribe(&api.TailRequest{FromPosition: 5}).expectError(entry.CodeRangeUnavailable)
}

func TestRelayDropsPagesBySizeAndAge(t *testing.T) {
	source := startSource(t, 0, FeedOptions{RetentionBytes: 300})
	source.publish(1, 10, false)
	source.publish(11, 20, false)
	source.subscribe(&api.TailRequest{FromPosition: 1}).expectError(entry.CodeRangeUnavailable)
	source.subscribe(&api.TailRequest{FromPosition: 11}).expectRecordsThrough(20, "body")
	source.server.maintainFeeds(time.Now().Add(2*maxPageAge), time.Second)
	source.subscribe(&api.TailRequest{FromPosition: 11}).expectError(entry.CodeRangeUnavailable)
}

func TestReplicaReadsLivePagesOnceAndOlderOnesAfresh(t *testing.T) {
	var readCount atomic.Int64
	var label atomic.Value
	label.Store("body")
	source := startSource(t, 0, FeedOptions{RetentionBytes: 1 << 20, ReadPage: func(_ context.Context, from, to uint64) (*api.Page, error) {
		readCount.Add(1)
		return buildPage(from, min(to, from+99), label.Load().(string)), nil
	}})
	var subscribers []*testSubscriber
	for range 8 {
		subscribers = append(subscribers, source.subscribe(&api.TailRequest{FromPosition: 1}).expectAccepted())
	}
	source.feed.Advance(250)
	for _, subscriber := range subscribers {
		subscriber.expectRecordsThrough(250, "body")
	}
	if readCount.Load() != 3 {
		t.Fatalf("8 subscribers caused %d reads of 3 pages", readCount.Load())
	}
	label.Store("stub")
	late := source.subscribe(&api.TailRequest{FromPosition: 150}).expectAccepted()
	source.feed.Advance(3 * catchUpLag)
	late.expectRecordsThrough(3*catchUpLag, "stub")
}

func TestRevocationEndsStreamBeforeNextPage(t *testing.T) {
	source := startSource(t, 0, FeedOptions{RetentionBytes: 1 << 20})
	subscriber := source.subscribe(&api.TailRequest{FromPosition: 1}).expectAccepted()
	source.isRevoked.Store(true)
	source.publish(1, 1, false)
	subscriber.expectError(entry.CodePermissionDenied)
	source.subscribe(&api.TailRequest{FromPosition: 1}).expectError(entry.CodePermissionDenied)
}

func buildRelayRequest(port uint32) *api.TailRequest {
	return &api.TailRequest{FromPosition: 1, RelayOffer: &api.RelayOffer{Port: port, Id: uint64(port), RetentionBytes: 1 << 30}}
}

func TestRelayRefusesItsOwnAncestor(t *testing.T) {
	source := startSource(t, 0, FeedOptions{RetentionBytes: 1 << 20})
	source.feed.SetUpstreamPath([]uint64{1, 9})
	source.subscribe(buildRelayRequest(1)).expectError(entry.CodeRelayCycle)
	subscriber := source.subscribe(buildRelayRequest(2)).expectAccepted()
	source.feed.SetUpstreamPath([]uint64{2, 9})
	subscriber.expectError(entry.CodeRelayCycle)
}

func TestSourceOverBudgetRedirectsToItsRelays(t *testing.T) {
	source := startSource(t, 1000, FeedOptions{RetentionBytes: 1 << 20})
	var subscribers []*testSubscriber
	for port := range uint32(4) {
		subscribers = append(subscribers, source.subscribe(buildRelayRequest(port+1)).expectAccepted())
	}
	source.publish(1, 100, false)
	for _, subscriber := range subscribers {
		subscriber.expectRecordsThrough(100, "body")
	}
	source.server.maintainFeeds(time.Now().Add(2*settleTime), time.Second)
	for _, subscriber := range subscribers[2:] {
		if address := subscriber.expectRedirect(); address != "127.0.0.1:1" && address != "127.0.0.1:2" {
			t.Fatalf("a new subscriber went to %s, expected one of the two oldest", address)
		}
	}
	if address := source.subscribe(&api.TailRequest{FromPosition: 1, FailedRelays: []string{"127.0.0.1:1"}}).expectRedirect(); address != "127.0.0.1:2" {
		t.Fatalf("redirected to %s, expected the relay that has not failed", address)
	}
	source.subscribe(&api.TailRequest{FromPosition: 1, RefuseRedirect: true}).expectRecordsThrough(100, "body")
	source.subscribe(&api.TailRequest{FromPosition: 1, FailedRelays: []string{"127.0.0.1:1", "127.0.0.1:2"}}).expectRecordsThrough(100, "body")
}

func TestStalledSubscriberDelaysNoOther(t *testing.T) {
	source := startSource(t, 0, FeedOptions{RetentionBytes: 1 << 20})
	source.subscribe(&api.TailRequest{FromPosition: 1}).expectAccepted()
	reader := source.subscribe(&api.TailRequest{FromPosition: 1}).expectAccepted()
	label := string(make([]byte, 64<<10))
	// 32 MiB is more than the socket buffers of the stalled subscriber hold.
	for position := uint64(1); position <= 512; position++ {
		source.feed.Publish(buildPage(position, position, label), false)
		reader.expectRecordsThrough(position, label)
	}
	if source.feed.pageBytes > 1<<20 {
		t.Fatalf("the feed holds %d bytes, above its retention", source.feed.pageBytes)
	}
}

func TestRelayFarBehindRefusesASubscriber(t *testing.T) {
	source := startSource(t, 0, FeedOptions{RetentionBytes: 1 << 20})
	source.publish(1, 10, false)
	source.subscribe(&api.TailRequest{FromPosition: 10 + maxRelayLag}).expectAccepted()
	source.subscribe(&api.TailRequest{FromPosition: 11 + maxRelayLag}).expectError(entry.CodeRangeUnavailable)
}

func TestReplicaPacesItsPagesForTheReportedTree(t *testing.T) {
	source := startSource(t, 0, FeedOptions{ReadPage: func(context.Context, uint64, uint64) (*api.Page, error) { return nil, errors.New("no records") }})
	subscriber := source.subscribe(buildRelayRequest(1)).expectAccepted()
	if source.server.maintainFeeds(time.Now(), time.Second); source.feed.slotInterval.Load() != 0 {
		t.Fatalf("one subscriber is paced at %d ns", source.feed.slotInterval.Load())
	}
	subscriber.sendReport(&api.TailReport{DescendantCount: 199})
	testutil.WaitUntil(t, "the feed is paced for 200 subscribers", func() bool {
		source.server.maintainFeeds(time.Now(), time.Second)
		return source.feed.descendantCount.Load() == 200 && source.feed.slotInterval.Load() == int64(maxSlotInterval)
	})
}

func (s *testSubscriber) sendReport(report *api.TailReport) {
	s.t.Helper()
	testutil.RequireNoError(s.t, s.conn.WriteMessage(transport.FrameTailReport, report))
}

func TestStandbySendsOnlyWhatItsSubscriberLacks(t *testing.T) {
	source := startSource(t, 0, FeedOptions{RetentionBytes: 1 << 20})
	source.publish(1, 10, false)
	source.publish(11, 20, false)
	subscriber := source.subscribe(&api.TailRequest{FromPosition: 1, IsStandby: true}).expectAccepted()
	// Statuses are further apart than standbyDelay, so a page would come between them.
	subscriber.sendReport(&api.TailReport{Position: 5, WasBlocked: true})
	subscriber.expectAccepted().expectAccepted()
	subscriber.sendReport(&api.TailReport{Position: 20})
	subscriber.expectAccepted().expectAccepted()

	subscriber.sendReport(&api.TailReport{Position: 24})
	subscriber.expectAccepted().expectAccepted()
	source.publish(21, 30, false)
	subscriber.next = 25
	subscriber.expectRecordsThrough(30, "body")
	source.isRevoked.Store(true)
	source.publish(31, 40, false)
	subscriber.expectError(entry.CodePermissionDenied)
}

func TestOnlyALeafWithRoomIsAStandby(t *testing.T) {
	source := startSource(t, 0, FeedOptions{RetentionBytes: 1 << 20})
	request := &api.TailRequest{FromPosition: 1, IsStandby: true}
	for range maxStandbyCount {
		source.subscribe(request).expectAccepted()
	}
	source.subscribe(request).expectError(entry.CodeUnavailable)
	source.subscribe(buildRelayRequest(7)).expectAccepted()
	if address := source.subscribe(request).expectRedirect(); address != "127.0.0.1:7" {
		t.Fatalf("redirected to %s, expected the relay below", address)
	}
}
