package answers

import (
	"cmp"
	"slices"
)

// A layer is the rows that some branches have written, the nearest version of each. Only a branch's own ever changes, under its lock. A nil layer has none.
type layer struct {
	keys  [4]uint64 // a bit for each of its keys' first columns, so that most probes touch nothing else
	by    []listing // by watched column, for those that are Searched. The first, which is the key's, has deletions too.
	bytes int
}

// A listing is versions in the order of one column. The numbers are apart, so that a search touches little memory.
type listing struct {
	numbers  []int64
	versions []*version
}

// A version is a row that a branch has written, or if deleted its key.
type version struct {
	row     row
	deleted bool
}

// newLayer takes versions nearest first.
func newLayer(table *Table, versions []version) *layer {
	if len(versions) == 0 {
		return nil
	}
	type entry struct {
		number int64
		*version
	}
	l, seen, entries := &layer{by: make([]listing, len(table.Watched))}, make(map[string]bool, len(versions)), make([][]entry, len(table.Watched))
	for i := range versions {
		v := &versions[i]
		if seen[string(v.row.key(table))] {
			continue
		}
		seen[string(v.row.key(table))] = true
		n, _ := v.row.number(table, 0)
		l.keys[uint8(n)/64] |= 1 << (uint8(n) % 64)
		l.bytes += v.size(table)
		for _, column := range table.Searched {
			if n, ok := v.row.number(table, column); ok && (column == 0 || !v.deleted) {
				entries[column] = append(entries[column], entry{n, v})
			}
		}
	}
	for column, list := range entries {
		slices.SortFunc(list, func(a, b entry) int { return cmp.Compare(a.number, b.number) })
		by := listing{make([]int64, len(list)), make([]*version, len(list))}
		for i, e := range list {
			by.numbers[i], by.versions[i] = e.number, e.version
		}
		l.by[column] = by
	}
	return l
}

// with puts a version in the place of any that its key has. The layer may be changed.
func (l *layer) with(table *Table, v version) *layer {
	if l == nil {
		return newLayer(table, []version{v})
	}
	key, _ := v.row.number(table, 0)
	l.keys[uint8(key)/64] |= 1 << (uint8(key) % 64)
	var old *version
	for _, other := range l.by[0].within(key, key) {
		if string(other.row.key(table)) == string(v.row.key(table)) {
			old = other
			l.bytes -= old.size(table)
		}
	}
	l.bytes += v.size(table)
	for _, column := range table.Searched {
		by := &l.by[column]
		if i := slices.Index(by.versions, old); i >= 0 {
			by.numbers, by.versions = slices.Delete(by.numbers, i, i+1), slices.Delete(by.versions, i, i+1)
		}
		if n, ok := v.row.number(table, column); ok && (column == 0 || !v.deleted) {
			i, _ := slices.BinarySearch(by.numbers, n)
			by.numbers, by.versions = slices.Insert(by.numbers, i, n), slices.Insert(by.versions, i, &v)
		}
	}
	return l
}

func (v *version) size(table *Table) int { return 32 + cap(v.row) + 16*len(table.Searched) }

func (by *listing) within(low, high int64) []*version {
	first, _ := slices.BinarySearch(by.numbers, low)
	end := first
	for end < len(by.numbers) && by.numbers[end] <= high {
		end++
	}
	return by.versions[first:end]
}

func (l *layer) mayHave(key int64) bool { return l.keys[uint8(key)/64]&(1<<(uint8(key)%64)) != 0 }

func (l *layer) hides(table *Table, r row) bool {
	n, _ := r.number(table, 0)
	return l != nil && l.mayHave(n) && slices.ContainsFunc(l.by[0].within(n, n), func(v *version) bool { return string(v.row.key(table)) == string(r.key(table)) })
}

// over lays the layer over found[from:], which is what a probe finds beneath it.
func (l *layer) over(table *Table, p *probe, found []row, from int) []row {
	if l == nil || p.column == 0 && p.low == p.high && !l.mayHave(p.low) {
		return found
	}
	within := l.by[p.column].within(p.low, p.high)
	if p.column == 0 && len(within) == 0 {
		return found
	}
	shown := slices.DeleteFunc(found[from:], func(r row) bool { return l.hides(table, r) })
	found = found[:from+len(shown)]
	for _, v := range within {
		if !v.deleted && p.finds(table, v.row) {
			found = append(found, v.row)
		}
	}
	return found
}
