package node

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestLostNodeIsResolvedByNameOrNumber(t *testing.T) {
	state := logtest.NewCountry(t, "nl").GetRegistry()
	listed := state.ListNodes()[0]
	for name, expected := range map[string]uint16{listed.Name: listed.Number, "#9": 9} {
		if number, err := resolveLostNode(state, name); err != nil || number != expected {
			t.Errorf("resolveLostNode(%q) = %d, %v; expected %d", name, number, err, expected)
		}
	}
	for _, name := range []string{"nl-9", "9", "#", "#65536"} {
		_, err := resolveLostNode(state, name)
		testutil.RequireCode(t, err, entry.CodeInvalidArgument)
	}
}
