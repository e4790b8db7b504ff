package revocations

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestManyBrokersLeaveRoomInThePoolForAnOperator(t *testing.T) {
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	log.AppendData(keyhistory.EncodeBackfill())
	pool, stolenKey := NewPool(log.Country.Registry.ID), logtest.NewSigner("stolen").GetPublicKey()
	// Each of the earlier brokers has stayed below reservedChargeCount, as the following ones do.
	pool.byteCount = maxPoolBytes - 1024
	for index := range 16 {
		broker := log.Admin.Delegate(entry.Grant{Subject: fmt.Sprint("broker-", index), Permissions: entry.PermissionGrant, Depth: 1})
		data := broker.SignRevocation(logtest.NewSigner("scanner").GetPublicKey()).Encode()
		if pool.CheckAdmission(log.CopyVerifier(), &verifier.Prepare(log.ID, [][]byte{data})[0], 0) == nil {
			addEntries(pool, data)
		}
	}
	var err error
	if addEntries(pool, log.Admin.SignRevocation(stolenKey).Encode()); len(pool.ListRevocationsOf(stolenKey)) == 0 {
		err = errors.New("the pool has dropped the operator's revocation")
	}
	testutil.ExpectFailure(t, "dropped the operator's revocation", err)
}
