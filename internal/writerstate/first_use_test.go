package writerstate_test

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/writerstate"
)

func TestUnusedKeyTakesNoOtherSubjectAfterARevocation(t *testing.T) {
	for _, issuerName := range []string{"operator", "stranger"} {
		log, key := logtest.NewLog(t), logtest.NewSigner("scanner")
		addBroker := func(subject string) *logtest.Writer {
			return log.Admin.Delegate(entry.Grant{Subject: subject, Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1})
		}
		issueGrant := func(issuer *logtest.Writer, subject string) *logtest.Writer {
			return log.NewWriter(issuer.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: key.GetPublicKey(), Subject: subject, Permissions: entry.PermissionAppend}}), key)
		}
		broker := addBroker("broker")
		broker.Revoke(issueGrant(broker, "gate"))
		issueGrant(map[string]*logtest.Writer{"operator": log.Admin, "stranger": addBroker("stranger")}[issuerName], "customs lane")
		query := testutil.Must(writerstate.NewQuery(log.CopyVerifier(), key.GetPublicKey(), &api.GetWriterStateRequest{}))
		if grants := testutil.Must(query.BuildResponse(writerstate.History{Store: &logStore{log: log}, Index: &writerstate.Index{}})).Grants; len(grants) != 0 {
			t.Errorf("with the %s's grant, the key accepts %d grants", issuerName, len(grants))
		}
	}
}
