package custody

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/view"
)

func TestOtherMembersDistinguishOnlyEPCISHandOvers(t *testing.T) {
	for eventType, isRepeatExpected := range map[string]bool{"": true, "40ft": true, "ObjectEvent": false, "example:CustomEvent": false} {
		getFingerprint := func(attempt int) uint64 {
			payload := fmt.Appendf(nil, `{"type":%q,"holder":"terminal","eventTime":"2026-03-01T08:00:00Z","attempt":%d}`, eventType, attempt)
			return parseStatement(&view.Event{Key: []byte("box"), Payload: payload}).fingerprint
		}
		if isRepeat := getFingerprint(1) == getFingerprint(2); isRepeat != isRepeatExpected {
			t.Errorf("type %q: isRepeat = %t, expected %t", eventType, isRepeat, isRepeatExpected)
		}
	}
}

func TestEventIDDistinguishesHandOversOfAnUnknownType(t *testing.T) {
	getFingerprint := func(eventID string) uint64 {
		payload := fmt.Appendf(nil, `{"type":"HandOver","holder":"terminal","eventTime":"2026-03-01T08:00:00Z","eventID":%q}`, eventID)
		return parseStatement(&view.Event{Key: []byte("box"), Payload: payload}).fingerprint
	}
	if getFingerprint("original") == getFingerprint("correction") {
		t.Error("the correction has the original's fingerprint")
	}
}

func TestDeclarationOfAnUnknownTypeKeepsItsCorrection(t *testing.T) {
	parseHandOver := func(members string) statement {
		payload := fmt.Appendf(nil, `{"type":"HandOver","holder":"carrier","eventTime":"2026-03-01T08:00:00Z",%s}`, members)
		return parseStatement(&view.Event{Key: []byte("box"), Payload: payload})
	}
	declaration := parseHandOver(`"gate":1,"errorDeclaration":{"declarationTime":"2026-03-02T08:00:00Z"}`)
	var err error
	if declaration.isWithdrawal() && declaration.fingerprint == parseHandOver(`"gate":2`).fingerprint {
		err = errors.New("the declaration withdraws the correction")
	}
	testutil.ExpectFailure(t, "withdraws the correction", err)
}
