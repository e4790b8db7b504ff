package authority

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// grantsPerChunk is the work of one goroutine. It is a power of two, so each chunk is a subtree of the grants' tree.
const grantsPerChunk = 4096

// mapChunks calls process in parallel, because a shard appends nothing while its state is encoded or hashed.
func mapChunks[Result any](grants []*Grant, process func([]*Grant) Result) []Result {
	chunks := slices.Collect(slices.Chunk(grants, grantsPerChunk))
	if len(chunks) == 1 {
		return []Result{process(grants)}
	}
	results := make([]Result, len(chunks))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for index, chunk := range chunks {
		workers.Go(func() error {
			results[index] = process(chunk)
			return nil
		})
	}
	_ = workers.Wait() // No worker fails.
	return results
}

// AppendEncoding appends the canonical encoding of the grants and their streams.
func (s *State) AppendEncoding(buffer []byte) []byte {
	const typicalGrantBytes = 96
	parts := mapChunks(s.ordered, func(grants []*Grant) []byte {
		var leaf []byte
		part := make([]byte, 0, len(grants)*typicalGrantBytes)
		for _, grant := range grants {
			leaf = grant.AppendEncoding(leaf[:0])
			part = codec.AppendList(codec.AppendBytes(part, leaf), grant.Streams, appendStream)
		}
		return part
	})
	return bytes.Join(append([][]byte{binary.AppendUvarint(buffer, uint64(len(s.ordered)))}, parts...), nil)
}

// ComputeRoot returns the root of the tree of BuildTree.
func (s *State) ComputeRoot() entry.Hash {
	chunkRoots := mapChunks(s.ordered, func(grants []*Grant) entry.Hash {
		var subtree proof.Frontier
		var leaf []byte
		for _, grant := range grants {
			leaf = grant.AppendEncoding(leaf[:0])
			subtree.AppendLeafHash(proof.HashLeaf(leaf))
		}
		return subtree.ComputeRoot()
	})
	var tree proof.Frontier
	for _, root := range chunkRoots {
		tree.AppendLeafHash(root)
	}
	return tree.ComputeRoot()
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
		switch {
		case grant.Position < minPosition || grant.Position > position:
			reader.Fail("grant %d is not between positions %d and %d", grant.Position, minPosition, position)
		case grant.Position != entry.RootGrant && (parent == nil || parent.Depth <= grant.Depth):
			reader.Fail("grant %d has no parent of a greater depth", grant.Position)
		default:
			state.addGrant(grant)
		}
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
