package consensus

import (
	"hash/crc32"
	"math/bits"
)

// The CRC of two texts is that of the second, plus that of the first times x^(8n), where the second has n bytes.
// So either follows from the other and the whole's, and its bytes need not be read.

// shiftSum returns a text's share in the CRC-32C of itself and n more bytes.
func shiftSum(sum, n uint32) uint32 {
	for ; n != 0; n &= n - 1 {
		sum = multiply(sum, shifts[bits.TrailingZeros32(n)])
	}
	return sum
}

// shifts has x^(8n) for each n that is a power of two.
var shifts = func() (powers [32]uint32) {
	powers[0] = 1 << 31 >> 8
	for i := 1; i < len(powers); i++ {
		powers[i] = multiply(powers[i-1], powers[i-1])
	}
	return powers
}()

// multiply takes polynomials modulo Castagnoli's, with their bits reversed.
func multiply(x, y uint32) (product uint32) {
	for ; x != 0; x <<= 1 {
		product ^= y & -(x >> 31)
		y = y>>1 ^ crc32.Castagnoli&-(y&1)
	}
	return product
}
