package verifier_test

import (
	"bytes"
	"flag"
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// TestMain fixes the property tests' seed. Pass -rapid.seed=0 for a random one.
func TestMain(m *testing.M) {
	if flag.Set("rapid.seed", "1") != nil {
		panic("the rapid flags are not registered")
	}
	m.Run()
}

// modelGrant judges liveness by walking the delegation chain, which the verifier avoids.
type modelGrant struct {
	*logtest.Writer
	parent    *modelGrant
	depth     uint8
	expiresAt int64
	isRevoked bool
}

func (g *modelGrant) isLive(timestamp int64) bool {
	return g == nil || (!g.isRevoked && (g.expiresAt == 0 || timestamp < g.expiresAt) && g.parent.isLive(timestamp))
}

func (g *modelGrant) canManage(target *modelGrant, timestamp int64) bool {
	for ancestor := target; ancestor != nil; ancestor = ancestor.parent {
		if ancestor == g {
			return target.isLive(timestamp)
		}
	}
	return false
}

// appendRandomEntry appends one action by a random grant and compares its verdict with the model's.
func appendRandomEntry(t *rapid.T, log *logtest.Log, grants *[]*modelGrant) {
	actor, target := rapid.SampledFrom(*grants).Draw(t, "actor"), rapid.SampledFrom(*grants).Draw(t, "target")
	timestamp, signer := log.GetClock(), logtest.NewSigner(fmt.Sprint(log.GetPosition()))
	key := fmt.Sprint(rapid.IntRange(0, 3).Draw(t, "key"))
	isAccepted := func(e entry.Entry, isAllowed bool) bool {
		verdict := actor.AppendUnchecked(e)
		if expected := isAllowed && actor.isLive(timestamp); (verdict.Err == nil) != expected {
			t.Fatalf("%s at position %d has verdict %v, expected accepted=%t", e.Kind, verdict.Position, verdict.Err, expected)
		}
		return verdict.Err == nil
	}
	switch rapid.SampledFrom([]string{"grant", "grant", "event", "event", "erase", "rotate", "revoke", "checkpoint"}).Draw(t, "action") {
	case "grant":
		child := &modelGrant{parent: actor, depth: max(actor.depth, 1) - 1, expiresAt: timestamp + rapid.Int64Range(1, 200_000).Draw(t, "lifetime")}
		if actor.expiresAt != 0 {
			child.expiresAt = min(child.expiresAt, actor.expiresAt)
		}
		grant := entry.Grant{PublicKey: signer.GetPublicKey(), Permissions: entry.AllPermissions, ExpiresAt: child.expiresAt, Depth: child.depth}
		if isAccepted(newGrantEntry(grant), actor.depth > 0) {
			child.Writer = log.NewWriter(log.GetPosition(), signer)
			*grants = append(*grants, child)
		}
	case "event":
		actor.Stream = rapid.Uint8().Draw(t, "stream")
		isAccepted(entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{actor.NewEvent("scan", key, "a"), actor.NewEvent("scan", "0", "b")}}, true)
	case "erase":
		isAccepted(entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: []entry.Target{{KeyHash: entry.HashKey(log.ID, []byte(key))}}}}, true)
	case "rotate":
		if isAccepted(newRotateEntry(target.Grant, signer.GetPublicKey()), actor.canManage(target, timestamp)) {
			target.Signers = []*entry.Signer{signer}
		}
	case "revoke":
		if target.parent != nil && isAccepted(newRevokeEntry(target.Grant), actor.canManage(target, timestamp)) {
			target.isRevoked = true
		}
	case "checkpoint":
		log.AdvanceClock(10 * time.Millisecond)
		log.AppendCheckpoint()
	}
}

func TestVerdictsMatchAModelForAnyStartBatchSizeAndCompaction(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log := logtest.NewLog(t)
		grants := []*modelGrant{{Writer: log.Admin, depth: 8}}
		for range rapid.IntRange(20, 80).Draw(t, "entryCount") {
			appendRandomEntry(t, log, &grants)
		}
		log.Compact()
		requireSameVerdicts(t, log, verifier.New(log.ID), rapid.Uint64Range(1, 50).Draw(t, "batchSize"))
		for _, record := range log.ListRecords(1, log.GetPosition()) {
			if state := log.GetVerdict(record.Position).State; state != nil {
				v, err := verifier.RestoreAtCheckpoint(log.ID, state, record)
				if err != nil {
					t.Fatal(err)
				}
				requireSameVerdicts(t, log, v, 64)
			}
		}
	})
}

func TestEveryAlteredByteOfACheckpointStateIsRefused(t *testing.T) {
	shard := buildVectorLog(t)
	for log, position := range map[*logtest.Log]uint64{shard: 12, shard.Country.Registry: shard.Country.Registry.GetPosition()} {
		state, record := log.GetVerdict(position).State, log.GetRecord(position)
		for offset := range state {
			altered := bytes.Clone(state)
			altered[offset] ^= 1 << (offset % 8)
			_, err := verifier.RestoreAtCheckpoint(log.ID, altered, record)
			testutil.RequireCode(t, err, entry.CodeInvalidState)
		}
		_, err := verifier.RestoreAtCheckpoint(entry.Hash{1}, state, record)
		testutil.RequireCode(t, err, entry.CodeInvalidState)
	}
}

func FuzzRestoreState(f *testing.F) {
	vectors, _ := readVectors(f)
	for _, log := range vectors.Logs {
		f.Add([]byte(log.State))
	}
	f.Fuzz(func(t *testing.T, state []byte) {
		v, err := verifier.Restore(state)
		if err != nil {
			return
		}
		if !bytes.Equal(v.EncodeState(), state) {
			t.Fatal("state has two encodings")
		}
		for _, grant := range v.ListGrants() {
			v.ListAuthorityPositions(grant.Position, v.GetPosition())
		}
		v.Apply(v.BuildCheckpoint(), v.GetTimestamp())
	})
}
