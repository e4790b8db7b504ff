package verifier_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit/audittest"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// visitMutants calls visit with each single change to a JSON value: an altered number or character,
// a removed or added member, and a removed, repeated or swapped element.
func visitMutants(value any, path string, visit func(path string, mutant any)) {
	switch value := value.(type) {
	case json.Number:
		number, _ := value.Int64()
		visit(path+"+1", number+1)
		visit(path+"-1", number-1)
	case string:
		for offset := len(value) - 1; offset >= 0; offset -= 23 {
			replacement := map[bool]string{true: "1", false: "0"}[value[offset] == '0']
			visit(fmt.Sprintf("%s@%d", path, offset), value[:offset]+replacement+value[offset+1:])
		}
	case []any:
		visit(path+" extended", append(slices.Clone(value), entry.Hash{}))
		for i := range value {
			elementPath := fmt.Sprintf("%s[%d]", path, i)
			visit(elementPath+" removed", slices.Delete(slices.Clone(value), i, i+1))
			visit(elementPath+" repeated", slices.Insert(slices.Clone(value), i, value[i]))
			if i > 0 && !reflect.DeepEqual(value[i], value[i-1]) {
				visit(elementPath+" swapped", slices.Replace(slices.Clone(value), i-1, i+1, value[i], value[i-1]))
			}
			visitMutants(value[i], elementPath, func(path string, mutant any) { visit(path, slices.Replace(slices.Clone(value), i, i+1, mutant)) })
		}
	case map[string]any:
		visitWithMember := func(path, name string, member any) {
			changed := maps.Clone(value)
			if changed[name] = member; member == nil {
				delete(changed, name)
			}
			visit(path, changed)
		}
		visitWithMember(path+" extended", "extra", 1)
		for name := range value {
			visitWithMember(path+"."+name+" removed", name, nil)
			visitMutants(value[name], path+"."+name, func(path string, mutant any) { visitWithMember(path, name, mutant) })
		}
	}
}

func requireMutantsRejected(t *testing.T, file any, verify func(data []byte) error) {
	data, err := json.Marshal(file)
	testutil.RequireCode(t, err, "")
	testutil.RequireCode(t, verify(data), "")
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	var tree any
	testutil.RequireCode(t, decoder.Decode(&tree), "")
	mutantCount := 0
	visitMutants(tree, "", func(path string, mutant any) {
		mutantCount++
		if data, _ := json.Marshal(mutant); verify(data) == nil {
			t.Errorf("file with %s verifies", path)
		}
	})
	t.Logf("%d mutants", mutantCount)
}

func verifyProofFile(data []byte, trust verifier.Trust) (*verifier.ProofResult, error) {
	var file verifier.ProofFile
	if err := verifier.DecodeFile(data, &file); err != nil {
		return nil, err
	}
	return file.Verify(trust)
}

func readVectorTrust(vectors vectorFile) verifier.Trust {
	return verifier.Trust{RegistryIDs: map[string]entry.Hash{"nl": vectors.Logs[0].ShardID}}
}

func TestEveryMutationOfAProofOrForkFileIsRejected(t *testing.T) {
	testutil.SkipIfShort(t)
	vectors, _ := readVectors(t)
	trust := readVectorTrust(vectors)
	for _, file := range vectors.Proofs[:2] {
		t.Run(fmt.Sprint("position ", file.Entry.Record.Position), func(t *testing.T) {
			t.Parallel()
			requireMutantsRejected(t, file, func(data []byte) error {
				_, err := verifyProofFile(data, trust)
				return err
			})
		})
	}
	requireMutantsRejected(t, vectors.Fork, func(data []byte) error {
		var file verifier.ForkFile
		if err := verifier.DecodeFile(data, &file); err != nil {
			return err
		}
		_, err := file.Verify(trust)
		return err
	})
}

func TestExactlyTheAuthorizedEntriesHaveProofs(t *testing.T) {
	log := buildVectorLog(t)
	// A proof shows neither the sequence numbers around an entry nor the state before it.
	unprovableCodes := []entry.Code{
		entry.CodeSequenceUsed, entry.CodeSequenceGap, entry.CodeSessionMismatch,
		entry.CodeTimestampRegression, entry.CodeInvalidCheckpoint, entry.CodeInvalidConfiguration,
	}
	for position := uint64(1); position <= log.GetPosition(); position++ {
		verdict := log.GetVerdict(position)
		file, err := audit.BuildProof(t.Context(), audittest.NewSource(log), audittest.NewTrust(log), position, false)
		if verdict.Err != nil {
			if err == nil && !slices.Contains(unprovableCodes, verdict.Err.Code) {
				t.Errorf("position %d has a proof, but its verdict is %v", position, verdict.Err)
			}
			continue
		}
		testutil.RequireCode(t, err, "")
		result, err := file.Verify(audittest.NewTrust(log))
		if err != nil || result.ChainHash != verdict.ChainHash || (len(result.Authority) > 0 && result.Authority[0].Subject != verdict.Subject) {
			t.Errorf("position %d: result is %+v with error %v, expected verdict %+v", position, result, err, verdict)
		}
	}
}

