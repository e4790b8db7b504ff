// Package signature makes Ed25519 signatures and verifies them under the ZIP-215 rule.
//
// ZIP-215 makes single and batch verification accept exactly the same signatures, so a verdict
// never depends on the batch size. crypto/ed25519 accepts a different set and must not be used
// for a verdict.
package signature

import (
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/ridgeway-exchange/chainlog/internal/crypto/simd"
)

// minBatchSize is the smallest item count for which a batch is faster than single verification.
const minBatchSize = 4

var zip215Options = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

var batchVerifiers = sync.Pool{New: func() any { return ed25519.NewBatchVerifier() }}

// isAccelerated selects package simd wherever the processor supports it. Verdicts are the same.
var isAccelerated = simd.IsSupported()

// UsesAVX512 reports whether VerifyBatch uses AVX-512 IFMA, which is about twice as fast as AVX2.
func UsesAVX512() bool { return simd.UsesAVX512() }

// Item is one signature to verify: a PublicKey, a Message and a Signature.
type Item = simd.Item

// Equation accepts thousands of valid signatures for less CPU time than VerifyBatch. It requires HasEquation.
// If Equation.AcceptAll returns false, VerifyBatch must decide.
type Equation = simd.Equation

// HasEquation reports whether this processor can use an Equation.
func HasEquation() bool { return isAccelerated }

// Verify reports whether signature is publicKey's signature of message. VerifyBatch is several
// times faster for each signature, from two signatures on.
func Verify(publicKey *[32]byte, message []byte, signature *[64]byte) bool {
	var valid [1]bool
	VerifyBatch([]Item{{PublicKey: publicKey, Message: message, Signature: signature}}, valid[:])
	return valid[0]
}

// VerifyBatch sets valid[i] to the result of Verify for items[i]. valid must be as long as items.
// It runs on the calling goroutine and is safe for concurrent use.
func VerifyBatch(items []Item, valid []bool) {
	if !isAccelerated {
		verifyBatchWithLibrary(items, valid)
		return
	}
	simd.Accept(items, valid)
	for i, item := range items {
		valid[i] = valid[i] || verifyWithLibrary(item)
	}
}

// verifyWithLibrary defines the verdict.
func verifyWithLibrary(item Item) bool {
	return ed25519.VerifyWithOptions(item.PublicKey[:], item.Message, item.Signature[:], zip215Options)
}

func verifyBatchWithLibrary(items []Item, valid []bool) {
	if len(items) < minBatchSize {
		for i, item := range items {
			valid[i] = verifyWithLibrary(item)
		}
		return
	}
	batch := batchVerifiers.Get().(*ed25519.BatchVerifier)
	defer batchVerifiers.Put(batch)
	batch.Reset().ForceNoPublicKeyExpansion()
	for _, item := range items {
		batch.AddWithOptions(item.PublicKey[:], item.Message, item.Signature[:], zip215Options)
	}
	_, results := batch.Verify(nil)
	copy(valid, results)
}
