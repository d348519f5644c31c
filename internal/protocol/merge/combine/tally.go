package combine

import (
	"bytes"

	"github.com/cespare/xxhash/v2"
)

// Tally has the bytes that a text spends on its lines, by a hash of each. That is short, so that a Tally is small.
type Tally map[uint16]int32

// TallyOf returns that of some contents.
func TallyOf(contents []byte) Tally {
	t := Tally{}
	for line := range bytes.Lines(contents) {
		t[uint16(xxhash.Sum64(line))] += int32(len(line))
	}
	return t
}

// Shared returns how many bytes of lines two texts both have, in any order, or a few more.
func (t Tally) Shared(other Tally) (size int) {
	for line, own := range t {
		size += int(min(own, other[line]))
	}
	return size
}
