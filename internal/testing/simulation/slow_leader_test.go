package simulation

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

// lateLinkDelay makes a link late, and leaves it alive.
const lateLinkDelay = 150 * time.Millisecond

func TestSlowLeaderWithoutASuccessorKeepsIssuingReceipts(t *testing.T) {
	const maxGap, minReceiptCount = 5 * time.Second, 30
	for name, disableFollower := range map[string]func(*node){
		"stalled disk": func(n *node) { n.stallDisk(time.Hour) },
		"slow disk":    func(n *node) { n.syncDelay = 2 * time.Second },
		"wiped disk":   func(n *node) { n.wipeDisk(); n.start() },
		"reboot":       func(n *node) { n.cutPower(); n.start() },
		"slow reboot":  func(n *node) { n.cutPower(); n.stallDisk(time.Hour); n.start() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithLeader(t, threeLedByB, func(s *transcript) {
				s.startWriter(200 * time.Millisecond)
				disableFollower(s.a)
				// The follower's first pings measure the link without the delay.
				s.runFor(replica.PingInterval + time.Millisecond)
				s.b.linkDelay = lateLinkDelay
				// The period includes a second attempt to replace the leader.
				for endTime := s.now + 36*time.Second; s.now < endTime; {
					gap := s.measureReceiptGap(func() { s.runFor(200 * time.Millisecond) })
					s.require(gap <= maxGap, "the receipt gap is %s, expected at most %s", gap, maxGap)
				}
				s.require(s.savedCount >= minReceiptCount, "%d entries have receipts, expected at least %d", s.savedCount, minReceiptCount)
				s.b.linkDelay, s.a.syncDelay = 0, time.Millisecond
				s.requireRecovery()
			})
		})
	}
}

func TestSlowLeaderIsReplacedOnceASuccessorCanWin(t *testing.T) {
	for _, stallDuration := range []time.Duration{0, 5 * time.Second} {
		runWithLeader(t, threeLedByB, func(s *transcript) {
			s.startWriter(200 * time.Millisecond)
			s.a.stallDisk(stallDuration)
			s.b.linkDelay = 2 * lateLinkDelay
			timeout := 1500*time.Millisecond + 8*stallDuration
			isReplaced := s.runUntil(timeout, func() bool { return s.findLeader() != nil && s.findLeader() != s.b })
			s.require(isReplaced, "no successor leads after %s, with a stall of %s", timeout, stallDuration)
			s.b.linkDelay = 0
			s.requireRecovery()
		})
	}
}
