package verifier

import "github.com/ridgeway-exchange/chainlog/entry"

// Record is an entry of a shard's chain, with what verification derived from it.
type Record struct {
	entry.Record
	ChainHash entry.Hash
	// Entry is the decoded Data, with its events' key hashes and commitments. Its Kind is 0 if Data
	// does not decode. Each stub in it has been checked against its tombstone.
	Entry *entry.Entry
	// Subject, Issuers and LacksHoldPermission are those of the Verdict. They are set only if the record was
	// verified in sequence, as by a Consumer.
	Subject             string
	Issuers             []entry.Issuer
	LacksHoldPermission bool
	// Rejected is the reason why the entry is invalid and must not be applied, or nil. Unless the record
	// was verified in sequence, it covers the encoding and the signatures, but not the signer's authority.
	Rejected *entry.Error
	// State is the encoded verifier state before a checkpoint entry, or nil if it is not known.
	State []byte
}
