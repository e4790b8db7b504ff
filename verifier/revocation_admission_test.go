package verifier_test

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestKeyThatCannotDelegateRevokesOnlyItself(t *testing.T) {
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	reader, broker := log.AddWriter("reader", entry.PermissionRead), requireGrantVerdict(t, log.Admin, "broker", "broker", 1, "")
	leaf, absentKey := requireGrantVerdict(t, broker, "leaf", "leaf", 0, ""), getNamedKey("absent")
	for name, test := range map[string]struct {
		signed   *entry.Entry
		expected entry.Code
	}{
		"reader":          {reader.SignRevocation(absentKey), entry.CodeWrongKey},
		"depth 0":         {leaf.SignRevocation(absentKey), entry.CodeWrongKey},
		"self-revocation": {reader.SignRevocation(reader.GetPublicKey()), ""},
		"broker":          {broker.SignRevocation(absentKey), ""},
		"root keys":       {log.Root.SignRevocation(absentKey), ""},
	} {
		var actual entry.Code
		if err := log.CopyVerifier().CheckAuthority(&verifier.Prepare(log.ID, [][]byte{test.signed.Encode()})[0], log.GetClock()); err != nil {
			actual = err.Code
		}
		if actual != test.expected {
			t.Errorf("%s: the code is %q, expected %q", name, actual, test.expected)
		}
	}
}
