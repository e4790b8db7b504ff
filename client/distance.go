package client

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// The nodes measure only each other, so a Writer leaves a replica whose round trip to it is over twice
// that of another. It tells no node, and so moves no other writer (journal/decisions/leave-out-the-slowest.md).
const (
	// A replica is distant only if none of distancePingCount pings is answered within minDistantRoundTrip.
	// A busy node reads requests in rounds, so the pings are sent at random times within maxPingSpacing.
	minDistantRoundTrip = 20 * time.Millisecond
	maxPingSpacing      = 32 * time.Millisecond
	distancePingCount   = 5
	// A Writer with receipts that slow first pings after about firstDistanceDelay, and then about once in each minDistanceInterval.
	// Each comparison costs handshakes, and multiplies the interval by four, up to maxDistanceInterval.
	firstDistanceDelay  = 2 * time.Second
	minDistanceInterval = 10 * time.Second
	maxDistanceInterval = 10 * time.Minute
)

// distanceState schedules a Writer's comparisons of replicas. The Writer's mutex guards it.
type distanceState struct {
	checkTime time.Time
	interval  time.Duration
	// Until avoidedUntil, only a slow replica can send the Writer back to avoidedName.
	avoidedName  string
	avoidedUntil time.Time
}

func (d *distanceState) isAvoided(nodeName string, now time.Time) bool {
	return nodeName == d.avoidedName && now.Before(d.avoidedUntil)
}

// drawAround keeps the Writers that started together from comparing together.
func drawAround(mean time.Duration) time.Duration { return mean/2 + rand.N(mean) }

// checkDistance starts a comparison if one is due. It follows a response on connection, and the caller holds the mutex.
func (w *Writer) checkDistance(connection *appendConnection, now time.Time) {
	d := &w.distance
	if d.checkTime.IsZero() {
		d.checkTime, d.interval = now.Add(drawAround(firstDistanceDelay)), minDistanceInterval
	}
	if now.Before(d.checkTime) || w.pipeline.window.latency < minDistantRoundTrip || connection.isMoving || connection.pongs != nil {
		return
	}
	pongs := wait.NewSignal()
	d.checkTime, connection.pongs = now.Add(drawAround(d.interval)), pongs
	w.goroutines.Go(func() {
		successor, isDistant := w.findCloserReplica(connection, pongs)
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if connection.pongs = nil; isDistant {
			d.interval = min(4*d.interval, maxDistanceInterval)
		}
		if successor != nil {
			connection.isMoving, d.interval = true, minDistanceInterval
			d.avoidedName, d.avoidedUntil = connection.nodeName, time.Now().Add(maxDistanceInterval)
			w.setSuccessor(connection, successor)
		}
	})
}

// findCloserReplica returns a connection with less than half of the round trip of current, or nil.
func (w *Writer) findCloserReplica(current *appendConnection, pongs <-chan struct{}) (closer *appendConnection, isDistant bool) {
	ctx, cancel := context.WithTimeout(w.ctx, maxScaledTimeout)
	defer cancel()
	roundTrip, isAnswered := measureRoundTrip(ctx, current, minDistantRoundTrip, func() bool {
		select {
		case <-pongs:
			return true
		case <-ctx.Done():
			return false
		}
	})
	if !isAnswered || roundTrip < minDistantRoundTrip {
		return nil, false
	}
	route, err := w.client.cluster.resolveForAppends(ctx, current.shard.name)
	if err != nil {
		return nil, true
	}
	for _, replica := range shuffleNodes(route.listReplicas()) {
		if replica.Name != current.nodeName {
			if closer = w.dialWithin(replica, current.shard, roundTrip/2); closer != nil {
				break
			}
		}
	}
	return closer, true
}

// dialWithin returns a connection to replica if that is not slow and answers a ping within maxRoundTrip, or nil.
func (w *Writer) dialWithin(replica node, shard *sharedShard, maxRoundTrip time.Duration) *appendConnection {
	ctx, cancel := context.WithTimeout(w.ctx, connectTimeout+distancePingCount*maxRoundTrip)
	defer cancel()
	conn, err := transport.Dial(ctx, w.client.certificate, replica.target, transport.ProtocolAppend)
	if err != nil {
		return nil
	}
	connection, keepOpen := &appendConnection{Conn: conn, nodeName: replica.Name, shard: shard}, context.AfterFunc(ctx, func() { conn.Close() })
	waitForPong := func() bool {
		var response api.AppendResponse
		return conn.ReadMessage(transport.FrameAppendResponse, &response) == nil && !response.GetIsSlow()
	}
	// A stream's first request waits for no round, unlike all later ones.
	if connection.sendPing() != nil || !waitForPong() {
		return nil
	}
	if roundTrip, isAnswered := measureRoundTrip(ctx, connection, maxRoundTrip, waitForPong); isAnswered && roundTrip < maxRoundTrip && keepOpen() {
		return connection
	}
	return nil
}

// measureRoundTrip returns the shortest of distancePingCount pings, or the first below sufficient. Noise only lengthens a ping.
func measureRoundTrip(ctx context.Context, connection *appendConnection, sufficient time.Duration, waitForPong func() bool) (roundTrip time.Duration, isAnswered bool) {
	roundTrip = math.MaxInt64
	for count := 0; count < distancePingCount && roundTrip >= sufficient; count++ {
		if !wait.Sleep(ctx, rand.N(maxPingSpacing)) {
			return 0, false
		}
		startTime := time.Now()
		if connection.sendPing() != nil || !waitForPong() {
			return 0, false
		}
		roundTrip = min(roundTrip, time.Since(startTime))
	}
	return roundTrip, true
}

// sendPing closes the connection if the write fails.
func (c *appendConnection) sendPing() error {
	return c.WriteMessage(transport.FrameAppendRequest, &api.AppendRequest{Shard: string(c.shard.name)})
}
