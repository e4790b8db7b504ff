package writerstate_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/writerstate"
)

const brokerPermissions = entry.PermissionAppend | entry.PermissionReadOwn | entry.PermissionGrant

// pagedStore is a logStore whose FindKind honors its limit.
type pagedStore struct{ logStore }

func (s *pagedStore) FindKind(kind entry.Kind, from, to uint64, limit int) (positions []uint64, _ error) {
	for index, decoded := range s.listEntries()[from-1 : to] {
		if decoded.Kind == kind && len(positions) < limit {
			positions = append(positions, from+uint64(index))
		}
	}
	return positions, nil
}

func buildScope(lineages *writerstate.Lineages, store *pagedStore, key entry.PublicKey) *writerstate.Scope {
	return testutil.Must(lineages.BuildScope(store, writerstate.ListReadOwnGrants(store.log.CopyVerifier(), key, 0), store.log.GetPosition()))
}

func issueGrant(issuer *logtest.Writer, keyName, subject string, depth uint8) *logtest.Writer {
	signer := logtest.NewSigner(keyName)
	grant := entry.Grant{PublicKey: signer.GetPublicKey(), Subject: subject, Permissions: brokerPermissions, Depth: depth}
	return issuer.Log.NewWriter(issuer.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &grant}), signer)
}

// scopeModelGrant knows neither positions nor an index.
type scopeModelGrant struct {
	writer           *logtest.Writer
	parent, original *scopeModelGrant
	key, subject     string
	depth            uint8
	assignedStep     int
	isRevoked        bool
	event            uint64
}

func (g *scopeModelGrant) isLive() bool { return g == nil || !g.isRevoked && g.parent.isLive() }

func (g *scopeModelGrant) isAtOrBelow(other *scopeModelGrant) bool {
	return g != nil && (g.original == other.original || g.parent.isAtOrBelow(other))
}

func TestScopeMatchesAModel(t *testing.T) {
	t.Parallel()
	const keyCount = 4
	renewalCount := 0
	for seed := range uint64(12) {
		random, log := rand.New(rand.NewPCG(seed, 1)), logtest.NewLog(t)
		store, lineages := &pagedStore{logStore{log: log}}, new(writerstate.Lineages)
		grants := []*scopeModelGrant{{writer: log.Admin, depth: 3}}
		grants[0].original = grants[0]
		for step := range 50 {
			live := slices.DeleteFunc(slices.Clone(grants), func(grant *scopeModelGrant) bool { return !grant.isLive() })
			selected, key := live[random.IntN(1+random.IntN(len(live)))], fmt.Sprint("key", random.IntN(keyCount))
			switch action := random.IntN(10); {
			case action < 5 && selected.depth > 0:
				added := &scopeModelGrant{parent: selected, key: key, subject: fmt.Sprint("subject", random.IntN(2)), depth: selected.depth - 1, assignedStep: step}
				renewed := added
				for _, earlier := range grants[1:] {
					if earlier.key == key && earlier.subject == added.subject && earlier.parent.original == selected.original && earlier.assignedStep < renewed.assignedStep {
						renewed = earlier
					}
				}
				if added.original = added; renewed != added {
					added.original, renewalCount = renewed.original, renewalCount+1
				}
				added.writer = issueGrant(selected.writer, key, added.subject, added.depth)
				grants, added.event = append(grants, added), added.writer.AppendEvent("declared", "box", "")
			case action < 8 && selected.parent != nil:
				selected.writer.Rotate(selected.writer, logtest.NewSigner(key))
				selected.key, selected.assignedStep = key, step
			case action == 8 && selected.parent != nil:
				selected.parent.writer.Revoke(selected.writer)
				selected.isRevoked = true
			default:
				log.AppendCheckpoint()
				lineages = new(writerstate.Lineages)
			}
			scope := buildScope(lineages, store, logtest.NewSigner(key).GetPublicKey())
			var expected []uint64
			for _, grant := range grants[1:] {
				hasRelation := func(isRelated func(own *scopeModelGrant) bool) bool {
					return slices.ContainsFunc(grants, func(own *scopeModelGrant) bool { return own.key == key && own.isLive() && isRelated(own) })
				}
				isCovered, isIssuer := hasRelation(grant.isAtOrBelow), hasRelation(func(own *scopeModelGrant) bool { return own.isAtOrBelow(grant) })
				if isCovered {
					expected = append(expected, grant.writer.Grant)
				}
				coversEvent, coversGrant := scope.CoversRecord(grant.event, log.GetRecord(grant.event).Data), scope.CoversRecord(grant.writer.Grant, log.GetRecord(grant.writer.Grant).Data)
				if coversEvent != isCovered || coversGrant != (isCovered || isIssuer) {
					t.Fatalf("seed %d, step %d: the scope covers the event of grant %d: %t, and its record: %t; expected %t and %t", seed, step, grant.writer.Grant, coversEvent, coversGrant, isCovered, isCovered || isIssuer)
				}
			}
			if actual := scope.ListGrants(); !slices.Equal(actual, expected) {
				t.Fatalf("seed %d, step %d: the scope of %s has the grants %v, expected %v", seed, step, key, actual, expected)
			}
		}
	}
	if renewalCount < 20 {
		t.Errorf("the seeds made %d renewals, expected at least 20", renewalCount)
	}
}

