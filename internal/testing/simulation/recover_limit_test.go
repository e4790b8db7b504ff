package simulation

import (
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// journal/bugs/recover-trusted-a-rebooted-disk.md argues that no node can tell the two runs apart.
func TestOnlyAHeadShowsTheReceiptsOfAnOldImageAndALostDisk(t *testing.T) {
	for _, hasLostReceipt := range []bool{false, true} {
		runWithLeader(t, threeLedByB, func(s *transcript) {
			s.a.cutPower()
			image, position := s.a.disk, s.checker.getSize()
			s.a.start()
			s.waitUntilCurrent(s.a)
			s.c.kill()
			if hasLostReceipt {
				s.appendEntry()
			}
			s.b.wipeDisk()
			s.a.rebootFromImage(image)
			s.b.start()
			s.c.start()
			s.requireNoElection(s.nodes...)
			if hasLostReceipt {
				s.requireRecoverRefusal(s.c, s.acceptLossAfterLatestHead(), entry.CodeTruncated, fmt.Sprintf("lacks positions %[1]d to %[1]d", position+1))
				return
			}
			s.requireRecoverSuccess(s.c, nil)
			s.requireRecovery()
		})
	}
}
