package bench

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	clockProbeCount   = 40
	clockProbeTimeout = 250 * time.Millisecond
	clockMessageBytes = 16
)

// runClock reads the time since the start of the measurement, which is negative during the warmup.
type runClock struct{ origin time.Time }

// newRunClock returns a monotonic clock whose zero is the wall-clock time origin.
func newRunClock(origin time.Time) runClock {
	now := time.Now()
	return runClock{now.Add(origin.Sub(now.Round(0)))}
}

func (c runClock) getElapsed() time.Duration { return time.Since(c.origin) }

// waitUntil returns ctx's error if it ends before the clock reads elapsed.
func (c runClock) waitUntil(ctx context.Context, elapsed time.Duration) error {
	wait.Sleep(ctx, elapsed-c.getElapsed())
	return ctx.Err()
}

// serveClock answers each probe with the probe's first 8 bytes and this machine's time, until conn is closed.
func serveClock(conn net.PacketConn) {
	message := make([]byte, clockMessageBytes)
	for {
		length, sender, err := conn.ReadFrom(message)
		if err != nil {
			return
		}
		if length == clockMessageBytes {
			binary.BigEndian.PutUint64(message[8:], uint64(time.Now().UnixNano()))
			// The sender repeats a lost probe.
			_, _ = conn.WriteTo(message, sender)
		}
	}
}

// measureClockOffset returns how far the clock at address is ahead of this machine's.
// The bound on the error is half of the shortest round trip.
func measureClockOffset(ctx context.Context, address string) (offset, errorBound time.Duration, err error) {
	conn, err := net.Dial("udp", address)
	if err != nil {
		return 0, 0, err
	}
	defer conn.Close()
	errorBound = infinite
	message := make([]byte, clockMessageBytes)
	for probe, answerCount := uint64(0), 0; answerCount < clockProbeCount; probe++ {
		if ctx.Err() != nil {
			return 0, 0, fmt.Errorf("the reference clock at %s does not answer: %w", address, ctx.Err())
		}
		binary.BigEndian.PutUint64(message, probe)
		sentAt := time.Now()
		if err = conn.SetDeadline(sentAt.Add(clockProbeTimeout)); err == nil {
			_, err = conn.Write(message)
		}
		for isAnswered := false; err == nil && !isAnswered; isAnswered = binary.BigEndian.Uint64(message) == probe {
			_, err = conn.Read(message)
		}
		if err != nil {
			time.Sleep(clockProbeTimeout)
			continue
		}
		answerCount++
		if oneWay := time.Since(sentAt) / 2; oneWay < errorBound {
			offset, errorBound = time.Unix(0, int64(binary.BigEndian.Uint64(message[8:]))).Sub(sentAt.Add(oneWay)), oneWay
		}
	}
	return offset, errorBound, nil
}
