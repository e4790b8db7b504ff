package fanout

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"flag"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/feed"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/subscriber"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/simnet"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// byteScale is the number of bytes on a real network that a simulated byte stands for.
	byteScale = 32
	// Pages of pageBytes each pageInterval are the 24 MB/s of the busiest shard.
	pageInterval = 10 * time.Millisecond
	pageBytes    = 240_000 / byteScale
	replicaCount = 3
	// catchUpFactor is the number of batches that a trailing replica applies for each new one.
	catchUpFactor = 5
)

var defaultSeed = flag.Uint64("seed", 1, "seed of the simulations that name none")

// simulation runs the production feeds and subscribers on simulated machines in virtual time. A
// page is one record, and its head is its position.
type simulation struct {
	t *testing.T
	// seed selects the relays that fail, and the order in which views join.
	seed       uint64
	log        *logtest.Log
	state      *verifier.Verifier
	network    simnet.Network
	goroutines sync.WaitGroup
	replicas   []*process
	views      []*process
	// backlogs holds the batches that each replica's latest process has yet to apply.
	backlogs [replicaCount]backlog
	// featureLevel is 0 for the latest.
	featureLevel atomic.Uint32

	mutex sync.Mutex
	// pages and publishTimes are indexed by position.
	pages        [][]byte
	publishTimes []time.Time
	alarmSources []string
	// onFrame, if set, may change or drop each frame that a source writes.
	onFrame    func(from *process, to netip.Addr, frame []byte) []byte
	revokedKey entry.PublicKey
}

type backlog struct {
	replica *process
	batches []batch.Verified
}

// process is a replica or a view, alone on its machine.
type process struct {
	*simulation
	*simnet.Machine
	index  int
	ctx    context.Context
	cancel context.CancelFunc
	server *feed.Server
	feed   *feed.Feed

	position atomic.Uint64
	// verificationTime is the time.Duration that a view takes for a page.
	verificationTime atomic.Int64
	// repairCount counts the repairs that a view has started.
	repairCount atomic.Int64
	// delays holds the time from each position's publication to its verification, under mutex.
	delays map[uint64]time.Duration
}

func getKey(address netip.Addr) (key entry.PublicKey) {
	copy(key[:], address.AsSlice())
	return key
}

func newConn(conn net.Conn, address netip.Addr) *transport.Conn {
	return transport.NewConn(conn, transport.Peer{PublicKey: getKey(address), Address: address})
}

func runSimulation(t *testing.T, viewCount int, scenario func(*simulation)) {
	runSeededSimulation(t, *defaultSeed, viewCount, scenario)
}

func runSeededSimulation(t *testing.T, seed uint64, viewCount int, scenario func(*simulation)) {
	testutil.SkipIfShort(t)
	t.Parallel()
	testutil.RunBubble(t, func(t *testing.T) {
		s := &simulation{t: t, seed: seed, log: logtest.NewLog(t)}
		s.state, s.network.ByteScale = s.log.CopyVerifier(), byteScale
		s.pages, s.publishTimes = make([][]byte, s.log.GetPosition()+1), make([]time.Time, s.log.GetPosition()+1)
		for index := range replicaCount {
			s.replicas = append(s.replicas, s.startProcess(s.network.AddMachine(), index, true))
		}
		for range viewCount {
			s.startView()
		}
		defer s.goroutines.Wait()
		defer func() {
			for _, running := range slices.Concat(s.replicas, s.views) {
				running.stop()
			}
		}()
		s.publishPages(1500 * time.Millisecond)
		scenario(s)
	})
}

func (s *simulation) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

func (s *simulation) authorize(_ context.Context, peer transport.Peer) (err error) {
	s.update(func() {
		if peer.PublicKey == s.revokedKey {
			err = entry.Errorf(entry.CodePermissionDenied, "the key is revoked")
		}
	})
	return err
}

func (s *simulation) startProcess(machine *simnet.Machine, index int, isReplica bool) *process {
	p := &process{simulation: s, Machine: machine, index: index, delays: map[uint64]time.Duration{}}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	options := feed.Options{Admit: s.authorize, Authorize: s.authorize, RetentionBytes: 128 << 20 / byteScale}
	if isReplica {
		options.Replica, s.backlogs[index].replica = p, p
	}
	p.server = feed.NewServer(feed.DefaultEgressBytesPerSecond / byteScale)
	p.feed = p.server.AddFeed(s.log.Name, options)
	s.goroutines.Go(func() { p.server.Run(p.ctx) })
	p.Listen(func(accepted net.Conn, from *simnet.Machine) {
		conn := newConn(&observedConn{Conn: accepted, from: p, to: from.Address}, from.Address)
		defer conn.Close()
		if err := p.server.ServeTail(p.ctx, conn, func(string) (*feed.Feed, error) { return p.feed, nil }); err != nil {
			_ = conn.WriteError(err) // The subscriber may have left.
		}
	})
	return p
}

