package rowfile

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
)

const (
	tagSize = aes.BlockSize
	// SealedTagSize is the size of a SealedTag.
	SealedTagSize = tagSize
	// keyContext carries the version of the files' layout, and of the records in them.
	keyContext = "chainlog/v1/row-file/"
)

// domain separates the uses of one key.
type domain byte

const (
	recordDomain domain = iota
	metadataDomain
	commitDomain
	attachmentDomain
)

var littleEndian = binary.LittleEndian

// Checksum is a keyed hash of a set of records: the sum of their tags. It serves one goroutine.
//
// A tag is GMAC under a constant nonce, which is a universal hash, encrypted under a second key,
// which makes it a pseudorandom function. No GMAC value is ever stored.
type Checksum struct {
	hasher    cipher.AEAD
	finalizer cipher.Block
	sum       [2]uint64
	// These buffers would otherwise escape to the heap at each call.
	nonce   [12]byte
	tag     [tagSize]byte
	sealed  SealedTag
	message []byte
}

func newChecksum(secret []byte, directoryName string) (Checksum, error) {
	const keySize = 16
	keys, err := hkdf.Key(sha256.New, secret, nil, keyContext+directoryName, 2*keySize)
	if err != nil {
		return Checksum{}, err
	}
	block, blockErr := aes.NewCipher(keys[:keySize])
	finalizer, err := aes.NewCipher(keys[keySize:])
	if err = errors.Join(blockErr, err); err != nil {
		return Checksum{}, err
	}
	hasher, err := cipher.NewGCM(block)
	return Checksum{hasher: hasher, finalizer: finalizer}, err
}

// NewChecksum returns the checksum of no record, for another goroutine. It is safe for concurrent use.
func (f *File) NewChecksum() *Checksum {
	return &Checksum{hasher: f.Checksum.hasher, finalizer: f.Checksum.finalizer}
}

// computeTag's result is valid until its next call.
func (c *Checksum) computeTag(use domain, data []byte) *[tagSize]byte {
	c.nonce[0] = byte(use)
	c.finalizer.Encrypt(c.tag[:], c.hasher.Seal(c.tag[:0], c.nonce[:], nil, data))
	return &c.tag
}

func (c *Checksum) hasTag(use domain, data, tag []byte) bool {
	return subtle.ConstantTimeCompare(c.computeTag(use, data)[:], tag) == 1
}

// SealedTag is a record's tag, encrypted once more, since the sum of known tags could be forged. It may be stored with its record.
type SealedTag [SealedTagSize]byte

// AddRecord adds record to the set. It sets sealed, unless that is nil.
func (c *Checksum) AddRecord(record []byte, sealed *SealedTag) {
	tag := c.computeTag(recordDomain, record)
	c.sum[0] += littleEndian.Uint64(tag[:])
	c.sum[1] += littleEndian.Uint64(tag[8:])
	if sealed != nil {
		c.finalizer.Encrypt(sealed[:], tag[:])
	}
}

// RemoveRecord undoes AddRecord. It reads record only if sealed is nil or zero.
func (c *Checksum) RemoveRecord(record []byte, sealed *SealedTag) {
	if sealed == nil || *sealed == (SealedTag{}) {
		c.computeTag(recordDomain, record)
	} else {
		c.finalizer.Decrypt(c.tag[:], sealed[:])
	}
	c.sum[0] -= littleEndian.Uint64(c.tag[:])
	c.sum[1] -= littleEndian.Uint64(c.tag[8:])
}

// AddStoredRecord is AddRecord for a record of an earlier process. It reports whether sealed is nil, zero or the record's.
func (c *Checksum) AddStoredRecord(record []byte, sealed *SealedTag) bool {
	if sealed == nil || *sealed == (SealedTag{}) {
		c.AddRecord(record, nil)
		return true
	}
	c.AddRecord(record, &c.sealed)
	return subtle.ConstantTimeCompare(c.sealed[:], sealed[:]) == 1
}

// AddChecksum adds the records of other.
func (c *Checksum) AddChecksum(other *Checksum) {
	c.sum[0] += other.sum[0]
	c.sum[1] += other.sum[1]
}

// encodeCommit returns what a commit's tag covers. The result is valid until the next call.
func (c *Checksum) encodeCommit(metadataTag []byte) []byte {
	c.message = littleEndian.AppendUint64(littleEndian.AppendUint64(append(c.message[:0], metadataTag...), c.sum[0]), c.sum[1])
	return c.message
}
