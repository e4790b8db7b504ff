package revocations

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// The model has an operator, two brokers below it, and scanner keys that any of the three may grant. An issuer keeps
// its subject through rotations, which reach one shard at a time. The rules are:
//
//  1. A saved revocation covers its signer's role and the roles below it, in every shard, present or future. A key's own covers all roles.
//  2. A reinstatement lifts the revocations so far for its role and the roles below it, in one shard.
//  3. A shard admits a grant exactly if each revocation that covers the issuer's role is lifted for it there.
//  4. A live grant with an unlifted revocation ends as soon as its shard is available, or else the shard reports it.
//     The shard refuses a reinstatement above such a grant.
//  5. No other grant ends or is reported, unless it expires. A copy skips exactly the reported grants.
//  6. A restart of the node changes none of this, whichever shards are down.

const (
	operatorRole = 0
	roleCount    = 3
	// selfRole signs a key's own revocation.
	selfRole = roleCount
)

func isAtOrAbove(upper, lower int) bool {
	return upper == selfRole || upper == operatorRole || upper == lower
}

type modelRevocation struct {
	key    entry.PublicKey
	role   int
	digest entry.Hash
	// liftingRoles has the roles that have reinstated it in each shard.
	liftingRoles map[*modelShard][]int
}

type modelGrant struct {
	writer    *logtest.Writer
	role      int
	expiresAt int64
	// wasBarred reports that the grant has been live under an unlifted revocation.
	wasBarred bool
}

type modelShard struct {
	log     *logtest.Log
	tracker *Tracker
	issuers [roleCount]*logtest.Writer
	grants  []modelGrant
	isDown  bool
}

type countryModel struct {
	t           *testing.T
	random      *rand.Rand
	country     *logtest.Country
	pool        *Pool
	file        *File
	shards      []*modelShard
	revocations []*modelRevocation
	// counts has the number of times that each outcome occurred.
	counts map[string]int
}

func (m *countryModel) isBarred(shard *modelShard, key entry.PublicKey, role int) bool {
	return slices.ContainsFunc(m.revocations, func(revocation *modelRevocation) bool {
		return revocation.key == key && isAtOrAbove(revocation.role, role) &&
			!slices.ContainsFunc(revocation.liftingRoles[shard], func(lifting int) bool { return isAtOrAbove(lifting, role) })
	})
}

func (m *countryModel) addShard() {
	log := m.country.CreateShard(entry.ShardName(fmt.Sprintf("nl/p%d", len(m.shards))))
	log.TrackKeys()
	shard := &modelShard{log: log, tracker: NewTracker(m.pool), issuers: [roleCount]*logtest.Writer{log.Admin}}
	for role := 1; role < roleCount; role++ {
		shard.issuers[role] = log.Admin.Delegate(entry.Grant{Subject: fmt.Sprint("broker ", role), Permissions: entry.PermissionGrant | entry.PermissionAppend, Depth: 1})
	}
	m.shards = append(m.shards, shard)
}

// submit applies a node's admission before the verdict.
func (m *countryModel) submit(shard *modelShard, data []byte) *entry.Error {
	state, prepared := shard.log.CopyVerifier(), &verifier.Prepare(shard.log.ID, [][]byte{data})[0]
	if err := state.CheckAuthority(prepared, shard.log.GetClock()); err != nil {
		return err
	}
	if err := m.pool.CheckAdmission(state, prepared, shard.log.GetClock()); err != nil {
		return err
	}
	return shard.log.AppendData(data).Err
}

func (m *countryModel) grantKey(shard *modelShard, role int, signer *entry.Signer) {
	fields := entry.Grant{PublicKey: signer.GetPublicKey(), Subject: "scanner", Permissions: entry.PermissionAppend}
	if m.random.IntN(3) == 0 {
		fields.ExpiresAt = shard.log.GetClock() + time.Minute.Microseconds()
	}
	err := m.submit(shard, shard.issuers[role].Sign(entry.Entry{Kind: entry.KindGrant, NewGrant: &fields}))
	if isBarred := m.isBarred(shard, fields.PublicKey, role); isBarred != (err != nil) || isBarred && err.Code != entry.CodeKeyRevoked {
		m.t.Fatalf("the grant by role %d in %s has the error %v, and the model has isBarred %t", role, shard.log.Name, err, isBarred)
	}
	if err == nil {
		shard.grants = append(shard.grants, modelGrant{shard.log.NewWriter(shard.log.GetPosition(), signer), role, fields.ExpiresAt, false})
	} else {
		m.counts["refused grant"]++
	}
}

