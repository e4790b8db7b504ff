package migration

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// modelGrant is a flattened copy or a descendant. Its subject is unique.
type modelGrant struct {
	*logtest.Writer
	subject string
	parent  *modelGrant
	// brokerKey is the issuer key of a flattened copy.
	brokerKey entry.PublicKey
	// mustEnd is true if the grant ended or was missed before a replacement was activated.
	// mayEnd is true after any other end, and for a grant that was issued during the migration.
	mustEnd, mayEnd bool
}

func (g *modelGrant) isAtOrBelow(ancestor *modelGrant) bool {
	return g != nil && (g == ancestor || g.parent.isAtOrBelow(ancestor))
}

type copyModel struct {
	t        *testing.T
	random   *rand.Rand
	log      *logtest.Log
	grants   []*modelGrant
	isMissed map[uint64]bool
}

func newCopyModel(t *testing.T, seed uint64) *copyModel {
	country := logtest.NewCountryAtLevel(t, entry.FeatureLevelInitial, "nl")
	m := &copyModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), log: country.CreateShard("nl/rtm"), isMissed: map[uint64]bool{}}
	var copies []entry.BackfilledGrant
	for index := range 3 {
		copied := m.addGrant(nil)
		copied.brokerKey = logtest.NewSigner(fmt.Sprint("broker-", index)).GetPublicKey()
		copies = append(copies, entry.BackfilledGrant{Position: copied.Grant, IssuerKeys: []entry.PublicKey{copied.brokerKey}})
	}
	for range m.random.IntN(5) {
		m.addGrant(m.grants[m.random.IntN(len(m.grants))])
	}
	for _, backfill := range [][]byte{keyhistory.EncodeBackfill(copies...), keyhistory.EncodeBackfill()} {
		if verdict := m.log.AppendData(backfill); verdict.Err != nil {
			t.Fatal(verdict.Err)
		}
	}
	return m
}

func (m *copyModel) addGrant(parent *modelGrant) *modelGrant {
	issuer := m.log.Admin
	if parent != nil {
		issuer = parent.Writer
	}
	issuing, _ := m.log.CopyVerifier().GetGrant(issuer.Grant)
	added := &modelGrant{subject: fmt.Sprint("holder-", len(m.grants)), parent: parent}
	added.Writer = issuer.Delegate(entry.Grant{Subject: added.subject, Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: issuing.Depth - 1})
	m.grants = append(m.grants, added)
	return added
}

func (m *copyModel) readFacts() copyFacts {
	facts := copyFacts{state: m.log.CopyVerifier(), history: keyhistory.History{}, isMissed: m.isMissed, isAccepted: func(*verifier.Grant) bool { return true }}
	for _, record := range m.log.ListRecords(1, m.log.GetPosition()) {
		if m.log.GetVerdict(record.Position).Err == nil {
			facts.history.AddRecord(record.Position, record.Timestamp, testutil.Must(entry.Decode(record.Data)))
		}
	}
	return facts
}

// listLiveGrants returns the original and the replacements of g.
func (m *copyModel) listLiveGrants(g *modelGrant) []verifier.Grant {
	state := m.log.CopyVerifier()
	return slices.DeleteFunc(state.ListGrants(), func(grant verifier.Grant) bool {
		return grant.Subject != g.subject || !grant.IsLive(state.GetTimestamp())
	})
}

func (m *copyModel) recordEnd(ended *modelGrant) {
	isActivated := slices.ContainsFunc(m.listLiveGrants(ended), func(grant verifier.Grant) bool { return grant.Position != ended.Grant && len(grant.Rotations) > 0 })
	for _, g := range m.grants {
		if g.isAtOrBelow(ended) {
			g.mayEnd, g.mustEnd = true, g.mustEnd || !isActivated
		}
	}
}

// applyConcurrentChange changes a live original, as its holder or an operator's other command would.
func (m *copyModel) applyConcurrentChange() {
	g := m.grants[m.random.IntN(len(m.grants))]
	if _, isLive := m.log.CopyVerifier().FindLiveGrant(g.Grant); !isLive {
		return
	}
	switch m.random.IntN(6) {
	case 0:
		m.recordEnd(g)
		m.log.Admin.Revoke(g.Writer)
	case 1:
		if g.parent == nil {
			// Until the copy's own revocation, that of its broker also ends an activated replacement.
			m.recordEnd(g)
			g.mustEnd = true
			m.log.AppendData(m.log.Admin.SignRevocation(g.brokerKey).Encode())
		}
	case 2:
		m.recordEnd(g)
		m.isMissed[g.Grant] = true
	case 3:
		g.Rotate(g.Writer, logtest.NewSigner(fmt.Sprint("successor-", m.log.GetPosition())))
	case 4:
		added := m.addGrant(g)
		added.mayEnd, added.mustEnd = true, g.mustEnd
	case 5:
		m.log.AppendCheckpoint()
	}
}

