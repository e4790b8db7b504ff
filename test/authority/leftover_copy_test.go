package authority

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// The pending copy is that of an interrupted copy from nl/ams. Its holder has an equal grant in nl.
func TestRepeatedCopyRevokesItsLeftoverWhoseHolderIsLiveInAThirdShard(t *testing.T) {
	f := startFixture(t)
	f.MustRun("", "shard", "create", "nl/ams")
	original := f.issueGrant("admin", "nl/ams", "paused", "append")
	f.issueGrant("admin", "nl/ams", "other", "append")
	pending := f.issuePendingCopy("paused")
	f.MustRun("", "revoke", "nl/ams", "--grant", fmt.Sprint(original))
	f.MustRun("", "shard", "copy-grants", "nl/rtm", "--from", "nl/ams")
	var failure error
	if _, isLive := testutil.Must(f.Client.GetConfirmedVerifier(harness.NewContext(t), "nl/rtm")).FindLiveGrant(pending); isLive {
		failure = errors.New("the pending copy is live")
	}
	testutil.ExpectFailure(t, "the pending copy is live", failure)
}
