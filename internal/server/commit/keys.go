package commit

import (
	"bytes"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/holdtype"
	"github.com/ridgeway-exchange/chainlog/internal/migrationmarker"
	"github.com/ridgeway-exchange/chainlog/verifier"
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

// checkAliasesExist refuses a condition that would miss the events of an unlisted spelling, because the migration has not appended their aliases.
// It admits the opening of a hold, whose condition the migration itself uses, and only against a release under a listed spelling.
func (q *Queue) checkAliasesExist(state *verifier.Verifier, pending *attempt) *entry.Error {
	if !pending.hasAppendCondition() || !q.shard.MayHaveUnlistedSpellings() || len(migrationmarker.ListSigners(state)) != 0 {
		return nil
	}
	event := &pending.result.Prepared.Entry.Events[0]
	if _, change := holdtype.ParseType(event.Type); change == holdtype.Opened || !epcis.HasUnlistedSpellings(string(event.Key)) {
		return nil
	}
	return migrationmarker.NewError(q.name)
}
