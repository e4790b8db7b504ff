package shard

import (
	"errors"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
)

func TestRecoveryNamesTheUpgradeOfANodeThatCannotServeItsLoggedEntries(t *testing.T) {
	t.Parallel()
	for code, expected := range map[connect.Code]string{connect.CodeUnimplemented: "upgrade that node", connect.CodeUnavailable: "run recover again"} {
		refusal := newLoggedEntriesRefusal("nl-2", connect.NewError(code, errors.New("failure")))
		if entry.GetCode(refusal) == "" || !strings.Contains(refusal.Error(), expected) || !strings.Contains(refusal.Error(), "--lost-node nl-2") {
			t.Errorf("the refusal for %s is %v, expected %q and the flag that accepts the loss", code, refusal, expected)
		}
	}
}
