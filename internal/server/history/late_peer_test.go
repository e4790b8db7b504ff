package history

import (
	"math"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestCatchUpAsksALatePeerOnlyOnceItIsAlive(t *testing.T) {
	log := newTestLog(t)
	for isAlive, expected := range map[bool]entry.Code{false: entry.CodeInvalidStub, true: ""} {
		catchUp := CatchUp{
			Target: log.SignHead(log.tombstone), MaxReplayedRecords: math.MaxUint64, Logger: discardLogger,
			Peers: []Peer{log.newWithholdingPeer()}, LatePeers: []LatePeer{{log.newHonestPeer(), func() bool { return isAlive }}},
			StoreBatch: func(batch.Verified) error { return nil },
		}
		if _, _, err := catchUp.Run(t.Context(), verifier.New(log.ID)); entry.GetCode(err) != expected {
			t.Errorf("with isAlive %t, the catch-up returned %v, expected code %q", isAlive, err, expected)
		}
	}
}
