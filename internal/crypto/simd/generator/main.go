// Command generator writes the kernels of packages simd, batchhash and prefetch. It is a separate
// module so that the product does not depend on avo. Run it with "go generate" in those packages,
// which declare and document each kernel.
package main

import (
	"flag"
	"fmt"
	"log"
	"strings"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
	"github.com/mmcloughlin/avo/x86"
)

const (
	laneCount  = 8
	vectorSize = 8 * laneCount
)

func main() {
	packageName := flag.String("kernels", "simd", "the package whose kernels to write: simd, batchhash or prefetch")
	switch flag.Parse(); *packageName {
	case "simd":
		generateFieldKernels()
		generatePointKernels()
		generateCombKernels()
		generateHashKernels()
		generateAVX2Kernels()
	case "batchhash":
		generateSHA256Kernels()
	case "prefetch":
		generatePrefetchKernels()
	default:
		log.Fatalf("-kernels is %q, expected simd, batchhash or prefetch", *packageName)
	}
	Generate()
}

// generateKernel emits a function whose parameters are all one machine word, and passes body each
// of them as a memory operand. parameters is a comma-separated list of their names.
func generateKernel(name, parameters string, body func(arguments ...Mem)) {
	TEXT(name, 0, "func("+parameters+" uintptr)")
	var arguments []Mem
	for parameter := range strings.SplitSeq(parameters, ", ") {
		arguments = append(arguments, Mem{Base: Load(Param(parameter), GP64())})
	}
	body(arguments...)
	VZEROUPPER()
	RET()
}

// allocateElements returns count elements of cache-line-aligned stack space.
func allocateElements(count int) []Mem {
	base := GP64()
	LEAQ(AllocLocal(count*elementSize+vectorSize).Offset(vectorSize-1), base)
	ANDQ(I8(-vectorSize), base)
	return splitElements(Mem{Base: base}, count)
}

func splitElements(base Mem, count int) []Mem {
	elements := make([]Mem, count)
	for i := range elements {
		elements[i] = base.Offset(i * elementSize)
	}
	return elements
}

var constants = map[uint64]Mem{}

// getConstant returns a 64-bit constant in memory, for instructions that broadcast it.
func getConstant(value uint64) Mem {
	if _, ok := constants[value]; !ok {
		constants[value] = ConstData(fmt.Sprintf("constant%x", value), U64(value))
	}
	return constants[value]
}

func broadcastConstant(value uint64) VecVirtual {
	result := ZMM()
	VPBROADCASTQ(getConstant(value), result)
	return result
}

func createZeroVector() VecVirtual {
	result := ZMM()
	instruction, err := x86.VPXORQ(result, result, result)
	if err != nil {
		panic(err)
	}
	instruction.CancellingInputs = true // or avo keeps the register live from the function's start
	Instruction(instruction)
	return result
}

func loadVector(source Mem, index int) VecVirtual {
	result := ZMM()
	VMOVDQU64(source.Offset(index*vectorSize), result)
	return result
}

// applyInstruction emits a three-operand instruction into a new register.
func applyInstruction(instruction func(...Op), first, second Op) VecVirtual {
	result := ZMM()
	instruction(first, second, result)
	return result
}

// extractBits returns the 64 bits from bit offset of the little-endian number in words.
func extractBits(words []VecVirtual, offset int) VecVirtual {
	index, shift := offset/64, U8(offset%64)
	if index == len(words)-1 {
		return applyInstruction(VPSRLQ, shift, words[index])
	}
	result := ZMM()
	VPSHRDQ(shift, words[index+1], words[index], result)
	return result
}
