package client_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func newGrant(subject string) entry.Grant {
	return entry.Grant{PublicKey: logtest.NewSigner(subject).GetPublicKey(), Subject: subject, Permissions: entry.PermissionAppend}
}

func requireAllSaved(t *testing.T, results []client.Result, expectedCount int) {
	t.Helper()
	requireEqual(t, "result count", len(results), expectedCount)
	for _, result := range results {
		testutil.RequireNoError(t, result.Err)
	}
}

func TestCountryWideGrantFinishesWhenRunAgain(t *testing.T) {
	f := newFixture(t, 3)
	second := f.CreateShard("nl/ams")
	admin := f.NewClient(f.Country.AdminSigner)
	grants := []entry.Grant{newGrant("a"), newGrant("b"), newGrant("c")}
	interrupted := admin.Grant(t.Context(), shard, grants[:2]...)
	requireAllSaved(t, interrupted, 2)

	shards, err := admin.ResolveShards(t.Context(), "nl/*")
	testutil.RequireNoError(t, err)
	results := client.MapShards(shards, func(shard entry.ShardName) []client.Result { return admin.Grant(t.Context(), shard, grants...) })
	requireAllSaved(t, results[0], 3)
	requireAllSaved(t, results[1], 3)
	requireEqual(t, "repeated receipt", results[1][1].Receipt, interrupted[1].Receipt)
	requireEqual(t, "positions", fmt.Sprint(second.GetPosition(), f.Log.GetPosition()), "4 5")
}

func TestInvalidGrantIsRefusedAndTheOthersAreIssued(t *testing.T) {
	f := newFixture(t, 1)
	issuer := f.Log.Admin.Delegate(entry.Grant{Subject: "issuer", Permissions: entry.PermissionGrant | entry.PermissionAppend, Depth: 1})
	tooWide, smallOrderKey := newGrant("wide"), newGrant("weak")
	tooWide.Permissions |= entry.PermissionErase
	smallOrderKey.PublicKey = entry.PublicKey{1}
	var codes []entry.Code
	for _, result := range f.NewClient(issuer.Signers[0]).Grant(t.Context(), shard, newGrant("a"), tooWide, smallOrderKey, newGrant("b")) {
		codes = append(codes, entry.GetCode(result.Err))
	}
	requireEqual(t, "codes", fmt.Sprint(codes), fmt.Sprint([]entry.Code{"", entry.CodeGrantTooWide, entry.CodeInvalidKey, ""}))
}

func TestRotateAndRevokeCoverEveryGrantOfAKey(t *testing.T) {
	f := newFixture(t, 1)
	f.Log.AddWriter("scanner", entry.PermissionErase)
	oldKey, newSigner := f.scanner.Signers[0].GetPublicKey(), logtest.NewSigner("replacement")
	results, err := f.client.Rotate(t.Context(), shard, oldKey, newSigner.GetPublicKey())
	testutil.RequireNoError(t, err)
	requireAllSaved(t, results, 2)

	admin := f.NewClient(f.Country.AdminSigner)
	for range 2 {
		results, err = admin.Revoke(t.Context(), shard, newSigner.GetPublicKey())
		testutil.RequireNoError(t, err)
		requireAllSaved(t, results, 1)
		requireEqual(t, "revocations", len(f.Log.CopyVerifier().GetRevocations().ListRevocations()), 1)
		requireEqual(t, "grants of the new key", len(testutil.Must(admin.ListGrants(t.Context(), shard, newSigner.GetPublicKey()))), 0)
	}
	grants, err := admin.ListGrants(t.Context(), shard, oldKey)
	testutil.RequireNoError(t, err)
	requireEqual(t, "grants of the old key", len(grants), 0)
}

func TestConfigureUpdatesTheClientsRegistry(t *testing.T) {
	f := newFixture(t, 3)
	added, _ := logtest.NewNode("nl", 4, f.Nodes[0].Target.Address)
	admin := f.NewClient(f.Country.AdminSigner)
	_, err := admin.Configure(t.Context(), "nl", entry.RemoveNode{Number: 1})
	testutil.RequireCode(t, err, entry.CodeInvalidConfiguration)
	_, err = admin.Configure(t.Context(), "nl", entry.PutNode{Node: added})
	testutil.RequireNoError(t, err)
	_, err = admin.GetEndpoint(t.Context(), "nl", added.Name)
	testutil.RequireNoError(t, err)
}

