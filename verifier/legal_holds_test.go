package verifier_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func newLegalHold(log *logtest.Log, caseName string, isComplete bool, keys ...string) entry.Entry {
	hold := &entry.LegalHold{Case: caseName, IsComplete: isComplete}
	for _, key := range keys {
		hold.KeyHashes = append(hold.KeyHashes, entry.HashKey(log.ID, []byte(key)))
	}
	slices.SortFunc(hold.KeyHashes, entry.KeyHash.Compare)
	return entry.Entry{Kind: entry.KindLegalHold, LegalHold: hold}
}

func newLegalRelease(caseName string) entry.Entry {
	return entry.Entry{Kind: entry.KindLegalRelease, LegalRelease: &entry.LegalRelease{Case: caseName}}
}

// appendTombstone targets a key without a hold, and then target with the hash of key.
func appendTombstone(writer *logtest.Writer, key string, target entry.Target) verifier.Verdict {
	target.KeyHash = entry.HashKey(writer.Log.ID, []byte(key))
	targets := []entry.Target{{KeyHash: entry.HashKey(writer.Log.ID, []byte("never held"))}, target}
	return writer.AppendUnchecked(entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: targets, HasLinks: target.IsBounded()}})
}

// newLegalHoldCountry returns a country's shard, and a writer with only the permission legal-hold.
func newLegalHoldCountry(t *testing.T) (*logtest.Log, *logtest.Writer) {
	country := logtest.NewCountryAtLevel(t, entry.FeatureLevelCustodyControls, "nl")
	country.ProvesFacts = true
	log := country.CreateShard("nl")
	return log, log.Root.Delegate(entry.Grant{Subject: "counsel", Permissions: entry.PermissionLegalHold})
}

var targetForms = []entry.Target{{}, {Position: 2, Index: 1}, {Position: 2, Index: entry.BoundedIndex}}

func TestLegalHoldsMatchAModel(t *testing.T) {
	t.Parallel()
	type modelHold struct {
		keys       []string
		isComplete bool
	}
	verdictCounts := map[entry.Code]int{}
	for seed := range uint64(10) {
		random, model := rand.New(rand.NewPCG(seed, 2)), map[string]modelHold{}
		log, counsel := newLegalHoldCountry(t)
		eraser := log.Admin
		for step := range 80 {
			caseName, key := fmt.Sprint("case", random.IntN(3)), fmt.Sprint("key", random.IntN(5))
			var verdict verifier.Verdict
			var expected entry.Code
			switch action := random.IntN(20); {
			case step == 50:
				log = log.OpenPort("nl/rtm")
				counsel, eraser = log.GetInheritedWriter(counsel), log.GetInheritedWriter(eraser)
				for caseName := range model {
					model[caseName] = modelHold{}
				}
			case action < 5:
				model[caseName] = modelHold{append(model[caseName].keys, key), random.IntN(8) != 0}
				verdict = counsel.AppendUnchecked(newLegalHold(log, caseName, model[caseName].isComplete, key))
			case action < 8:
				if _, isOpen := model[caseName]; !isOpen {
					expected = entry.CodeInvalidTarget
				}
				delete(model, caseName)
				verdict = counsel.AppendUnchecked(newLegalRelease(caseName))
			case action < 9:
				verdict, expected = eraser.AppendUnchecked([]entry.Entry{newLegalRelease(caseName), newLegalHold(log, caseName, true)}[step%2]), entry.CodePermissionDenied
			case action < 10:
				verdict = log.AppendData(log.CopyVerifier().BuildEpoch(uint64(step)+1, nil).Data)
				for caseName, hold := range model {
					model[caseName] = modelHold{keys: hold.keys}
				}
			default:
				for _, hold := range model {
					if !hold.isComplete || slices.Contains(hold.keys, key) {
						expected = entry.CodeLegalHold
					}
				}
				verdict = appendTombstone(eraser, key, targetForms[random.IntN(len(targetForms))])
			}
			if verdictCounts[expected]++; entry.GetCode(verdict.Err) != expected {
				t.Fatalf("seed %d, step %d: the verdict is %v, expected %q", seed, step, verdict.Err, expected)
			}
			state := log.GetVerdict(log.AppendCheckpoint()).State
			restored := testutil.Must(verifier.Restore(state))
			if count, _ := restored.GetLegalHolds().CountHolds(); count != len(model) || !bytes.Equal(restored.EncodeState(), state) {
				t.Fatalf("seed %d, step %d: the restored state has %d holds, expected %d, or another encoding", seed, step, count, len(model))
			}
		}
	}
	if verdictCounts[entry.CodeLegalHold] < 50 {
		t.Errorf("the verdicts were %v, expected at least 50 of legal_hold", verdictCounts)
	}
}

