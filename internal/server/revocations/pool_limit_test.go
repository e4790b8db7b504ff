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
	for _, byteCount := range []int{chargedPoolBytes - 1024, maxPoolBytes - 1024} {
		pool.byteCount = byteCount
		for index := range 16 {
			broker := log.Admin.Delegate(entry.Grant{Subject: fmt.Sprint("broker-", byteCount, index), Permissions: entry.PermissionGrant, Depth: 1})
			data := broker.SignRevocation(logtest.NewSigner("scanner").GetPublicKey()).Encode()
			if err := pool.CheckAdmission(log.CopyVerifier(), &verifier.Prepare(log.ID, [][]byte{data})[0], 0); pool.byteCount < chargedPoolBytes && err == nil {
				addEntries(pool, data)
			} else if pool.byteCount < chargedPoolBytes || err == nil || err.Code != entry.CodeLimitExceeded {
				t.Fatalf("the admission of a broker at %d bytes has the error %v", pool.byteCount, err)
			}
		}
	}
	for index, signer := range []*logtest.Writer{log.Admin, log.Root} {
		data := signer.SignRevocation(stolenKey).Encode()
		err := pool.CheckAdmission(log.CopyVerifier(), &verifier.Prepare(log.ID, [][]byte{data})[0], 0)
		if addEntries(pool, data); err != nil || len(pool.ListRevocationsOf(stolenKey)) != index+1 {
			t.Fatalf("the pool lacks the revocation under grant %d, whose admission has the error %v", signer.Grant, err)
		}
	}
}

func TestPoolThatOperatorsFilledPassesOnARevocation(t *testing.T) {
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	pool, stolenKey := NewPool(log.Country.Registry.ID), logtest.NewSigner("stolen").GetPublicKey()
	pool.byteCount = maxPoolBytes
	var err error
	if addEntries(pool, log.Admin.SignRevocation(stolenKey).Encode()); len(pool.ListRevocationsOf(stolenKey)) == 0 {
		err = errors.New("the pool lacks the revocation")
	}
	testutil.ExpectFailure(t, "the pool lacks the revocation", err)
}