func TestCompetitorJoinsNoLineage(t *testing.T) {
	t.Parallel()
	log := logtest.NewLog(t)
	store, lineages := &pagedStore{logStore{log: log}}, new(writerstate.Lineages)
	competitor, spare := issueGrant(log.Admin, "b", "b", 1), issueGrant(log.Admin, "b", "b", 1)
	// Before a has a grant, b gives its key one with a's issuer, and one with a's subject.
	spare.Rotate(spare, logtest.NewSigner("a"))
	imitation := issueGrant(competitor, "a", "a", 0)
	position := issueGrant(log.Admin, "a", "a", 1).AppendEvent("declared", "box", "")
	competitor.Rotate(imitation, logtest.NewSigner("b"))
	scope := buildScope(lineages, store, competitor.GetPublicKey())
	if scope.CoversRecord(position, log.GetRecord(position).Data) {
		t.Error("the competitor reads the broker's event")
	}
	misdirected := log.NewWriter(competitor.Grant, logtest.NewSigner("c"))
	if scope.CoversEntry(misdirected.Sign(entry.Entry{Kind: entry.KindEvents})) {
		t.Error("the competitor reads another key's rejected entry that names its grant")
	}
}

func TestCopiesAndInheritedGrantsRenewEachOther(t *testing.T) {
	t.Parallel()
	country := logtest.NewCountryAtLevel(t, entry.LatestFeatureLevel, "nl").CreateShard("nl")
	key := logtest.NewSigner("a").GetPublicKey()
	first, competitor := issueGrant(country.Admin, "a", "a", 1), issueGrant(country.Admin, "b", "b", 1)
	scanner := issueGrant(first, "scanner", "scanner", 0)
	port := country.OpenPort("nl/rtm")
	admin, inherited := port.GetInheritedWriter(country.Admin), port.GetInheritedWriter(first)
	expected := []uint64{inherited.Grant, port.GetInheritedWriter(scanner).Grant}
	port.GetInheritedWriter(competitor).AppendEvent("declared", "box", "")
	copied := admin.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: key.DerivePendingKey(), Subject: "a", Permissions: brokerPermissions}})
	admin.Rotate(port.NewWriter(copied), logtest.NewSigner("a"))
	admin.Revoke(inherited)
	port.AppendCheckpoint()
	if actual := buildScope(new(writerstate.Lineages), &pagedStore{logStore{log: port}}, key).ListGrants(); !slices.Equal(actual, append(expected, copied)) {
		t.Errorf("the scope has the grants %v, expected %v and %d", actual, expected, copied)
	}
}

func TestRestrictedQueryOmitsOtherIssuersGrants(t *testing.T) {
	t.Parallel()
	log := logtest.NewLog(t)
	broker, competitor := issueGrant(log.Admin, "a", "a", 1), issueGrant(log.Admin, "b", "b", 1)
	var expected []uint64
	for _, issuer := range []*logtest.Writer{competitor, broker} {
		held, rotated := issueGrant(issuer, "scanner", "held", 0), issueGrant(issuer, "scanner", "rotated", 0)
		issuer.Rotate(rotated, logtest.NewSigner(fmt.Sprint("successor", issuer.Grant)))
		issuer.Revoke(issueGrant(issuer, "scanner", "ended", 0))
		expected = []uint64{held.Grant, rotated.Grant}
	}
	state, request := log.CopyVerifier(), &api.GetWriterStateRequest{IncludeUnaccepted: true, IgnoreAcceptance: true, IncludeFormer: true, IncludeSuccessors: true}
	query := testutil.Must(writerstate.NewQuery(state, logtest.NewSigner("scanner").GetPublicKey(), request))
	query.RestrictToDescendants(state, broker.GetPublicKey(), 0)
	response := testutil.Must(query.BuildResponse(writerstate.History{Store: &logStore{log: log}, Index: new(writerstate.Index)}))
	successor := logtest.NewSigner(fmt.Sprint("successor", broker.Grant)).GetPublicKey()
	if len(response.Grants) != 1 || response.Grants[0].Position != expected[0] || len(response.FormerGrants) != 1 || response.FormerGrants[0].Position != expected[1] ||
		len(response.ParentKeys) != 2 || response.EndedGrant != nil || len(response.Successors.PublicKeys) != 1 || !slices.Equal(response.Successors.PublicKeys[0], successor[:]) {
		t.Errorf("the response is %v, expected only the grants %v", response, expected)
	}
}