// breakTie sleeps for under 0.1 ms, depending on the seed and the two machines. Otherwise Go's scheduler would
// decide in which order views join, and so the shapes of the trees.
func (p *process) breakTie(peer netip.Addr) {
	pair := binary.BigEndian.Uint64(append(p.Address.AsSlice(), peer.AsSlice()...))
	wait.Sleep(p.ctx, time.Duration(mathrand.NewPCG(p.seed, pair).Uint64()%uint64(100*time.Microsecond)))
}

func (p *process) stop() {
	p.Kill()
	p.cancel()
}

func (p *process) getName() string { return p.GetListenAddress().String() }

// observedConn passes the frames that a source writes through simulation.onFrame.
type observedConn struct {
	net.Conn
	from *process
	to   netip.Addr
	// unsent is the start of a frame that continues in the next write.
	unsent []byte
}

func (c *observedConn) Write(data []byte) (int, error) {
	c.from.mutex.Lock()
	var sent []byte
	for c.unsent = append(c.unsent, data...); len(c.unsent) >= transport.FrameHeaderBytes; {
		length := transport.FrameHeaderBytes + int(binary.BigEndian.Uint32(c.unsent))
		if length > len(c.unsent) {
			break
		}
		frame := c.unsent[:length:length]
		if c.unsent = c.unsent[length:]; c.from.onFrame != nil {
			frame = c.from.onFrame(c.from, c.to, frame)
		}
		sent = append(sent, frame...)
	}
	c.from.mutex.Unlock()
	if len(sent) == 0 {
		return len(data), nil
	}
	_, err := c.Conn.Write(sent)
	return len(data), err
}

// NewAnchoredPage implements feed.Replica.
func (*process) NewAnchoredPage(last uint64) (*api.Page, error) {
	return &api.Page{Head: binary.AppendUvarint(nil, last)}, nil
}

// ReadPage implements feed.Replica.
func (p *process) ReadPage(_ context.Context, from, _ uint64) (*api.Page, error) {
	page, err := p.NewAnchoredPage(from)
	p.update(func() { page.FirstPosition, page.RecordCount, page.Records = from, 1, p.pages[from] })
	return page, err
}

// GetFeatureLevel implements feed.Replica.
func (p *process) GetFeatureLevel() entry.FeatureLevel {
	return cmp.Or(entry.FeatureLevel(p.featureLevel.Load()), entry.LatestFeatureLevel)
}

// GetSetIndex implements feed.Replica.
func (p *process) GetSetIndex() (int, int) { return p.index, replicaCount }

func (s *simulation) startView() { s.startViewAt(s.state.GetPosition(), true) }

func (s *simulation) startViewAt(position uint64, acceptsConnections bool) {
	s.startViewOn(s.network.AddMachine(), position, acceptsConnections)
}

func (s *simulation) startViewOn(machine *simnet.Machine, position uint64, acceptsConnections bool) {
	p := s.startProcess(machine, len(s.views), false)
	s.views = append(s.views, p)
	p.position.Store(position)
	options := subscriber.Options{
		Shard: s.log.Name, Position: position, Logger: slog.New(slog.NewTextHandler(repairCounter{&p.repairCount}, nil)),
		OnAlarm: func(source string, _ *entry.Error) {
			s.update(func() { s.alarmSources = append(s.alarmSources, source) })
		},
		ListReplicas: func(context.Context) (sources []subscriber.Source, err error) {
			for offset := range replicaCount {
				name := s.replicas[(p.index%2+offset)%replicaCount].getName()
				sources = append(sources, subscriber.Source{Name: name, Target: transport.Target{Address: name}})
			}
			return sources, nil
		},
		Dial: func(ctx context.Context, target transport.Target) (*transport.Conn, error) {
			address := netip.MustParseAddrPort(target.Address).Addr()
			p.breakTie(address)
			conn, err := p.Dial(ctx, address)
			if err != nil {
				return nil, err
			}
			return newConn(conn, address), nil
		},
	}
	if acceptsConnections {
		options.Stripes = &p.server.Stripes
		options.Offer = &api.RelayOffer{Port: 1, RetentionBytes: 128 << 20 / byteScale, EgressBytesPerSecond: feed.DefaultEgressBytesPerSecond}
	}
	s.goroutines.Go(func() { p.verifyPages(subscriber.Start(p.ctx, options)) })
}

// repairCounter is a log that counts the starts of repairs.
type repairCounter struct{ count *atomic.Int64 }

func (c repairCounter) Write(line []byte) (int, error) {
	c.count.Add(int64(bytes.Count(line, []byte("repairing"))))
	return len(line), nil
}

