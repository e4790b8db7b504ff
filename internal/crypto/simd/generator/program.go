package main

import (
	"slices"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// A program is straight-line code on 256-bit vectors, with common subexpressions shared. It has its
// own register allocator, because avo does not spill. journal/decisions/curve-arithmetic.md has the
// measurements behind the constants.
type program struct {
	values []*value
	known  map[expression]*value
}

const (
	// spillElementCount is the size of a kernel's spill area. Generation panics if it is too small.
	spillElementCount = 5
	// storePenalty is the distance, in instructions, that an eviction gives up to avoid a store.
	storePenalty = 40
	// An operand in memory gets a register if it has three more uses within reuseDistance instructions.
	reuseDistance = 30
)

var vectorRegisters = []VecPhysical{Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y8, Y9, Y10, Y11, Y12, Y13, Y14, Y15}

// opcode describes an instruction. Operands are in the assembler's order, with the result last.
type opcode struct {
	emit func(...Op)
	// readsMemory means that the first operand may be in memory, and isCommutative that the first
	// two may be exchanged. accumulates means that the third operand is also the result.
	readsMemory, isCommutative, accumulates bool
}

// expression is an instruction and its operands, or just a memory operand if opcode is nil.
type expression struct {
	opcode    *opcode
	operands  [3]*value
	immediate Op
	address   Mem
}

// value is the result of an expression. It has a register, a copy in memory, or both.
type value struct {
	expression
	isInput bool
	// useIndexes are the instructions that have yet to read the value.
	useIndexes []int
	register   Op
	memory     Op
}

var storeOpcode = &opcode{}

func (v *value) getOperands() []*value {
	return slices.DeleteFunc(slices.Clone(v.operands[:]), func(operand *value) bool { return operand == nil })
}

func (p *program) addExpression(e expression) *value {
	if p.known[e] == nil {
		v := &value{expression: e}
		p.known[e] = v
		if e.opcode == nil {
			v.memory = e.address
			return v
		}
		p.values = append(p.values, v)
		if slices.ContainsFunc(v.getOperands(), func(operand *value) bool { return operand.isInput }) {
			p.moveStoresToEnd()
		}
	}
	return p.known[e]
}

// moveStoresToEnd lets a result be the same variable as an input that is read later.
func (p *program) moveStoresToEnd() {
	stores := slices.DeleteFunc(slices.Clone(p.values), func(v *value) bool { return v.opcode != storeOpcode })
	p.values = append(slices.DeleteFunc(p.values, func(v *value) bool { return v.opcode == storeOpcode }), stores...)
}

// loadImmutable returns the vector at an address that no store of the program overwrites.
func (p *program) loadImmutable(address Mem) *value {
	return p.addExpression(expression{address: address})
}

func (p *program) loadInput(address Mem) *value {
	input := p.loadImmutable(address)
	input.isInput = true
	return input
}

func (p *program) storeValue(address Mem, v *value) {
	p.addExpression(expression{opcode: storeOpcode, operands: [3]*value{v}, address: address})
}

func (p *program) applyOpcode(o *opcode, operands ...*value) *value {
	return p.applyImmediate(o, nil, operands...)
}

func (p *program) applyImmediate(o *opcode, immediate Op, operands ...*value) *value {
	e := expression{opcode: o, immediate: immediate}
	copy(e.operands[:], operands)
	return p.addExpression(e)
}

// allocator assigns registers. It spills the value whose next use is the farthest (Belady's rule).
type allocator struct {
	owners    [16]*value
	freeSlots []Op
}

// allocateRegister gives v a register that none of pinned has.
func (a *allocator) allocateRegister(v *value, pinned []*value) Op {
	index := slices.Index(a.owners[:], nil)
	if index < 0 {
		for i, owner := range a.owners {
			if !slices.Contains(pinned, owner) && (index < 0 || owner.getEvictionRank() > a.owners[index].getEvictionRank()) {
				index = i
			}
		}
		evicted := a.owners[index]
		if evicted.memory == nil {
			evicted.memory, a.freeSlots = a.freeSlots[len(a.freeSlots)-1], a.freeSlots[:len(a.freeSlots)-1]
			VMOVDQU(evicted.register, evicted.memory)
		}
		evicted.register = nil
	}
	a.owners[index], v.register = v, vectorRegisters[index]
	return v.register
}

// getEvictionRank prefers values that need no store.
func (v *value) getEvictionRank() int {
	if v.memory != nil {
		return v.useIndexes[0] + storePenalty
	}
	return v.useIndexes[0]
}

// releaseOperands frees the register and the spill slot of each operand after its last use.
func (a *allocator) releaseOperands(operands []*value) {
	for _, operand := range operands {
		if operand.useIndexes = operand.useIndexes[1:]; len(operand.useIndexes) > 0 {
			continue
		}
		if index := slices.Index(a.owners[:], operand); index >= 0 {
			a.owners[index] = nil
		}
		if operand.opcode != nil && operand.memory != nil {
			a.freeSlots = append(a.freeSlots, operand.memory)
		}
	}
}

func (v *value) getLocation() Op {
	if v.register != nil {
		return v.register
	}
	return v.memory
}

func (v *value) isReusedSoon() bool {
	return len(v.useIndexes) > 3 && v.useIndexes[3]-v.useIndexes[0] < reuseDistance
}

func (a *allocator) emitValue(v *value) {
	operands, o := v.getOperands(), v.opcode
	if o.isCommutative && operands[1].register == nil && (operands[0].register != nil || len(operands[0].useIndexes) > len(operands[1].useIndexes)) {
		operands[0], operands[1] = operands[1], operands[0]
	}
	var arguments []Op
	if v.immediate != nil {
		arguments = append(arguments, v.immediate)
	}
	for i, operand := range operands[:min(2, len(operands))] {
		if operand.register == nil && (i > 0 || !o.readsMemory || operand.isReusedSoon()) {
			VMOVDQU(operand.memory, a.allocateRegister(operand, operands))
		}
		arguments = append(arguments, operand.getLocation())
	}
	switch {
	case o == storeOpcode:
		VMOVDQU(arguments[0], v.address)
		a.releaseOperands(operands)
		return
	case !o.accumulates:
		a.releaseOperands(operands[1:])
		a.emitResult(v, operands, arguments)
		return
	case operands[2].register != nil && len(operands[2].useIndexes) == 1:
		a.owners[slices.Index(a.owners[:], operands[2])], v.register = v, operands[2].register
	default:
		VMOVDQU(operands[2].getLocation(), a.allocateRegister(v, operands))
	}
	o.emit(append(arguments, v.register)...)
	a.releaseOperands(operands)
}

// emitResult releases the first operand's register before it allocates the result's, but its spill
// slot only afterwards, since the allocation may spill.
func (a *allocator) emitResult(v *value, operands []*value, arguments []Op) {
	if operands[0].register != nil {
		a.releaseOperands(operands[:1])
	} else {
		defer a.releaseOperands(operands[:1])
	}
	v.opcode.emit(append(arguments, a.allocateRegister(v, nil))...)
}

// emitProgram emits the instructions that build adds.
func emitProgram(build func(p *program)) {
	p, a := &program{known: map[expression]*value{}}, new(allocator)
	spillArea := allocateElements(spillElementCount)[0]
	for offset := 0; offset < spillElementCount*elementSize; offset += halfSize {
		a.freeSlots = append(a.freeSlots, spillArea.Offset(offset))
	}
	build(p)
	for index, v := range p.values {
		for _, operand := range v.getOperands() {
			operand.useIndexes = append(operand.useIndexes, index)
		}
	}
	for _, v := range p.values {
		a.emitValue(v)
	}
}
