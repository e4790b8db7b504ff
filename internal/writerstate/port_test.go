package writerstate_test

import (
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/writerstate"
)

func TestPortRefusesAnUnsolicitedGrantWithoutItsCountrysShard(t *testing.T) {
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	scanner := log.AddWriter("scanner", entry.PermissionAppend)
	scanner.AppendEvent("scan", "box", "")
	stranger := log.Admin.Delegate(entry.Grant{Subject: "stranger", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1})
	key := scanner.GetPublicKey()
	stranger.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: key, Subject: "forged", Permissions: entry.PermissionAppend}})
	log.Admin.Revoke(scanner)
	log.AppendCheckpoint()
	port := log.OpenPort("nl/ams")

	var fetchErr error
	history := writerstate.History{Store: &logStore{log: port}, Index: &writerstate.Index{}, FetchCountryPins: func() ([]*api.Pin, error) {
		query := testutil.Must(writerstate.NewQuery(log.CopyVerifier(), key, &api.GetWriterStateRequest{}))
		return testutil.Must(query.ListPins(writerstate.History{Store: &logStore{log: log}, Index: &writerstate.Index{}})), fetchErr
	}}
	if accepted := listAccepted(port, history, key); len(accepted) > 0 {
		t.Fatalf("with the country's pins, the accepted grants are %v, expected none", accepted)
	}
	fetchErr = entry.Errorf(entry.CodeUnavailable, "no replica answers")
	issuerKey := log.Admin.GetPublicKey()
	if accepted := listAccepted(port, history, key, &api.Pin{Issuer: issuerKey[:], Subject: "scanner"}); len(accepted) > 0 {
		t.Fatalf("with the client's pin, the accepted grants are %v, expected none", accepted)
	}
	var err error
	if accepted := listAccepted(port, history, key); len(accepted) > 0 {
		err = fmt.Errorf("the key accepts the unsolicited grants %v", accepted)
	}
	testutil.ExpectFailure(t, "accepts the unsolicited grants", err)
}
