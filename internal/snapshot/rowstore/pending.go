package rowstore

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"sync"

	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// A row with NeedsRebuild has erased content, which must not outlive the process in shared memory. So its
// record has the salt, key and state encrypted under a key in private memory, and AttachRows replaces it by a stub.

var getProcessCipher = sync.OnceValue(func() cipher.Block {
	var key [16]byte
	_, _ = rand.Read(key[:])          // It never fails.
	block, _ := aes.NewCipher(key[:]) // The key's size is valid.
	return block
})

// applyKeyStream encrypts or decrypts the salt, key and state in place. The history hash is the nonce, since it changes with the content.
func (r record) applyKeyStream() {
	stream := cipher.NewCTR(getProcessCipher(), r[historyHashOffset:][:aes.BlockSize])
	for _, part := range [][]byte{r[saltOffset:firstPositionOffset], r[headerSize:r.getSize()]} {
		stream.XORKeyStream(part, part)
	}
}

func (r record) isEncrypted() bool {
	return r[flagsOffset]&needsRebuildFlag != 0 && littleEndian.Uint16(r[keySizeOffset:]) != stubKeySize
}

// ConvertToStub keeps only the permanent fields of row. Its ErasedBy is no position, and lets IsUnchangedStub recognize it.
func ConvertToStub(row *snapshot.Row) {
	row.ErasedBy, row.Salt, row.SkippedCount, row.Key, row.State = ^row.LastPosition, [16]byte{}, 0, nil, nil
}

// IsUnchangedStub reports whether ConvertToStub has made row a stub, and no entry has changed it since. Its Expiry is then exact.
func IsUnchangedStub(row *snapshot.Row) bool { return row.ErasedBy == ^row.LastPosition }
