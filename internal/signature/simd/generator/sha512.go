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

// hashVariant is what differs between the rounds of SHA-256 and SHA-512.
type hashVariant struct {
	wordSize, roundCount             int
	add, addBroadcast, rotate, shift func(...Op)
	// These are the shift counts of the four sigma functions.
	scheduleSigma0, scheduleSigma1, roundSigma0, roundSigma1 [3]U8
}

var sha512Variant = hashVariant{
	wordSize: 8, roundCount: 80, add: VPADDQ, addBroadcast: VPADDQ_BCST, rotate: VPRORQ, shift: VPSRLQ,
	scheduleSigma0: [3]U8{1, 8, 7}, scheduleSigma1: [3]U8{19, 61, 6}, roundSigma0: [3]U8{28, 34, 39}, roundSigma1: [3]U8{14, 18, 41},
}

// computeSigma is two rotations and a third rotation or shift of x, combined with XOR.
func (v hashVariant) computeSigma(x VecVirtual, counts [3]U8, thirdInstruction func(...Op)) VecVirtual {
	result := applyInstruction(v.rotate, counts[0], x)
	VPTERNLOGQ(ternaryXOR, applyInstruction(v.rotate, counts[1], x), applyInstruction(thirdInstruction, counts[2], x), result)
	return result
}

func (v hashVariant) addVectors(sum VecVirtual, terms ...VecVirtual) {
	for _, term := range terms {
		v.add(term, sum, sum)
	}
}

// emitRounds emits 16 rounds, after which the state is back in its original registers.
func (v hashVariant) emitRounds(state, w []VecVirtual, roundConstants Mem, shouldExpand bool) {
	for i := range w {
		if shouldExpand {
			v.addVectors(w[i], w[(i+9)%16], v.computeSigma(w[(i+1)%16], v.scheduleSigma0, v.shift), v.computeSigma(w[(i+14)%16], v.scheduleSigma1, v.shift))
		}
		get := func(index int) VecVirtual { return state[(index+16-i)%8] }
		a, b, c, d, e, f, g, h := get(0), get(1), get(2), get(3), get(4), get(5), get(6), get(7)
		v.addVectors(h, applyInstruction(v.addBroadcast, roundConstants.Offset(v.wordSize*i), w[i]), applyTernary(ternaryChoose, e, f, g), v.computeSigma(e, v.roundSigma1, v.rotate))
		v.addVectors(d, h)
		v.addVectors(h, applyTernary(ternaryMajority, a, b, c), v.computeSigma(a, v.roundSigma0, v.rotate))
	}
}

// emitAllRounds emits the rounds of the block in w. table holds the round constants.
func (v hashVariant) emitAllRounds(state, w []VecVirtual, table Mem) {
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

func generateHashKernel() {
	table := GLOBL("roundConstants", RODATA|NOPTR)
	for i, value := range computeRootFractions(3, 80) {
		DATA(8*i, U64(value))
	}
	byteReversal := GLOBL("byteReversal", RODATA|NOPTR)
	for lane := range laneCount {
		DATA(8*lane, U64(0x0001020304050607+0x0808080808080808*(lane%2)))
	}
	initialState := computeRootFractions(2, 8)
	generateKernel("hashMessages", "digests, messages", func(arguments ...Mem) {
		var state, w []VecVirtual
		for _, value := range initialState {
			state = append(state, broadcastConstant(value))
		}
		for i := range messageWordCount {
			w = append(w, applyInstruction(VPSHUFB, byteReversal, loadVector(arguments[1], i)))
		}
		w = append(w, broadcastConstant(0x80<<56), createZeroVector(), createZeroVector(), broadcastConstant(64*messageWordCount)) // padding
		sha512Variant.emitAllRounds(state, w, table)
		for i, value := range initialState {
			VPADDQ_BCST(getConstant(value), state[i], state[i])
			VMOVDQU64(applyInstruction(VPSHUFB, byteReversal, state[i]), arguments[0].Offset(i*vectorSize))
		}
	})
}
