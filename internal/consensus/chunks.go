package consensus

import (
	"bytes"
	"slices"
)

// A run ends once it has chunkBytes. A Machine may store a value of any length, so one of
// over partBytes goes in parts, each a run of its own, and every run fits a message.
const (
	chunkBytes = 1 << 20
	partBytes  = 4 << 20
)

// run is some of a group's keys, in order.
type run struct {
	pairs []pair
	left  int // bytes of its only value that follow in the next runs
	last  bool
}

// chunks passes a view to fn in runs, from a key on, and from skip bytes into that key's value. The last may be empty.
func chunks(view *View, from []byte, skip int, fn func(run) error) error {
	r, ok := view.Reader.(reader)
	if !ok {
		return errStopped
	}
	c := reader{r.source, r.group, nil}.Cursor(from, nil)
	defer c.Close()
	var pairs []pair
	size := 0
	flush := func(last bool) error {
		full := run{pairs: r.bulk.values(r.group, pairs), last: last}
		pairs, size = pairs[:0], 0
		return fn(full)
	}
	for ok := c.First(); ok; ok = c.Next() {
		length := r.bulk.length(r.group, c.Key(), c.Value())
		long := length > partBytes
		if !long {
			pairs = append(pairs, pair{Key: bytes.Clone(c.Key()), Value: bytes.Clone(c.Value())})
			size += len(c.Key()) + length + 8
		}
		if size >= chunkBytes || long && size > 0 {
			if err := flush(false); err != nil {
				return err
			}
		}
		if long {
			value := r.bulk.value(r.group, c.Key(), c.Value())
			if err := inParts(bytes.Clone(c.Key()), value[min(skip, len(value)):], fn); err != nil {
				return err
			}
		}
		skip = 0
	}
	return flush(true)
}

func inParts(key, value []byte, fn func(run) error) error {
	left := len(value)
	for part := range slices.Chunk(value, partBytes) {
		left -= len(part)
		if err := fn(run{pairs: []pair{{Key: key, Value: bytes.Clone(part)}}, left: left}); err != nil {
			return err
		}
	}
	return nil
}

// joiner puts the parts of a value together again.
type joiner struct{ begun []byte }

// whole takes each run in turn, and returns the pairs that it completes.
func (j *joiner) whole(pairs []pair, left int) []pair {
	if len(pairs) == 0 || left == 0 && j.begun == nil {
		return pairs
	}
	value := append(slices.Grow(j.begun, len(pairs[0].Value)+left), pairs[0].Value...)
	if left > 0 {
		j.begun = value
		return nil
	}
	j.begun = nil
	return []pair{{Key: pairs[0].Key, Value: value}}
}
