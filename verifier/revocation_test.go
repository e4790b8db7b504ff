package verifier_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	revocationVectorsPath = "../testdata/revocation_vectors.json"
	backfillVectorsPath   = "../testdata/backfill_vectors.json"
	formerKeyVectorsPath  = "../testdata/former_key_vectors.json"
)

func getNamedKey(name string) entry.PublicKey { return logtest.NewSigner(name).GetPublicKey() }

// requireGrantVerdict issues a grant with subject to the key with keyName, and returns its writer.
func requireGrantVerdict(t *testing.T, issuer *logtest.Writer, keyName, subject string, depth uint8, expected entry.Code) *logtest.Writer {
	t.Helper()
	grant := entry.Grant{PublicKey: getNamedKey(keyName), Subject: subject, Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: depth}
	verdict := issuer.AppendUnchecked(entry.Entry{Kind: entry.KindGrant, NewGrant: &grant})
	requireVerdict(t, verdict, expected)
	return issuer.Log.NewWriter(verdict.Position, logtest.NewSigner(keyName))
}

func requireFillerVerdict(t *testing.T, writer *logtest.Writer, expected entry.Code) {
	t.Helper()
	requireVerdict(t, writer.AppendUnchecked(entry.Entry{Kind: entry.KindEvents}), expected)
}

// buildRevocationLogs checks each rule once, in a country's shard and in a port that inherits from it.
func buildRevocationLogs(t *testing.T) (log, port *logtest.Log) {
	log = logtest.NewCountryAtLevel(t, entry.FeatureLevelRecordedFacts, "nl").CreateShard("nl")
	broker, stranger := requireGrantVerdict(t, log.Admin, "broker", "broker", 2, ""), requireGrantVerdict(t, log.Admin, "stranger", "stranger", 1, "")
	stolen, replaced := requireGrantVerdict(t, broker, "stolen", "gate 1", 1, ""), requireGrantVerdict(t, broker, "stolen", "gate 2", 0, "")
	unrelated, inherited := requireGrantVerdict(t, stranger, "stolen", "gate 3", 0, ""), requireGrantVerdict(t, broker, "inherited", "gate 4", 0, "")
	log.TrackKeys()
	requireVerdict(t, log.AppendData(log.GetRecord(log.GetPosition()).Data), entry.CodeInvalidTarget)
	stolen.Rotate(stolen, logtest.NewSigner("intermediate"))
	stolen.Rotate(stolen, logtest.NewSigner("thief"))
	child := requireGrantVerdict(t, stolen, "child", "child", 0, "")
	broker.Rotate(replaced, logtest.NewSigner("replacement"))
	inherited.Rotate(inherited, logtest.NewSigner("second thief"))
	log.AppendCheckpoint()

	// Only a correctly signed revocation for this shard is accepted, and only once.
	revocation := broker.SignRevocation(getNamedKey("stolen"))
	for _, invalid := range []struct {
		change   func(*entry.RevokeKey)
		expected entry.Code
	}{
		{func(r *entry.RevokeKey) { r.Country = "de" }, entry.CodeInvalidTarget},
		{func(r *entry.RevokeKey) { r.Country = "" }, entry.CodeInvalidTarget},
		{func(r *entry.RevokeKey) { r.Signer = log.Admin.GetPublicKey() }, entry.CodeWrongKey},
		{func(r *entry.RevokeKey) { r.Signer = entry.PublicKey{} }, entry.CodeWrongKey},
		{func(r *entry.RevokeKey) { r.PublicKey = entry.PublicKey{} }, entry.CodeMalformedEntry},
		{func(r *entry.RevokeKey) { r.Country = "nl/rtm" }, entry.CodeMalformedEntry},
	} {
		changed := broker.SignRevocation(getNamedKey("stolen"))
		invalid.change(changed.RevokeKey)
		changed.Sign(entry.Hash{}, broker.Signers[0])
		requireVerdict(t, log.AppendData(changed.Encode()), invalid.expected)
	}
	requireVerdict(t, log.AppendData(log.NewWriter(entry.RootGrant, log.Root.Signers[0]).SignRevocation(getNamedKey("stolen")).Encode()), entry.CodeThresholdNotMet)
	requireVerdict(t, log.AppendData(revocation.Encode()), "")
	requireVerdict(t, log.AppendData(revocation.Encode()), entry.CodeInvalidTarget)
	requireFillerVerdict(t, stolen, entry.CodeGrantRevoked)
	requireFillerVerdict(t, child, entry.CodeGrantRevoked)
	requireFillerVerdict(t, replaced, "")
	requireFillerVerdict(t, unrelated, "")

	// A retired key revokes nothing below its former grant, even with a new grant from a stranger.
	retired := broker.SignRevocation(getNamedKey("replacement"))
	log.Admin.Rotate(broker, logtest.NewSigner("successor"))
	requireVerdict(t, log.AppendData(retired.Encode()), entry.CodeWrongKey)
	requireGrantVerdict(t, stranger, "broker", "broker", 0, "")
	requireVerdict(t, log.AppendData(retired.Encode()), "")
	requireFillerVerdict(t, replaced, "")

	// The key stays barred below a renewal with another key, until that reinstates it.
	log.AppendCheckpoint()
	renewal := requireGrantVerdict(t, log.Admin, "successor", "broker", 2, "")
	terminal := requireGrantVerdict(t, renewal, "terminal", "terminal", 1, "")
	requireGrantVerdict(t, renewal, "stolen", "gate 1", 0, entry.CodeKeyRevoked)
	requireGrantVerdict(t, terminal, "stolen", "gate 1", 0, entry.CodeKeyRevoked)
	requireVerdict(t, replaced.AppendUnchecked(newRotateEntry(replaced.Grant, getNamedKey("stolen"))), entry.CodeKeyRevoked)
	requireGrantVerdict(t, stranger, "stolen", "gate 1", 0, "")
	requireVerdict(t, terminal.AppendUnchecked(entry.Entry{Kind: entry.KindReinstate, Reinstate: &entry.Reinstate{}}), entry.CodeInvalidTarget)
	requireVerdict(t, log.AddWriter("leaf", entry.PermissionAppend).AppendUnchecked(entry.Entry{Kind: entry.KindReinstate, Reinstate: &entry.Reinstate{}}), entry.CodePermissionDenied)
	terminal.Reinstate(revocation)
	reinstated := requireGrantVerdict(t, terminal, "stolen", "gate 1", 0, "")
	requireGrantVerdict(t, renewal, "stolen", "gate 1", 0, entry.CodeKeyRevoked)

	// A revocation by the root keys, or by the key itself, bars it for every issuer.
	for _, signed := range []*entry.Entry{log.Root.SignRevocation(getNamedKey("leaf")), stranger.SignRevocation(getNamedKey("stranger"))} {
		requireVerdict(t, log.AppendData(signed.Encode()), "")
	}
	requireFillerVerdict(t, unrelated, entry.CodeGrantRevoked)
	requireGrantVerdict(t, terminal, "leaf", "leaf", 0, entry.CodeKeyRevoked)
	requireGrantVerdict(t, log.Root, "stranger", "stranger", 0, entry.CodeKeyRevoked)

	port = log.OpenPort("nl/rtm")
	requireVerdict(t, port.AppendData(revocation.Encode()), entry.CodeInvalidTarget)
	requireFillerVerdict(t, port.GetInheritedWriter(reinstated), "")
	requireGrantVerdict(t, port.GetInheritedWriter(renewal), "stolen", "gate 1", 0, entry.CodeKeyRevoked)
	requireGrantVerdict(t, port.GetInheritedWriter(terminal), "stolen", "gate 1", 0, "")
	local := port.Admin.SignRevocation(getNamedKey("inherited"))
	local.RevokeKey.Country, local.RevokeKey.ScopeID = "", port.ID
	local.Sign(entry.Hash{}, port.Admin.Signers[0])
	requireVerdict(t, port.AppendData(local.Encode()), "")
	requireFillerVerdict(t, port.GetInheritedWriter(inherited), entry.CodeGrantRevoked)
	port.AppendCheckpoint()
	return log, port
}

