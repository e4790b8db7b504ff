package migration

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
)

// brokerModel follows the broker of a copyFixture, whose destination knows none of its rotations. Its rules are:
//
//  1. The broker's key controls its grant, and so does each key that it has held since the operator's last rotation.
//  2. The operator's revocation of a key that controls the grant at that time, live or ended, is meant to end the copy,
//     unless the scanner has a live grant from another issuer in the source at that time.
//  3. Exactly such a copy is missed. No later entry of either shard changes that.
//  4. A port that inherits the copy gives it the same state.
type brokerModel struct {
	*copyFixture
	random          *rand.Rand
	controllingKeys map[entry.PublicKey]bool
	// unliftedRevocations has those that bar their key in the source.
	unliftedRevocations map[entry.PublicKey][]*entry.Entry
	heldKeys            map[entry.PublicKey]bool
	// rival is the other issuer of the scanner in the source, or nil.
	rival        *logtest.Writer
	isBrokerLive bool
	// hasExpiries makes the grants from a rival end by their expiry.
	hasExpiries   bool
	isCopyRevoked bool
}

func (m *brokerModel) reinstateKey(key entry.PublicKey) {
	for _, revocation := range m.unliftedRevocations[key] {
		m.source.Admin.Reinstate(revocation)
	}
	delete(m.unliftedRevocations, key)
}

func (m *brokerModel) runStep(step int) {
	signer := logtest.NewSigner(fmt.Sprint("successor ", m.random.IntN(5)))
	key := signer.GetPublicKey()
	switch operation := m.random.IntN(16); {
	case operation < 5 && m.isBrokerLive && !m.heldKeys[key]:
		m.reinstateKey(key)
		if operation < 3 {
			m.broker.Rotate(m.broker, signer)
		} else {
			m.source.Admin.Rotate(m.broker, signer)
			clear(m.controllingKeys)
		}
		m.heldKeys[key], m.controllingKeys[key] = true, true
	case operation < 8:
		revocation := m.revokeInSource(key)
		m.destination.AppendData(revocation.Encode())
		m.unliftedRevocations[key] = append(m.unliftedRevocations[key], revocation)
		if m.controllingKeys[key] {
			m.isBrokerLive, m.isCopyRevoked = false, m.isCopyRevoked || m.rival == nil
		}
	case operation < 9 && m.isBrokerLive:
		m.source.Admin.Revoke(m.broker)
		m.isBrokerLive = false
	case operation < 10:
		m.reinstateKey(key)
		m.source.Admin.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: key, Subject: "broker", Permissions: entry.PermissionGrant, Depth: 1}})
	case operation < 12 && m.rival == nil:
		m.rival = m.source.Admin.Delegate(entry.Grant{Subject: fmt.Sprint("rival ", step), Permissions: entry.PermissionGrant | entry.PermissionAppend, Depth: 1})
		grant := entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend}
		if m.hasExpiries {
			grant.ExpiresAt = m.source.GetClock() + time.Hour.Microseconds()
		}
		m.rival.Delegate(grant)
	case operation < 13 && m.rival != nil:
		switch {
		case m.hasExpiries:
			m.source.AdvanceClock(2 * time.Hour)
			m.destination.AdvanceClock(2 * time.Hour)
		case step%2 == 0:
			m.source.Admin.Revoke(m.rival)
		default:
			m.revokeInSource(m.rival.GetPublicKey())
		}
		m.rival = nil
	case operation < 15:
		successor := logtest.NewSigner(fmt.Sprint("operator ", step))
		m.source.Admin.Rotate(m.source.Admin, successor)
		m.destination.Admin.Rotate(m.destination.Admin, successor)
	default:
		m.source.AppendCheckpoint()
		m.destination.AppendCheckpoint()
	}
}

func TestMissedCopiesMatchTheModelAfterEveryStep(t *testing.T) {
	outcomeCounts := map[[2]bool]int{}
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := &brokerModel{
				copyFixture: newCopyFixture(t), random: rand.New(rand.NewPCG(seed, 0)), isBrokerLive: true, hasExpiries: seed >= 30,
				controllingKeys: map[entry.PublicKey]bool{}, unliftedRevocations: map[entry.PublicKey][]*entry.Entry{}, heldKeys: map[entry.PublicKey]bool{},
			}
			for step := range 25 {
				m.runStep(step)
				if isMissed := m.isCopyMissed(m.destination, m.copyPosition); isMissed != m.isCopyRevoked {
					t.Fatalf("after step %d isMissed is %t, expected %t", step, isMissed, m.isCopyRevoked)
				}
				outcomeCounts[[2]bool{m.isBrokerLive, m.isCopyRevoked}]++
			}
			if isMissed := m.isCopyMissedInPort(); isMissed != m.isCopyRevoked {
				t.Fatalf("a port has isMissed %t, expected %t", isMissed, m.isCopyRevoked)
			}
		})
	}
	if !t.Failed() && len(outcomeCounts) != 3 {
		t.Fatalf("outcomeCounts is %v, expected a live broker, and an ended one with a valid and with a revoked copy", outcomeCounts)
	}
}
