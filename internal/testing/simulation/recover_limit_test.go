package simulation

import (
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestRecoverRefusesWhenAnOldImageAndALostDiskFormAMajority(t *testing.T) {
	runWithLeader(t, threeLedByB, func(s *transcript) {
		s.a.cutPower()
		image := s.a.disk
		s.a.start()
		s.waitUntilCurrent(s.a)
		s.c.kill()
		receipt := s.appendEntry()
		s.b.wipeDisk()
		s.a.rebootFromImage(image)
		s.b.start()
		s.c.start()
		s.runFor(observationPeriod)
		var failure error
		if _, refusal := s.recoverFrom(s.c, nil); refusal == nil {
			// The writer resends its entry, which must get the same receipt.
			s.savedCount--
			failure = catchViolation(func() { s.appendEntry() })
		}
		testutil.ExpectFailure(t, fmt.Sprintf("at position %d, another replica %s", receipt.position, receipt.chainHash), failure)
	})
}
