package epcis

import "strings"

const (
	bicURNPrefix                                = "urn:epc:id:bic:"
	containerLetterCount, containerNumberLength = 4, 11
)

// isContainerNumber reports whether text is an ISO 6346 number: an owner code of three capitals,
// the category U, J or Z, six digits and the correct check digit.
func isContainerNumber(text string) bool {
	const letterCount, length = containerLetterCount, containerNumberLength
	if len(text) != length || strings.IndexByte("UJZ", text[letterCount-1]) < 0 || !isNumeric(text[letterCount:]) {
		return false
	}
	sum := 0
	for index, character := range []byte(text[:length-1]) {
		value := int(character - '0')
		if index < letterCount {
			// A letter's value is its index here. The multiples of 11 are not used.
			if value = strings.IndexByte("..........A.BCDEFGHIJK.LMNOPQRSTU.VWXYZ", character); value <= 0 {
				return false
			}
		}
		sum += value << index
	}
	return sum%11%10 == int(text[length-1]-'0')
}
