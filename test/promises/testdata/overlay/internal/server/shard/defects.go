package shard

import (
	"os"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// hasFsync also covers the store's background syncs, one of which could otherwise save the last receipts by chance.
var hasFsync = os.Getenv("DEFECT") != "no-fsync"

// skipMajorityIfDefective sends the receipts up to size if no majority signs that head soon.
func (s *Runner) skipMajorityIfDefective(size uint64) {
	if os.Getenv("DEFECT") == "receipt-before-commit" {
		time.AfterFunc(200*time.Millisecond, func() {
			if signedSize, _ := s.GetHead(); signedSize < size {
				s.queue.PublishHead(&transport.ReceiptHead{Size: size})
			}
		})
	}
}
