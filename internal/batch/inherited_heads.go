package batch

import (
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// CheckInheritedHeads fails if one of records starts a port's import under a head that its country's shard
// did not sign. The port's replicas could otherwise revive a key that was revoked or replaced before the split.
func CheckInheritedHeads(state *verifier.Registry, records []Record) error {
	for i := range records {
		if e := records[i].Entry; e.Kind == entry.KindInherit && e.Inherit.Start != nil {
			if err := verifier.VerifyInheritedHead(state, e.Inherit.Start); err != nil {
				return err
			}
		}
	}
	return nil
}
