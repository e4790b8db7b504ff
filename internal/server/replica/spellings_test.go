package replica

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestConditionCoversSpellingsThatFollowItsLookup(t *testing.T) {
	const urn, link = "urn:epc:id:sscc:9521234.1000000001", "https://id.gs1.org/00/195212340000000010"
	log := logtest.NewLog(t)
	writer := log.AddWriter("scanner", entry.PermissionAppend)
	p := newApplierPair(t, log)
	newSubmission := func(sequence uint64, key string) Submission {
		prepared := verifier.Prepare(log.ID, [][]byte{
			writer.Sign(entry.Entry{Kind: entry.KindEvents, Sequence: sequence, Events: []entry.Event{writer.NewEvent("scanned", key, "{}")}}),
			writer.Sign(entry.Entry{Kind: entry.KindEvents, Sequence: sequence}),
		})
		return Submission{Prepared: &prepared[0], Condition: &Condition{
			ObservedSize: 2, FallbackSignature: prepared[1].Entry.Signatures[0].Value[:], SpellingHashes: HashOtherSpellings(log.ID, []byte(key), true),
		}}
	}
	sameProposal := p.applySubmissions(log.GetClock(), newSubmission(1, urn), newSubmission(2, link))[1]
	laterProposal := p.applySubmissions(log.GetClock(), newSubmission(3, link))[0]
	resent := p.applySubmissions(log.GetClock(), newSubmission(2, link))[0]
	for name, result := range map[string]Result{"same proposal": sameProposal, "later proposal": laterProposal, "resent": resent} {
		if result.Err != nil || result.ConditionErr == nil || result.ConditionErr.LastPosition != 3 {
			t.Errorf("%s: Err = %v and ConditionErr = %v, expected a saved fallback and LastPosition 3", name, result.Err, result.ConditionErr)
		}
	}
}