func (m *countryModel) revokeKey(shard *modelShard, role int, writer *logtest.Writer, key entry.PublicKey) {
	signed := writer.SignRevocation(key)
	signed.RevokeKey.Nonce[15], signed.Signatures = byte(len(m.revocations)), nil
	signed.Sign(entry.Hash{}, writer.Signers[0])
	if err := m.submit(shard, signed.Encode()); err != nil {
		m.t.Fatalf("the revocation by role %d in %s failed: %v", role, shard.log.Name, err)
	}
	m.revocations = append(m.revocations, &modelRevocation{key, role, signed.ComputeDigest(entry.Hash{}), map[*modelShard][]int{}})
	m.pool.AddRecorded(shard.tracker.TakeRecorded(shard.log.CopyVerifier()))
}

// reinstateKey appends the entries of client.Reinstate.
func (m *countryModel) reinstateKey(shard *modelShard, role int, key entry.PublicKey) {
	issuer := shard.issuers[role]
	for _, revocation := range m.revocations {
		if revocation.key != key || !isAtOrAbove(revocation.role, role) || slices.ContainsFunc(revocation.liftingRoles[shard], func(lifting int) bool { return isAtOrAbove(lifting, role) }) {
			continue
		}
		digest := revocation.digest
		if shard.log.CopyVerifier().GetRevocations().GetRevocation(digest) == nil {
			substitute := &entry.Entry{Kind: entry.KindRevokeKey, RevokeKey: &entry.RevokeKey{PublicKey: entry.GetSubstituteKey(digest), Signer: issuer.GetPublicKey(), ScopeID: shard.log.ID}}
			binary.BigEndian.PutUint64(substitute.RevokeKey.Nonce[:], shard.log.GetPosition())
			substitute.Sign(entry.Hash{}, issuer.Signers[0])
			if err := m.submit(shard, substitute.Encode()); err != nil {
				m.t.Fatalf("the substitute by role %d in %s failed: %v", role, shard.log.Name, err)
			}
			digest = substitute.ComputeDigest(entry.Hash{})
			m.counts["substitute"]++
			if slices.ContainsFunc(shard.grants, func(grant modelGrant) bool {
				return grant.writer.GetPublicKey() == key && isAtOrAbove(role, grant.role)
			}) {
				m.counts["substitute above a live grant"]++
			}
		}
		hasMissedGrant := slices.ContainsFunc(shard.grants, func(grant modelGrant) bool {
			actual, isFound := shard.log.CopyVerifier().GetGrant(grant.writer.Grant)
			return isFound && actual.IsLive(shard.log.GetClock()) && grant.writer.GetPublicKey() == key && isAtOrAbove(role, grant.role) &&
				!slices.ContainsFunc(revocation.liftingRoles[shard], func(lifting int) bool { return isAtOrAbove(lifting, grant.role) })
		})
		err := m.submit(shard, issuer.Sign(entry.Entry{Kind: entry.KindReinstate, Reinstate: &entry.Reinstate{Revocation: digest}}))
		if hasMissedGrant != (err != nil) || hasMissedGrant && err.Code != entry.CodeUnsafeChange {
			m.t.Fatalf("the reinstatement by role %d in %s has the error %v, and the model has hasMissedGrant %t", role, shard.log.Name, err, hasMissedGrant)
		}
		if hasMissedGrant {
			m.counts["refused reinstatement"]++
			return
		}
		revocation.liftingRoles[shard] = append(revocation.liftingRoles[shard], role)
	}
}