func TestRevocationVectorsAreFrozen(t *testing.T) {
	log, port := buildRevocationLogs(t)
	requireFrozenLogs(t, revocationVectorsPath, log, port)
}

func requireFrozenLogs(t *testing.T, path string, log, port *logtest.Log) {
	encoded := append(testutil.Must(json.MarshalIndent(map[string][]logVector{"logs": {buildLogVector(log.Country.Registry), buildLogVector(log), buildLogVector(port)}}, "", " ")), '\n')
	if *shouldWriteVectors {
		testutil.RequireNoError(t, os.WriteFile(path, encoded, 0o600))
	}
	if !bytes.Equal(encoded, testutil.Must(os.ReadFile(path))) {
		t.Fatalf("the generated vectors differ from %s", path)
	}
}

func FuzzRestoreStateWithRevocations(f *testing.F) {
	for _, path := range []string{revocationVectorsPath, backfillVectorsPath, formerKeyVectorsPath} {
		var file struct{ Logs []logVector }
		testutil.RequireNoError(f, json.Unmarshal(testutil.Must(os.ReadFile(path)), &file))
		for _, log := range file.Logs {
			f.Add([]byte(log.State))
		}
	}
	f.Fuzz(func(t *testing.T, state []byte) {
		restored, err := verifier.Restore(state)
		if err != nil {
			return
		}
		if encoded := restored.EncodeState(); !bytes.Equal(testutil.Must(verifier.Restore(encoded)).EncodeState(), encoded) {
			t.Fatal("a restored state does not encode to the same bytes")
		}
	})
}