// TestProofCannotHideARevocationOrRotation builds the proofs that a compromised majority would
// offer for an entry by a key that had lost its authority.
func TestProofCannotHideARevocationOrRotation(t *testing.T) {
	for name, endAuthority := range map[string]func(log *logtest.Log, parent, child *logtest.Writer){
		"revocation of the parent": func(log *logtest.Log, parent, _ *logtest.Writer) { log.Admin.Revoke(parent) },
		"rotation": func(log *logtest.Log, _, child *logtest.Writer) {
			log.Admin.Append(newRotateEntry(child.Grant, logtest.NewSigner("replacement").GetPublicKey()))
		},
	} {
		log := logtest.NewLog(t)
		parent, child, _ := buildDelegationChain(log, 0)
		earlyCheckpoint := log.AppendCheckpoint()
		endAuthority(log, parent, child)
		position := appendEvent(child, "scan").Position
		for _, checkpoint := range []uint64{earlyCheckpoint, log.AppendCheckpoint()} {
			size := log.GetPosition()
			state, _ := verifier.Restore(log.GetVerdict(checkpoint).State)
			file := verifier.ProofFile{
				FileHeader: verifier.NewFileHeader(verifier.FormatProof, log.Name, log.Country.GetRegistryLog()), Head: log.GetHead(),
				Entry: verifier.EntryProof{Record: log.ProveRecord(position, size), Checkpoint: new(log.ProveRecord(checkpoint, size))},
			}
			file.Entry.Grants, _ = state.ProveGrantPath(child.Grant)
			for _, authorityPosition := range []uint64{1, parent.Grant, child.Grant} {
				file.Entry.AuthorityRecords = append(file.Entry.AuthorityRecords, log.ProveRecord(authorityPosition, size))
			}
			if _, err := file.Verify(audittest.NewTrust(log)); !entry.GetCode(err).IsIntegrityFailure() {
				t.Errorf("%s, checkpoint %d: error is %v", name, checkpoint, err)
			}
		}
	}
}

func TestProofRefusesAStubThatItsTombstoneDoesNotCover(t *testing.T) {
	vectors, _ := readVectors(t)
	file := vectors.Proofs[1] // Its first event is erased, and its second omitted.
	decoded, _ := entry.Decode(file.Entry.Record.Data)
	decoded.Events[1].ErasedBy = decoded.Events[0].ErasedBy
	file.Entry.Record.Data = decoded.Encode()
	_, err := file.Verify(readVectorTrust(vectors))
	testutil.RequireCode(t, err, entry.CodeInvalidStub)
}

func TestProofNeedsThePinnedRegistryAndRequiredCosignatures(t *testing.T) {
	vectors, _ := readVectors(t)
	file, trust := vectors.Proofs[2], readVectorTrust(vectors)
	_, err := file.Verify(verifier.Trust{RegistryIDs: map[string]entry.Hash{"nl": {1}}})
	testutil.RequireCode(t, err, entry.CodeInvalidProof)
	trust.WitnessPolicy.MinCount = 1
	_, err = file.Verify(trust)
	testutil.RequireCode(t, err, entry.CodeMissingCosignatures)
	file.Head = vectors.Cosignature.Head
	_, err = file.Verify(trust)
	testutil.RequireCode(t, err, "")
	trust.WitnessPolicy = proof.WitnessPolicy{Witnesses: []entry.Witness{{Name: "the auditor's own"}}, MinCount: 1}
	_, err = file.Verify(trust)
	testutil.RequireCode(t, err, entry.CodeMissingCosignatures)
}

func FuzzVerifyProofFile(f *testing.F) {
	vectors, _ := readVectors(f)
	for _, file := range vectors.Proofs {
		data, _ := json.Marshal(file)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		result, err := verifyProofFile(data, readVectorTrust(vectors))
		if err == nil && result.ChainHash != vectors.Logs[1].Records[result.Position-1].ChainHash {
			t.Fatalf("file proves another entry at position %d", result.Position)
		}
	})
}
