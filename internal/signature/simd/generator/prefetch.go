package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// generatePrefetchKernel avoids generateKernel, whose VZEROUPPER needs AVX.
func generatePrefetchKernel() {
	const cacheLineSize = 64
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
