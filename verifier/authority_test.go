package verifier_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/authority"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const delegatingPermissions = entry.PermissionAppend | entry.PermissionGrant | entry.PermissionRead

func newRevokeEntry(grant uint64) entry.Entry {
	return entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: grant}}
}

func newRotateEntry(grant uint64, key entry.PublicKey) entry.Entry {
	return entry.Entry{Kind: entry.KindRotate, Rotate: &entry.Rotate{Grant: grant, PublicKey: key}}
}

// buildDelegationChain returns three writers, each delegated by the one before, the first by the
// administrator.
func buildDelegationChain(log *logtest.Log, expiresAt int64) (parent, child, grandchild *logtest.Writer) {
	parent = log.Admin.Delegate(entry.Grant{Subject: "parent", Permissions: delegatingPermissions, ExpiresAt: expiresAt, Depth: 2})
	child = parent.Delegate(entry.Grant{Subject: "child", Permissions: delegatingPermissions, ExpiresAt: expiresAt, Depth: 1})
	return parent, child, child.Delegate(entry.Grant{Subject: "grandchild", Permissions: delegatingPermissions, ExpiresAt: expiresAt})
}

func TestGrantCanOnlyNarrowItsParent(t *testing.T) {
	log := logtest.NewLog(t)
	limit := entry.Grant{
		Subject: "terminal", Permissions: delegatingPermissions, TypePrefixes: []string{"scan.", "hold"},
		ExpiresAt: log.GetClock() + time.Hour.Microseconds(), Depth: 2,
	}
	parent := log.Admin.Delegate(limit)
	for name, test := range map[string]struct {
		modify   func(*entry.Grant)
		expected entry.Code
	}{
		"one level less":        {func(*entry.Grant) {}, ""},
		"longer prefix":         {func(g *entry.Grant) { g.TypePrefixes = []string{"scan.gate"} }, ""},
		"no prefix, no append":  {func(g *entry.Grant) { g.TypePrefixes, g.Permissions = nil, entry.PermissionRead }, ""},
		"same depth":            {func(g *entry.Grant) { g.Depth = 2 }, entry.CodeGrantTooWide},
		"extra permission":      {func(g *entry.Grant) { g.Permissions |= entry.PermissionErase }, entry.CodeGrantTooWide},
		"shorter prefix":        {func(g *entry.Grant) { g.TypePrefixes = []string{"hold", "scan"} }, entry.CodeGrantTooWide},
		"every type":            {func(g *entry.Grant) { g.TypePrefixes = nil }, entry.CodeGrantTooWide},
		"later expiry":          {func(g *entry.Grant) { g.ExpiresAt++ }, entry.CodeGrantTooWide},
		"no expiry":             {func(g *entry.Grant) { g.ExpiresAt = 0 }, entry.CodeGrantTooWide},
		"expiry in the past":    {func(g *entry.Grant) { g.ExpiresAt = 1 }, entry.CodeInvalidTarget},
		"key of small order":    {func(g *entry.Grant) { g.PublicKey = entry.PublicKey{1} }, entry.CodeInvalidKey},
		"key that is not point": {func(g *entry.Grant) { g.PublicKey = entry.PublicKey{2} }, entry.CodeInvalidKey},
	} {
		t.Run(name, func(t *testing.T) {
			grant := limit
			grant.Depth--
			test.modify(&grant)
			requireVerdict(t, parent.AppendUnchecked(newGrantEntry(grant)), test.expected)
		})
	}
	_, _, leaf := buildDelegationChain(log, 0)
	requireVerdict(t, leaf.AppendUnchecked(newGrantEntry(entry.Grant{Permissions: entry.PermissionRead})), entry.CodeGrantTooWide)
}

func TestEachKindNeedsItsPermission(t *testing.T) {
	shard := logtest.NewLog(t)
	for permission, e := range map[entry.Permissions]entry.Entry{
		entry.PermissionAppend:    newEventEntry(shard.Admin, "scan"),
		entry.PermissionErase:     {Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: make([]entry.Target, 1)}},
		entry.PermissionAttest:    {Kind: entry.KindAttest, Attest: &entry.Attest{ViewName: "custody"}},
		entry.PermissionConfigure: newConfigureEntry(entry.SetNetworks{}),
		entry.PermissionGrant:     newGrantEntry(entry.Grant{Permissions: entry.PermissionGrant}),
	} {
		log := shard
		if permission == entry.PermissionConfigure {
			log = shard.Country.Registry
		}
		without := log.Admin.Delegate(entry.Grant{Subject: "without", Permissions: entry.AllPermissions &^ permission, Depth: 1})
		with := log.Admin.Delegate(entry.Grant{Subject: "with", Permissions: permission, Depth: 1})
		requireVerdict(t, without.AppendUnchecked(e), entry.CodePermissionDenied)
		requireVerdict(t, with.AppendUnchecked(e), "")
	}
}

