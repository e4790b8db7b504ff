package authority

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestRootKeysGrantAnAttesterFromOutsideTheAllowlist(t *testing.T) {
	f := startFixture(t)
	testutil.Must(f.Client.Configure(harness.NewContext(t), "nl", entry.SetNetworks{Networks: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}}))
	harness.WaitUntil(t, "reading is refused", func() bool {
		return strings.Contains(f.Run("", "read", "nl").Stdout, string(entry.CodeNetworkNotAllowed))
	})
	f.runAsRoot("grant", "nl", "--public-key", f.getKey("attester"), "--subject", "attester", "--allow", "read,attest")
}
