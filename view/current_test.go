package view

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestOnlyAViewThatIsBehindRefusesALaterPositionAtOnce(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f := newFixture(t)
		source := &behindSource{Source: f.Source}
		v := f.openView(source, Options{})
		position := f.admin.AppendEvent("plain", "k", "a")
		v.getAtHead("k")
		testutil.RequireNoError(t, v.CheckCurrent(f.Log.Name, position+1))
		source.isBehind.Store(true)
		testutil.RequireNoError(t, v.CheckCurrent(f.Log.Name, position))
		testutil.RequireCode(t, v.CheckCurrent(f.Log.Name, position+1), entry.CodePositionNotReached)
	})
}