func TestRegistryTakesNoEvents(t *testing.T) {
	log := logtest.NewCountry(t, "nl").Registry
	requireVerdict(t, appendEvent(log.Admin, "scan"), entry.CodePermissionDenied)
	requireVerdict(t, log.Admin.AppendUnchecked(entry.Entry{Kind: entry.KindEvents}), "")
}

func TestRevocationCascadesDownwardOnly(t *testing.T) {
	log := logtest.NewLog(t)
	parent, child, grandchild := buildDelegationChain(log, 0)
	sibling := parent.Delegate(entry.Grant{Subject: "sibling", Permissions: entry.PermissionAppend})
	requireVerdict(t, sibling.AppendUnchecked(newRevokeEntry(child.Grant)), entry.CodePermissionDenied)
	requireVerdict(t, grandchild.AppendUnchecked(newRevokeEntry(child.Grant)), entry.CodePermissionDenied)
	requireVerdict(t, appendEvent(grandchild, "scan"), "")
	log.Admin.Revoke(child)
	for writer, expected := range map[*logtest.Writer]entry.Code{parent: "", sibling: "", child: entry.CodeGrantRevoked, grandchild: entry.CodeGrantRevoked} {
		requireVerdict(t, appendEvent(writer, "scan"), expected)
	}
	requireVerdict(t, parent.AppendUnchecked(newRevokeEntry(grandchild.Grant)), entry.CodeInvalidTarget)
	sibling.Revoke(sibling)
	log.AppendCheckpoint()
	requireVerdict(t, appendEvent(sibling, "scan"), entry.CodeUnknownGrant)
	log.Root.Revoke(log.Admin)
	requireVerdict(t, appendEvent(parent, "scan"), entry.CodeGrantRevoked)
}

func TestGrantExpiresAtItsTimestampAndIsPrunedAfterOneCheckpoint(t *testing.T) {
	log := logtest.NewLog(t)
	expiresAt := log.GetClock() + time.Second.Microseconds()
	_, _, writer := buildDelegationChain(log, expiresAt)
	key := writer.Signers[0].GetPublicKey()
	if v := log.CopyVerifier(); !v.HasPermission(key, entry.PermissionRead, expiresAt-1) || v.HasPermission(key, entry.PermissionRead, expiresAt) {
		t.Fatal("read permission does not end exactly at the expiry")
	}
	log.AdvanceClock(time.Duration(expiresAt-log.GetClock())*time.Microsecond - time.Millisecond)
	requireVerdict(t, appendEvent(writer, "scan"), "")
	requireVerdict(t, appendEvent(writer, "scan"), entry.CodeGrantExpired)
	for _, expectedCount := range []int{5, 2} {
		recorded, err := verifier.Restore(log.GetVerdict(log.AppendCheckpoint()).State)
		if err != nil || len(recorded.ListGrants()) != expectedCount {
			t.Fatalf("checkpoint does not record %d grants (error %v)", expectedCount, err)
		}
	}
}

func TestRotationKeepsDescendantsSequencesAndOtherGrantsOfTheKey(t *testing.T) {
	log := logtest.NewLog(t)
	parent, child, grandchild := buildDelegationChain(log, 0)
	second := log.AddWriter("child", entry.PermissionErase)
	oldKey, replacement := child.Signers[0].GetPublicKey(), logtest.NewSigner("replacement")
	requireVerdict(t, grandchild.AppendUnchecked(newRotateEntry(child.Grant, replacement.GetPublicKey())), entry.CodePermissionDenied)
	requireVerdict(t, parent.AppendUnchecked(newRotateEntry(child.Grant, entry.PublicKey{})), entry.CodeInvalidKey)
	parent.Rotate(child, replacement)
	requireVerdict(t, child.AppendUnchecked(entry.Entry{Kind: entry.KindEvents, Sequence: 2}), "")
	requireVerdict(t, appendEvent(grandchild, "scan"), "")
	v := log.CopyVerifier()
	if held := v.ListGrantsOf(oldKey); len(held) != 1 || held[0].Position != second.Grant || !v.HasPermission(replacement.GetPublicKey(), entry.PermissionRead, 0) {
		t.Fatalf("old key holds %+v, expected only grant %d", held, second.Grant)
	}
}

func TestRotationsOfOneGrantAreLimited(t *testing.T) {
	log := logtest.NewLog(t)
	for range authority.MaxRotations {
		log.Admin.Rotate(log.Admin, log.Country.AdminSigner)
	}
	requireVerdict(t, log.Admin.AppendUnchecked(newRotateEntry(log.Admin.Grant, log.Country.AdminSigner.GetPublicKey())), entry.CodeLimitExceeded)
}

