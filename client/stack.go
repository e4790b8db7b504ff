package client

// verificationStackBytes makes the runtime choose a stack of 16 KiB, which the check of a receipt needs.
const verificationStackBytes = 10 << 10

// growStack grows a new goroutine's stack in one step, while it has no frames to copy. Growing
// it by doublings took 4% of a writer's CPU (journal/decisions/curve-arithmetic.md).
//
//go:noinline
func growStack() {
	var frame [verificationStackBytes]byte
	retainFrame(&frame)
}

// retainFrame keeps the compiler from removing frame.
//
//go:noinline
func retainFrame(*[verificationStackBytes]byte) {}