func TestProposalNeedsTheThresholdOfRootKeys(t *testing.T) {
	f := newFixture(t, 3)
	path := filepath.Join(t.TempDir(), "proposal.json")
	proposed, err := f.client.Prepare(t.Context(), shard,
		entry.Entry{Kind: entry.KindGrant, NewGrant: new(newGrant("a"))}, entry.Entry{Kind: entry.KindGrant, NewGrant: new(newGrant("b"))})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, client.SaveProposal(path, &client.Proposal{Entries: proposed}))
	// An entry without a signature is not sent. A lower threshold would validate a delayed copy with one.
	for index, expected := range []client.Outcome{client.Refused, client.Unknown} {
		proposal, err := client.LoadProposal(path)
		testutil.RequireNoError(t, err)
		results := f.client.SubmitProposal(t.Context(), proposal)
		if expected == client.Refused {
			testutil.RequireCode(t, results[0].Err, entry.CodeThresholdNotMet)
		}
		for _, result := range results {
			requireEqual(t, "outcome", result.Outcome, expected)
			requireEqual(t, "the error names the threshold", strings.Contains(result.Err.Error(), string(entry.CodeThresholdNotMet)), true)
		}
		proposal.Sign(f.Country.RootSigners[index])
		testutil.RequireNoError(t, client.SaveProposal(path, proposal))
	}
	proposal, err := client.LoadProposal(path)
	testutil.RequireNoError(t, err)
	first := f.client.SubmitProposal(t.Context(), proposal)
	requireAllSaved(t, first, 2)
	requireEqual(t, "results of a second submission", fmt.Sprint(f.client.SubmitProposal(t.Context(), proposal)), fmt.Sprint(first))
}

func TestSubmitRetriesAnUnknownOutcomeAtTheNewLeader(t *testing.T) {
	testutil.SkipIfShort(t)
	f := newFixture(t, 3)
	f.interceptAppends(func(_ *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
		handle(data)
		f.SetLeader(f.Nodes[1])
		return nil
	})
	data := f.scanner.Sign(entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{newEvent("once")}})
	f.requireReceipt(f.client.Submit(t.Context(), shard, data)[0], "once")
	f.requirePayloads("once")
}

func TestSubmittedEntryWithADelayedCopyIsNotRefusedForAGap(t *testing.T) {
	f := newFixture(t, 1)
	isDelayed := false
	f.interceptAppends(func(_ *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
		if isDelayed {
			return handle(data)
		}
		isDelayed = true
		return newUnknownResult()
	})
	data := f.scanner.Sign(entry.Entry{Kind: entry.KindEvents, Sequence: 2})
	requireEqual(t, "outcome with a delayed copy", f.client.Submit(t.Context(), shard, data)[0].Outcome, client.Unknown)
	requireEqual(t, "outcome of a second call", f.client.Submit(t.Context(), shard, data)[0].Outcome, client.Unknown)
	requireEqual(t, "outcome in another Client", f.NewClient(f.scanner.Signers[0]).Submit(t.Context(), shard, data)[0].Outcome, client.Unknown)
	testutil.RequireCode(t, f.client.SubmitNew(t.Context(), shard, f.scanner.Sign(entry.Entry{Kind: entry.KindEvents, Sequence: 3}))[0].Err, entry.CodeSequenceGap)
}

func TestNewBrokerGrantsWhileOneReplicaLacksHistoryAndAnotherIsDown(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		broker := f.Log.Admin.Delegate(entry.Grant{Subject: "broker", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1})
		f.Nodes[1].SetBehavior(fakecluster.Behavior{LacksGrantHistory: true})
		f.Nodes[2].SetBehavior(fakecluster.Behavior{IsDown: true})
		brokerClient := f.NewClient(broker.Signers[0])
		accepted, err := brokerClient.ListAcceptedGrants(t.Context(), shard, broker.Signers[0].GetPublicKey())
		testutil.RequireNoError(t, err)
		requireEqual(t, "count of accepted grants", len(accepted), 1)
		grant := entry.Grant{PublicKey: entry.GenerateSigner().GetPublicKey(), Subject: "gate", Permissions: entry.PermissionAppend}
		testutil.RequireNoError(t, brokerClient.Grant(t.Context(), shard, grant)[0].Err)
	})
}
