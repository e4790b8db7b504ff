package custody

import (
	"flag"
	"os"
	"testing"
)

// TestMain gives the property tests a fixed seed. -rapid.seed or RAPID_SEED selects another.
func TestMain(m *testing.M) {
	if flag.Parse(); flag.Lookup("rapid.seed").Value.String() == "0" {
		_ = flag.Set("rapid.seed", "1") // It fails only for an unknown flag or a value that is no number.
	}
	os.Exit(m.Run())
}
