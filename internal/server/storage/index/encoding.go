package index

import (
	"errors"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// Count returns the number of postings in all tables.
func (p *Postings) Count() (count int) {
	for table := range p {
		count += len(p[table])
	}
	return count
}

// Encode returns each table as one length-prefixed page, in position order.
func (p *Postings) Encode() (data []byte) {
	for table := range p {
		data = codec.AppendBytes(data, appendPage(nil, p[table]))
	}
	return data
}

// DecodePostings reverses Postings.Encode.
func DecodePostings(data []byte) (postings Postings, err error) {
	reader := codec.NewReader(data)
	for table := 0; table < len(postings) && err == nil; table++ {
		postings[table], err = decodePage(nil, reader.ReadBytes())
	}
	return postings, errors.Join(err, reader.Finish())
}
