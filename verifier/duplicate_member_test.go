package verifier_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestFileWithADuplicateMemberIsRefused(t *testing.T) {
	vectors, _ := readVectors(t)
	genuine := string(testutil.Must(json.Marshal(vectors.Proofs[0])))
	testutil.RequireNoError(t, verifier.DecodeFile([]byte(genuine), new(verifier.ProofFile)))
	for _, name := range []string{`"data"`, `"d\u0061ta"`, `"Data"`} {
		forged := strings.Replace(genuine, `"data":`, name+`:"Zm9yZ2Vk","data":`, 1)
		testutil.RequireCode(t, verifier.DecodeFile([]byte(forged), new(verifier.ProofFile)), entry.CodeInvalidProof)
	}
}

func TestFileWithNullForAnEmptyListIsRefused(t *testing.T) {
	vectors, _ := readVectors(t)
	genuine := string(testutil.Must(json.Marshal(vectors.Proofs[0])))
	altered := strings.Replace(genuine, `"tombstones":[]`, `"tombstones":null`, 1)
	testutil.RequireCode(t, verifier.DecodeFile([]byte(altered), new(verifier.ProofFile)), entry.CodeInvalidProof)
}
