package writerstate_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/writerstate"
)

// logStore is a writerstate.Store that scans a log without rejected entries.
type logStore struct {
	log     *logtest.Log
	entries []*entry.Entry
}

func (s *logStore) listEntries() []*entry.Entry {
	for position := uint64(len(s.entries)) + 1; position <= s.log.GetPosition(); position++ {
		s.entries = append(s.entries, testutil.Must(entry.Decode(s.log.GetRecord(position).Data)))
	}
	return s.entries
}

func (s *logStore) GetRecords(positions []uint64, _ int) ([]entry.Record, error) {
	return []entry.Record{s.log.GetRecord(positions[0])}, nil
}

func (s *logStore) FindSequence(grant uint64, stream uint8, sequence uint64) (uint64, error) {
	return uint64(1 + slices.IndexFunc(s.listEntries(), func(e *entry.Entry) bool {
		return e.Grant == grant && e.Stream == stream && e.Sequence == sequence
	})), nil
}

func (s *logStore) FindKind(kind entry.Kind, from, to uint64, _ int) ([]uint64, error) {
	if index := slices.IndexFunc(s.listEntries()[from-1:to], func(e *entry.Entry) bool { return e.Kind == kind }); index >= 0 {
		return []uint64{from + uint64(index)}, nil
	}
	return nil, nil
}

type modelGrant struct {
	writer          *logtest.Writer
	issuer, subject string
	// signer is issuer, or the key that rotated the grant to the model's key.
	signer                     string
	isUsed, isEnded, hasExpiry bool
	// isInitial reports that the key had not used subject at the assignment, and liveGrants are those that it then held.
	isInitial  bool
	liveGrants []*modelGrant
}

func (g *modelGrant) trustsSigner(other *modelGrant) bool {
	return other.signer == "admin" || other.signer == g.issuer || other.signer == g.signer
}

// acceptanceModel is the rule of docs/client.md for one key that has signed. It knows neither positions nor checkpoints.
type acceptanceModel struct {
	grants []*modelGrant
	latest *modelGrant
	// uses has the grant of each entry.
	uses []*modelGrant
}

func (m *acceptanceModel) hasChosenSigner(grant *modelGrant, subject string, endIndex int) bool {
	for index, other := range m.grants[:endIndex] {
		if other.isUsed && other.subject == subject && other.trustsSigner(grant) && m.hasChosenSigner(other, subject, index) {
			return true
		}
	}
	return !slices.ContainsFunc(m.grants, func(other *modelGrant) bool {
		return other.isInitial && other.subject == subject && !other.trustsSigner(grant)
	})
}

func (m *acceptanceModel) isTrusted(grant *modelGrant) bool {
	isSubjectCurrent, isSubjectIssuer := false, false
	for _, used := range m.grants {
		if !used.isUsed {
			continue
		}
		isCurrent := used == m.latest || slices.Contains(grant.liveGrants, used) || slices.Index(m.grants, used) >= slices.Index(m.grants, grant)
		if used.subject == grant.subject {
			isCurrent = isCurrent || slices.Contains(m.uses[slices.Index(m.uses, m.latest):], used)
			isSubjectCurrent, isSubjectIssuer = isSubjectCurrent || isCurrent, isSubjectIssuer || used.trustsSigner(grant)
		} else if isCurrent && used.trustsSigner(grant) && m.hasChosenSigner(grant, used.subject, len(m.grants)) {
			return true
		}
	}
	return isSubjectCurrent && isSubjectIssuer
}

func (m *acceptanceModel) listLiveGrants() []*modelGrant {
	return slices.DeleteFunc(slices.Clone(m.grants), func(grant *modelGrant) bool { return grant.isEnded })
}

func (m *acceptanceModel) listAcceptedGrants() (positions []uint64) {
	hasTrustedGrant := slices.ContainsFunc(m.listLiveGrants(), func(grant *modelGrant) bool {
		return slices.ContainsFunc(m.uses, func(used *modelGrant) bool { return used.trustsSigner(grant) })
	})
	for _, grant := range m.listLiveGrants() {
		if m.isTrusted(grant) || (!hasTrustedGrant && grant.subject == m.latest.subject) {
			positions = append(positions, grant.writer.Grant)
		}
	}
	return positions
}

