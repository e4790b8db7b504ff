package replica

import (
	"bytes"
	"iter"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Proposal is the content of one Raft entry: signed entries that share a timestamp.
type Proposal struct {
	shardID entry.Hash
	// Either data is the proposal's encoding, or bundles are its entries.
	data    []byte
	bundles []*bundle
	// references name bundles that data is said to contain, in order.
	references []bundleReference
	once       sync.Once

	timestamp       int64
	needsCheckpoint bool
	epoch           *Epoch
	prepared        []*verifier.Prepared
	// tags is parallel to prepared, or nil. It is set at the commit, for this replica's submissions.
	tags []any
	// checkpointTags exist only on the proposing leader.
	checkpointTags []any
}

func newReceivedProposal(shardID entry.Hash, data []byte) *Proposal {
	return &Proposal{shardID: shardID, data: data}
}

// appendHeader appends what precedes the data of the bundles.
func (p *Proposal) appendHeader(buffer []byte) []byte {
	entryCount := 0
	for _, b := range p.bundles {
		entryCount += b.entryCount
	}
	buffer = appendEpoch(appendFlags(append(buffer, formatVersion), p.needsCheckpoint, p.epoch != nil), p.epoch)
	return appendNumbers(buffer, uint64(p.timestamp), uint64(entryCount))
}

// derivedEntries says which entries a proposal asks the Applier to derive.
type derivedEntries struct {
	needsCheckpoint bool
	epoch           *Epoch
}

func (d *decoder) readProposalHeader() (derived derivedEntries, timestamp int64, entryCount int) {
	var hasEpoch bool
	d.readFlags(&derived.needsCheckpoint, &hasEpoch)
	derived.epoch = d.readEpoch(hasEpoch)
	timestamp, count := int64(d.ReadUvarint()), d.ReadUvarint()
	if count > maxProposalEntries {
		d.Fail("a proposal has %d entries, expected at most %d", count, maxProposalEntries)
		return derivedEntries{}, 0, 0
	}
	return derived, timestamp, int(count)
}

// listBundles yields the bundles with their offsets in the encoding, which has encodedBytes.
func (p *Proposal) listBundles(encodedBytes int) iter.Seq2[int, *bundle] {
	return func(yield func(int, *bundle) bool) {
		offset := encodedBytes
		for _, b := range p.bundles {
			offset -= len(b.data)
		}
		for i := 0; i < len(p.bundles) && yield(offset, p.bundles[i]); i++ {
			offset += len(p.bundles[i].data)
		}
	}
}

func (p *Proposal) appendEncoding(buffer []byte) []byte {
	buffer = p.appendHeader(buffer)
	for _, b := range p.bundles {
		buffer = append(buffer, b.data...)
	}
	return buffer
}

// Prepare decodes the entries and checks their signatures, once. It is safe for concurrent use.
// A proposal that does not decode has no valid entry on any replica.
func (p *Proposal) Prepare() {
	p.once.Do(func() {
		for _, b := range p.bundles {
			p.prepared = append(p.prepared, b.prepareEntries(p.shardID)...)
		}
		if p.data != nil {
			p.prepareData(nil)
		}
	})
}

// prepareData reuses the checks of the referenced bundles wherever data has exactly their entries.
// others, if not nil, are the remaining entries.
func (p *Proposal) prepareData(others []*verifier.Prepared) {
	d, references := newDecoder(p.data), p.references
	derived, timestamp, entryCount := d.readProposalHeader()
	var encodings [][]byte
	p.prepared = make([]*verifier.Prepared, entryCount)
	for index := 0; index < entryCount && d.GetError() == nil; {
		if len(references) > 0 && references[0].offset <= uint64(d.GetOffset()) {
			if b := references[0].bundle; b.entryCount <= entryCount-index && bytes.HasPrefix(p.data[d.GetOffset():], b.data) {
				index += copy(p.prepared[index:], b.prepareEntries(p.shardID))
				d.ReadRaw(len(b.data))
			}
			references = references[1:]
		} else {
			encodings, index = append(encodings, d.ReadBytes()), index+1
		}
	}
	if d.Finish() != nil {
		p.prepared = prepareEncodings(p.shardID, make([][]byte, entryCount))
		return
	}
	p.timestamp, p.needsCheckpoint, p.epoch = timestamp, derived.needsCheckpoint, derived.epoch
	if others == nil {
		others = prepareEncodings(p.shardID, encodings)
	}
	for i := range p.prepared {
		if p.prepared[i] == nil {
			p.prepared[i], others = others[0], others[1:]
		}
	}
}

// maxSmallBytes is the size up to which a proposal does not fill a batch of signature checks.
const maxSmallBytes = 8 << 10

// IsSmall reports whether p, from Effects.Prepare, can be passed to PrepareProposals.
func (p *Proposal) IsSmall() bool {
	if p.data == nil {
		return len(p.bundles) == 1 && len(p.bundles[0].data) <= maxSmallBytes
	}
	return len(p.data) <= maxSmallBytes && len(p.references) == 0
}

// PrepareProposals is Prepare for small proposals of any shards, with one batch of signature checks.
func PrepareProposals(proposals []*Proposal) {
	var shardIDs []entry.Hash
	var encodings [][]byte
	entryCounts := make([]int, len(proposals))
	for i, p := range proposals {
		var d *decoder
		if p.data == nil {
			d, entryCounts[i] = &decoder{codec.NewReader(p.bundles[0].data)}, p.bundles[0].entryCount
		} else {
			d = newDecoder(p.data)
			_, _, entryCounts[i] = d.readProposalHeader()
		}
		for range entryCounts[i] {
			shardIDs, encodings = append(shardIDs, p.shardID), append(encodings, d.ReadBytes())
		}
	}
	remaining := listPointers(verifier.PrepareAcrossShards(shardIDs, encodings))
	for i, p := range proposals {
		prepared := slices.Clip(remaining[:entryCounts[i]])
		if remaining = remaining[len(prepared):]; p.data == nil {
			p.bundles[0].once.Do(func() { p.bundles[0].prepared = prepared })
		} else {
			p.once.Do(func() { p.prepareData(prepared) })
		}
	}
}
