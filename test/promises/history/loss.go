package history

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/test/promises/spec"
)

// Loss is a recovery that accepted a loss, and resumed with the log that ends at Position.
type Loss struct {
	Position uint64
	// ReceiptCount is the number of receipts that were given up.
	ReceiptCount int
}

// AcceptLoss withdraws every observation of a position after lastPosition, which a recovery that resumed at
// endPosition reported as committed. s must hold all observations from before the recovery, and no later one.
func (s *Shard) AcceptLoss(lastPosition, endPosition uint64) {
	loss := Loss{Position: endPosition}
	withdrawResult := func(result *Result) {
		if result.Position > lastPosition {
			*result = Result{Outcome: Unknown}
			loss.ReceiptCount++
		}
	}
	for index := range s.Appends {
		a := &s.Appends[index]
		if withdrawResult(&a.Result); max(a.IfLastPosition, a.ActualPosition) > lastPosition {
			a.Result = Result{Outcome: Unknown}
		}
	}
	for index := range s.Erasures {
		withdrawResult(&s.Erasures[index].Result)
	}
	for index := range s.Changes {
		withdrawResult(&s.Changes[index])
	}
	citesLostTombstone := func(stub Stub) bool { return stub.ErasedBy > lastPosition }
	hasSeenLoss := make(map[uint64]bool)
	s.Deliveries = slices.DeleteFunc(s.Deliveries, func(d Delivery) bool {
		hasSeenLoss[d.Consumer] = hasSeenLoss[d.Consumer] || d.HeadSize > lastPosition || slices.ContainsFunc(d.Stubs, citesLostTombstone)
		return hasSeenLoss[d.Consumer]
	})
	s.Heads = slices.DeleteFunc(s.Heads, func(observed Head) bool {
		head, err := spec.ParseHead(observed.Note)
		return err == nil && head.Size > lastPosition
	})
	s.ViewReads = slices.DeleteFunc(s.ViewReads, func(read ViewRead) bool { return read.Position > lastPosition })
	s.Digests = slices.DeleteFunc(s.Digests, func(digest Digest) bool { return digest.Position > lastPosition })
	s.KeyReads = slices.DeleteFunc(s.KeyReads, func(read KeyRead) bool {
		return read.ToPosition > lastPosition || slices.ContainsFunc(read.Events, citesLostTombstone)
	})
	s.OwnReads = slices.DeleteFunc(s.OwnReads, func(read OwnRead) bool { return slices.Max(append(read.Positions, read.To)) > lastPosition })
	s.Losses = append(s.Losses, loss)
}
