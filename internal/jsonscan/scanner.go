package jsonscan

import (
	"encoding/binary"
	"math/bits"
	"strings"
	"unsafe"
)

// maxDepth is encoding/json's limit on nested objects and arrays.
const maxDepth = 10_000

// node locates one value in a Document's text. The nodes are in the order of the text, so a value's descendants follow it.
type node struct {
	// nameStart and nameEnd delimit a member's name without its quotation marks. Both are 0 for any other value.
	nameStart, nameEnd uint32
	start, end         uint32
	// next is the index of the first node after the value's descendants.
	next uint32
	kind Kind
	// isEncoded reports a string with an escape or a byte above 127, and isNameEncoded such a name.
	isEncoded, isNameEncoded bool
}

// The scan functions take the offset of a token's first byte, and return the offset after the token, or invalidOffset.
const invalidOffset = -1

// scanValue appends the nodes of the value at offset, whose own node has the name that is set in member.
func (d *Document) scanValue(offset, depth int, member node) (end int) {
	text, index := d.text, len(d.nodes)
	if offset >= len(text) {
		return invalidOffset
	}
	d.nodes = append(d.nodes, member)
	kind, isEncoded := Number, false
	switch text[offset] {
	case '"':
		kind = String
		end, isEncoded = scanString(text, offset)
	case '{':
		kind, end = Object, d.scanChildren(offset, depth+1, '}')
	case '[':
		kind, end = Array, d.scanChildren(offset, depth+1, ']')
	case 't':
		kind, end = Boolean, scanLiteral(text, offset, "true")
	case 'f':
		kind, end = Boolean, scanLiteral(text, offset, "false")
	case 'n':
		kind, end = Null, scanLiteral(text, offset, "null")
	default:
		end = scanNumber(text, offset)
	}
	scanned := &d.nodes[index]
	scanned.start, scanned.end, scanned.next, scanned.kind, scanned.isEncoded = uint32(offset), uint32(end), uint32(len(d.nodes)), kind, isEncoded
	return end
}

// scanChildren scans an object or an array, which ends with terminator.
func (d *Document) scanChildren(offset, depth int, terminator byte) int {
	text := d.text
	if offset = skipSpace(text, offset+1); depth > maxDepth {
		return invalidOffset
	} else if hasByte(text, offset, terminator) {
		return offset + 1
	}
	for {
		var member node
		if terminator == '}' {
			if !hasByte(text, offset, '"') {
				return invalidOffset
			}
			end, isEncoded := scanString(text, offset)
			if end == invalidOffset {
				return invalidOffset
			}
			member = node{nameStart: uint32(offset + 1), nameEnd: uint32(end - 1), isNameEncoded: isEncoded}
			if offset = skipSpace(text, end); !hasByte(text, offset, ':') {
				return invalidOffset
			}
			offset = skipSpace(text, offset+1)
		}
		if offset = d.scanValue(offset, depth, member); offset == invalidOffset {
			return invalidOffset
		}
		if offset = skipSpace(text, offset); hasByte(text, offset, terminator) {
			return offset + 1
		} else if !hasByte(text, offset, ',') {
			return invalidOffset
		}
		offset = skipSpace(text, offset+1)
	}
}

func hasByte(text string, offset int, expected byte) bool {
	return uint(offset) < uint(len(text)) && text[offset] == expected
}

func skipSpace(text string, offset int) int {
	for offset < len(text) && text[offset] <= ' ' && (text[offset] == ' ' || text[offset] == '\n' || text[offset] == '\r' || text[offset] == '\t') {
		offset++
	}
	return offset
}

func scanString(text string, offset int) (end int, isEncoded bool) {
	for offset++; ; offset++ {
		if offset = skipPlainBytes(text, offset); offset >= len(text) || text[offset] < ' ' {
			return invalidOffset, false
		}
		switch text[offset] {
		case '"':
			return offset + 1, isEncoded
		case '\\':
			if offset = findEscapeEnd(text, offset); offset == invalidOffset {
				return invalidOffset, false
			}
			isEncoded = true
		default:
			isEncoded = isEncoded || text[offset] > 127
		}
	}
}

// skipPlainBytes advances, 8 bytes at a time, to a quotation mark, a backslash, a control character, a byte above 127, or the last 7 bytes of text.
func skipPlainBytes(text string, offset int) int {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	for ; offset+8 <= len(text); offset += 8 {
		word := binary.LittleEndian.Uint64(unsafe.Slice(unsafe.StringData(text[offset:]), 8))
		// A subtraction sets the high bit of the first byte that is below its operand. Only later bytes get a false match from the borrow.
		if matches := (word | (word - ones*' ') | ((word ^ ones*'"') - ones) | ((word ^ ones*'\\') - ones)) & highBits; matches != 0 {
			return offset + bits.TrailingZeros64(matches)/8
		}
	}
	return offset
}

// findEscapeEnd returns the offset of the last byte of the escape at offset.
func findEscapeEnd(text string, offset int) int {
	const unicodeEscapeBytes = len(`\u0000`)
	switch escape := text[offset:]; {
	case len(escape) >= 2 && strings.IndexByte(`"\/bfnrt`, escape[1]) >= 0:
		return offset + 1
	case len(escape) >= unicodeEscapeBytes && escape[1] == 'u' && strings.Trim(escape[2:unicodeEscapeBytes], "0123456789abcdefABCDEF") == "":
		return offset + unicodeEscapeBytes - 1
	}
	return invalidOffset
}

func scanLiteral(text string, offset int, literal string) int {
	if !strings.HasPrefix(text[offset:], literal) {
		return invalidOffset
	}
	return offset + len(literal)
}

func scanNumber(text string, offset int) int {
	if hasByte(text, offset, '-') {
		offset++
	}
	if hasByte(text, offset, '0') {
		offset++
	} else {
		offset = scanDigits(text, offset)
	}
	if hasByte(text, offset, '.') {
		offset = scanDigits(text, offset+1)
	}
	if hasByte(text, offset, 'e') || hasByte(text, offset, 'E') {
		if offset++; hasByte(text, offset, '+') || hasByte(text, offset, '-') {
			offset++
		}
		offset = scanDigits(text, offset)
	}
	return offset
}

func scanDigits(text string, offset int) int {
	end := offset
	for end < len(text) && '0' <= text[end] && text[end] <= '9' {
		end++
	}
	if end == offset {
		return invalidOffset
	}
	return end
}
