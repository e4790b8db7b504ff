package verifier

import (
	"runtime"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/crypto/signature"
)

const (
	// minEntriesPerEquation is the size from which one equation costs less than separate checks, with
	// thousands of signers (journal/decisions/batch-equation.md).
	minEntriesPerEquation = 8 << 10
	// maxEntriesPerEquation bounds an equation's memory, and the work that one invalid signature repeats.
	maxEntriesPerEquation = 32 << 10
)

var equations = sync.Pool{New: func() any { return new(signature.Equation) }}

// countEquations returns the number of equations for entryCount committed entries. It is 0 if
// separate checks cost less, or if the equations would leave more than half of the cores idle.
func countEquations(entryCount int) int {
	coreCount := runtime.GOMAXPROCS(0)
	count := min(entryCount/minEntriesPerEquation, coreCount)
	if count < coreCount/2 || !signature.HasEquation() {
		return 0
	}
	return max(count, entryCount/maxEntriesPerEquation)
}

// prepareBacklog is prepareInParallel for committed entries, whose signatures are valid unless a majority or
// a source is faulty. Each of shareCount equations accepts its share, or leaves the share to the separate checks.
func prepareBacklog(shardID entry.Hash, prepared []Prepared, extra *extraSignatures, shareCount int) {
	runShares(shareCount, min(shareCount, runtime.GOMAXPROCS(0)), func(index int) {
		share := prepared[index*len(prepared)/shareCount : (index+1)*len(prepared)/shareCount]
		var shareExtra *extraSignatures
		if index == 0 {
			shareExtra = extra
		}
		if !acceptShare(shardID, share, shareExtra) {
			prepareShare(shardID, share, shareExtra)
		}
	})
}

// acceptShare is prepareShare if all signatures are valid, and reports whether they are.
func acceptShare(shardID entry.Hash, prepared []Prepared, extra *extraSignatures) bool {
	batch, equation := signatureBatches.Get().(*signatureBatch), equations.Get().(*signature.Equation)
	defer signatureBatches.Put(batch)
	defer equations.Put(equation)
	equation.Reset()
	for part := range slices.Chunk(prepared, entriesPerHashBatch) {
		decodeAll(shardID, part)
		batch.listItems(part)
		equation.AddItems(batch.items)
		clear(batch.items) // The pool must not keep entries reachable.
	}
	if extra == nil {
		return equation.AcceptAll()
	}
	equation.AddItems(extra.items)
	extra.areValid = equation.AcceptAll()
	return extra.areValid
}