// keyModelGrant is a grant in a model that prunes nothing and indexes nothing.
type keyModelGrant struct {
	writer *logtest.Writer
	parent *keyModelGrant
	// subjects is the path from the creator. keys are those since the last assignment by an ancestor.
	subjects  string
	keys      []entry.PublicKey
	depth     uint8
	isRevoked bool
}

func (g *keyModelGrant) hasInPath(matches func(*keyModelGrant) bool) bool {
	return g != nil && (matches(g) || g.parent.hasInPath(matches))
}

func (g *keyModelGrant) isLive() bool {
	return !g.hasInPath(func(other *keyModelGrant) bool { return other.isRevoked })
}

func (g *keyModelGrant) hasIdentityIn(identities []string) bool {
	return g.hasInPath(func(other *keyModelGrant) bool {
		return slices.Contains(identities, other.subjects) || slices.Contains(identities, other.writer.GetPublicKey().String())
	})
}

type modelRevocation struct {
	signed               *entry.Entry
	signers, reinstaters []string
}

type revocationModel struct {
	grants      []*keyModelGrant
	revocations []*modelRevocation
}

func (m *revocationModel) getRecipientCode(keyName string, issuer *keyModelGrant) entry.Code {
	for _, revocation := range m.revocations {
		fields := revocation.signed.RevokeKey
		if fields.PublicKey == getNamedKey(keyName) && (fields.Signer == fields.PublicKey || issuer.hasIdentityIn(revocation.signers)) && !issuer.hasIdentityIn(revocation.reinstaters) {
			return entry.CodeKeyRevoked
		}
	}
	return ""
}

func (m *revocationModel) applyRevocation(signed *entry.Entry) {
	key, signer := signed.RevokeKey.PublicKey, signed.RevokeKey.Signer
	revocation := &modelRevocation{signed: signed, signers: []string{signer.String()}}
	isSigners := func(grant *keyModelGrant) bool { return grant.writer.GetPublicKey() == signer }
	for _, grant := range m.grants {
		if isSigners(grant) && grant.isLive() && grant.depth > 0 {
			revocation.signers = append(revocation.signers, grant.subjects)
		}
	}
	for _, grant := range m.grants {
		grant.isRevoked = grant.isRevoked || slices.Contains(grant.keys, key) && grant.parent.hasInPath(isSigners) || key == signer && isSigners(grant)
	}
	m.revocations = append(m.revocations, revocation)
}

func TestRevocationsMatchTheModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		random, log := rand.New(rand.NewPCG(seed, 0)), logtest.NewCountry(t, "nl").CreateShard("nl")
		log.TrackKeys()
		model := &revocationModel{grants: []*keyModelGrant{{writer: log.Admin, depth: 3}}}
		for range 80 {
			live := slices.DeleteFunc(slices.Clone(model.grants), func(grant *keyModelGrant) bool { return !grant.isLive() })
			actor, keyName := live[random.IntN(len(live))], fmt.Sprint("key ", random.IntN(8))
			switch action := random.IntN(10); {
			case action < 5 && actor.depth > 0:
				subject, code := fmt.Sprint(random.IntN(2)), model.getRecipientCode(keyName, actor)
				if writer := requireGrantVerdict(t, actor.writer, keyName, subject, actor.depth-1, code); code == "" {
					model.grants = append(model.grants, &keyModelGrant{writer, actor, actor.subjects + "/" + subject, []entry.PublicKey{getNamedKey(keyName)}, actor.depth - 1, false})
				}
			case action < 7 && actor.parent != nil:
				signer, code := []*keyModelGrant{actor, actor, actor.parent}[random.IntN(3)], model.getRecipientCode(keyName, actor.parent)
				if requireVerdict(t, signer.writer.AppendUnchecked(newRotateEntry(actor.writer.Grant, getNamedKey(keyName))), code); code != "" {
					continue
				}
				if signer != actor {
					actor.keys = nil
				}
				actor.keys, actor.writer.Signers = append(actor.keys, getNamedKey(keyName)), []*entry.Signer{logtest.NewSigner(keyName)}
			case action == 7:
				signed := actor.writer.SignRevocation(getNamedKey(keyName))
				requireVerdict(t, log.AppendData(signed.Encode()), "")
				model.applyRevocation(signed)
			case action == 8 && len(model.revocations) > 0:
				revocation := model.revocations[random.IntN(len(model.revocations))]
				actor.writer.Reinstate(revocation.signed)
				revocation.reinstaters = append(revocation.reinstaters, actor.subjects, actor.writer.GetPublicKey().String())
			default:
				log.AppendCheckpoint()
			}
			state := log.CopyVerifier()
			for _, grant := range model.grants {
				if _, isLive := state.FindLiveGrant(grant.writer.Grant); isLive != grant.isLive() {
					t.Fatalf("seed %d, position %d: the liveness of grant %d is %t, unlike the model's", seed, log.GetPosition(), grant.writer.Grant, isLive)
				}
			}
		}
		requireSameVerdicts(t, log, log.Fork(log.GetPosition()/2).CopyVerifier(), 7)
	}
}
