package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const multipleCount = 8

// blendElements takes selected in the lanes of mask, and other elsewhere.
func blendElements(mask Register, selected, other element) element {
	return mapLimbs(func(i int) VecVirtual {
		result := createZeroVector() // avo treats a masked instruction's output as an input too
		VPBLENDMQ(selected[i], other[i], mask, result)
		return result
	})
}

// selectAddend loads the whole table without a mask, so that no address depends on the digits.
func selectAddend(result, table Mem, digits VecVirtual) {
	isNegative := selectClearBits(digits, broadcastConstant(multipleCount))
	VPXORQ_BCST(getConstant(multipleCount-1), digits, isNegative, digits)
	VPANDQ_BCST(getConstant(multipleCount-1), digits, digits)
	selectElement := func(elementIndex int) element {
		candidates := splitElements(table, 4*multipleCount)
		selected := loadElement(candidates[elementIndex])
		for index := 1; index < multipleCount; index++ {
			isSelected := K()
			VPCMPEQQ_BCST(getConstant(uint64(index)), digits, isSelected)
			for i, limb := range loadElement(candidates[4*index+elementIndex]) {
				VPBLENDMQ(limb, selected[i], isSelected, selected[i])
			}
		}
		return selected
	}
	targets := splitElements(result, 4)
	yPlusX, yMinusX := selectElement(0), selectElement(1)
	storeElement(targets[0], blendElements(isNegative, yMinusX, yPlusX))
	storeElement(targets[1], blendElements(isNegative, yPlusX, yMinusX))
	t2D, zero := selectElement(2), mapLimbs(func(int) VecVirtual { return createZeroVector() })
	storeElement(targets[2], blendElements(isNegative, reduceElement(subtractElements(zero, t2D)), t2D))
	storeElement(targets[3], selectElement(3))
}

func generateSigningKernels() {
	generateKernel("selectAddend", "result, table, digits", func(arguments ...Mem) {
		selectAddend(arguments[0], arguments[1], loadVector(arguments[2], 0))
	})
	generateKernel("permuteLanes", "result, p, sources", func(arguments ...Mem) {
		sources := loadVector(arguments[2], 0)
		for i := range 4 * limbCount {
			VMOVDQU64(applyInstruction(VPERMQ, arguments[1].Offset(i*vectorSize), sources), arguments[0].Offset(i*vectorSize))
		}
	})
}