func TestRootEntriesNeedAThresholdOfCurrentRootKeys(t *testing.T) {
	log := logtest.NewLog(t)
	roots, nonRoot := log.Country.RootSigners, logtest.NewSigner("non-root")
	appendAsRoot := func(signers ...*entry.Signer) verifier.Verdict {
		return appendEvent(log.NewWriter(entry.RootGrant, signers...), "scan")
	}
	requireVerdict(t, appendAsRoot(roots[0]), entry.CodeThresholdNotMet)
	requireVerdict(t, appendAsRoot(roots[0], roots[0]), entry.CodeThresholdNotMet)
	requireVerdict(t, appendAsRoot(roots[0], nonRoot), entry.CodeWrongKey)
	requireVerdict(t, appendAsRoot(roots[2], roots[0]), "")
	rotation := entry.Entry{Kind: entry.KindRotate, Rotate: &entry.Rotate{Roots: entry.NewRoots(2, roots[2].GetPublicKey(), nonRoot.GetPublicKey())}}
	requireVerdict(t, log.Admin.AppendUnchecked(rotation), entry.CodePermissionDenied)
	log.Root.Append(rotation)
	requireVerdict(t, appendAsRoot(roots[2], roots[0]), entry.CodeWrongKey)
	requireVerdict(t, appendAsRoot(roots[2], nonRoot), "")
	requireVerdict(t, appendEvent(log.Admin, "scan"), "")
}

func TestCheckpointIsDueTenMinutesAfterTheFirstUncoveredEvent(t *testing.T) {
	log := logtest.NewLog(t)
	interval := verifier.CheckpointInterval.Microseconds()
	first := log.GetRecord(log.Admin.AppendEvent("scan", "a", ""))
	log.Admin.AppendEvent("scan", "b", "")
	if v := log.CopyVerifier(); v.IsCheckpointDue(first.Timestamp+interval-1) || !v.IsCheckpointDue(first.Timestamp+interval) {
		t.Fatal("checkpoint is not due exactly one interval after the first event")
	}
	log.AppendCheckpoint()
	log.AddWriter("reader", entry.PermissionRead)
	if log.CopyVerifier().IsCheckpointDue(first.Timestamp + 100*interval) {
		t.Fatal("checkpoint is due without a new event or tombstone")
	}
}

func listRecords(log *logtest.Log, positions []uint64) (records []entry.Record) {
	for _, position := range positions {
		records = append(records, log.GetRecord(position))
	}
	return records
}

func TestTraceFollowsRotationsAndNeedsEveryRecord(t *testing.T) {
	log := logtest.NewLog(t)
	parent := log.Root.Delegate(entry.Grant{Subject: "parent", Permissions: delegatingPermissions, Depth: 1})
	parent.Rotate(parent, logtest.NewSigner("second parent key"))
	child := parent.Delegate(entry.Grant{Subject: "child", Permissions: entry.PermissionAppend})
	parent.Rotate(child, logtest.NewSigner("second child key"))
	record := log.GetRecord(child.AppendEvent("scan", "key", ""))
	keyAtRecord := child.Signers[0].GetPublicKey()
	child.Rotate(child, logtest.NewSigner("third child key"))
	records := listRecords(log, log.CopyVerifier().ListAuthorityPositions(child.Grant, record.Position))
	path, err := verifier.TraceAuthority(log.ID, records, record)
	if err != nil || len(path) != 3 || path[0].PublicKey != keyAtRecord || path[1].Subject != "parent" || path[2].Position != entry.RootGrant {
		t.Fatalf("path is %+v with error %v", path, err)
	}
	for i := range records {
		if _, err := verifier.TraceAuthority(log.ID, slices.Delete(slices.Clone(records), i, i+1), record); err == nil {
			t.Errorf("trace succeeds without the record at position %d", records[i].Position)
		}
	}
}

func TestTraceRefusesAGrantThatNoAuthoritySigned(t *testing.T) {
	log := logtest.NewLog(t)
	forger := logtest.NewSigner("forger")
	forged := newGrantEntry(entry.Grant{PublicKey: forger.GetPublicKey(), Permissions: entry.PermissionAppend})
	grantPosition := log.NewWriter(log.Admin.Grant, forger).AppendUnchecked(forged).Position
	record := log.GetRecord(appendEvent(log.NewWriter(grantPosition, forger), "scan").Position)
	_, err := verifier.TraceAuthority(log.ID, log.ListRecords(1, grantPosition), record)
	testutil.RequireCode(t, err, entry.CodeRejectedEntry)
}
