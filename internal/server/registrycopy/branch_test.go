package registrycopy

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestEmptyCopyRefusesABranchThatVouchesForItself(t *testing.T) {
	country := logtest.NewCountry(t, "nl")
	branch := country.BranchRegistry("forger.invalid:7400").Registry
	head := branch.GetHead()
	useCopy(t, t.TempDir(), country, func(c *Copy) {
		testutil.RequireCode(t, c.ExtendFrom(t.Context(), logtest.Copy{Log: branch}, head.Encode()), entry.CodeInvalidHead)
		if position := c.GetStore().GetPosition(); position != 0 {
			t.Fatalf("the copy stores %d records of the branch", position)
		}
	})
}
