package authority

import (
	"encoding/binary"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// AppendEncoding appends the canonical encoding of the grants and their streams.
func (s *State) AppendEncoding(buffer []byte) []byte {
	var leaf []byte
	return codec.AppendList(buffer, s.ListGrants(), func(buffer []byte, grant *Grant) []byte {
		leaf = grant.AppendEncoding(leaf[:0])
		return codec.AppendList(codec.AppendBytes(buffer, leaf), grant.Streams, appendStream)
	})
}

func appendStream(buffer []byte, stream Stream) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, stream.Number), stream.Session)
	return binary.AppendUvarint(buffer, stream.LastSequence)
}

// ReadState decodes the result of AppendEncoding for a shard at position, and reports errors
// through reader. It checks the structure that the other methods rely on: ascending positions,
// and a parent with a greater depth before each grant.
func ReadState(reader *codec.Reader, position uint64) *State {
	state := NewState()
	minPosition := uint64(0)
	for count := reader.ReadCount(MaxGrants); count > 0 && reader.GetError() == nil; count-- {
		grant := readGrant(reader)
		parent := state.grants[grant.Parent]
		if grant.Position < minPosition || grant.Position > position {
			reader.Fail("grant %d is not between positions %d and %d", grant.Position, minPosition, position)
		} else if grant.Position != entry.RootGrant && (parent == nil || parent.Depth <= grant.Depth) {
			reader.Fail("grant %d has no parent of a greater depth", grant.Position)
		}
		state.addGrant(grant)
		minPosition = grant.Position + 1
	}
	return state
}

func readGrant(reader *codec.Reader) *Grant {
	leaf, err := entry.DecodeGrantState(reader.ReadBytes())
	if err != nil {
		reader.Fail("%v", err)
	}
	minNumber := 0
	streams := codec.ReadList(reader, 256, func(reader *codec.Reader) Stream {
		stream := Stream{Number: reader.ReadUint8(), Session: reader.ReadUint32(), LastSequence: reader.ReadUvarint()}
		if int(stream.Number) < minNumber || stream.LastSequence == 0 {
			reader.Fail("stream %d of grant %d is out of order or unused", stream.Number, leaf.Position)
		}
		minNumber = int(stream.Number) + 1
		return stream
	})
	return &Grant{GrantState: leaf, Streams: streams}
}

// BuildTree returns the Merkle tree that a checkpoint commits to, and the grants at its leaves.
func (s *State) BuildTree() (*proof.Tree, []*Grant) {
	var tree proof.Tree
	var leaf []byte
	grants := s.ListGrants()
	for _, grant := range grants {
		leaf = grant.AppendEncoding(leaf[:0])
		tree.AppendLeaf(leaf)
	}
	return &tree, grants
}
