package verifier_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const legalHoldVectorsPath = "../testdata/legal_hold_vectors.json"

// holdModel maps a case and a key to the keys of that hold. An inherited hold has none.
type holdModel map[[2]string][]string

func (m holdModel) coversKey(key string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(m)), func(keys []string) bool { return len(keys) == 0 || slices.Contains(keys, key) })
}

func appendWithVerdict(t *testing.T, writer *logtest.Writer, content entry.Entry, expected entry.Code) {
	t.Helper()
	requireVerdictAndState(t, writer.Log, writer.AppendUnchecked(content), expected)
}

// requireVerdictAndState also requires that the state of log survives its encoding.
func requireVerdictAndState(t *testing.T, log *logtest.Log, verdict verifier.Verdict, expected entry.Code) {
	t.Helper()
	requireVerdict(t, verdict, expected)
	state := log.CopyVerifier().EncodeState()
	if !bytes.Equal(testutil.Must(verifier.Restore(state)).EncodeState(), state) {
		t.Fatalf("the state at position %d changes when it is restored", verdict.Position)
	}
}

func newKeyTombstone(log *logtest.Log, position uint64, keys ...string) entry.Entry {
	var targets []entry.Target
	for _, key := range keys {
		targets = append(targets, entry.Target{KeyHash: entry.HashKey(log.ID, []byte(key)), Position: position})
	}
	return entry.NewTombstones(targets)[0]
}

// runHoldOperations appends random holds, releases and tombstones, and compares each verdict with model.
func runHoldOperations(t *testing.T, random *rand.Rand, writer *logtest.Writer, model holdModel, operationCount int) {
	drawKey := func() string { return fmt.Sprint("key-", random.IntN(4)) }
	for range operationCount {
		id, otherKey := [2]string{fmt.Sprint("case-", random.IntN(2)), drawKey()}, drawKey()
		var expected entry.Code
		switch operation := random.IntN(10); {
		case operation == 0:
			model[id] = append(model[id], id[1], otherKey)
			appendWithVerdict(t, writer, writer.Log.NewLegalHold(id[0], id[1], otherKey), "")
		case operation < 5:
			if _, isOpen := model[id]; !isOpen {
				expected = entry.CodeInvalidTarget
			}
			delete(model, id)
			appendWithVerdict(t, writer, logtest.NewReleaseHold(id[0], id[1]), expected)
		case operation < 9:
			if model.coversKey(id[1]) || model.coversKey(otherKey) {
				expected = entry.CodeLegalHold
			}
			appendWithVerdict(t, writer, newKeyTombstone(writer.Log, uint64(random.IntN(2)), id[1], otherKey), expected)
		default:
			writer.Log.AppendCheckpoint()
		}
	}
}

func TestLegalHoldsMatchTheModel(t *testing.T) {
	for seed := range uint64(20) {
		random, model := rand.New(rand.NewPCG(seed, 0)), holdModel{}
		log := logtest.NewCountry(t, "nl").CreateShard("nl")
		runHoldOperations(t, random, log.Admin, model, 60)
		port := log.OpenPort("nl/rtm")
		for id := range model {
			model[id] = nil
		}
		runHoldOperations(t, random, port.GetInheritedWriter(log.Admin), model, 60)
	}
}

func TestLegalHoldVectorsAreFrozen(t *testing.T) {
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	eraser, counsel := log.AddWriter("eraser", entry.PermissionErase), log.AddWriter("counsel", entry.PermissionConfigure)
	appendWithVerdict(t, eraser, log.NewLegalHold("first", "box"), entry.CodePermissionDenied)
	appendWithVerdict(t, counsel, log.NewLegalHold("first", "box", "pallet", "box"), "")
	appendWithVerdict(t, counsel, log.NewLegalHold("first", "box", "container"), "")
	appendWithVerdict(t, counsel, log.NewLegalHold("second", "pallet"), "")
	otherCase := log.NewLegalHold("first", "box")
	otherCase.LegalHold.Case = "other"
	appendWithVerdict(t, counsel, otherCase, entry.CodeInvalidTarget)
	for _, writer := range []*logtest.Writer{eraser, counsel} {
		appendWithVerdict(t, writer, logtest.NewReleaseHold("first", "box"), entry.CodePermissionDenied)
	}
	appendWithVerdict(t, log.Admin, logtest.NewReleaseHold("third", "box"), entry.CodeInvalidTarget)
	appendWithVerdict(t, eraser, newKeyTombstone(log, 0, "free", "container"), entry.CodeLegalHold)
	appendWithVerdict(t, eraser, newKeyTombstone(log, 2, "pallet"), entry.CodeLegalHold)
	appendWithVerdict(t, eraser, newKeyTombstone(log, 0, "free"), "")

	port := log.OpenPort("nl/rtm")
	admin := port.GetInheritedWriter(log.Admin)
	port.AppendCheckpoint()
	appendWithVerdict(t, admin, port.NewLegalHold("first", "box"), "")
	appendWithVerdict(t, admin, newKeyTombstone(port, 0, "free"), entry.CodeLegalHold)
	appendWithVerdict(t, admin, logtest.NewReleaseHold("second", "pallet"), "")
	appendWithVerdict(t, admin, newKeyTombstone(port, 0, "free"), "")
	appendWithVerdict(t, admin, newKeyTombstone(port, 0, "box"), entry.CodeLegalHold)

	appendWithVerdict(t, log.Admin, logtest.NewReleaseHold("first", "box"), "")
	appendWithVerdict(t, eraser, newKeyTombstone(log, 0, "pallet"), entry.CodeLegalHold)
	appendWithVerdict(t, eraser, newKeyTombstone(log, 0, "box"), "")
	requireFrozenLogs(t, legalHoldVectorsPath, log, port)
}

func TestHeldKeyHashesAreLimited(t *testing.T) {
	log := logtest.NewLog(t)
	keys := make([]string, entry.MaxHeldKeys)
	for index := range keys {
		keys[index] = fmt.Sprint(index)
	}
	for index := range verifier.MaxHeldKeyHashes / entry.MaxHeldKeys {
		log.Admin.Append(log.NewLegalHold(fmt.Sprint("case-", index), keys...))
	}
	log.Admin.Append(log.NewLegalHold("case-0", keys[0]))
	if verdict := log.Admin.AppendUnchecked(log.NewLegalHold("case-0", keys[0], "other")); verdict.Err == nil || verdict.Err.Code != entry.CodeLimitExceeded {
		t.Errorf("the verdict is %v, expected %s", verdict.Err, entry.CodeLimitExceeded)
	}
}
