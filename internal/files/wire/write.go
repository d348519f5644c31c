package filewire

import "iter"

// Write is one pwrite.
type Write struct {
	Offset int64  `cbor:"1,keyasint,omitempty"`
	Data   []byte `cbor:"2,keyasint"`
	Stored *File  `cbor:"3,keyasint,omitempty"` // from StoreCall: bytes that follow Data
	// Gaps has a bit set, lowest first, for each byte of Data at which the file keeps what it has. Data has the writer's guess
	// at those. So any number of small changes can be stored in one piece, and undo nothing that lies between them.
	Gaps []byte `cbor:"4,keyasint,omitempty"`
}

// End is the offset that follows Data.
func (w Write) End() int64 { return w.Offset + int64(len(w.Data)) }

func (w *Write) skips(i int) bool { return i/8 < len(w.Gaps) && w.Gaps[i/8]&(1<<(i%8)) != 0 }

func (w *Write) skip(i int) {
	if w.Gaps == nil {
		w.Gaps = make([]byte, (len(w.Data)+7)/8)
	}
	w.Gaps[i/8] |= 1 << (i % 8)
}

// shared returns the indexes of Data that fall between two offsets.
func (w *Write) shared(from, to int64) (first, end int) {
	index := func(off int64) int { return int(min(max(off-w.Offset, 0), int64(len(w.Data)))) }
	return index(from), index(max(from, to))
}

// Omit makes a gap of each byte that other's Data has too, at the same offset.
func (w *Write) Omit(other Write) {
	shift := int(w.Offset - other.Offset)
	for i, end := w.shared(other.Offset, other.End()); i < end; i++ {
		if w.Data[i] == other.Data[i+shift] {
			w.skip(i)
		}
	}
}

// Between returns the part of the write that falls between two offsets. It shares Data.
func (w Write) Between(from, to int64) Write {
	first, end := w.shared(from, to)
	part := Write{Offset: w.Offset + int64(first), Data: w.Data[first:end]}
	for i := first; i < end && w.Gaps != nil; i++ {
		if w.skips(i) {
			part.skip(i - first)
		}
	}
	return part
}

// Runs yields the pieces between the gaps.
func (w Write) Runs() iter.Seq[Write] { return w.runs(0, len(w.Data)) }

func (w *Write) runs(first, end int) iter.Seq[Write] {
	return func(yield func(Write) bool) {
		var to int
		for from := first; from < end; from = to + 1 {
			to = from
			if w.Gaps == nil {
				to = end
			}
			for to < end && !w.skips(to) {
				to++
			}
			if from < to && !yield(Write{Offset: w.Offset + int64(from), Data: w.Data[from:to]}) {
				return
			}
		}
	}
}

// CopyTo puts the write's data in buf, which holds a file's bytes from off on. It returns where in buf that ends, or zero if none falls there.
func (w Write) CopyTo(buf []byte, off int64) (end int64) {
	for run := range w.runs(w.shared(off, off+int64(len(buf)))) {
		copy(buf[run.Offset-off:], run.Data)
		end = run.End() - off
	}
	return end
}
