package epcis

import (
	"fmt"
	"iter"

	"github.com/tidwall/gjson"
)

// copyIdentity is equal for the log events that the custody view takes for one event.
type copyIdentity struct {
	key         string
	fingerprint uint64
}

// validateCorrections refuses a hand-over that the declaration of another event would withdraw under one of its keys,
// or that its own declaration would miss there.
// A copy for a business transaction lacks the other transactions, so only an eventID tells such events apart.
func (document *Document) validateCorrections() error {
	declarationIndexes, ownDeclarationIndexes := map[copyIdentity]int{}, map[uint64]int{}
	for index, event := range document.events {
		if gjson.GetBytes(event, "errorDeclaration").IsObject() {
			for identity, eventFingerprint := range document.listTransactionHandOvers(index) {
				declarationIndexes[identity], ownDeclarationIndexes[eventFingerprint] = index, index
			}
		}
	}
	for index := 0; index < len(document.events) && len(declarationIndexes) > 0; index++ {
		for identity, eventFingerprint := range document.listTransactionHandOvers(index) {
			declarationIndex, found := declarationIndexes[identity]
			ownIndex, isWithdrawn := ownDeclarationIndexes[eventFingerprint]
			if isWithdrawn && !found {
				return fmt.Errorf("event %d of eventList: under key %.80q, the errorDeclaration of event %d would miss it; start both bizTransactionLists with the same transaction",
					index+1, identity.key, ownIndex+1)
			}
			if found && !isWithdrawn {
				return fmt.Errorf("event %d of eventList: under key %.80q, the errorDeclaration of event %d would withdraw it too, because they differ only in bizTransactionList; give event %d an eventID",
					index+1, identity.key, declarationIndex+1, index+1)
			}
		}
	}
	return nil
}

// listTransactionHandOvers yields each copy of the event at index with the whole event's fingerprint, if it
// is a hand-over whose keys are business transactions.
func (document *Document) listTransactionHandOvers(index int) iter.Seq2[copyIdentity, uint64] {
	return func(yield func(copyIdentity, uint64) bool) {
		whole, _ := ParseFacts(nil, document.events[index])
		if whole.Holder == "" {
			return
		}
		// validateEvent has parsed the event.
		if fields, _, _ := parseEvent(document.events[index]); fields.listSubjects()[0].listName != "bizTransactionList" {
			return
		}
		for event := range document.MapEvent(index) {
			if facts, _ := ParseFacts([]byte(event.Key), event.Payload); !yield(copyIdentity{event.Key, facts.Fingerprint}, whole.Fingerprint) {
				return
			}
		}
	}
}
