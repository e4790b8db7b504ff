package commit

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestNoRenewalExtendsAGrantWhoseExpiryIsDisputed(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		log := logtest.NewLog(t)
		expiry := log.GetClock() + time.Hour.Microseconds()
		grant := entry.Grant{Subject: "broker", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1}
		broker, other := log.Admin.Delegate(grant), log.Admin.Delegate(grant)
		other.Rotate(other, entry.GenerateSigner())
		scanner := broker.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend, ExpiresAt: expiry})
		other.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend})
		other.Rotate(other, logtest.NewSigner("successor"))
		broker.Rotate(broker, other.Signers[0])
		broker.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend})

		time.Sleep(time.Until(time.UnixMicro(expiry)))
		shard := startShard(t, NewBudget(1<<30))
		shard.state = log.CopyVerifier()
		data := scanner.Sign(entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{scanner.NewEvent("scan", "box", "")}})
		results := shard.startAppend(t, &api.AppendRequest{Shard: "nl/rtm", Entries: [][]byte{data}})
		if savedCount := len(shard.saveAll()); savedCount != 0 || (<-results)[0].GetError().GetCode() != string(entry.CodeNotReady) {
			t.Fatalf("%d entries were proposed, expected the refusal not_ready", savedCount)
		}
	})
}
