package rules

import (
	"cmp"
	"encoding/binary"

	"github.com/ridgeway-exchange/chainlog/epcis"
)

// identity is that of the event that states a fact. It is zero if the event has no eventTime.
//
//	exact:16 loose:16 flags:u8 [canonical:16] [compared_through:i64] [transactions:u64]
type identity struct {
	epcis.Identity
	// isPlain reports a payload outside EPCIS, which every event with the same Loose repeats.
	isPlain bool
	// isUncertain reports that an error declaration may withdraw the event. Only applyLooseMatches sets it.
	isUncertain bool
	// isAmbiguousRepeat marks the result of deriveRepeat.
	isAmbiguousRepeat bool
	// hasLabel reports a link whose Loose is no digest of its origin, and so matches only that of other links.
	hasLabel bool
	// comparedThrough is, with hasLabel, the linkIdentity.ComparedThrough.
	comparedThrough int64
}

const (
	digestSize      = len(epcis.Digest{})
	minIdentitySize = 2*digestSize + 1
)

// The flags of an encoded identity.
const (
	listDetailMask = 0x03
	plainFlag      = 0x04
	uncertainFlag  = 0x08
	repeatFlag     = 0x10
	canonicalFlag  = 0x20
	labelFlag      = 0x40
)

func (i *identity) isZero() bool { return i.Exact == epcis.Digest{} }

func (i *identity) hasCanonical() bool { return i.Canonical != epcis.Digest{} }

// getCanonical returns the digest that all spellings of the event share.
func (i *identity) getCanonical() epcis.Digest { return cmp.Or(i.Canonical, i.Exact) }

func (i *identity) appendEncoding(buffer []byte) []byte {
	if i.isZero() {
		return buffer
	}
	flags := byte(i.ListDetail)
	if i.isPlain {
		flags |= plainFlag
	}
	if i.isUncertain {
		flags |= uncertainFlag
	}
	if i.isAmbiguousRepeat {
		flags |= repeatFlag
	}
	if i.hasLabel {
		flags |= labelFlag
	}
	if buffer = append(append(buffer, i.Exact[:]...), i.Loose[:]...); i.hasCanonical() {
		buffer = append(append(buffer, flags|canonicalFlag), i.Canonical[:]...)
	} else {
		buffer = append(buffer, flags)
	}
	if i.hasLabel {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(i.comparedThrough))
	}
	if i.Transactions == 0 {
		return buffer
	}
	return binary.BigEndian.AppendUint64(buffer, i.Transactions)
}

func decodeIdentity(encoded []byte) (i identity) {
	if len(encoded) < minIdentitySize {
		return i
	}
	flags := encoded[2*digestSize]
	i.Exact, i.Loose = epcis.Digest(encoded), epcis.Digest(encoded[digestSize:])
	i.ListDetail, i.isPlain, i.isUncertain = epcis.ListDetail(flags&listDetailMask), flags&plainFlag != 0, flags&uncertainFlag != 0
	i.isAmbiguousRepeat, i.hasLabel = flags&repeatFlag != 0, flags&labelFlag != 0
	remainder := encoded[minIdentitySize:]
	if flags&canonicalFlag != 0 && len(remainder) >= digestSize {
		i.Canonical, remainder = epcis.Digest(remainder), remainder[digestSize:]
	}
	if i.hasLabel && len(remainder) >= 8 {
		i.comparedThrough, remainder = int64(binary.BigEndian.Uint64(remainder)), remainder[8:]
	}
	if len(remainder) == 8 {
		i.Transactions = binary.BigEndian.Uint64(remainder)
	}
	return i
}
