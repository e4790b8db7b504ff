package verifier

import "github.com/ridgeway-exchange/chainlog/internal/codec"

// stateSection is an optional part of the encoded state. An empty section is omitted, so a new one
// changes the state hash of no shard that lacks its facts.
type stateSection struct {
	// encode returns the section's content, or nothing if v has none of its facts.
	encode func(v *Verifier) []byte
	// decode reads that content into v, which has its fixed fields and the sections with lower tags.
	decode func(v *Verifier, reader *codec.Reader)
}

// The tags of the sections that a port reads from its predecessor's state.
const (
	keyFactsTag   = 3
	epochsTag     = 5
	legalHoldsTag = 6
)

// listStateSections returns the sections, indexed by tag. Tag 0 is not used.
func listStateSections() []stateSection {
	return []stateSection{
		0:             {},
		1:             {(*Verifier).encodeSplits, (*Verifier).readSplits},
		2:             {(*Verifier).encodeInheritance, (*Verifier).readInheritance},
		keyFactsTag:   {(*Verifier).encodeKeyFacts, (*Verifier).readKeyFacts},
		epochsTag:     {encodeEpochs, decodeEpochs},
		legalHoldsTag: {encodeLegalHolds, decodeLegalHolds},
	}
}

func (v *Verifier) appendStateSections(buffer []byte) []byte {
	for tag, section := range listStateSections() {
		if section.encode == nil {
			continue
		}
		if content := section.encode(v); len(content) > 0 {
			buffer = codec.AppendBytes(append(buffer, byte(tag)), content)
		}
	}
	return buffer
}

func (v *Verifier) readStateSections(reader *codec.Reader) {
	sections := listStateSections()
	for previousTag := 0; reader.GetError() == nil && reader.HasMore(); {
		tag, content := int(reader.ReadUint8()), reader.ReadBytes()
		if tag <= previousTag || tag >= len(sections) || sections[tag].decode == nil || len(content) == 0 {
			reader.Fail("section %d after section %d is unknown, empty or out of order", tag, previousTag)
			return
		}
		contentReader := codec.NewReader(content)
		sections[tag].decode(v, &contentReader)
		if err := contentReader.Finish(); err != nil {
			reader.Fail("section %d: %v", tag, err)
		}
		previousTag = tag
	}
}
