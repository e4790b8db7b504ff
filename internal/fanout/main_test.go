package fanout

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestMain(m *testing.M) { testutil.RunSimulations(m) }