func TestLegalHoldsAreLimited(t *testing.T) {
	t.Parallel()
	log, counsel := newLegalHoldCountry(t)
	full := newLegalHold(log, "", true)
	for number := range uint64(entry.MaxLegalHoldKeys) {
		full.LegalHold.KeyHashes = append(full.LegalHold.KeyHashes, entry.KeyHash(binary.BigEndian.AppendUint64(make([]byte, 8), number)))
	}
	for number := range verifier.MaxHeldKeyHashes / entry.MaxLegalHoldKeys {
		full.LegalHold.Case = fmt.Sprint(number)
		counsel.Append(full)
	}
	requireVerdict(t, counsel.AppendUnchecked(full), "")
	requireVerdict(t, counsel.AppendUnchecked(newLegalHold(log, "0", true, "box")), entry.CodeLimitExceeded)
	counsel.Append(newLegalRelease("1"))
	requireVerdict(t, counsel.AppendUnchecked(newLegalHold(log, "0", true, "box")), "")
	if err := appendTombstone(log.Admin, "box", entry.Target{}).Err; err == nil || !strings.Contains(err.Message, `case "0"`) {
		t.Errorf("the verdict is %v, expected one that names the case", err)
	}
}

func TestLegalHoldVectorsAreFrozen(t *testing.T) {
	t.Parallel()
	log, counsel := newLegalHoldCountry(t)
	requireVerdict(t, log.Country.Registry.Root.AppendUnchecked(newLegalHold(log, "public", true)), entry.CodePermissionDenied)
	requireVerdict(t, log.Admin.AppendUnchecked(entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: getNamedKey("x"), Subject: "x", Permissions: entry.PermissionLegalHold}}), entry.CodeGrantTooWide)
	requireVerdict(t, log.Admin.AppendUnchecked(newLegalHold(log, "a", true, "box")), entry.CodePermissionDenied)
	// The last two cases have one order in UTF-8, and the other in UTF-16.
	hold := counsel.Append(newLegalHold(log, "a", true, "box", "crate"))
	counsel.Append(newLegalHold(log, "\U0001F4E6", true, "box"))
	log.Root.Append(newLegalHold(log, "\uFF21", true))
	counsel.Append(newLegalHold(log, "a", true, "box", "pallet"))
	for _, target := range targetForms {
		requireVerdict(t, appendTombstone(log.Admin, "pallet", target), entry.CodeLegalHold)
	}
	requireVerdict(t, appendTombstone(counsel, "box", entry.Target{}), entry.CodePermissionDenied)
	requireVerdict(t, appendTombstone(log.Admin, "parcel", entry.Target{}), "")
	log.AppendCheckpoint()
	requireVerdict(t, log.Admin.AppendUnchecked(newLegalRelease("a")), entry.CodePermissionDenied)
	release := counsel.Append(newLegalRelease("a"))
	requireVerdict(t, counsel.AppendUnchecked(newLegalRelease("a")), entry.CodeInvalidTarget)
	requireVerdict(t, appendTombstone(log.Admin, "crate", entry.Target{}), "")
	requireVerdict(t, appendTombstone(log.Admin, "box", entry.Target{}), entry.CodeLegalHold)

	port := log.OpenPort("nl/rtm")
	portCounsel, portAdmin := port.GetInheritedWriter(counsel), port.GetInheritedWriter(log.Admin)
	port.AppendCheckpoint()
	portCounsel.Append(newLegalRelease("\uFF21"))
	portCounsel.Append(newLegalHold(port, "\U0001F4E6", false, "box"))
	requireVerdict(t, appendTombstone(portAdmin, "parcel", entry.Target{}), entry.CodeLegalHold)
	portCounsel.Append(newLegalHold(port, "\U0001F4E6", true))
	requireVerdict(t, appendTombstone(portAdmin, "parcel", entry.Target{}), "")
	requireVerdict(t, appendTombstone(portAdmin, "box", entry.Target{}), entry.CodeLegalHold)
	requireVerdict(t, port.AppendData(port.CopyVerifier().BuildEpoch(1, nil).Data), "")
	port.AppendCheckpoint()
	requireVerdict(t, appendTombstone(portAdmin, "parcel", entry.Target{}), entry.CodeLegalHold)

	repeated, flagged := newLegalHold(log, "a", true, "box", "box"), counsel.Sign(newLegalHold(log, "\x7f", true))
	malformed := []malformedVector{
		{"a legal hold without a case", counsel.Sign(newLegalHold(log, "", true, "box"))},
		{"a legal hold whose case is not UTF-8", counsel.Sign(newLegalHold(log, "\xff", true, "box"))},
		{"a legal hold that repeats a key hash", counsel.Sign(repeated)},
		{"a legal hold whose is_complete is 2", bytes.Replace(flagged, []byte{1, 0x7f, 0, 1}, []byte{1, 0x7f, 0, 2}, 1)},
		{"a legal release with a case of 257 bytes", counsel.Sign(newLegalRelease(strings.Repeat("a", 257)))},
	}
	requireFrozenVectors(t, "../testdata/legal_hold_vectors.json", []*logtest.Log{log.Country.Registry, log, port}, malformed,
		[]fileVector{{"a legal hold", true, buildEntryProof(t, log, hold)}, {"a legal release", true, buildEntryProof(t, log, release)}})
}