func (p *process) verifyPages(source *subscriber.Subscriber) {
	defer source.Wait()
	for pages, err := source.TakePages(); err == nil; pages, err = source.TakePages() {
		for _, page := range pages {
			position := p.position.Load() + 1
			if page.FirstPosition != position {
				p.t.Errorf("view %d took position %d, expected %d", p.index, page.FirstPosition, position)
			}
			if expected, _ := p.ReadPage(p.ctx, position, position); !bytes.Equal(page.Records, expected.Records) || !bytes.Equal(page.Head, expected.Head) {
				source.RejectPage(position-1, page, entry.Errorf(entry.CodeChainMismatch, "the page differs from the log"))
				break
			}
			time.Sleep(time.Duration(p.verificationTime.Load()))
			source.ObserveHead(position)
			if relayed := page.TakeForRelay(); relayed.Compressed != nil {
				p.feed.PublishCompressedPage(relayed.Page, relayed.Compressed, false)
				page.Buffer.Release()
			} else {
				p.feed.PublishPage(relayed.Page, false)
			}
			p.update(func() { p.delays[position] = time.Since(p.publishTimes[position]) })
			p.position.Store(position)
		}
	}
}

func (s *simulation) publishPage(byteCount int) uint64 {
	payload := make([]byte, byteCount)
	_, _ = rand.Read(payload) // It never fails.
	record := s.log.GetRecord(s.log.Admin.AppendEvent("scan", "key", string(payload)))
	builder := batch.NewBuilder(s.state, 1)
	builder.Append(&verifier.Prepare(s.log.ID, [][]byte{record.Data})[0], record.Timestamp+time.Now().UnixMicro())
	s.update(func() {
		s.pages, s.publishTimes = append(s.pages, entry.AppendRecord(nil, builder.GetBatch().GetRecords()[0].Record)), append(s.publishTimes, time.Now())
	})
	for index := range s.backlogs {
		s.backlogs[index].addBatch(builder.GetBatch())
	}
	return record.Position
}

// addBatch queues added, and applies up to catchUpFactor batches unless the replica is stopped.
func (b *backlog) addBatch(added batch.Verified) {
	b.batches = append(b.batches, added)
	for count := 0; count < catchUpFactor && len(b.batches) > 0 && b.replica.ctx.Err() == nil; count++ {
		b.replica.feed.AddBatch(b.batches[0])
		b.replica.feed.PublishHead(b.batches[0].GetRecords()[0].Position)
		b.batches = b.batches[1:]
	}
}

// publishPages runs the busiest shard's load, and returns its positions.
func (s *simulation) publishPages(duration time.Duration) (positions []uint64) {
	return s.publishPagesOfSize(pageBytes, duration)
}

func (s *simulation) publishPagesOfSize(byteCount int, duration time.Duration) (positions []uint64) {
	for range duration / pageInterval {
		positions = append(positions, s.publishPage(byteCount))
		time.Sleep(pageInterval)
	}
	return positions
}

// listSlowestDelays waits for the views, and returns in ascending order the delay of each position in
// the slowest view that is running and not excluded.
func (s *simulation) listSlowestDelays(positions []uint64, excluded ...*process) []time.Duration {
	s.t.Helper()
	time.Sleep(10 * time.Second)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delays := make([]time.Duration, len(positions))
	for _, view := range s.views {
		if view.ctx.Err() != nil || getKey(view.Address) == s.revokedKey {
			continue
		}
		if actual := view.position.Load(); actual != s.state.GetPosition() {
			s.t.Errorf("view %d is at position %d of %d", view.index, actual, s.state.GetPosition())
		}
		for index, position := range positions {
			if !slices.Contains(excluded, view) {
				delays[index] = max(delays[index], view.delays[position])
			}
		}
	}
	slices.Sort(delays)
	s.t.Logf("slowest view: p50 %s, p99 %s, maximum %s", delays[len(delays)/2], delays[len(delays)*99/100], delays[len(delays)-1])
	return delays
}

func (s *simulation) requireMaxDelay(limit time.Duration, positions []uint64, excluded ...*process) {
	s.t.Helper()
	if actual := slices.Max(s.listSlowestDelays(positions, excluded...)); actual > limit {
		s.t.Errorf("a page took %s to reach a view, expected at most %s", actual, limit)
	}
}

// listRelays returns the views that forward a stripe, in an order that the seed selects.
func (s *simulation) listRelays() []*process {
	before := map[*process]int{}
	for _, view := range s.views {
		before[view] = view.GetSentBytes()
	}
	s.publishPages(10 * pageInterval)
	relays := slices.DeleteFunc(slices.Clone(s.views), func(view *process) bool { return view.GetSentBytes()-before[view] < 2*pageBytes })
	mathrand.New(mathrand.NewPCG(s.seed, 0)).Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	return relays
}

// measureReplicaCopies returns how many times the busiest replica sent the bytes of run's pages.
func (s *simulation) measureReplicaCopies(run func() []uint64) (positions []uint64, copyCount float64) {
	var before []int
	for _, replica := range s.replicas {
		before = append(before, replica.GetSentBytes())
	}
	positions = run()
	for index, replica := range s.replicas {
		copyCount = max(copyCount, float64(replica.GetSentBytes()-before[index])/float64(len(positions)*pageBytes))
	}
	return positions, copyCount
}
