package realdb

import (
	"bytes"
	"hash/maphash"
)

// A tally reads a script, and sums its tables' rows and its sequences' values, in any order. Definitions are left out, since one may be spelled otherwise once it has been loaded.
type tally struct {
	sum uint64

	line       maphash.Hash
	head, tail []byte // of that line
	table      uint64 // the hash of the COPY whose rows these are, or zero
}

const (
	copyStart, copyEnd, rowsEnd = "COPY ", " FROM stdin;\n", "\\.\n"
	setValue                    = "SELECT pg_catalog.setval("
)

func newTally(seed maphash.Seed) *tally {
	t := &tally{}
	t.line.SetSeed(seed)
	return t
}

func (t *tally) Write(script []byte) (int, error) {
	for piece := range bytes.Lines(script) {
		_, _ = t.line.Write(piece)
		t.head = append(t.head, piece[:min(len(piece), len(setValue)-len(t.head))]...)
		t.tail = append(t.tail, piece[max(len(piece)-len(copyEnd), 0):]...)
		t.tail = t.tail[max(len(t.tail)-len(copyEnd), 0):]
		if bytes.HasSuffix(piece, []byte("\n")) {
			t.endLine()
		}
	}
	return len(script), nil
}

func (t *tally) endLine() {
	hash := t.line.Sum64()
	switch {
	case t.table != 0 && string(t.head) == rowsEnd:
		t.table = 0
	case t.table != 0:
		t.sum += hash * t.table
	case bytes.HasPrefix(t.head, []byte(copyStart)) && string(t.tail) == copyEnd:
		t.table = hash | 1
	case string(t.head) == setValue:
		t.sum += hash
	}
	t.line.Reset()
	t.head, t.tail = t.head[:0], t.tail[:0]
}
