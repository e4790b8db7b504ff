package authority

import (
	"errors"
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

func TestSubmitWithoutReadGivesNoHolderASecondAttester(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "attester", "read,attest")
	f.MustRun("", "shard", "create", "nl/ams")
	proposal := f.signAsRoot("grant", "nl/ams", "--public-key", f.getKey("second"), "--subject", "attester", "--allow", "read,attest")
	f.runAs("attester", "rotate", "nl", "--new-public-key", f.getKey("second")).RequireExitCode(t, 0)
	f.getSigner("submitter")
	var err error
	if result := f.runAs("submitter", "submit", proposal); result.ExitCode != 3 {
		err = errors.New(result.Stdout)
	}
	testutil.ExpectFailure(t, `"outcome":"saved"`, err)
}
