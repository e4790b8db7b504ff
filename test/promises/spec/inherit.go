package spec

// The parts of an import.
const (
	PartStart = iota + 1
	PartRecord
	PartFact
	PartEnd
)

// The types of fact that the checker models.
const (
	FactTracksKeys = 1
	FactFormerKeys = 2
	FactLegalHold  = 8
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
	HoldID     Hash
}

// readPredecessor reads the changes of a genesis. Outside a registry, only a port's has one.
func (e *Entry) readPredecessor(r *reader) {
	const changeType = 14
	count := r.readCount()
	if e.HasPredecessor = count == 1; count > 1 || e.HasPredecessor && r.readFixed(1 + 32)[0] != changeType {
		r.isMalformed = true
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
	case PartEnd:
		r.readVarint() // split position
		r.readVarint() // epoch number
	default:
		r.isMalformed = true
	}
	return inherit
}

func (i *Inherit) readFact(r *reader) {
	if i.FactType = r.readByte(); i.FactType == FactLegalHold {
		i.HoldID = Hash(r.readFixed(32))
	}
	if i.FactType != FactFormerKeys {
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
