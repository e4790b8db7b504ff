package logtest

import (
	"encoding/binary"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// TrackKeys appends the track_keys entry.
func (l *Log) TrackKeys() uint64 {
	l.t.Helper()
	return l.requireAccepted(l.AppendData((&entry.Entry{Kind: entry.KindTrackKeys}).Encode()))
}

// SignRevocation returns the writer's revocation of key for the whole country, without appending it.
func (w *Writer) SignRevocation(key entry.PublicKey) *entry.Entry {
	country := w.Log.Country
	signed := &entry.Entry{Kind: entry.KindRevokeKey, RevokeKey: &entry.RevokeKey{PublicKey: key, Country: country.Code, ScopeID: country.Registry.ID}}
	binary.BigEndian.PutUint64(signed.RevokeKey.Nonce[:], w.Log.GetPosition())
	if w.Grant != entry.RootGrant {
		signed.RevokeKey.Signer = w.GetPublicKey()
	}
	for _, signer := range w.Signers {
		signed.Sign(entry.Hash{}, signer)
	}
	return signed
}

// Reinstate appends the entry that lifts revocation for the writer.
func (w *Writer) Reinstate(revocation *entry.Entry) uint64 {
	w.Log.t.Helper()
	return w.Append(entry.Entry{Kind: entry.KindReinstate, Reinstate: &entry.Reinstate{Revocation: revocation.ComputeDigest(entry.Hash{})}})
}

// GetPublicKey returns the key of the writer's first signer.
func (w *Writer) GetPublicKey() entry.PublicKey { return w.Signers[0].GetPublicKey() }
