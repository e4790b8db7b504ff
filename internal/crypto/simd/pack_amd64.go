package simd

// packElementAVX2 needs no kernel, since a signature takes only two calls.
func packElementAVX2(words *wordVectors, a *element) {
	const limbBits = 51
	for lane := range laneCount {
		var limbs [len(a)]uint64
		for i := range limbs {
			limbs[i] = a[i][lane]
		}
		// propagate adds carry to limbs, and returns the bits from 255 on, which it removes.
		propagate := func(limbs *[len(a)]uint64, carry uint64) uint64 {
			for i := range limbs {
				carry += limbs[i]
				limbs[i], carry = carry%(1<<limbBits), carry>>limbBits
			}
			return carry
		}
		// After the first fold the value is below 2p, and is p or more exactly if adding 19 overflows.
		overflow := propagate(&limbs, 0)
		limbs[0] += 19 * overflow
		trial := limbs
		propagate(&limbs, 19*propagate(&trial, 19))
		words.setLane(lane, uint256{limbs[0] | limbs[1]<<51, limbs[1]>>13 | limbs[2]<<38, limbs[2]>>26 | limbs[3]<<25, limbs[3]>>39 | limbs[4]<<12})
	}
}
