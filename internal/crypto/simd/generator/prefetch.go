package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

const cacheLineSize = 64

// generatePrefetchKernels avoids generateKernel, whose VZEROUPPER needs AVX.
func generatePrefetchKernels() {
	generateLinesKernel()
	generateRangesKernel()
}

func generateRangesKernel() {
	TEXT("requestRanges", 0, "func(starts, count, length uintptr)")
	starts, count, length := Load(Param("starts"), GP64()), Load(Param("count"), GP64()), Load(Param("length"), GP64())
	start, offset := GP64(), GP64()
	Label("nextRange")
	MOVQ(Mem{Base: starts}, start)
	PREFETCHT0(Mem{Base: start})
	LEAQ(Mem{Base: length, Disp: -1}, offset)
	Label("nextLine")
	PREFETCHT0(Mem{Base: start}.Idx(offset, 1))
	SUBQ(U8(cacheLineSize), offset)
	JG(LabelRef("nextLine"))
	ADDQ(U8(8), starts)
	DECQ(count)
	JNZ(LabelRef("nextRange"))
	RET()
}

func generateLinesKernel() {
	TEXT("requestLines", 0, "func(start, length uintptr)")
	line, end := Load(Param("start"), GP64()), Load(Param("length"), GP64())
	ADDQ(line, end)
	ANDQ(I8(-cacheLineSize), line)
	Label("loop")
	PREFETCHT0(Mem{Base: line})
	ADDQ(U8(cacheLineSize), line)
	CMPQ(line, end)
	JB(LabelRef("loop"))
	RET()
}
