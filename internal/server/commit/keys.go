package commit

import (
	"bytes"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

// checkCanonicalKeys refuses an event whose key epcis.NormalizeKey would change. It is no verdict, since erasure removes keys.
// It must follow the check of the sequence number, so that an entry that was saved at a lower level still gets its receipt.
func checkCanonicalKeys(e *entry.Entry) *entry.Error {
	for index := range e.Events {
		key := e.Events[index].Key
		if canonical := epcis.NormalizeKey(key); !bytes.Equal(canonical, key) {
			return entry.Errorf(entry.CodeNoncanonicalKey, "the key of event %d is %q; sign the entry again with its canonical spelling %q", index, key, canonical)
		}
	}
	return nil
}
