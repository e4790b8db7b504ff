package verifier_test

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestDescendantCannotWidenAPartyOrReadOwn(t *testing.T) {
	const readOwn, read = entry.PermissionReadOwn, entry.PermissionRead
	log := logtest.NewLog(t)
	for _, test := range []struct {
		issuerParty, party             string
		issuerPermissions, permissions entry.Permissions
		isAccepted                     bool
	}{
		{"a", "a", readOwn, readOwn, true},
		{"a", "", readOwn, 0, false},
		{"a", "b", read, 0, false},
		{"a", "a", readOwn, read, false},
		{"", "b", readOwn, readOwn, false},
		{"", "b", readOwn, 0, true},
		{"", "b", read, readOwn, true},
		{"", "", 0, readOwn, false},
	} {
		issuer := log.Admin.Delegate(entry.Grant{Subject: "issuer", Party: test.issuerParty, Permissions: test.issuerPermissions | entry.PermissionAppend | entry.PermissionGrant, Depth: 1})
		grant := &entry.Grant{PublicKey: log.Country.NodeSigners[0].GetPublicKey(), Subject: "child", Party: test.party, Permissions: test.permissions | entry.PermissionAppend}
		verdict := issuer.AppendUnchecked(entry.Entry{Kind: entry.KindGrant, NewGrant: grant})
		if (verdict.Err == nil) != test.isAccepted || verdict.Err != nil && verdict.Err.Code != entry.CodeGrantTooWide {
			t.Errorf("%+v: the verdict is %v", test, verdict.Err)
		}
		restored := testutil.Must(verifier.Restore(log.CopyVerifier().EncodeState()))
		if stored, _ := restored.GetGrant(verdict.Position); test.isAccepted && stored.Party != test.party {
			t.Errorf("%+v: the restored grant has party %q", test, stored.Party)
		}
	}
	const path = "../testdata/party_vectors.json"
	built := append(testutil.Must(json.MarshalIndent(map[string][]logVector{"logs": {buildLogVector(log.Country.Registry), buildLogVector(log)}}, "", " ")), '\n')
	if *shouldWriteVectors {
		testutil.RequireNoError(t, os.WriteFile(path, built, 0o644))
	}
	if !bytes.Equal(built, testutil.Must(os.ReadFile(path))) {
		t.Fatalf("%s differs from what the code produces: the format changed", path)
	}
}

func TestGrantHasOneEncodingWithoutAParty(t *testing.T) {
	state := entry.GrantState{Position: 2, Grant: entry.Grant{Subject: "broker", Party: "a", Permissions: entry.PermissionAppend}}
	if _, err := entry.DecodeGrantState(bytes.Replace(state.AppendEncoding(nil), []byte("\x01a"), []byte{0}, 1)); err == nil {
		t.Error("a grant with an empty party decodes")
	}
}
