package consensus

import (
	"bytes"

	"github.com/tidwall/btree"
)

// NewMemory returns an empty key space, for testing a Machine with no Raft.
func NewMemory() Writer {
	return memory{btree.NewBTreeG(func(a, b pair) bool { return bytes.Compare(a.Key, b.Key) < 0 })}
}

type pair struct {
	_          struct{} `cbor:",toarray"`
	Key, Value []byte
}

type memory struct{ tree *btree.BTreeG[pair] }

func (m memory) Get(key []byte) ([]byte, bool) {
	p, ok := m.tree.Get(pair{Key: key})
	return p.Value, ok
}

func (m memory) Set(key, value []byte) {
	m.tree.Set(pair{Key: bytes.Clone(key), Value: bytes.Clone(value)})
}
func (m memory) Delete(key []byte) { m.tree.Delete(pair{Key: key}) }

func (m memory) DeleteRange(lo, hi []byte) {
	c := m.Cursor(lo, hi)
	defer c.Close()
	for ok := c.First(); ok; ok = c.Next() {
		m.Delete(c.Key())
	}
}

func (m memory) Cursor(lo, hi []byte) Cursor {
	return &memoryCursor{iter: m.tree.Copy().Iter(), lo: bytes.Clone(lo), hi: bytes.Clone(hi)}
}

type memoryCursor struct {
	iter   btree.IterG[pair]
	lo, hi []byte
}

func (c *memoryCursor) within() bool {
	return bytes.Compare(c.Key(), c.lo) >= 0 && (c.hi == nil || bytes.Compare(c.Key(), c.hi) < 0)
}

func (c *memoryCursor) SeekGE(key []byte) bool {
	if bytes.Compare(key, c.lo) < 0 {
		key = c.lo
	}
	return c.iter.Seek(pair{Key: key}) && c.within()
}

func (c *memoryCursor) SeekLT(key []byte) bool {
	if c.hi != nil && bytes.Compare(key, c.hi) > 0 {
		key = c.hi
	}
	if c.iter.Seek(pair{Key: key}) {
		return c.iter.Prev() && c.within()
	}
	return c.iter.Last() && c.within()
}

func (c *memoryCursor) First() bool   { return c.SeekGE(c.lo) }
func (c *memoryCursor) Next() bool    { return c.iter.Next() && c.within() }
func (c *memoryCursor) Prev() bool    { return c.iter.Prev() && c.within() }
func (c *memoryCursor) Key() []byte   { return c.iter.Item().Key }
func (c *memoryCursor) Value() []byte { return c.iter.Item().Value }
func (c *memoryCursor) Close()        { c.iter.Release() }
