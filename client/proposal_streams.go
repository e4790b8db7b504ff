package client

import (
	"bytes"
	"io"
	"os"
	"path/filepath"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// ListProposedEntries returns the entries of the proposal files in directory, for PrepareBeside. It skips what it cannot read.
func ListProposedEntries(directory string) (entries []ProposedEntry) {
	files, _ := os.ReadDir(directory)
	for _, file := range files {
		if path := filepath.Join(directory, file.Name()); file.Type().IsRegular() && mayBeProposalFile(path) {
			if proposal, err := LoadProposal(path); err == nil {
				entries = append(entries, proposal.Entries...)
			}
		}
	}
	return entries
}

// mayBeProposalFile spares reading the whole of another file.
func mayBeProposalFile(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	start, _ := io.ReadAll(io.LimitReader(file, 64))
	return bytes.Contains(start, []byte(`"entries"`))
}

// avoidProposedStreams moves s to the next stream on which none of others is still to be saved, if there is one.
func (s *session) avoidProposedStreams(others []ProposedEntry) {
	var lastSequences [streamCount]uint64
	for _, other := range others {
		if other.ShardID == s.shardID && other.Entry.Grant == entry.RootGrant {
			lastSequences[other.Entry.Stream] = max(lastSequences[other.Entry.Stream], other.Entry.Sequence)
		}
	}
	for count := 0; count < streamCount && lastSequences[s.stream] >= s.firstSequence; count++ {
		s.setStream(s.stream + 1)
	}
}
