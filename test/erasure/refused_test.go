package erasure

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestEntryWithoutAuthorityReachesNoDisk(t *testing.T) {
	t.Parallel()
	cluster, signer := harness.StartCluster(t, devcluster.Options{}), entry.GenerateSigner()
	ctx := harness.NewContext(t)
	shardID, err := cluster.Client.GetShardID(ctx, "nl/rtm")
	testutil.RequireNoError(t, err)
	// issueGrant doubles lifetime while the grant expires before its commit.
	var expiryTime time.Time
	issueGrant := func(grant entry.Grant, lifetime time.Duration) uint64 {
		for ; ; lifetime *= 2 {
			expiryTime = time.Now().Add(lifetime)
			grant.PublicKey, grant.Subject, grant.ExpiresAt = signer.GetPublicKey(), "scanner", expiryTime.UnixMicro()
			result := cluster.Client.Grant(ctx, "nl/rtm", grant)[0]
			if entry.GetCode(result.Err) != entry.CodeInvalidTarget || time.Now().Before(expiryTime) {
				testutil.RequireNoError(t, result.Err)
				return result.Receipt.Position
			}
		}
	}
	grants := map[entry.Code]uint64{
		entry.CodeUnknownGrant:     1 << 30,
		entry.CodeWrongKey:         entry.GenesisPosition,
		entry.CodePermissionDenied: issueGrant(entry.Grant{Permissions: entry.PermissionRead}, time.Hour),
		entry.CodeTypeNotAllowed:   issueGrant(entry.Grant{Permissions: entry.PermissionAppend, TypePrefixes: []string{"gate"}}, time.Hour),
	}
	// No later entry advances the log's time past this expiry.
	grants[entry.CodeGrantExpired] = issueGrant(entry.Grant{Permissions: entry.PermissionAppend}, 3*time.Second)
	time.Sleep(time.Until(expiryTime))
	for code, grant := range grants {
		refused := entry.Entry{Kind: entry.KindEvents, Grant: grant, Sequence: 1 << 20, Events: []entry.Event{entry.NewEvent("scanned", []byte("key"), []byte("MARKER-refused-payload"))}}
		if code == entry.CodePermissionDenied || code == entry.CodeTypeNotAllowed {
			refused.Sequence = 1
		}
		refused.Sign(shardID, signer)
		testutil.RequireCode(t, cluster.Client.SubmitNew(ctx, "nl/rtm", refused.Encode())[0].Err, code)
		requireNoMarkers(t, cluster.Directory, "MARKER-refused-payload")
	}
}
