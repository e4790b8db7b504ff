package custody

import "github.com/ridgeway-exchange/chainlog/epcis"

// transactionListMask selects the bits of a fingerprint that depend on the other business transactions
// of the event, if the key is one. They are 0 if those are unknown.
const transactionListMask = 1<<32 - 1

// combineFingerprints returns the fingerprint of an event that has a TransactionFingerprint.
func combineFingerprints(facts *epcis.Facts) uint64 {
	fingerprint := facts.TransactionFingerprint &^ transactionListMask
	if facts.HasUnknownTransactions {
		return fingerprint
	}
	return fingerprint | max(facts.Fingerprint&transactionListMask, 1)
}

// isWithdrawnBy reports whether the error declaration with the fingerprint declaration applies to the
// event with the fingerprint event. Unknown business transactions match any.
func isWithdrawnBy(event, declaration uint64) bool {
	return event != 0 && (event == declaration || event == declaration&^transactionListMask || event&^transactionListMask == declaration)
}
