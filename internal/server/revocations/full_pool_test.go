package revocations

import (
	"errors"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestPoolThatOperatorsFilledTakesTheRevocationOfAShardsOwnOperator(t *testing.T) {
	country := logtest.NewCountry(t, "nl")
	pool, log := NewPool(country.Registry.ID), country.CreateShard("nl")
	pool.byteCount, pool.GetRegistryState = maxPoolBytes, country.Registry.CopyVerifier
	pool.VisitShardStates = func(visit func(*verifier.Verifier)) {
		pool.ListRevocationsOf(entry.PublicKey{}) // The holder of a state uses the pool's mutex.
		visit(verifier.New(log.ID))
		visit(log.CopyVerifier())
	}
	operator := log.Root.Delegate(entry.Grant{Subject: "operator", Permissions: entry.PermissionGrant | entry.PermissionAppend, Depth: 2})
	broker := operator.Delegate(entry.Grant{Subject: "broker", Permissions: entry.PermissionGrant | entry.PermissionAppend, Depth: 1})
	scanner := broker.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend})
	isTaken := func(signer *logtest.Writer, key entry.PublicKey) bool {
		addEntries(pool, signer.SignRevocation(key).Encode())
		return len(pool.ListRevocationsOf(key)) > 0
	}
	if !isTaken(operator, logtest.NewSigner("stolen").GetPublicKey()) || !isTaken(broker, scanner.GetPublicKey()) || pool.hasOverflowed.Load() {
		t.Fatal("the pool has dropped the revocation of an operator, or one that ends a live grant")
	}
	if isTaken(scanner, broker.GetPublicKey()) {
		t.Fatal("the pool has taken a revocation without authority")
	}
	var failure error
	if !isTaken(broker, logtest.NewSigner("key without a grant").GetPublicKey()) {
		failure = errors.New("the pool has dropped the revocation")
	}
	testutil.ExpectFailure(t, "has dropped", failure)
}
