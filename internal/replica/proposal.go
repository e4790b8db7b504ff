package replica

import (
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Proposal is the content of one Raft entry: signed entries that share a timestamp.
type Proposal struct {
	shardID entry.Hash
	// data is the encoding of a received proposal. It is nil on the leader that built it.
	data []byte
	once sync.Once

	timestamp       int64
	needsCheckpoint bool
	prepared        []*verifier.Prepared
	// tags is parallel to prepared, or nil. Both lists exist only on the proposing leader.
	tags, checkpointTags []any
}

func newOwnProposal(timestamp int64, submissions []Submission, checkpointTags []any) *Proposal {
	p := &Proposal{
		timestamp:       timestamp,
		needsCheckpoint: len(checkpointTags) > 0,
		prepared:        make([]*verifier.Prepared, len(submissions)),
		tags:            make([]any, len(submissions)),
		checkpointTags:  checkpointTags,
	}
	for i, submission := range submissions {
		p.prepared[i], p.tags[i] = submission.Prepared, submission.Tag
	}
	return p
}

func newReceivedProposal(shardID entry.Hash, data []byte) *Proposal {
	return &Proposal{shardID: shardID, data: data}
}

func (p *Proposal) appendEncoding(buffer []byte) []byte {
	buffer = appendNumbers(appendFlags(append(buffer, formatVersion), p.needsCheckpoint), uint64(p.timestamp))
	return codec.AppendList(buffer, p.prepared, func(buffer []byte, prepared *verifier.Prepared) []byte {
		return codec.AppendBytes(buffer, prepared.Data)
	})
}

// Prepare decodes the entries and checks their signatures, once. It is safe for concurrent use.
// A proposal that does not decode is empty on every replica.
func (p *Proposal) Prepare() {
	p.once.Do(func() {
		if p.data == nil {
			return
		}
		var needsCheckpoint bool
		d := newDecoder(p.data)
		d.readFlags(&needsCheckpoint)
		timestamp := int64(d.ReadUvarint())
		encodings := codec.ReadList(&d.Reader, maxProposalBytes/submissionOverheadBytes+1, (*codec.Reader).ReadBytes)
		if d.Finish() != nil {
			return
		}
		p.timestamp, p.needsCheckpoint = timestamp, needsCheckpoint
		prepared := verifier.Prepare(p.shardID, encodings)
		p.prepared = make([]*verifier.Prepared, len(prepared))
		for i := range prepared {
			p.prepared[i] = &prepared[i]
		}
	})
}
