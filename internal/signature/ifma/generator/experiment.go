package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// generateExperimentKernels serves the alternatives that experiment_amd64_test.go measures.
func generateExperimentKernels() {
	generateKernel("selectAddend", "result, table, digits", func(arguments ...Mem) {
		digits := loadVector(arguments[2], 0)
		isNegative := selectClearBits(digits, broadcastConstant(8))
		VPXORQ_BCST(getConstant(7), digits, isNegative, digits)
		VPANDQ_BCST(getConstant(7), digits, digits)
		selectPair := func(first int) (selected [2]element) {
			for index := range 8 {
				isSelected := K()
				VPCMPEQQ_BCST(getConstant(uint64(index)), digits, isSelected)
				for i, source := range splitElements(arguments[1].Offset((4*index+first)*elementSize), 2) {
					candidate := loadElement(source)
					if index == 0 {
						selected[i] = candidate
						continue
					}
					for limb := range candidate {
						VPBLENDMQ(candidate[limb], selected[i][limb], isSelected, selected[i][limb])
					}
				}
			}
			return selected
		}
		blend := func(positive, negative element) element {
			return mapLimbs(func(i int) VecVirtual {
				result := createZeroVector()
				VPBLENDMQ(negative[i], positive[i], isNegative, result)
				return result
			})
		}
		result := splitElements(arguments[0], 4)
		selected := selectPair(0)
		storeElement(result[0], blend(selected[0], selected[1]))
		storeElement(result[1], blend(selected[1], selected[0]))
		selected = selectPair(2)
		storeElement(result[3], selected[1])
		zero := mapLimbs(func(int) VecVirtual { return createZeroVector() })
		storeElement(result[2], blend(selected[0], reduceElement(subtractElements(zero, selected[0]))))
	})
}
