package main

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"sort"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/code"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
)

const (
	neededStripeCount = 4
	// maxUnstripedEventCount is the size of the largest groups that are sent as whole pages.
	maxUnstripedEventCount = 16
	noStripe               = -1
	// stripeDelay separates the arrivals of a group's fragments, which take different paths between machines.
	stripeDelay = 300 * time.Microsecond
	// groupsPerStripeOrder is the number of groups after which the stripes arrive in another order.
	groupsPerStripeOrder = 100
	// firstSaveDelay follows the grants, so that the view's first save ends before the rows arrive.
	firstSaveDelay = 300 * time.Millisecond
)

// source answers the tail requests of the benchmark's views.
type source struct {
	preload, groups []storedPage
	// frames has the frame of each group and stripe.
	frames  [][stripeCount][]byte
	pacings map[entry.PublicKey]*pacing
}

// startSource serves the log of directory until tb ends.
func startSource(tb testing.TB, directory string) {
	cluster, writers := startCluster(tb)
	s := &source{preload: readPages(directory, preloadName), groups: readPages(directory, groupsName), pacings: map[entry.PublicKey]*pacing{}}
	s.encodeFrames(cluster.Country.Registry.GetPosition())
	createControlFile(directory)
	for index, all := 0, mapPacings(directory); index < readerCount; index++ {
		s.pacings[logtest.NewSigner(getReaderName(index)).GetPublicKey()] = &all[index]
	}
	// The nodes hide their last entry, so they confirm no head that would contradict the generated log.
	lastGrant := cluster.Log.GetPosition()
	writers[0].AppendEvent("scan", "hidden", "{}")
	for nodeIndex, node := range cluster.Nodes {
		node.SetBehavior(fakecluster.Behavior{MaxPosition: lastGrant, ServeShardTail: func(ctx context.Context, conn *transport.Conn, request *api.TailRequest) error {
			return s.serveTail(ctx, conn, request, nodeIndex)
		}})
	}
	options := cluster.GetClientOptions(nil)
	requireNoError(os.WriteFile(filepath.Join(directory, sourceName), requireValue(json.Marshal(sourceConfig{options.Trust, options.Seeds})), 0o600))
}

func (s *source) encodeFrames(registryPosition uint64) {
	s.frames = make([][stripeCount][]byte, len(s.groups))
	var workers sync.WaitGroup
	for worker, workerCount := 0, runtime.GOMAXPROCS(0); worker < workerCount; worker++ {
		workers.Go(func() {
			var encoder code.Encoder
			for index := worker; index < len(s.groups); index += workerCount {
				group := s.groups[index]
				anchor := requireValue(proto.Marshal(&api.Page{Head: group.head, RegistryPosition: registryPosition}))
				layout := code.Layout{NeededCount: neededStripeCount, FragmentCount: stripeCount}
				for stripe, fragment := range requireValue(encoder.EncodePage(layout, group.firstPosition, group.lastPosition, group.records)) {
					fragment.Anchor = anchor
					s.frames[index][stripe] = transport.EndFrame(fragment.AppendEncoding(transport.BeginFrame(nil, transport.FrameFragment)), 0)
				}
			}
		})
	}
	workers.Wait()
}

// serveTail gives each node two stripes. The ID of a stripe's tree is its index plus 1.
func (s *source) serveTail(ctx context.Context, conn *transport.Conn, request *api.TailRequest, nodeIndex int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var isPaused atomic.Bool
	go func() {
		defer cancel()
		for frameType, payload, err := conn.ReadFrame(); err == nil; frameType, payload, err = conn.ReadFrame() {
			if demand := new(api.StripeDemand); frameType == transport.FrameStripeDemand && transport.DecodeFrame(payload, demand) == nil {
				isPaused.Store(demand.IsPaused)
			}
		}
	}()
	switch {
	case request.JoinsTrees:
		first := uint32(2 * nodeIndex)
		err := conn.WriteMessage(transport.FrameTreeAssignment, &api.TreeAssignment{Trees: []*api.TreeEdges{{TreeId: uint64(first + 1), Stripe: first}, {TreeId: uint64(first + 2), Stripe: first + 1}}})
		<-ctx.Done()
		return err
	case request.TreeId != 0:
		stripe := int(request.TreeId - 1)
		return s.serveGroups(ctx, conn, stripe, request.FromPosition, func(index int) error {
			if isPaused.Load() {
				return nil
			}
			_, err := conn.Write(s.frames[index][stripe])
			return err
		})
	}
	if err := s.servePreload(conn, request.FromPosition); err != nil {
		return err
	}
	isStriped := s.groups[0].countRecords() > maxUnstripedEventCount
	if !isStriped {
		go func() {
			defer cancel()
			_ = s.serveGroups(ctx, conn, noStripe, request.FromPosition, func(index int) error { return writePage(conn, s.groups[index]) }) // The view reconnects.
		}()
	}
	var err error
	for ; err == nil && ctx.Err() == nil; time.Sleep(transport.MinStatusInterval) {
		err = conn.WriteMessage(transport.FrameTailStatus, &api.TailStatus{Position: s.groups[0].firstPosition - 1, AdvisesStripes: isStriped})
	}
	return err
}

func writePage(conn *transport.Conn, page storedPage) error {
	return conn.WriteMessage(transport.FramePage, &api.Page{FirstPosition: page.firstPosition, RecordCount: uint32(page.countRecords()), Records: page.records, Head: page.head})
}

func (s *source) servePreload(conn *transport.Conn, fromPosition uint64) (err error) {
	for _, page := range s.preload {
		if err == nil && page.firstPosition >= fromPosition {
			err = writePage(conn, page)
		}
		if page.firstPosition == 1 {
			time.Sleep(firstSaveDelay)
		}
	}
	return err
}

// serveGroups calls send with the index of each group when that is due.
func (s *source) serveGroups(ctx context.Context, conn *transport.Conn, stripe int, fromPosition uint64, send func(index int) error) error {
	pace := s.pacings[conn.Peer.PublicKey]
	for next := sort.Search(len(s.groups), func(index int) bool { return s.groups[index].firstPosition >= fromPosition }); ctx.Err() == nil; {
		if int64(next) >= pace.endGroup.Load() {
			time.Sleep(5 * time.Millisecond)
			continue
		}
		if interval := pace.intervalNanoseconds.Load(); interval != 0 {
			var delay time.Duration
			if stripe != noStripe {
				delay = time.Duration((stripe+next/groupsPerStripeOrder)%stripeCount) * stripeDelay
			}
			time.Sleep(time.Until(time.Unix(0, pace.startNanoseconds.Load()+(int64(next)-pace.firstGroup.Load())*interval).Add(delay)))
		} else if int64(s.groups[next].lastPosition) > pace.readablePosition.Load()+pace.backlogCount.Load() {
			time.Sleep(time.Millisecond)
			continue
		}
		if err := send(next); err != nil {
			return err
		}
		next++
	}
	return ctx.Err()
}
