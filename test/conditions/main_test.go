package conditions

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
