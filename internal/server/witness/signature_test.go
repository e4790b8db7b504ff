package witness

import (
	"net/http"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/proof"
)

func TestInvalidSignatureIsForbiddenOnlyIfItsKeyIsKnown(t *testing.T) {
	log := newTestLog(t, 5)
	w := openTestWitness(t, "witness", log)
	submitWithSignature := func(signature proof.Signature, expectedStatus int) {
		submitted := request{head: log.GetHead()}
		submitted.head.Signatures = append(submitted.head.Signatures, signature)
		w.requireStatus(submitted.encode(), expectedStatus)
	}
	for _, node := range w.registry.ListReplicaNodes(log.Name) {
		invalid := proof.NewSignature(log.GetHead().Origin, node.PublicKey, [64]byte{1})
		submitWithSignature(invalid, http.StatusForbidden)
		invalid.Value = invalid.Value[:10]
		submitWithSignature(invalid, http.StatusForbidden)
	}
	submitWithSignature(proof.NewSignature(log.GetHead().Origin, logtest.NewSigner("unknown").GetPublicKey(), [64]byte{1}), http.StatusOK)
}
