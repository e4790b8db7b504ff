package verifier_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const holdRuleVectorsPath = "../testdata/hold_rule_vectors.json"

// fileVector has a proof file or a history file.
type fileVector struct {
	Description string `json:"description"`
	Valid       bool   `json:"valid"`
	File        any    `json:"file"`
}

// holdRuleFixture has a country's shard that starts the rule by an entry, a port that inherits it, and a shard whose genesis starts it.
type holdRuleFixture struct {
	t                       *testing.T
	country, port, newShard *logtest.Log
	customs, inspector      *logtest.Writer
	carrier                 *logtest.Writer
	// These are positions in country, but for portHold.
	earlyHold, rule, laterHold, plainRelease, portHold uint64
}

func (f *holdRuleFixture) appendCountryEntries() {
	log, holdGrant := f.country, entry.Grant{PublicKey: getNamedKey("vet"), Subject: "vet", Permissions: entry.PermissionAppend | entry.PermissionHold}
	f.customs = log.Admin.Delegate(entry.Grant{Subject: "customs", Permissions: delegatingPermissions, Depth: 1})
	f.inspector = f.customs.Delegate(entry.Grant{Subject: "inspector", Permissions: entry.PermissionAppend})
	f.carrier = log.AddWriter("carrier", entry.PermissionAppend)
	ended := f.customs.Delegate(entry.Grant{Subject: "ended", Permissions: entry.PermissionAppend})
	f.customs.Revoke(ended)
	requireVerdict(f.t, appendEvent(f.carrier, "customs_hold"), "")
	requireVerdict(f.t, log.Root.AppendUnchecked(entry.Entry{Kind: entry.KindGrant, NewGrant: &holdGrant}), entry.CodeGrantTooWide)
	log.AppendCheckpoint()
	f.earlyHold = f.inspector.AppendEvent("customs_hold", "box", "")
	requireVerdict(f.t, log.Admin.AppendUnchecked(newHoldRuleEntry(log.Admin.Grant)), entry.CodePermissionDenied)
	requireVerdict(f.t, log.Root.AppendUnchecked(newHoldRuleEntry(log.Admin.Grant, f.inspector.Grant)), entry.CodeGrantTooWide)
	requireVerdict(f.t, log.Root.AppendUnchecked(newHoldRuleEntry(log.GetPosition()+1)), entry.CodeInvalidTarget)
	f.rule = log.StartHoldRule(log.Admin, f.customs, f.inspector, ended)
	requireVerdict(f.t, log.Root.AppendUnchecked(newHoldRuleEntry(log.Admin.Grant, f.carrier.Grant)), entry.CodeInvalidTarget)
	for _, eventType := range []string{"hold", "customs_hold", "customs_hold.", "customs_hold.vet", "customs_release", "customs_release.vet"} {
		requireVerdict(f.t, appendEvent(f.carrier, eventType), entry.CodeTypeNotAllowed)
	}
	for _, eventType := range []string{"release", "holding", "hold\n", "customs_hold:vet", "customs_released"} {
		requireVerdict(f.t, appendEvent(f.carrier, eventType), "")
	}
	f.plainRelease = f.carrier.AppendEvent("released", "box", "")
	unnamed := log.Admin.Delegate(entry.Grant{Subject: "unnamed", Permissions: delegatingPermissions, Depth: 1})
	requireVerdict(f.t, appendEvent(unnamed, "hold"), entry.CodeTypeNotAllowed)
	requireVerdict(f.t, unnamed.AppendUnchecked(entry.Entry{Kind: entry.KindGrant, NewGrant: &holdGrant}), entry.CodeGrantTooWide)
	requireVerdict(f.t, appendEvent(f.customs.Delegate(holdGrant), "customs_hold.vet"), "")
	f.customs.Rotate(f.inspector, logtest.NewSigner("inspector's new key"))
	f.laterHold = f.inspector.AppendEvent("customs_hold.tax", "box", "")
}

// appendImports opens the port, after an import that omits the rule and one whose end does not name it.
func (f *holdRuleFixture) appendImports() {
	f.port = f.country.CreatePendingPort("nl/rtm")
	proposed := testutil.Must(verifier.BuildInheritance(f.country.AppendSplit(f.port)))
	end := testutil.Must(entry.Decode(proposed[len(proposed)-1]))
	ruleIndex := end.Inherit.End.HoldRuleIndex
	f.port.AppendInherited(proposed[:ruleIndex]...)
	for _, data := range proposed[ruleIndex+1:] {
		shifted := testutil.Must(entry.Decode(data))
		shifted.Inherit.Index--
		resolved, err := f.port.CopyVerifier().ResolveInherit(&verifier.Prepare(f.port.ID, [][]byte{shifted.Encode()})[0], f.port.GetClock())
		if err != nil {
			requireVerdict(f.t, f.port.AppendData(shifted.Encode()), entry.CodeInvalidInheritance)
			break
		}
		requireVerdict(f.t, f.port.AppendData(resolved.Data), "")
	}
	f.port.AppendInherited(proposed[:len(proposed)-1]...)
	f.port.AppendCheckpoint()
	end.Inherit.End.HoldRuleIndex = 0
	requireVerdict(f.t, f.port.AppendData(end.Encode()), entry.CodeInvalidInheritance)
	f.port.AppendInherited(proposed[len(proposed)-1])
	requireVerdict(f.t, appendEvent(f.port.GetInheritedWriter(f.carrier), "customs_release"), entry.CodeTypeNotAllowed)
	requireVerdict(f.t, f.port.Root.AppendUnchecked(newHoldRuleEntry()), entry.CodeInvalidTarget)
	f.portHold = f.port.GetInheritedWriter(f.inspector).AppendEvent("customs_hold", "box", "")
	f.port.AppendCheckpoint()
}

