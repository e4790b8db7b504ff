package subscriber

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// dialResult has a connection or an error.
type dialResult struct {
	source Source
	conn   *transport.Conn
	err    error
}

// dialRelays dials all of relays at once, and returns the results in their order. After the first connection, the
// preferred relays get as long again. The dials that are open then are cancelled, and have no result.
func (s *Subscriber) dialRelays(relays []Source, timeout time.Duration) []dialResult {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	startTime, results := time.Now(), make([]dialResult, len(relays))
	var dials sync.WaitGroup
	for index, relay := range relays {
		dials.Go(func() {
			conn, err := s.dialSource(ctx, relay, timeout)
			if err == nil || ctx.Err() == nil {
				results[index] = dialResult{relay, conn, err}
			}
			if err == nil && index == 0 {
				cancel()
			} else if err == nil {
				time.AfterFunc(time.Since(startTime), cancel)
			}
		})
	}
	dials.Wait()
	return slices.DeleteFunc(results, func(result dialResult) bool { return result.conn == nil && result.err == nil })
}

// startProbe dials the relay that payload names, and sends the result on conn.
func (m *membership) startProbe(ctx context.Context, conn *transport.Conn, payload []byte) error {
	probe := new(api.RelayProbe)
	if err := transport.DecodeFrame(payload, probe); err != nil {
		return err
	}
	relay, isValid := newRelaySource(probe.Relay)
	if !isValid || m.openProbeCount.Load() >= transport.MaxOpenProbes {
		return nil
	}
	m.openProbeCount.Add(1)
	m.goroutines.Go(func() {
		defer m.openProbeCount.Add(-1)
		probed, err := m.dialSource(ctx, relay, treeDialTimeout)
		if probe.IsReached = err == nil; probe.IsReached {
			probed.Close()
		}
		if ctx.Err() == nil {
			_ = conn.WriteMessage(transport.FrameRelayProbe, probe) // The connection's reader handles a failure.
		}
	})
	return nil
}
