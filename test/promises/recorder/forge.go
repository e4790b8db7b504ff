package recorder

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/test/promises/history"
)

// submitForgeries grants a new key, and submits entries under its grant that must not be saved.
// One valid entry shows that nothing but the forgery is wrong with them.
func (s *Shard) submitForgeries(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	keyClient, grant, err := s.grantNewKey(ctx)
	if err != nil {
		return
	}
	signer, stream := keyClient.GetSigner(), uint8(0)
	submitEntry := func(forgery string, sign func(*entry.Entry)) {
		stream++
		s.submitSigned(ctx, forgery, &entry.Entry{Grant: grant, Stream: stream}, sign)
	}
	signCorrectly := func(e *entry.Entry) { e.Sign(s.id, signer) }

	submitEntry("", signCorrectly)
	submitEntry("a key that holds no grant", func(e *entry.Entry) { e.Sign(s.id, entry.GenerateSigner()) })
	submitEntry("a signature for another shard", func(e *entry.Entry) { e.Sign(entry.Hash{1}, signer) })
	submitEntry("a payload that was altered after signing", func(e *entry.Entry) {
		signCorrectly(e)
		e.Events[0].Payload[0] ^= 1
	})
	revocation := entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: grant}}
	if s.client.AppendEntries(ctx, s.Name, revocation)[0].Err == nil {
		submitEntry("a revoked grant", signCorrectly)
	}
}

// submitSigned submits and records the first entry of the grant and stream in e. forgery is as in history.Writer.
func (s *Shard) submitSigned(ctx context.Context, forgery string, e *entry.Entry, sign func(*entry.Entry)) {
	writer, sentAt := s.registerWriter(history.Writer{Forgery: forgery}), s.GetTime()
	defer s.closeWriter(writer)
	e.Kind, e.Sequence, e.Events = entry.KindEvents, 1, buildEvents(writer, 0)
	sign(e)
	s.recordAppend(writer, 0, sentAt, convertResult(s.client.SubmitNew(ctx, s.Name, e.Encode())[0]))
}
