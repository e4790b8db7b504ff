//go:build (amd64 || arm64) && gc && !noasm

package code

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// buildRecords returns byteCount bytes that alternate between random ones and JSON, as entries do.
func buildRecords(byteCount int) (records []byte) {
	for random := rand.NewChaCha8([32]byte{}); len(records) < byteCount; {
		signature := make([]byte, 96)
		_, _ = random.Read(signature) // It never fails.
		records = fmt.Appendf(append(records, signature...), `{"type":"ObjectEvent","bizStep":"shipping","epcList":["urn:epc:id:sscc:%d"],"quantity":%d}`, random.Uint64()%1e6, random.Uint64()%50)
	}
	return records[:byteCount]
}

// S2 promises no stable output, and the fragments of replicas combine only if their bytes are equal. If this test fails after an
// update of the library, a rolling upgrade would stop the stripes: keep the old version, or change at a new feature level.
// The sizes select each of its block encoders. Its pure Go encoder, of other builds, gives other bytes.
func TestFragmentsHaveTheBytesOfTheReleases(t *testing.T) {
	for byteCount, expected := range map[int]string{
		400:     "ecee203b78cb71cd357c89abe0061fe5",
		3000:    "f697bf37956d0ee8b7d2b088b6e93600",
		12_000:  "b6cb8448a342649008ecde9781bea3a1",
		60_000:  "ad1367fad2a6073798ca7dbc45485852",
		240_000: "ddf7c247a245dc59dad20760eefb5400",
		5 << 20: "c4cd53a89588ab0210d8fa1d3073f1c6",
	} {
		hash := sha256.New()
		for _, fragment := range testutil.Must(new(Encoder).EncodePage(Layout{4, 6}, 5, 9, buildRecords(byteCount))) {
			hash.Write(fragment.AppendEncoding(nil))
		}
		if actual := hex.EncodeToString(hash.Sum(nil)[:16]); actual != expected {
			t.Errorf("the fragments of %d bytes have the hash %s, expected %s", byteCount, actual, expected)
		}
	}
}
