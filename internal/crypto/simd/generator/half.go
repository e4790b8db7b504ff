package main

import (
	"fmt"
	"strings"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// halfSize is the size of four lanes, which the AVX2 kernels handle at a time.
const halfSize = vectorSize / 2

var halfConstants = map[uint64]Mem{}

// getHalfConstant returns four copies of value in memory.
func getHalfConstant(value uint64) Mem {
	if _, ok := halfConstants[value]; !ok {
		halfConstants[value] = GLOBL(fmt.Sprintf("half%x", value), RODATA|NOPTR)
		for offset := 0; offset < halfSize; offset += 8 {
			DATA(offset, U64(value))
		}
	}
	return halfConstants[value]
}

func applyToHalf(instruction func(...Op), operands ...Op) VecVirtual {
	result := YMM()
	instruction(append(operands, result)...)
	return result
}

func applyLogic(instruction func(first, second, result Op), first, second Op) VecVirtual {
	result := YMM()
	instruction(first, second, result)
	return result
}

func loadHalf(source Mem, index int) VecVirtual {
	result := YMM()
	VMOVDQU(source.Offset(index*vectorSize), result)
	return result
}

// extractHalfBits is extractBits for four lanes.
func extractHalfBits(loadWord func(index int) VecVirtual, offset int) VecVirtual {
	index, shift := offset/64, offset%64
	result := applyToHalf(VPSRLQ, U8(shift), loadWord(index))
	if index < 3 && shift > 0 {
		VPOR(applyToHalf(VPSLLQ, U8(64-shift), loadWord(index+1)), result, result)
	}
	return result
}

func loadHalfWords(source Mem) func(index int) VecVirtual {
	return func(i int) VecVirtual { return loadHalf(source, i) }
}

// generateHalfKernel is generateKernel with body in a loop over the two halves of the lanes. Every
// parameter points to vectors, except that a last one named halfCount gives the number of halves.
func generateHalfKernel(name, parameters string, body func(arguments ...Mem)) {
	generateKernel(name, parameters, func(arguments ...Mem) {
		remaining := AllocLocal(8)
		if last := len(arguments) - 1; strings.HasSuffix(parameters, "halfCount") {
			MOVQ(arguments[last].Base, remaining)
			arguments = arguments[:last]
		} else {
			MOVQ(U32(2), remaining)
		}
		Label("half")
		body(arguments...)
		for _, argument := range arguments {
			ADDQ(U8(halfSize), argument.Base)
		}
		DECQ(remaining)
		JNZ(LabelRef("half"))
	})
}
