package codec

import "math"

// Elements counts those of all the lists and large maps in an encoded value, however they are nested, and decodes nothing.
// Each may grow from a byte to a struct. What Marshal could not have written counts as math.MaxInt32.
func Elements(data []byte) int {
	const byteString, text, list, pairs, mostFields = 2, 3, 4, 5, 32
	var total uint64
	for len(data) > 0 {
		kind, n := data[0]>>5, uint64(data[0]&31)
		data = data[1:]
		if n >= 24 { // it says how long the number is
			size := 1 << (n - 24)
			if size > min(8, len(data)) {
				return math.MaxInt32
			}
			n = 0
			for _, b := range data[:size] {
				n = n<<8 | uint64(b)
			}
			data = data[size:]
		}
		switch {
		case kind >= byteString && kind <= pairs && n > uint64(len(data)):
			return math.MaxInt32
		case kind == byteString, kind == text:
			data = data[n:]
		case kind == list, kind == pairs && n > mostFields:
			total += n
		}
	}
	return int(min(total, math.MaxInt32))
}
