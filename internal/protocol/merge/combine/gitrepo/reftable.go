package gitrepo

import (
	"bytes"
	"compress/zlib"
	"crypto/sha1" //nolint:gosec // only its size
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"strings"
)

// A repository may keep its refs and reflogs in a stack of tables, of which later ones override earlier. They are read only to guard
// its branches and stashes, and never written. See git-scm.com/docs/reftable.

// TableList names them, oldest first.
const TableList = "reftable/tables.list"

var errReftable = errors.New("a reftable is damaged, or of an unknown version")

// tables is what has been read of a stack.
type tables struct {
	left     *budget
	hashSize int
	refs     map[string]string
	logs     map[string]string // a line as in a reflog's file, by a ref's name, a NUL, and eight bytes that sort the newest first
}

// readTables is readRefs for such a repository.
func (b *budget) readTables(s *state) error {
	t := tables{left: b, refs: map[string]string{}, logs: map[string]string{}}
	list, err := b.read(s.dir, TableList)
	if err != nil {
		return err
	}
	for name := range strings.FieldsSeq(string(list)) {
		table, err := b.read(s.dir, "reftable/"+name)
		if err == nil {
			err = t.readTable(table)
		}
		if err != nil {
			return err
		}
	}
	s.refs, s.logs = t.refs, map[string][]byte{}
	for _, key := range slices.Backward(keys(t.logs)) {
		name, _, _ := strings.Cut(key, "\x00")
		s.logs[name] = append(s.logs[name], t.logs[key]...)
	}
	return nil
}

func (t *tables) readTable(table []byte) error {
	const blockHeader, footerRest = 4, 44 // the footer begins with a copy of the header
	var header int
	switch {
	case bytes.HasPrefix(table, []byte("REFT\x01")):
		header, t.hashSize = 24, sha1.Size
	case bytes.HasPrefix(table, []byte("REFT\x02")) && bytes.HasPrefix(table[min(24, len(table)):], []byte("sha1")):
		header, t.hashSize = 28, sha1.Size
	case bytes.HasPrefix(table, []byte("REFT\x02")):
		header, t.hashSize = 28, sha256.Size
	}
	end := len(table) - header - footerRest
	if header == 0 || end < header || !bytes.HasPrefix(table[end:], table[:header]) {
		return errReftable
	}
	// The first block's length counts the table's header.
	for rest, counted := table[header:end], header; len(rest) > 0; rest, counted = bytes.TrimLeft(rest, "\x00"), 0 {
		if len(rest) < blockHeader {
			return errReftable
		}
		kind, size := rest[0], int(binary.BigEndian.Uint32(rest)&0xffffff)-counted-blockHeader
		rest = rest[blockHeader:]
		var block []byte
		var err error
		switch {
		case size < 0, kind != 'g' && size > len(rest):
			err = errReftable
		case kind == 'g':
			if block, rest, err = t.inflate(rest, size); err == nil {
				err = t.readBlock(block, t.logs, t.readEntry)
			}
		case kind == 'r':
			rest, err = rest[size:], t.readBlock(rest[:size], t.refs, t.readValue)
		default: // an index
			rest = rest[size:]
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *tables) inflate(data []byte, size int) (block, rest []byte, _ error) {
	if err := t.left.spend(int64(size)); err != nil {
		return nil, nil, err
	}
	stored := bytes.NewReader(data)
	inflated, err := zlib.NewReader(stored)
	if err == nil {
		block, err = io.ReadAll(io.LimitReader(inflated, int64(size)+1))
	}
	if err != nil || len(block) != size {
		return nil, nil, errReftable
	}
	return block, data[len(data)-stored.Len():], nil
}

// readBlock reads records, each of whose keys begins with some of the last. Those of type zero delete.
func (t *tables) readBlock(block []byte, into map[string]string, value func(r *records, kind int) string) error {
	const restartSize, countSize = 3, 2
	end := len(block) - countSize
	if end >= 0 {
		end -= restartSize * int(binary.BigEndian.Uint16(block[end:]))
	}
	if end < 0 {
		return errReftable
	}
	r, key := &records{data: block[:end]}, ""
	for len(r.data) > 0 {
		shared, tagged := r.number(), r.number()
		if shared > len(key) {
			return errReftable
		}
		key = key[:shared] + string(r.take(tagged>>3))
		into[key] = value(r, tagged&7)
		if tagged&7 == 0 {
			delete(into, key)
		}
		if err := t.left.spendOnPath(len(key)); err != nil {
			return err
		}
	}
	return r.err
}

func (t *tables) readValue(r *records, kind int) string {
	const plain, peeled, pointer = 1, 2, 3
	r.number() // of the update
	switch kind {
	case plain:
		return hex.EncodeToString(r.take(t.hashSize))
	case peeled:
		both := r.take(2 * t.hashSize)
		return hex.EncodeToString(both[:len(both)/2])
	case pointer:
		return symbolic + string(r.take(r.number()))
	}
	return ""
}

func (t *tables) readEntry(r *records, kind int) string {
	if kind == 0 {
		return ""
	}
	from, to := r.take(t.hashSize), r.take(t.hashSize)
	r.take(r.number()) // a name
	r.take(r.number()) // an address
	r.number()         // a time
	r.take(2)          // its zone
	message, _, _ := bytes.Cut(r.take(r.number()), []byte("\n"))
	return hex.EncodeToString(from) + " " + hex.EncodeToString(to) + " \t" + string(message) + "\n"
}

// records is what is left of a block. A read past its end gives nothing, and sets err.
type records struct {
	data []byte
	err  error
}

func (r *records) take(size int) (taken []byte) {
	if size < 0 || size > len(r.data) {
		r.data, r.err = nil, errReftable
		return nil
	}
	taken, r.data = r.data[:size], r.data[size:]
	return taken
}

// number reads one as packs write their offsets.
func (r *records) number() (n int) {
	const largest = 1 << 48
	for next := r.take(1); next != nil && n < largest; next = r.take(1) {
		n = n<<7 | int(next[0]&0x7f)
		if next[0]&0x80 == 0 {
			return n
		}
		n++
	}
	r.take(-1)
	return 0
}
