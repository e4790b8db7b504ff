package simd

import "encoding/binary"

// uint256 is one lane of wordVectors. Unlike an array, the compiler keeps it in registers.
type uint256 struct{ w0, w1, w2, w3 uint64 }

var (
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

// invertElement sets result to a^(p-2), where p - 2 = 8 (2^252 - 3) + 3.
func invertElement(result, a *element) {
	var power, cube element
	squareAndMultiply(&cube, a, 1, a)
	raiseToRootExponent(&power, a)
	squareAndMultiply(result, &power, 3, &cube)
}
