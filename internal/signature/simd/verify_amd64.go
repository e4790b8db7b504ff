package simd

import (
	"crypto/sha512"
	"hash/maphash"
	"slices"
	"sync"
)

const (
	// maxGroupCount groups of eight signatures share one inversion.
	maxGroupCount = 32
	maxChunkSize  = maxGroupCount * laneCount
	// digestSize is the message length for which challenges are hashed in parallel.
	digestSize = 32
)

var (
	sharedCache = tableCache{seed: maphash.MakeSeed()}
	// pointBuffers hold no pointers, so the allocator aligns them to cache lines.
	pointBuffers = sync.Pool{New: func() any { return new(pointBuffer) }}
)

type pointBuffer [max(maxGroupCount, keyEntryCount)]point

// Accept sets accepted[i] to true only if items[i] is valid under ZIP-215. False means undecided.
// It requires IsSupported and is safe for concurrent use.
func Accept(items []Item, accepted []bool) {
	points := pointBuffers.Get().(*pointBuffer)
	defer pointBuffers.Put(points)
	for start := 0; start < len(items); start += maxChunkSize {
		end := min(start+maxChunkSize, len(items))
		acceptChunk(items[start:end], accepted[start:end], points)
	}
}

func acceptChunk(items []Item, accepted []bool, points *pointBuffer) {
	var tables [maxChunkSize]*keyTable
	resolveTables(items, tables[:len(items)], points)
	groupCount := (len(items) + laneCount - 1) / laneCount
	for group := range groupCount {
		start, end := group*laneCount, min((group+1)*laneCount, len(items))
		computeCommitments(&points[group], items[start:end], tables[start:end], accepted[start:end])
	}
	normalizePoints(points[:groupCount])
	var encodings wordVectors
	for i, item := range items {
		if i%laneCount == 0 {
			encodePoints(&encodings, &points[i/laneCount])
		}
		accepted[i] = accepted[i] && encodings.getLane(i%laneCount) == decodeUint256(item.Signature[:32])
	}
}

// computeCommitments sets each lane of result to [s]B - [h]A for up to eight items, and
// isWellFormed to whether the item has a table and a canonical s. Other lanes get some curve point.
func computeCommitments(result *point, items []Item, tables []*keyTable, isWellFormed []bool) {
	var digests [2]wordVectors
	hashChallenges(&digests, items)
	var responses, challenges wordVectors
	keyTables := *getBaseTables()
	for lane, item := range items {
		response := decodeUint256(item.Signature[32:])
		isWellFormed[lane] = tables[lane] != nil && isBelowOrder(response)
		if !isWellFormed[lane] {
			continue
		}
		responses.setLane(lane, makeOdd(response))
		challenges.setLane(lane, makeOdd(reduceScalar(digests[0].getLane(lane), digests[1].getLane(lane))))
		keyTables[lane] = &tables[lane].entries[0]
	}
	multiplyCombs(result, &responses, &challenges, &keyTables)
}

// hashChallenges computes SHA-512(R || A || message) of up to eight items.
func hashChallenges(digests *[2]wordVectors, items []Item) {
	var messages [3]wordVectors
	for lane, item := range items {
		if len(item.Message) == digestSize {
			messages[0].setLane(lane, decodeUint256(item.Signature[:32]))
			messages[1].setLane(lane, decodeUint256(item.PublicKey[:]))
			messages[2].setLane(lane, decodeUint256(item.Message))
		}
	}
	if usesIFMA {
		hashMessages(digests, &messages)
	}
	for lane, item := range items {
		if !usesIFMA || len(item.Message) != digestSize {
			digest := hashParts(item.Signature[:32], item.PublicKey[:], item.Message)
			digests[0].setLane(lane, decodeUint256(digest[:32]))
			digests[1].setLane(lane, decodeUint256(digest[32:]))
		}
	}
}

func hashParts(first, second, third []byte) [sha512.Size]byte {
	var buffer [256]byte // keeps all but long messages off the heap
	return sha512.Sum512(append(append(append(buffer[:0], first...), second...), third...))
}

// resolveTables sets tables[i] to the table of items[i], or to nil if its key is not on the curve.
// It builds the missing ones eight at a time.
func resolveTables(items []Item, tables []*keyTable, points *pointBuffer) {
	pending := make([]*keyTable, 0, laneCount)
	sharedCache.findTables(items, tables)
	for i, item := range items {
		if tables[i] == nil {
			tables[i] = sharedCache.findTable(item.PublicKey) // may have been built for an earlier item
		}
		if tables[i] == nil {
			index := slices.IndexFunc(pending, func(table *keyTable) bool { return table.publicKey == *item.PublicKey })
			if index < 0 {
				index, pending = len(pending), append(pending, &keyTable{publicKey: *item.PublicKey})
			}
			tables[i] = pending[index]
		}
		if len(pending) == laneCount || (len(pending) > 0 && i == len(items)-1) {
			buildKeyTables(pending, tables[:i+1], points)
			pending = pending[:0]
		}
	}
}

// buildKeyTables fills and caches the pending tables. It replaces by nil each reference to one
// whose key is not on the curve.
func buildKeyTables(pending, references []*keyTable, points *pointBuffer) {
	var encodings wordVectors
	var entries [laneCount][]tableEntry
	for lane, table := range pending {
		encodings.setLane(lane, decodeUint256(table.publicKey[:]))
		entries[lane] = table.entries[:]
	}
	var keys point
	isOnCurve := decodePoints(&keys, &encodings)
	keys.negate()
	buildTables(entries[:len(pending)], &keys, keyToothCount, keySpacing, points[:keyEntryCount])
	for lane, table := range pending {
		if isOnCurve[lane] {
			sharedCache.insertTable(table)
			continue
		}
		for i := range references {
			if references[i] == table {
				references[i] = nil
			}
		}
	}
}
