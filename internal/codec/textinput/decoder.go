// Package textinput decodes text files by their byte order mark.
package textinput

import (
	"bytes"
	"encoding/binary"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

const (
	utf8Mark         = "\uFEFF"
	littleEndianMark = "\xFF\xFE"
	bigEndianMark    = "\xFE\xFF"
	// invalidByte occurs in no valid UTF-8.
	invalidByte = 0xFF
)

// NewDecoder returns a transformer that removes a byte order mark, and converts UTF-16 to UTF-8.
// Invalid UTF-16 becomes invalid UTF-8, for the caller to refuse. The decoders of x/text write
// U+FFFD instead, which makes distinct texts equal.
func NewDecoder() transform.Transformer { return &decoder{} }

// HasByteOrderMark reports whether data starts with a mark that NewDecoder removes.
func HasByteOrderMark(data []byte) bool {
	return bytes.HasPrefix(data, []byte(utf8Mark)) || bytes.HasPrefix(data, []byte(littleEndianMark)) || bytes.HasPrefix(data, []byte(bigEndianMark))
}

type decoder struct {
	hasStarted bool
	// byteOrder is nil for UTF-8.
	byteOrder binary.ByteOrder
}

func (d *decoder) Reset() { *d = decoder{} }

func (d *decoder) Transform(destination, source []byte, atEOF bool) (writtenCount, readCount int, err error) {
	markSize := 0
	switch {
	case d.hasStarted:
	case len(source) < len(utf8Mark) && !atEOF:
		return 0, 0, transform.ErrShortSrc
	case bytes.HasPrefix(source, []byte(littleEndianMark)):
		d.byteOrder, markSize = binary.LittleEndian, 2
	case bytes.HasPrefix(source, []byte(bigEndianMark)):
		d.byteOrder, markSize = binary.BigEndian, 2
	case bytes.HasPrefix(source, []byte(utf8Mark)):
		markSize = len(utf8Mark)
	}
	d.hasStarted = true
	convertText := transform.Nop.Transform
	if d.byteOrder != nil {
		convertText = d.convertUTF16
	}
	writtenCount, readCount, err = convertText(destination, source[markSize:], atEOF)
	return writtenCount, markSize + readCount, err
}

func (d *decoder) convertUTF16(destination, source []byte, atEOF bool) (writtenCount, readCount int, _ error) {
	for readCount < len(source) {
		character, size := d.decodeRune(source[readCount:], atEOF)
		if size == 0 {
			return writtenCount, readCount, transform.ErrShortSrc
		}
		if len(destination)-writtenCount < utf8.UTFMax {
			return writtenCount, readCount, transform.ErrShortDst
		}
		if readCount += size; utf8.ValidRune(character) {
			writtenCount += utf8.EncodeRune(destination[writtenCount:], character)
		} else {
			destination[writtenCount] = invalidByte
			writtenCount++
		}
	}
	return writtenCount, readCount, nil
}

// decodeRune returns size 0 if it needs more input, and an invalid rune for an unpaired surrogate or a truncated character.
func (d *decoder) decodeRune(source []byte, atEOF bool) (character rune, size int) {
	if len(source) >= 2 {
		if character = rune(d.byteOrder.Uint16(source)); !utf16.IsSurrogate(character) {
			return character, 2
		}
	}
	if len(source) >= 4 {
		if pair := utf16.DecodeRune(character, rune(d.byteOrder.Uint16(source[2:]))); pair != utf8.RuneError {
			return pair, 4
		}
		return character, 2
	}
	if atEOF {
		return -1, len(source)
	}
	return 0, 0
}
