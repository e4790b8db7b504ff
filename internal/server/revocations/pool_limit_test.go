package revocations

import (
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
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
	country := logtest.NewCountry(t, "nl")
	log, pool := country.CreateShard("nl"), NewPool(country.Registry.ID)
	pool.byteCount, pool.GetRegistryState = maxPoolBytes, country.Registry.CopyVerifier
	broker := log.Admin.Delegate(entry.Grant{Subject: "broker", Permissions: entry.PermissionGrant, Depth: 1})
	for name, test := range map[string]struct {
		signer   *logtest.Writer
		isPassed bool
	}{
		"operator": {log.Admin, true}, "root keys": {log.Root, true}, "broker": {broker, false},
		"false root keys": {log.NewWriter(entry.RootGrant, broker.Signers...), false},
	} {
		stolenKey := logtest.NewSigner(name + " stolen").GetPublicKey()
		if addEntries(pool, test.signer.SignRevocation(stolenKey).Encode()); (len(pool.ListRevocationsOf(stolenKey)) > 0) != test.isPassed {
			t.Errorf("the pool has %d revocations by the %s, expected isPassed %t", len(pool.ListRevocationsOf(stolenKey)), name, test.isPassed)
		}
	}
	// The node's other shards get whatever one of its replicas has saved.
	log.AppendData(broker.SignRevocation(logtest.NewSigner("scanner").GetPublicKey()).Encode())
	if pool.AddRecorded(NewTracker(pool).TakeRecorded(log.CopyVerifier())); len(pool.ListRevocationsOf(logtest.NewSigner("scanner").GetPublicKey())) == 0 {
		t.Error("the pool lacks the revocation of its own replica")
	}
}
