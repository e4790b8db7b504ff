package logtest

import "github.com/ridgeway-exchange/chainlog/entry"

// NewLegalHold returns the entry that holds keys for caseName. Its ID is that of the first key.
func (l *Log) NewLegalHold(caseName string, keys ...string) entry.Entry {
	hold := &entry.LegalHold{ID: entry.ComputeHoldID(caseName, keys[0]), Case: caseName}
	for _, key := range keys {
		hold.KeyHashes = append(hold.KeyHashes, entry.HashKey(l.ID, []byte(key)))
	}
	return entry.Entry{Kind: entry.KindLegalHold, LegalHold: hold}
}

// NewReleaseHold returns the entry that releases the hold on key for caseName.
func NewReleaseHold(caseName, key string) entry.Entry {
	return entry.Entry{Kind: entry.KindReleaseHold, ReleaseHold: &entry.ReleaseHold{ID: entry.ComputeHoldID(caseName, key)}}
}
