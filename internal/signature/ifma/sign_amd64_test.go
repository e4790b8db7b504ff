package ifma

import (
	"math/big"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// Hashed nonces never reach these values.
func TestBaseMultiplicationMatchesTheLibraryForEdgeScalars(t *testing.T) {
	requireSupport(t)
	for bit := range uint(256) {
		power := new(big.Int).Lsh(big.NewInt(1), bit)
		for offset := int64(-2); offset <= 2; offset++ {
			for _, value := range []*big.Int{addIntegers(big.NewInt(offset), power), subtractIntegers(big.NewInt(offset), power)} {
				encoding := value.Mod(value, toInteger(groupOrder)).FillBytes(make([]byte, 32))
				slices.Reverse(encoding)
				k, _ := scalar.NewFromCanonicalBytes(encoding)
				var expected curve.CompressedEdwardsY
				expected.SetEdwardsPoint(curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, k))
				if actual := multiplyBase(decodeUint256(encoding)); actual != decodeUint256(expected[:]) {
					t.Fatalf("[%x]B = %x, expected %x", value, actual, decodeUint256(expected[:]))
				}
			}
		}
	}
}
