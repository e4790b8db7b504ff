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
	signer             string
	isEnded, hasExpiry bool
	// firstStep and lastStep are those of the key's entries under the grant.
	firstStep, lastStep int
}

// acceptanceModel is the rule of docs/reference/client.md for one key that has signed. It knows neither positions nor checkpoints.
type acceptanceModel struct {
	grants []*modelGrant
	// used is in the order of the first entries.
	used []*modelGrant
}

func (g *modelGrant) matchesPin(issuer, subject string) bool {
	return g.subject == subject && (g.issuer == issuer || g.issuer == "admin")
}

func (m *acceptanceModel) isCurrentSubject(subject string) bool {
	return slices.ContainsFunc(m.used, func(used *modelGrant) bool {
		return used.subject == subject && (!used.isEnded || used.lastStep >= m.used[len(m.used)-1].firstStep)
	})
}

func (m *acceptanceModel) isAccepted(grant *modelGrant) bool {
	isFromEveryIssuer := true
	for _, used := range slices.Backward(m.used) {
		if grant.matchesPin(used.issuer, used.subject) && m.isCurrentSubject(grant.subject) {
			return true
		}
		isFromEveryIssuer = isFromEveryIssuer && (grant.signer == used.issuer || grant.signer == "admin")
	}
	return isFromEveryIssuer
}

func (m *acceptanceModel) listLiveGrants() []*modelGrant {
	return slices.DeleteFunc(slices.Clone(m.grants), func(grant *modelGrant) bool { return grant.isEnded })
}

func (m *acceptanceModel) listPositions(isSelected func(*modelGrant) bool) (positions []uint64) {
	for _, grant := range m.listLiveGrants() {
		if isSelected(grant) {
			positions = append(positions, grant.writer.Grant)
		}
	}
	return positions
}

func listAccepted(log *logtest.Log, history writerstate.History, key entry.PublicKey, pins ...*api.Pin) (positions []uint64) {
	query := testutil.Must(writerstate.NewQuery(log.CopyVerifier(), key, &api.GetWriterStateRequest{Pins: pins}))
	for _, accepted := range testutil.Must(query.BuildResponse(history)).Grants {
		positions = append(positions, accepted.Position)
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
		var pin *api.Pin
		for step := range 50 {
			operation := []string{"issue", "issue", "issue", "rotate in", "append", "append", "revoke", "revoke", "rotate out", "rotate issuer", "expire", "checkpoint"}[random.IntN(12)]
			if step < 2 {
				operation = []string{"issue", "append"}[step]
			}
			issuer, liveGrants, otherKey := issuerNames[random.IntN(4)], model.listLiveGrants(), fmt.Sprint("key-", step)
			grant := &modelGrant{}
			if len(liveGrants) > 0 {
				grant = liveGrants[random.IntN(len(liveGrants))]
			}
			switch {
			case operation == "checkpoint":
				log.AppendCheckpoint()
			case operation == "issue" || operation == "rotate in":
				grant = &modelGrant{issuer: issuer, signer: issuer, subject: fmt.Sprint("company-", random.IntN(3)), hasExpiry: random.IntN(2) == 0}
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
				if grant.writer.Stream = uint8(random.IntN(3)); !slices.Contains(model.used, grant) {
					model.used, grant.firstStep = append(model.used, grant), step
				}
				grant.lastStep = step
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
			if issuerKey := issuers[issuer].GetPublicKey(); step == 0 {
				pin = &api.Pin{Issuer: issuerKey[:], Subject: grant.subject}
			}
			if actual, expected := listAccepted(log, history, key.GetPublicKey()), model.listPositions(model.isAccepted); !slices.Equal(actual, expected) {
				t.Fatalf("seed %d: without pins, the accepted grants are %v, expected %v: %s", seed, actual, expected, operations)
			}
			expected := model.listPositions(func(other *modelGrant) bool { return other.matchesPin(model.grants[0].issuer, pin.Subject) })
			if actual := listAccepted(log, history, key.GetPublicKey(), pin); !slices.Equal(actual, expected) {
				t.Fatalf("seed %d: with the first grant's pin, the accepted grants are %v, expected %v: %s", seed, actual, expected, operations)
			}
		}
	}
}
