package journal

import "encoding/binary"

// Most of what a default mount records is the bytes of writes, which it has committed a few milliseconds later. In the log they would
// be most of its length, and have it written afresh every few files. So they are set aside, in a block that goes from mount to mount.

// inAside is added to the kind of a record that ends with the offset and length of its tail.
const (
	inAside    Kind = 1 << 7
	asidePlace      = 4 + 4
)

// aside is the block that a half has for such tails.
type aside struct {
	room  []byte // nil if it has none
	used  int
	spent bool // its tails are needed no longer, once the lock is let go
}

// PutAside is Put for a tail that is needed only until DropAside. After that an heir reads as many zeros in its place.
func (l *Log) PutAside(kind Kind, code func(*Coder), tail []byte) {
	a := &l.aside
	if l.memory != nil && a.room == nil && len(tail) <= blockSize {
		if b, memory, err := l.store.take(); err == nil {
			a.room = memory
			l.header.asideFrom.Store(uint64(l.end))
			l.header.asideIn.Store(uint32(b) + 1)
		}
	}
	if a.room == nil || len(tail) > len(a.room)-a.used {
		l.Put(kind, code, tail...)
		return
	}
	var place [asidePlace]byte
	binary.NativeEndian.PutUint32(place[:], uint32(a.used))
	binary.NativeEndian.PutUint32(place[4:], uint32(len(tail)))
	a.used += copy(a.room[a.used:], tail)
	l.Put(kind|inAside, code, place[:]...)
}

// DropAside says that later records have made all such tails moot. It is for a Part's RecordChanges.
func (l *Log) DropAside() { l.aside.spent = l.aside.room != nil }

// freeAside follows the taking effect of those records.
func (l *Log) freeAside() {
	held := l.header.asideBlock()
	l.header.asideIn.Store(0)
	l.aside = aside{}
	l.store.giveBack(held)
}

// asideBlock returns the one that is set aside, if any is.
func (h *header) asideBlock() []block {
	if in := h.asideIn.Load(); in != 0 {
		return []block{block(in - 1)}
	}
	return nil
}

// withTail returns a record that began at an offset of the log, with its tail in place of that's place.
func (l *Log) withTail(record []byte, off int) []byte {
	end := len(record) - asidePlace
	start, size := binary.NativeEndian.Uint32(record[end:]), int(binary.NativeEndian.Uint32(record[end+4:]))
	whole := make([]byte, end+size)
	copy(whole, record[:end])
	if l.aside.room != nil && uint64(off) >= l.header.asideFrom.Load() {
		copy(whole[end:], l.aside.room[start:])
	}
	return whole
}
