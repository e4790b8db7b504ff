package verifier_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit/audittest"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func newHoldRuleEntry(grants ...uint64) entry.Entry {
	return entry.Entry{Kind: entry.KindHoldRule, HoldRule: &entry.HoldRule{Grants: grants}}
}

func buildEntryProof(t *testing.T, log *logtest.Log, position uint64) *verifier.ProofFile {
	return testutil.Must(audit.BuildProof(t.Context(), audittest.NewSource(log), audittest.NewTrust(log), position, false))
}

// holdModelGrant is a live grant of a holdModel.
type holdModelGrant struct {
	*logtest.Writer
	parent  *holdModelGrant
	depth   uint8
	hasHold bool
}

func (g *holdModelGrant) isBelow(ancestor *holdModelGrant) bool {
	return g != nil && (g == ancestor || g.parent.isBelow(ancestor))
}

// holdModel predicts the verdicts of one shard. Its grants start with the root keys.
type holdModel struct {
	t       *testing.T
	random  *rand.Rand
	log     *logtest.Log
	grants  []*holdModelGrant
	hasRule bool
	// holdByPosition has each accepted event, and whether its grant had the permission.
	holdByPosition map[uint64]bool
}

func (m *holdModel) drawGrant() *holdModelGrant { return m.grants[m.random.IntN(len(m.grants))] }

func (m *holdModel) appendRandomEvent() {
	reservedTypes, plainReleases := []string{"hold", "customs_hold", "customs_hold.vet", "customs_release", "customs_release."}, []string{"release", "released"}
	types := slices.Concat(reservedTypes, plainReleases, plainReleases, []string{"holding", "customs_holder", "gate_in"})
	grant, eventType := m.drawGrant(), types[m.random.IntN(len(types))]
	verdict := grant.AppendUnchecked(entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{grant.NewEvent("scan", "a", ""), grant.NewEvent(eventType, "b", "")}})
	isDenied := m.hasRule && !grant.hasHold
	if isDenied && slices.Contains(reservedTypes, eventType) {
		requireVerdict(m.t, verdict, entry.CodeTypeNotAllowed)
		return
	}
	requireVerdict(m.t, verdict, "")
	if expected := isDenied && slices.Contains(plainReleases, eventType); verdict.LacksHoldPermission != expected {
		m.t.Fatalf("type %s at position %d has LacksHoldPermission %t, expected %t", eventType, verdict.Position, !expected, expected)
	}
	m.holdByPosition[verdict.Position] = grant.hasHold
}

func (m *holdModel) issueRandomGrant() {
	issuer, namesHold := m.drawGrant(), m.random.IntN(3) == 0
	if issuer.depth == 0 {
		return
	}
	signer := logtest.NewSigner(fmt.Sprint("holder-", m.random.Uint64()))
	fields := entry.Grant{PublicKey: signer.GetPublicKey(), Subject: "holder", Permissions: delegatingPermissions, Depth: min(issuer.depth-1, 3)}
	if namesHold {
		fields.Permissions |= entry.PermissionHold
	}
	verdict := issuer.AppendUnchecked(entry.Entry{Kind: entry.KindGrant, NewGrant: &fields})
	if namesHold && !issuer.hasHold {
		requireVerdict(m.t, verdict, entry.CodeGrantTooWide)
		return
	}
	requireVerdict(m.t, verdict, "")
	m.grants = append(m.grants, &holdModelGrant{m.log.NewWriter(verdict.Position, signer), issuer, fields.Depth, namesHold})
}

func (m *holdModel) appendRandomRule() {
	root, signer, omitsIssuers := m.grants[0], m.grants[0], m.random.IntN(3) == 0
	if m.random.IntN(4) == 0 {
		signer = m.drawGrant()
	}
	isNamed := map[*holdModelGrant]bool{root: true}
	for range m.random.IntN(4) {
		for grant := m.drawGrant(); grant != nil; grant = grant.parent {
			if isNamed[grant] = true; omitsIssuers {
				break
			}
		}
	}
	var positions []uint64
	var expected entry.Code
	for _, grant := range m.grants[1:] {
		if isNamed[grant] {
			if positions = append(positions, grant.Grant); !isNamed[grant.parent] {
				expected = entry.CodeGrantTooWide
			}
		}
	}
	if signer != root {
		expected = entry.CodePermissionDenied
	} else if m.hasRule {
		expected = entry.CodeInvalidTarget
	}
	if requireVerdict(m.t, signer.AppendUnchecked(newHoldRuleEntry(positions...)), expected); expected == "" {
		m.hasRule = true
		for grant := range isNamed {
			grant.hasHold = true
		}
	}
}

func (m *holdModel) runSteps(stepCount int) {
	for range stepCount {
		switch choice, target := m.random.IntN(20), m.drawGrant(); {
		case choice < 8:
			m.appendRandomEvent()
		case choice < 14:
			m.issueRandomGrant()
		case choice < 15:
			m.appendRandomRule()
		case choice < 17:
			m.log.AppendCheckpoint()
		case target.parent == nil:
			target.Append(entry.Entry{Kind: entry.KindRotate, Rotate: &entry.Rotate{Roots: m.log.Country.Roots}})
		case choice < 19:
			target.parent.Rotate(target.Writer, logtest.NewSigner(fmt.Sprint("rotated-", m.random.Uint64())))
		case target != m.grants[1]: // The administrator signs the split.
			target.parent.Revoke(target.Writer)
			m.grants = slices.DeleteFunc(m.grants, func(grant *holdModelGrant) bool { return grant.isBelow(target) })
		}
	}
}