func newHoldRuleFixture(t *testing.T) *holdRuleFixture {
	country := logtest.NewCountryAtLevel(t, entry.FeatureLevelCustodyControls, "nl")
	country.ProvesFacts = true
	f := &holdRuleFixture{t: t, country: country.CreateShard("nl")}
	f.appendCountryEntries()
	f.appendImports()
	country.Registry.StartHoldRule(country.Registry.Admin)
	country.HasHoldRule = true
	f.newShard = country.CreateShard("nl/ams")
	requireVerdict(t, appendEvent(f.newShard.Admin, "customs_hold"), "")
	requireVerdict(t, appendEvent(f.newShard.AddWriter("carrier", entry.PermissionAppend), "customs_hold"), entry.CodeTypeNotAllowed)
	f.newShard.AppendCheckpoint()
	return f
}

func (f *holdRuleFixture) buildFileVectors() []fileVector {
	omitRule := func(records []verifier.ProvedRecord) []verifier.ProvedRecord {
		return slices.DeleteFunc(slices.Clone(records), func(record verifier.ProvedRecord) bool { return record.Position == f.rule })
	}
	buildProofWithoutRule := func(position uint64) *verifier.ProofFile {
		file := buildEntryProof(f.t, f.country, position)
		file.Entry.AuthorityRecords = omitRule(file.Entry.AuthorityRecords)
		return file
	}
	history := historyFixture{Log: f.country, t: f.t, retiredSize: f.country.GetPosition()}
	history.authorityPositions = []uint64{entry.GenesisPosition, f.customs.Grant, f.inspector.Grant, f.carrier.Grant, f.rule, f.laterHold - 1}
	return []fileVector{
		{"a hold before the rule, with a checkpoint after it", true, buildEntryProof(f.t, f.country, f.earlyHold)},
		{"the rule", true, buildEntryProof(f.t, f.country, f.rule)},
		{"a hold under a named and rotated grant", true, buildEntryProof(f.t, f.country, f.laterHold)},
		{"a hold in a port", true, buildEntryProof(f.t, f.port, f.portHold)},
		{"a hold under the rule of a genesis", true, buildEntryProof(f.t, f.newShard, 2)},
		{"a hold, without the rule", false, buildProofWithoutRule(f.laterHold)},
		{"a plain release, without the rule", false, buildProofWithoutRule(f.plainRelease)},
		{"a key with holds on both sides of the rule", true, history.buildFile(f.country.GetPosition(), f.country.Country.NodeSigners[:2], "box")},
	}
}

func (f *holdRuleFixture) buildMalformedVectors() []malformedVector {
	replaceOnce := func(data, original []byte, replacement ...byte) []byte {
		if bytes.Count(data, original) != 1 {
			f.t.Fatalf("the entry has %x %d times, expected once", original, bytes.Count(data, original))
		}
		return bytes.Replace(data, original, replacement, 1)
	}
	grant := f.country.Admin.Sign(entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{Subject: "\x7f", Permissions: entry.PermissionHold}})
	permissions := []byte{1, 0x7f, 0, 64}
	genesis, depthAndChanges := f.newShard.GetRecord(1).Data, []byte{8, 2, 18, 17}
	configure := f.country.Admin.Sign(entry.Entry{Kind: entry.KindConfigure, Configure: &entry.Configure{Changes: []entry.Change{entry.SetFeatureLevel{Level: 0xaa}}}})
	end := (&entry.Entry{Kind: entry.KindInherit, Inherit: &entry.Inherit{Index: 1, End: &entry.InheritEnd{HoldRuleIndex: 0x7f}}}).Encode()
	return []malformedVector{
		{"a hold rule that names grant 0", f.country.Root.Sign(newHoldRuleEntry(0, 1))},
		{"a hold rule that names a grant twice", f.country.Root.Sign(newHoldRuleEntry(1, 1))},
		{"the permission hold in one byte", replaceOnce(grant, permissions, 1, 0x7f, 64)},
		{"earlier permissions in the long form", replaceOnce(grant, permissions, 1, 0x7f, 0, 63)},
		{"an unknown permission in the long form", replaceOnce(grant, permissions, 1, 0x7f, 0, 0xc0, 0x80, 0x04)},
		{"a creator with the permission hold, without change 18", replaceOnce(genesis, depthAndChanges, 8, 1, 17)},
		{"change 18 after change 17", replaceOnce(genesis, depthAndChanges, 8, 2, 17, 18)},
		{"change 18 twice", replaceOnce(genesis, depthAndChanges, 8, 3, 18, 18, 17)},
		{"change 18 before the predecessor", replaceOnce(genesis, depthAndChanges, slices.Concat([]byte{8, 2, 18, 14}, f.country.ID[:])...)},
		{"change 18 in a configure entry", replaceOnce(configure, []byte{1, 13, 0xaa}, 1, 18)},
		{"an end with the hold rule at index 0", replaceOnce(end, []byte{6, 0x7f}, 6, 0)},
	}
}

func TestHoldRuleVectorsAreFrozen(t *testing.T) {
	t.Parallel()
	f := newHoldRuleFixture(t)
	malformed, files := f.buildMalformedVectors(), f.buildFileVectors()
	requireFrozenVectors(t, holdRuleVectorsPath, []*logtest.Log{f.country.Country.Registry, f.country, f.port, f.newShard}, malformed, files)
}
