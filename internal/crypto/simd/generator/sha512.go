package main

import (
	"math/big"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// messageWordCount covers a commitment, a public key and a 32-byte digest.
const messageWordCount = 12

// Truth tables for VPTERNLOGQ.
const (
	ternaryXOR      = U8(0x96)
	ternaryChoose   = U8(0xca)
	ternaryMajority = U8(0xe8)
)

// computeRootFractions returns the first 64 fractional bits of the degree-th roots of the first
// count primes, which is how FIPS 180-4 defines the constants of SHA-512.
func computeRootFractions(degree, count int) []uint64 {
	var fractions []uint64
	for candidate := int64(2); len(fractions) < count; candidate++ {
		prime := big.NewInt(candidate)
		if !prime.ProbablyPrime(0) {
			continue
		}
		scaled, root := prime.Lsh(prime, uint(64*degree)), new(big.Int)
		for bit := 70; bit >= 0; bit-- {
			if new(big.Int).Exp(root.SetBit(root, bit, 1), big.NewInt(int64(degree)), nil).Cmp(scaled) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		fractions = append(fractions, root.And(root, new(big.Int).SetUint64(1<<64-1)).Uint64())
	}
	return fractions
}

func applyTernary(table U8, a, b, c VecVirtual) VecVirtual {
	result := ZMM()
	VMOVDQA64(a, result)
	VPTERNLOGQ(table, c, b, result)
	return result
}

// hashVariant is what differs between the rounds of SHA-256 and SHA-512, and between instruction sets.
type hashVariant struct {
	wordSize, roundCount int
	// These are the shift counts of the four sigma functions.
	scheduleSigma0, scheduleSigma1, roundSigma0, roundSigma1 [3]U8
	hashOperations
}

// hashOperations, except add, return their result in a new register.
type hashOperations struct {
	add func(...Op)
	// addConstant adds one word in memory to every lane.
	addConstant func(constant Mem, x VecVirtual) VecVirtual
	// computeSigma is two rotations and a third rotation or shift of x, combined with XOR.
	computeSigma     func(x VecVirtual, counts [3]U8, endsWithShift bool) VecVirtual
	choose, majority func(a, b, c VecVirtual) VecVirtual
}

func newAVX512Operations(add, addBroadcast, rotate, shift func(...Op)) hashOperations {
	return hashOperations{
		add:         add,
		addConstant: func(constant Mem, x VecVirtual) VecVirtual { return applyInstruction(addBroadcast, constant, x) },
		computeSigma: func(x VecVirtual, counts [3]U8, endsWithShift bool) VecVirtual {
			result, thirdInstruction := applyInstruction(rotate, counts[0], x), rotate
			if endsWithShift {
				thirdInstruction = shift
			}
			VPTERNLOGQ(ternaryXOR, applyInstruction(rotate, counts[1], x), applyInstruction(thirdInstruction, counts[2], x), result)
			return result
		},
		choose:   func(a, b, c VecVirtual) VecVirtual { return applyTernary(ternaryChoose, a, b, c) },
		majority: func(a, b, c VecVirtual) VecVirtual { return applyTernary(ternaryMajority, a, b, c) },
	}
}

// avx2Operations work on four 64-bit words.
var avx2Operations = hashOperations{
	add: VPADDQ,
	addConstant: func(constant Mem, x VecVirtual) VecVirtual {
		return applyToHalf(VPADDQ, x, applyToHalf(VPBROADCASTQ, constant))
	},
	computeSigma: func(x VecVirtual, counts [3]U8, endsWithShift bool) VecVirtual {
		rotate := func(count U8) VecVirtual {
			return applyLogic(VPOR, applyToHalf(VPSRLQ, count, x), applyToHalf(VPSLLQ, 64-count, x))
		}
		result := applyLogic(VPXOR, rotate(counts[0]), rotate(counts[1]))
		if endsWithShift {
			return applyLogic(VPXOR, result, applyToHalf(VPSRLQ, counts[2], x))
		}
		return applyLogic(VPXOR, result, rotate(counts[2]))
	},
	choose: func(a, b, c VecVirtual) VecVirtual {
		return applyLogic(VPXOR, c, applyLogic(VPAND, a, applyLogic(VPXOR, b, c)))
	},
	majority: func(a, b, c VecVirtual) VecVirtual {
		return applyLogic(VPOR, applyLogic(VPAND, a, applyLogic(VPOR, b, c)), applyLogic(VPAND, b, c))
	},
}

func newSHA512Variant(operations hashOperations) hashVariant {
	return hashVariant{
		wordSize: 8, roundCount: 80, hashOperations: operations,
		scheduleSigma0: [3]U8{1, 8, 7}, scheduleSigma1: [3]U8{19, 61, 6}, roundSigma0: [3]U8{28, 34, 39}, roundSigma1: [3]U8{14, 18, 41},
	}
}

func (v hashVariant) addVectors(sum VecVirtual, terms ...VecVirtual) {
	for _, term := range terms {
		v.add(term, sum, sum)
	}
}

// schedule is the last 16 words of the message schedule. They are in registers, or else in memory.
type schedule struct {
	registers []VecVirtual
	memory    Mem
}

func (s schedule) loadWord(index int) VecVirtual {
	if s.registers != nil {
		return s.registers[index%16]
	}
	return loadHalf(s.memory, index%16)
}

// saveWord follows a change to the result of loadWord.
func (s schedule) saveWord(index int, word VecVirtual) {
	if s.registers == nil {
		VMOVDQU(word, s.memory.Offset(index*vectorSize))
	}
}

// emitRounds emits 16 rounds, after which the state is back in its original registers.
func (v hashVariant) emitRounds(state []VecVirtual, w schedule, roundConstants Mem, shouldExpand bool) {
	for i := range 16 {
		word := w.loadWord(i)
		if shouldExpand {
			v.addVectors(word, w.loadWord(i+9), v.computeSigma(w.loadWord(i+1), v.scheduleSigma0, true), v.computeSigma(w.loadWord(i+14), v.scheduleSigma1, true))
			w.saveWord(i, word)
		}
		get := func(index int) VecVirtual { return state[(index+16-i)%8] }
		a, b, c, d, e, f, g, h := get(0), get(1), get(2), get(3), get(4), get(5), get(6), get(7)
		v.addVectors(h, v.addConstant(roundConstants.Offset(v.wordSize*i), word), v.choose(e, f, g), v.computeSigma(e, v.roundSigma1, false))
		v.addVectors(d, h)
		v.addVectors(h, v.majority(a, b, c), v.computeSigma(a, v.roundSigma0, false))
	}
}

// emitAllRounds emits the rounds of the block in w. table holds the round constants.
func (v hashVariant) emitAllRounds(state []VecVirtual, w schedule, table Mem) {
	roundConstants, remaining := Mem{Base: GP64()}, GP64()
	LEAQ(table, roundConstants.Base)
	v.emitRounds(state, w, roundConstants, false)
	MOVQ(U32(v.roundCount/16-1), remaining)
	Label("loop")
	ADDQ(U32(16*v.wordSize), roundConstants.Base)
	v.emitRounds(state, w, roundConstants, true)
	DECQ(remaining)
	JNZ(LabelRef("loop"))
}

func generateHashKernels() {
	table := GLOBL("roundConstants", RODATA|NOPTR)
	for i, value := range computeRootFractions(3, 80) {
		DATA(8*i, U64(value))
	}
	byteReversal := GLOBL("byteReversal", RODATA|NOPTR)
	for lane := range laneCount {
		DATA(8*lane, U64(0x0001020304050607+0x0808080808080808*(lane%2)))
	}
	initialState, padding := computeRootFractions(2, 8), []uint64{0x80 << 56, 0, 0, 64 * messageWordCount}
	generateKernel("hashMessagesIFMA", "digests, messages", func(arguments ...Mem) {
		var state, w []VecVirtual
		for _, value := range initialState {
			state = append(state, broadcastConstant(value))
		}
		for i := range messageWordCount {
			w = append(w, applyInstruction(VPSHUFB, byteReversal, loadVector(arguments[1], i)))
		}
		for _, value := range padding {
			w = append(w, broadcastConstant(value))
		}
		newSHA512Variant(newAVX512Operations(VPADDQ, VPADDQ_BCST, VPRORQ, VPSRLQ)).emitAllRounds(state, schedule{registers: w}, table)
		for i, value := range initialState {
			VPADDQ_BCST(getConstant(value), state[i], state[i])
			VMOVDQU64(applyInstruction(VPSHUFB, byteReversal, state[i]), arguments[0].Offset(i*vectorSize))
		}
	})
	generateHalfKernel("hashMessagesAVX2", "digests, messages", func(arguments ...Mem) {
		var state []VecVirtual
		for _, value := range initialState {
			state = append(state, loadHalf(getHalfConstant(value), 0))
		}
		w := schedule{memory: allocateElements(4)[0]}
		for i := range messageWordCount {
			w.saveWord(i, applyToHalf(VPSHUFB, byteReversal, loadHalf(arguments[1], i)))
		}
		for i, value := range padding {
			w.saveWord(messageWordCount+i, loadHalf(getHalfConstant(value), 0))
		}
		newSHA512Variant(avx2Operations).emitAllRounds(state, w, table)
		for i, value := range initialState {
			VPADDQ(getHalfConstant(value), state[i], state[i])
			VMOVDQU(applyToHalf(VPSHUFB, byteReversal, state[i]), arguments[0].Offset(i*vectorSize))
		}
	})
}