// checkShard forwards the revocations that shard lacks, and compares its grants and its report with the model.
func (m *countryModel) checkShard(shard *modelShard) {
	now := shard.log.GetClock()
	for missing := shard.tracker.ListMissing(shard.log.CopyVerifier(), now); len(missing) > 0; missing = shard.tracker.ListMissing(shard.log.CopyVerifier(), now) {
		if err := shard.log.AppendData(missing[0]).Err; err != nil {
			m.t.Fatalf("%s refuses a forwarded revocation: %v", shard.log.Name, err)
		}
		digest := verifier.Prepare(shard.log.ID, missing[:1])[0].Digest
		forwarded := m.revocations[slices.IndexFunc(m.revocations, func(revocation *modelRevocation) bool { return revocation.digest == digest })]
		if len(forwarded.liftingRoles[shard]) > 0 {
			m.t.Fatalf("%s got a revocation by role %d after its reinstatement", shard.log.Name, forwarded.role)
		}
	}
	state, expected := shard.log.CopyVerifier(), map[uint64]entry.PublicKey{}
	for index, grant := range shard.grants {
		shard.grants[index].wasBarred = grant.wasBarred || m.isBarred(shard, grant.writer.GetPublicKey(), grant.role)
	}
	shard.grants = slices.DeleteFunc(shard.grants, func(grant modelGrant) bool {
		actual, isFound := state.GetGrant(grant.writer.Grant)
		isLive, isBarred := isFound && actual.IsLive(now), m.isBarred(shard, grant.writer.GetPublicKey(), grant.role)
		if !isLive && !isBarred && (grant.expiresAt == 0 || grant.expiresAt > now) {
			m.t.Fatalf("grant %d of %s has ended without a revocation", grant.writer.Grant, shard.log.Name)
		}
		if isLive && grant.wasBarred {
			expected[grant.writer.Grant] = actual.PublicKey
			m.counts["reported grant"]++
		}
		return !isLive
	})
	if actual := shard.tracker.findMissedGrants(now); !maps.Equal(actual, expected) || (shard.tracker.CheckConvergence(now) != nil) != (len(expected) > 0) {
		m.t.Fatalf("%s reports the grants %v, expected %v", shard.log.Name, actual, expected)
	}
	if actual := shard.tracker.ListMissedGrants(state, now); !slices.Equal(slices.Sorted(slices.Values(actual)), slices.Sorted(maps.Keys(expected))) {
		m.t.Fatalf("a copy from %s skips the grants %v, expected %v", shard.log.Name, actual, expected)
	}
}

// restartNode replaces the pool by the content of its file and the revocations of the available shards.
func (m *countryModel) restartNode() {
	testutil.RequireNoError(m.t, m.file.appendUnstored())
	m.pool = NewPool(m.country.Registry.ID)
	m.file = OpenFile(m.pool, m.file.path, slog.New(slog.DiscardHandler))
	for _, shard := range m.shards {
		if shard.tracker = NewTracker(m.pool); !shard.isDown {
			m.pool.AddRecorded(shard.tracker.TakeRecorded(shard.log.CopyVerifier()))
		}
	}
}

func (m *countryModel) runStep(step int) {
	shard, role, signer := m.shards[m.random.IntN(len(m.shards))], m.random.IntN(roleCount), logtest.NewSigner(fmt.Sprint("scanner ", m.random.IntN(2)))
	switch operation := m.random.IntN(20); {
	case operation < 2 || shard.isDown:
		shard.isDown = !shard.isDown
	case operation < 8:
		m.grantKey(shard, role, signer)
	case operation < 10:
		m.revokeKey(shard, role, shard.issuers[role], signer.GetPublicKey())
	case operation < 11 && len(shard.grants) > 0:
		m.revokeKey(shard, selfRole, shard.grants[0].writer, shard.grants[0].writer.GetPublicKey())
	case operation < 15:
		m.reinstateKey(shard, role, signer.GetPublicKey())
	case operation < 17:
		shard.issuers[role].Rotate(shard.issuers[role], logtest.NewSigner(fmt.Sprint("successor ", step)))
	case operation < 18:
		shard.log.AdvanceClock(time.Hour)
	case operation < 19:
		shard.log.AppendCheckpoint()
	case len(m.shards) < 4:
		m.addShard()
	}
	for _, available := range m.shards {
		if !available.isDown {
			m.checkShard(available)
		}
	}
}

func TestAdmissionAndStatusMatchTheModelOfRevocations(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(80) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			country := logtest.NewCountry(t, "nl")
			m := &countryModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), country: country, pool: NewPool(country.Registry.ID), counts: counts}
			m.file = OpenFile(m.pool, filepath.Join(t.TempDir(), "revocations"), slog.New(slog.DiscardHandler))
			m.addShard()
			m.addShard()
			for step := range 60 {
				if m.runStep(step); step%20 == 15 {
					m.restartNode()
				}
			}
		})
	}
	if len(counts) != 5 {
		t.Fatalf("the schedules reached only %v, expected refused grants and reinstatements, reported grants, and substitutes, also above a live grant", counts)
	}
}
