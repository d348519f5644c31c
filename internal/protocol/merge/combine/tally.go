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

// Renamed is the Similarity from which git takes a new file for a removed one.
const Renamed = 0.5

// Similarity returns the share of the longer text that is lines of both, in any order, or a little more.
func (t Tally) Similarity(other Tally) float64 {
	var shared, size, otherSize int32
	for line, own := range t {
		shared, size = shared+min(own, other[line]), size+own
	}
	for _, own := range other {
		otherSize += own
	}
	return float64(shared) / float64(max(size, otherSize, 1))
}
