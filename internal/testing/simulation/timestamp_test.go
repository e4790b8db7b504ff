package simulation

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

func TestExpiryRefusalStaysFinalOnceClocksAreSlow(t *testing.T) {
	for name, replaceLeader := range map[string]func(*transcript) *node{
		"after a restart of all nodes": func(s *transcript) *node {
			s.rebootAll()
			return s.b
		},
		"after a failover": func(s *transcript) *node {
			s.b.kill()
			s.waitUntil("another node leads", func() bool { return s.findLeader() != nil })
			return s.findLeader()
		},
		"on a leader that joined by a snapshot": func(s *transcript) *node {
			s.b.wipeDisk()
			s.b.start()
			return s.b
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithLeader(t, threeLedByB, func(s *transcript) {
				setClockErrors := func(clockError time.Duration) {
					for _, n := range s.nodes {
						n.clockError = clockError
					}
					s.runFor(time.Second)
				}
				requireExpiry := func(n *node) {
					data := getFixture().streams[streamCount-1][s.savedCount]
					result := s.waitForResponse(n.sendRequest(func(target *replica.Replica, tag *request) {
						target.Submit(replica.Submission{Prepared: getFixture().prepare(data), Tag: tag})
					}, func(response) {}))
					s.require(result.err != nil && result.err.Code == entry.CodeGrantExpired, "response is %+v, expected grant_expired", result)
				}
				// The writer's grant expires after a year. No checkpoint is due in the minute around that time.
				s.skippedTime = 365*24*time.Hour - s.now - 30*time.Second
				setClockErrors(s.skippedTime)
				s.waitForResponse(s.b.requestCheckpoint())
				s.runFor(time.Minute)
				size := s.checker.getSize()
				requireExpiry(s.b)
				s.runFor(time.Minute)
				s.require(s.checker.getSize() == size, "a record holds the timestamp of the refusal")

				setClockErrors(s.skippedTime - time.Hour)
				leader := replaceLeader(s)
				s.waitUntilLeads(leader)
				requireExpiry(leader)
			})
		})
	}
}