// applyStep appends some first entries of step. Concurrent changes can precede each.
func (m *copyModel) applyStep(step copyStep, isDisturbed bool) {
	for index := range len(step.entries) + len(step.signed) {
		if isDisturbed && m.random.IntN(5) == 0 {
			m.applyConcurrentChange()
		}
		if isDisturbed && m.random.IntN(8) == 0 {
			return
		}
		// Like a node, the model gives no position to an invalid entry.
		var data []byte
		if len(step.signed) > 0 {
			data = step.signed[index]
		} else {
			data = m.log.Admin.Sign(step.entries[index])
		}
		if m.log.CopyVerifier().Check(&verifier.Prepare(m.log.ID, [][]byte{data})[0], m.log.GetClock()) == nil {
			m.log.AppendData(data)
		}
		for _, g := range m.grants {
			if !g.mayEnd && !slices.ContainsFunc(m.listLiveGrants(g), func(grant verifier.Grant) bool {
				return slices.Contains(m.readFacts().history[g.Grant].Keys, grant.PublicKey)
			}) {
				m.t.Fatalf("%s holds no grant at position %d", g.subject, m.log.GetPosition())
			}
		}
	}
}

func (m *copyModel) checkOutcome() {
	state := m.log.CopyVerifier()
	for _, g := range m.grants {
		live := m.listLiveGrants(g)
		if len(live) > 1 || len(live) == 1 && g.mustEnd || len(live) == 0 && !g.mayEnd {
			m.t.Fatalf("%s has %d live grants, with mustEnd %t and mayEnd %t", g.subject, len(live), g.mustEnd, g.mayEnd)
		}
		for _, replacement := range live {
			parent, _ := state.GetGrant(replacement.Parent)
			if replacement.Position == g.Grant || replacement.PublicKey != g.GetPublicKey() || g.parent == nil && parent.Position != m.log.Admin.Grant || g.parent != nil && parent.Subject != g.parent.subject {
				m.t.Fatalf("grant %d of %s has key %s below %q, expected a replacement of grant %d with key %s", replacement.Position, g.subject, replacement.PublicKey, parent.Subject, g.Grant, g.GetPublicKey())
			}
		}
	}
}

func TestReplacementMatchesTheModelUnderInterruptionsAndConcurrentChanges(t *testing.T) {
	t.Parallel()
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newCopyModel(t, seed)
			planner := newCopyPlanner(m.log.Country.AdminSigner, m.log.ID)
			for stepCount := 0; ; stepCount++ {
				step := planner.planStep(m.readFacts())
				if len(step.entries)+len(step.signed) == 0 {
					break
				} else if stepCount == 100 {
					t.Fatalf("step %d still has entries", stepCount)
				}
				m.applyStep(step, stepCount < 20)
				// A concurrent run has planned the same step.
				if len(step.entries) > 0 && step.entries[0].NewGrant != nil && m.random.IntN(4) == 0 {
					m.applyStep(step, false)
				}
			}
			m.checkOutcome()
		})
	}
}

func TestGrantOfABrokerToAStagingKeyIsNoReplacement(t *testing.T) {
	t.Parallel()
	m := newCopyModel(t, 1)
	planner, copied := newCopyPlanner(m.log.Country.AdminSigner, m.log.ID), m.grants[0]
	broker := m.log.Admin.Delegate(entry.Grant{Subject: "broker", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1})
	stagingKey := planner.getStagingSigner(copied.Grant).GetPublicKey()
	broker.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: stagingKey, Subject: "forged", Permissions: entry.PermissionAppend}})
	for range 10 {
		m.applyStep(planner.planStep(m.readFacts()), false)
	}
	m.checkOutcome()
}

func TestUnacceptedGrantKeepsOnlyItsPermissionToRead(t *testing.T) {
	t.Parallel()
	log := logtest.NewCountryAtLevel(t, entry.FeatureLevelInitial, "nl").CreateShard("nl/rtm")
	m := &copyModel{t: t, log: log}
	copied := log.Admin.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend | entry.PermissionRead})
	log.AppendData(keyhistory.EncodeBackfill(entry.BackfilledGrant{Position: copied.Grant, IssuerKeys: []entry.PublicKey{logtest.NewSigner("broker").GetPublicKey()}}))
	copied.Rotate(copied, logtest.NewSigner("stranger"))
	facts := m.readFacts()
	facts.isAccepted = func(*verifier.Grant) bool { return false }
	if step := newCopyPlanner(log.Country.AdminSigner, log.ID).planStep(facts); len(step.entries) != 1 || step.entries[0].NewGrant.Permissions != entry.PermissionRead {
		t.Fatalf("the step has the entries %+v, expected one grant with the permission read", step.entries)
	}
	if step := newCopyPlanner(logtest.NewSigner("other operator"), log.ID).planStep(facts); len(step.entries) != 0 || !slices.Equal(step.foreignCopies, []uint64{copied.Grant}) {
		t.Fatalf("another operator's step is %+v, expected only the foreign copy %d", step, copied.Grant)
	}
}
