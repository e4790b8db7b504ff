package simd

import (
	"encoding/binary"
	"math/big"
)

// uint256 is one lane of wordVectors. Unlike an array, the compiler keeps it in registers.
type uint256 struct{ w0, w1, w2, w3 uint64 }

var (
	fieldPrime  = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	zeroElement element
	oneElement  = broadcastElement(1, 0, 0, 0, 0)
	// curveD is -121665/121666.
	curveD         = broadcastElement(929955233495203, 466365720129213, 1662059464998953, 2033849074728123, 1442794654840575)
	curveDDoubled  = broadcastElement(1859910466990425, 932731440258426, 1072319116312658, 1815898335770999, 633789495995903)
	sqrtOfMinusOne = broadcastElement(1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133)
)

func broadcastElement(limbs ...uint64) (result element) {
	for i, limb := range limbs {
		for lane := range laneCount {
			result[i][lane] = limb
		}
	}
	return result
}

func decodeUint256(bytes []byte) uint256 {
	order := binary.LittleEndian
	return uint256{order.Uint64(bytes), order.Uint64(bytes[8:]), order.Uint64(bytes[16:]), order.Uint64(bytes[24:])}
}

func (w *wordVectors) getLane(lane int) uint256 {
	return uint256{w[0][lane], w[1][lane], w[2][lane], w[3][lane]}
}

func (w *wordVectors) setLane(lane int, value uint256) {
	w[0][lane], w[1][lane], w[2][lane], w[3][lane] = value.w0, value.w1, value.w2, value.w3
}

func (e *element) copyLane(lane int, source *element) {
	for i := range e {
		e[i][lane] = source[i][lane]
	}
}

// exchangeLanes returns e with each lane i and lane i^distance swapped.
func (e *element) exchangeLanes(distance int) (result element) {
	for i := range e {
		for lane := range laneCount {
			result[i][lane] = e[i][(lane^distance)%laneCount]
		}
	}
	return result
}

// squareAndMultiply sets result to a^(2^count) * b.
func squareAndMultiply(result, a *element, count int, b *element) {
	var power element
	squareElement(&power, a, count)
	multiplyElements(result, &power, b)
}

// raiseToRootExponent sets result to a^((p-5)/8) = a^(2^252 - 3). Each onesN is a^(2^N - 1).
func raiseToRootExponent(result, a *element) {
	var ones, ones5, ones10, ones50 element
	squareAndMultiply(&ones, a, 1, a)
	squareAndMultiply(&ones, &ones, 2, &ones)
	squareAndMultiply(&ones5, &ones, 1, a)
	squareAndMultiply(&ones10, &ones5, 5, &ones5)
	squareAndMultiply(&ones, &ones10, 10, &ones10)
	squareAndMultiply(&ones, &ones, 20, &ones)
	squareAndMultiply(&ones50, &ones, 10, &ones10)
	squareAndMultiply(&ones, &ones50, 50, &ones50)
	squareAndMultiply(&ones, &ones, 100, &ones)
	squareAndMultiply(&ones, &ones, 50, &ones50)
	squareAndMultiply(result, &ones, 2, a)
}

// invertElement returns a^(p-2), where p - 2 = 8 (2^252 - 3) + 3.
func invertElement(a element) (result element) {
	var power, cube element
	squareAndMultiply(&cube, &a, 1, &a)
	raiseToRootExponent(&power, &a)
	squareAndMultiply(&result, &power, 3, &cube)
	return result
}

// invertNonzeroElement requires that no lane is zero. With AVX2 it inverts only the product of all lanes,
// which takes less than half the time of invertElement.
func invertNonzeroElement(a element) element {
	if usesIFMA {
		return invertElement(a)
	}
	product, otherLanes := a, oneElement
	for distance := 1; distance < laneCount; distance *= 2 {
		exchanged := product.exchangeLanes(distance)
		multiplyElements(&otherLanes, &otherLanes, &exchanged)
		multiplyElements(&product, &product, &exchanged)
	}
	var words wordVectors
	packElement(&words, &product)
	value := new(big.Int).SetBits([]big.Word{big.Word(words[0][0]), big.Word(words[1][0]), big.Word(words[2][0]), big.Word(words[3][0])})
	words = wordVectors{}
	for i, word := range value.ModInverse(value, fieldPrime).Bits() {
		for lane := range laneCount {
			words[i][lane] = uint64(word)
		}
	}
	unpackElement(&product, &words)
	multiplyElements(&product, &product, &otherLanes)
	return product
}
