package spec

// The parts of an import.
const (
	PartStart = iota + 1
	PartRecord
	PartFact
	PartEnd
	PartState
	partEndWithHoldRule
)

// The types of fact that the checker models.
const (
	FactTracksKeys = 1
	FactFormerKeys = 2
)

// Inherit holds the fields of an inherit entry.
type Inherit struct {
	Part, FactType byte
	// SourcePosition is the predecessor's position of Record, or of the grant with FormerKeys.
	SourcePosition uint64
	// Record has the port's positions in Grant and TargetGrant.
	Record    *Entry
	Timestamp int64
	IsRevoked bool
	// FormerKeys are those that control the grant.
	FormerKeys []PublicKey
}

// readPredecessor reads the changes of a genesis. Outside a registry, they name a predecessor, start the hold rule or require proved facts.
func (e *Entry) readPredecessor(r *reader) {
	const predecessorType, provedFactsType, holdRuleType = 14, 17, 18
	for index := range r.readCount() {
		switch changeType := r.readByte(); {
		case changeType == predecessorType && index == 0:
			r.readFixed(32)
			e.HasPredecessor = true
		case changeType == holdRuleType && !e.HasHoldRule && !e.ProvesFacts:
			e.HasHoldRule = true
		case changeType == provedFactsType && !e.ProvesFacts:
			e.ProvesFacts = true
		default:
			r.isMalformed = true
		}
	}
}

func readInherit(r *reader) *Inherit {
	r.readFixed(32) // state hash
	r.readVarint()  // index
	inherit := &Inherit{Part: r.readByte()}
	switch inherit.Part {
	case PartStart:
		r.readBytes() // head
		for range 2 {
			r.readVarint() // position
			r.readInt64()  // timestamp
			r.readBytes()  // entry
			r.readFixed(32)
			r.readFixed(32 * r.readCount())
		}
	case PartRecord:
		predecessor := Hash(r.readFixed(32))
		inherit.SourcePosition, inherit.Timestamp = r.readVarint(), r.readInt64()
		record, err := DecodeEntry(predecessor, r.readBytes())
		if err != nil {
			r.isMalformed = true
			break
		}
		inherit.Record, inherit.IsRevoked = record, r.readVarint() != 0
		record.Grant, record.TargetGrant = r.readVarint(), r.readVarint()
	case PartFact:
		inherit.readFact(&reader{data: r.readBytes()})
	case PartState:
		r.readBytes()
	case partEndWithHoldRule:
		r.readVarint() // index of the hold rule
		inherit.Part = PartEnd
		fallthrough
	case PartEnd:
		r.readVarint() // split position
		r.readVarint() // epoch number
	default:
		r.isMalformed = true
	}
	return inherit
}

func (i *Inherit) readFact(r *reader) {
	if i.FactType = r.readByte(); i.FactType != FactFormerKeys {
		return
	}
	i.SourcePosition = r.readVarint()
	replacedCount := r.readVarint()
	for index := range r.readCount() {
		if key := PublicKey(r.readFixed(32)); uint64(index) >= replacedCount {
			i.FormerKeys = append(i.FormerKeys, key)
		}
	}
}