func TestAcceptanceMatchesModelAndIgnoresCheckpoints(t *testing.T) {
	for seed := range uint64(200) {
		random, log, model := rand.New(rand.NewPCG(seed, 0)), logtest.NewLog(t), &acceptanceModel{}
		key, history := logtest.NewSigner("scanner"), writerstate.History{Store: &logStore{log: log}, Index: &writerstate.Index{}}
		issuerNames, issuers := []string{"admin", "terminal", "customs", "stranger"}, map[string]*logtest.Writer{"admin": log.Admin}
		for _, name := range issuerNames[1:] {
			issuers[name] = log.Admin.Delegate(entry.Grant{Subject: name, Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1})
		}
		var operations []string
		var previous []uint64
		for step := range 50 {
			operation := []string{"issue", "issue", "issue", "rotate in", "append", "append", "revoke", "revoke", "rotate out", "rotate issuer", "expire", "checkpoint"}[random.IntN(12)]
			issuer, liveGrants, otherKey := issuerNames[random.IntN(4)], model.listLiveGrants(), fmt.Sprint("key-", step)
			grant := &modelGrant{}
			if len(liveGrants) > 0 {
				grant = liveGrants[random.IntN(len(liveGrants))]
			}
			switch {
			case operation == "checkpoint":
				log.AppendCheckpoint()
			case operation == "issue" || operation == "rotate in":
				grant = &modelGrant{issuer: issuer, signer: issuer, subject: fmt.Sprint("company-", random.IntN(3)), hasExpiry: random.IntN(2) == 0, liveGrants: liveGrants}
				grant.isInitial = !slices.ContainsFunc(model.grants, func(other *modelGrant) bool { return other.isUsed && other.subject == grant.subject })
				holder := key
				if operation == "rotate in" {
					holder, grant.signer = logtest.NewSigner(otherKey), otherKey
				}
				issued := &entry.Grant{PublicKey: holder.GetPublicKey(), Subject: grant.subject, Permissions: entry.PermissionAppend}
				if grant.hasExpiry {
					issued.ExpiresAt = log.GetClock() + time.Hour.Microseconds()
				}
				grant.writer = log.NewWriter(issuers[issuer].Append(entry.Entry{Kind: entry.KindGrant, NewGrant: issued}), holder)
				if model.grants = append(model.grants, grant); holder != key {
					grant.writer.Rotate(grant.writer, key)
				}
			case len(liveGrants) == 0:
				continue
			case operation == "append":
				grant.writer.Stream, grant.isUsed, model.latest = uint8(random.IntN(3)), true, grant
				model.uses = append(model.uses, grant)
				grant.writer.AppendEvent("scan", "box", "")
			case operation == "revoke":
				grant.isEnded = true
				[]*logtest.Writer{log.Admin, grant.writer}[random.IntN(2)].Revoke(grant.writer)
			case operation == "rotate out":
				grant.isEnded = true
				grant.writer.Rotate(grant.writer, logtest.NewSigner(otherKey))
				grant.writer.AppendEvent("scan", "box", "")
			case operation == "rotate issuer":
				issuers[issuer].Rotate(issuers[issuer], logtest.NewSigner(otherKey))
			case operation == "expire":
				log.AdvanceClock(2 * time.Hour)
				log.Admin.AppendEvent("scan", "box", "")
				for _, live := range liveGrants {
					live.isEnded = live.hasExpiry
				}
			}
			operations = append(operations, fmt.Sprintf("\n%d: %s %s %s", log.GetPosition(), operation, grant.issuer, grant.subject))
			query := testutil.Must(writerstate.NewQuery(log.CopyVerifier(), key.GetPublicKey(), &api.GetWriterStateRequest{}))
			var actual []uint64
			for _, accepted := range testutil.Must(query.BuildResponse(history)).Grants {
				actual = append(actual, accepted.Position)
			}
			if operation == "checkpoint" && !slices.Equal(actual, previous) {
				t.Fatalf("seed %d: a checkpoint changed the accepted grants from %v to %v: %s", seed, previous, actual, operations)
			}
			if previous = actual; model.latest != nil && !slices.Equal(actual, model.listAcceptedGrants()) {
				t.Fatalf("seed %d: the accepted grants are %v, expected %v: %s", seed, actual, model.listAcceptedGrants(), operations)
			}
		}
	}
}
