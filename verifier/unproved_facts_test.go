package verifier_test

import (
	"errors"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestPortStaysPendingIfItsLeaderOmitsARevocation(t *testing.T) {
	country := logtest.NewCountry(t, "nl").CreateShard("nl")
	requireVerdict(t, country.AppendData(country.Admin.SignRevocation(getNamedKey("stolen")).Encode()), "")
	port := country.CreatePendingPort("nl/rtm")
	parts := testutil.Must(verifier.BuildInheritance(country.AppendSplit(port)))
	revocation, end := testutil.Must(entry.Decode(parts[len(parts)-2])), testutil.Must(entry.Decode(parts[len(parts)-1]))
	if revocation.Inherit.Fact == nil {
		t.Fatalf("the part before the end is %+v, expected the revocation's fact", revocation.Inherit)
	}
	end.Inherit.Index--
	port.AppendInherited(append(parts[:len(parts)-2], end.Encode())...)
	var err error
	if !port.CopyVerifier().GetInheritance().IsPending {
		err = errors.New("the port opened without the revocation")
	}
	testutil.ExpectFailure(t, "the port opened without the revocation", err)
}

func TestLeaderCannotEndAGrantByInventingItsIssuerKey(t *testing.T) {
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	writer := log.AddWriter("writer", entry.PermissionAppend)
	requireVerdict(t, log.AppendData(log.Admin.SignRevocation(getNamedKey("unrelated")).Encode()), "")
	log.AppendData(keyhistory.EncodeBackfill(entry.BackfilledGrant{Position: writer.Grant, IssuerKeys: listNamedKeys("unrelated")}))
	var err error
	if _, isLive := log.CopyVerifier().FindLiveGrant(writer.Grant); !isLive {
		err = errors.New("an unsigned backfill ended the grant")
	}
	testutil.ExpectFailure(t, "an unsigned backfill ended the grant", err)
}
