package split

import (
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func (f *fixture) requirePortGrantCount(holder *client.Client, expected int) {
	f.t.Helper()
	if grants := testutil.Must(f.Client.ListGrants(harness.NewContext(f.t), port, holder.GetSigner().GetPublicKey())); len(grants) != expected {
		f.t.Fatalf("the key has %d grants in %s, expected %d: %+v", len(grants), port, expected, grants)
	}
}

func TestPortInheritsAndCopiesTheGrantsOfAnotherPort(t *testing.T) {
	f := startFixture(t, singleNode)
	common, revokedInSource := f.addKey(f.Client, "common", 0), f.addKey(f.Client, "revoked in the source", 0)
	f.MustRun("", "shard", "create", "nl/rtm")
	f.MustRun("", "revoke", "nl/rtm", "--public-key", formatKey(revokedInSource))
	sourceOnly := testutil.Must(f.Client.WithKey(entry.GenerateSigner()))
	t.Cleanup(sourceOnly.Close)
	f.MustRun("", "grant", "nl/rtm", "--public-key", formatKey(sourceOnly), "--subject", "source only", "--allow", "append")
	for range 2 {
		f.MustRun("", "shard", "create", "NLAMS", "--grants-from", "nl/rtm")
		for _, holder := range []*client.Client{common, revokedInSource, sourceOnly} {
			f.requirePortGrantCount(holder, 1)
			f.requireSavedIn(port, f.openWriter(holder))
		}
	}
}

func TestGrantsFromTheCountryShardCopiesOnlyToAPortWithoutASplit(t *testing.T) {
	f := startFixture(t, singleNode)
	holder := f.addKey(f.Client, "scanner", 0)
	if result := f.Run("", "shard", "create", "nl/rtm", "--grants-from", "nl", "--json"); !strings.Contains(result.Stdout, `"copied_grant_count":0`) {
		t.Errorf("expected no copy in a port that inherits: %s", result)
	}
	f.CreatePortWithoutSplit(f.Client, port)
	f.MustRun("", "shard", "create", "NLAMS", "--grants-from", "none")
	f.requirePortGrantCount(holder, 0)
	f.MustRun("", "shard", "create", "NLAMS", "--grants-from", "nl")
	f.requirePortGrantCount(holder, 1)
}

func TestDelegatedGrantsModesKeepAScannerUnderItsBroker(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"skip", "flatten"} {
		t.Run(mode, func(t *testing.T) {
			f := startFixture(t, singleNode)
			scanner := f.addKey(f.addKey(f.Client, "broker", 1), "scanner", 0)
			f.MustRun("", "shard", "create", "NLAMS", "--delegated-grants", mode)
			f.MustRun("", "shard", "copy-grants", "nl/ams", "--from", "nl", "--delegated-grants", "skip")
			f.requirePortGrantCount(scanner, 1)
			grant := testutil.Must(f.Client.ListGrants(harness.NewContext(t), port, scanner.GetSigner().GetPublicKey()))[0]
			if issuer, _ := testutil.Must(f.Client.GetVerifier(harness.NewContext(t), port)).GetGrant(grant.Parent); issuer.Subject != "broker" {
				t.Errorf("the scanner's issuer is %q, expected the broker", issuer.Subject)
			}
		})
	}
}

func TestRefusedGrantFlagsCreateNoPort(t *testing.T) {
	f := startFixture(t, singleNode)
	f.MustRun("", "shard", "create", "nl/rtm")
	for command, expected := range map[string]string{
		"create NLAMS --grants-from none":                              "inherits",
		"create NLAMS --grants-from nl/vli":                            "unknown_shard",
		"create NLAMS --delegated-grants all":                          "expected skip",
		"create NLAMS --grants-from nl/rtm --delegated-grants flatten": "outlive",
		"copy-grants nl/rtm --from nl --delegated-grants flatten":      "outlive",
	} {
		if result := f.Run("", strings.Fields("shard "+command)...); result.ExitCode == 0 || !strings.Contains(result.Stderr, expected) {
			t.Errorf("expected a failure with %q: %s", expected, result)
		}
	}
	_, err := f.Client.GetShardID(harness.NewContext(t), port)
	testutil.RequireCode(t, err, entry.CodeUnknownShard)
}
