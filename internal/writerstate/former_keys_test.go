package writerstate_test

import (
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/writerstate"
)

// The key of "broker" is the issuer key of a flattened copy. It gets a grant, and rotates it to a key that the operator revokes.
func TestRotationByAStolenKeyDoesNotEndTheCopiesOfItsBroker(t *testing.T) {
	const noIssuer = ""
	for _, test := range []struct {
		name string
		// The issuers grant the key before and after the final backfill. It rotates the later grant.
		earlierIssuer, laterIssuer string
		endsCopy                   bool
	}{
		{"stolen key of a broker of another shard", noIssuer, "rival", false},
		{"stolen key of a sub-broker", "parent", "rival", false},
		{"stolen key with a rival's grant from before the final backfill", "rival", noIssuer, false},
		{"sub-broker", "parent", noIssuer, true},
		{"renewed sub-broker", "parent", "parent", true},
		{"broker of another shard with a new grant", noIssuer, "operator", true},
	} {
		t.Run(test.name, func(t *testing.T) {
			log := logtest.NewCountry(t, "nl").CreateShard("nl")
			log.TrackKeys()
			delegate := func(issuer *logtest.Writer, subject string, depth uint8) *logtest.Writer {
				return issuer.Delegate(entry.Grant{Subject: subject, Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: depth})
			}
			issuers := map[string]*logtest.Writer{"operator": log.Admin, "parent": delegate(log.Admin, "parent", 2), "rival": delegate(log.Admin, "rival", 2)}
			var broker *logtest.Writer
			if test.earlierIssuer != noIssuer {
				broker = delegate(issuers[test.earlierIssuer], "broker", 1)
			}
			copied := log.AddWriter("copy", entry.PermissionAppend)
			log.AppendData(keyhistory.EncodeBackfill(entry.BackfilledGrant{Position: copied.Grant, IssuerKeys: []entry.PublicKey{logtest.NewSigner("broker").GetPublicKey()}}))
			log.AppendData(keyhistory.EncodeBackfill())
			if test.laterIssuer != noIssuer {
				broker = delegate(issuers[test.laterIssuer], "broker", 1)
			}
			broker.Rotate(broker, logtest.NewSigner("revoked"))

			revokedKey := broker.GetPublicKey()
			query := testutil.Must(writerstate.NewQuery(log.CopyVerifier(), log.Admin.GetPublicKey(), &api.GetWriterStateRequest{RevokedKey: revokedKey[:]}))
			revocation := log.Admin.SignRevocation(revokedKey)
			for _, key := range testutil.Must(query.BuildResponse(writerstate.History{Store: &logStore{log: log}, Index: &writerstate.Index{}})).GetRevokedKey().GetFormerKeys() {
				revocation.RevokeKey.FormerKeys = append(revocation.RevokeKey.FormerKeys, entry.PublicKey(key))
			}
			revocation.Signatures = nil
			revocation.Sign(entry.Hash{}, log.Admin.Signers[0])
			if err := log.AppendData(revocation.Encode()).Err; err != nil {
				t.Fatalf("the revocation failed: %v", err)
			}
			var err error
			if _, isLive := log.CopyVerifier().FindLiveGrant(copied.Grant); isLive == test.endsCopy {
				err = fmt.Errorf("the copy has isLive %t after a revocation with the former keys %v", isLive, revocation.RevokeKey.FormerKeys)
			}
			if test.earlierIssuer == "rival" {
				testutil.ExpectFailure(t, "the copy has isLive false", err)
			} else {
				testutil.RequireNoError(t, err)
			}
		})
	}
}
