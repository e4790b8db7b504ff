package main

import (
	"bytes"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

// keyNormalizer gives GS1 identifiers their stored spelling. It is safe for concurrent use.
type keyNormalizer struct {
	mutex        sync.Mutex
	changedCount int
	lastSpelling string
}

func (n *keyNormalizer) normalizeKeys(events []entry.Event) {
	for index := range events {
		spelling := events[index].Key
		// A spelling that fails the check stays, so that the writer refuses it.
		if key := epcis.NormalizeKey(spelling); !bytes.Equal(key, spelling) && epcis.CheckKey(spelling) == nil {
			events[index].Key = key
			n.mutex.Lock()
			n.changedCount, n.lastSpelling = n.changedCount+1, string(spelling)
			n.mutex.Unlock()
		}
	}
}

func (n *keyNormalizer) printSummary(app *application) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.changedCount > 0 {
		app.printNotice("GS1 identifiers are stored as canonical Digital Links and BIC URNs as container numbers, for example %q as %q (keys converted: %d)",
			n.lastSpelling, epcis.NormalizeIdentifier(n.lastSpelling), n.changedCount)
	}
}