// openPort returns the model of a port that has inherited the grants of m.
func (m *holdModel) openPort() *holdModel {
	m.log.Admin = m.grants[1].Writer
	port := &holdModel{t: m.t, random: m.random, log: m.log.OpenPort("nl/rtm"), hasRule: m.hasRule, holdByPosition: map[uint64]bool{}}
	copies := map[*holdModelGrant]*holdModelGrant{}
	for _, grant := range m.grants {
		writer := port.log.Root
		if grant.parent != nil {
			writer = port.log.GetInheritedWriter(grant.Writer)
		}
		copies[grant] = &holdModelGrant{writer, copies[grant.parent], grant.depth, grant.hasHold}
		port.grants = append(port.grants, copies[grant])
	}
	return port
}

// checkLog checks that each checkpoint's state gives the same verdicts, and that each event's proof shows the permission that its grant had.
func (m *holdModel) checkLog() {
	m.log.AppendCheckpoint()
	for position := uint64(1); position <= m.log.GetPosition(); position++ {
		if state := m.log.GetVerdict(position).State; state != nil {
			requireSameVerdicts(m.t, m.log, testutil.Must(verifier.RestoreAtCheckpoint(m.log.ID, state, m.log.GetRecord(position))), 7)
		}
		if hasHold, isEvent := m.holdByPosition[position]; isEvent {
			proved := testutil.Must(buildEntryProof(m.t, m.log, position).Verify(audittest.NewTrust(m.log)))
			if proved.Authority[0].Permissions.Contains(entry.PermissionHold) != hasHold {
				m.t.Fatalf("the proof of position %d of %s has the permissions %s, expected hold: %t", position, m.log.Name, proved.Authority[0].Permissions, hasHold)
			}
		}
	}
	if hasRule := m.log.CopyVerifier().HasHoldRule(); hasRule != m.hasRule {
		m.t.Fatalf("HasHoldRule of %s is %t, expected %t", m.log.Name, hasRule, m.hasRule)
	}
}

func TestHoldRuleMatchesAModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			country, isNew := logtest.NewCountry(t, "nl"), seed%4 == 0
			country.Registry.StartHoldRule(country.Registry.Admin)
			country.ProvesFacts, country.HasHoldRule = true, isNew
			log := country.CreateShard("nl")
			root := &holdModelGrant{log.Root, nil, entry.MaxDepth, isNew}
			model := &holdModel{t, rand.New(rand.NewPCG(seed, 0)), log, []*holdModelGrant{root, {log.Admin, root, 8, isNew}}, isNew, map[uint64]bool{}}
			model.runSteps(40)
			port := model.openPort()
			for _, shard := range []*holdModel{model, port} {
				shard.runSteps(40)
				shard.checkLog()
			}
		})
	}
}

func TestHoldRuleAndItsPermissionNeedFeatureLevel5(t *testing.T) {
	t.Parallel()
	country := logtest.NewCountry(t, "nl")
	country.Registry.StartHoldRule(country.Registry.Admin)
	country.HasHoldRule = true
	creation := entry.CreateShard{Genesis: country.CreateShard("nl").GetRecord(1).Data}
	for _, e := range []entry.Entry{
		newHoldRuleEntry(),
		{Kind: entry.KindGrant, NewGrant: &entry.Grant{Permissions: entry.PermissionAppend | entry.PermissionHold}},
		{Kind: entry.KindConfigure, Configure: &entry.Configure{Changes: []entry.Change{creation}}},
		{Kind: entry.KindInherit, Inherit: &entry.Inherit{End: &entry.InheritEnd{HoldRuleIndex: 2}}},
	} {
		if level := e.GetFeatureLevel(); level != entry.FeatureLevelCustodyControls {
			t.Errorf("the %s entry needs level %d, expected %d", e.Kind, level, entry.FeatureLevelCustodyControls)
		}
	}
}

func TestRegistryWithTheHoldRuleAdmitsNoShardWithoutIt(t *testing.T) {
	t.Parallel()
	country := logtest.NewCountry(t, "nl")
	country.Registry.StartHoldRule()
	for hasHoldRule, expected := range map[bool]entry.Code{false: entry.CodeInvalidConfiguration, true: ""} {
		fields := entry.Genesis{Name: "nl", Roots: country.Roots, Creator: entry.Grant{Subject: "admin", Permissions: entry.AllPermissions}, ProvesFacts: true, HasHoldRule: hasHoldRule}
		genesis, _, err := entry.BuildGenesis(fields, country.AdminSigner)
		testutil.RequireNoError(t, err)
		data := country.Registry.Admin.Sign(entry.Entry{Kind: entry.KindConfigure, Configure: &entry.Configure{Changes: []entry.Change{entry.CreateShard{Genesis: genesis, Nodes: []uint16{1}}}}})
		refusal := country.Registry.CopyVerifier().CheckAuthority(&verifier.Prepare(country.Registry.ID, [][]byte{data})[0], country.Registry.GetClock())
		requireVerdict(t, verifier.Verdict{Err: refusal}, expected)
	}
}
