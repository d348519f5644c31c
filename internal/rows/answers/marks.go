package answers

import (
	"cmp"
	"math"
	"slices"
)

// An epoch orders the marks of one set.
type epoch int32

// A mark says that a row was written which had, or came to have, a value in a column.
type mark struct {
	value int64
	epoch epoch
	place place
}

// A place is a watched column, or else one of these with the value zero.
type place int32

const (
	someRow  place = -1 // every write leaves this
	everyRow place = -2 // nothing is known of the rows
)

// anyValue is the place of a mark whose value in a column is unknown.
func anyValue(column place) place { return -3 - column }

const markBytes = 16

func compareMarks(a, b mark) int {
	switch {
	case a.place != b.place:
		return cmp.Compare(a.place, b.place)
	case a.value != b.value:
		return cmp.Compare(a.value, b.value)
	}
	return cmp.Compare(a.epoch, b.epoch)
}

// marks are those of one table, sorted.
type marks []mark

// unknown stands for writes to any rows.
func unknown(at epoch) marks { return marks{{0, at, everyRow}} }

// with adds a mark in place. Of the marks for one value it keeps only the latest.
func (m marks) with(add mark) marks {
	i, _ := slices.BinarySearchFunc(m, mark{add.value, math.MinInt32, add.place}, compareMarks)
	if i < len(m) && m[i].place == add.place && m[i].value == add.value {
		m[i].epoch = max(m[i].epoch, add.epoch)
		return m
	}
	return slices.Insert(m, i, add)
}

// joined returns a new set, with the marks of m that are later than floor, and all of more.
func (m marks) joined(more marks, floor epoch) marks {
	all := make(marks, 0, len(m)+len(more))
	for _, each := range m {
		for len(more) > 0 && compareMarks(more[0], each) < 0 {
			all, more = append(all, more[0]), more[1:]
		}
		if each.epoch > floor {
			all = append(all, each)
		}
	}
	return append(all, more...)
}

// A span is the values of a column that an answer depends on, both ends included.
type span struct {
	low, high int64
	column    place
}

// A period is the epochs after one, up to and including another.
type period struct{ after, through epoch }

var always = period{math.MinInt32, math.MaxInt32}

// touch reports whether a row that was written in a period may lie within all the spans.
func (m marks) touch(spans []span, during period) bool {
	vague := len(m) > 0 && m[0].place < someRow // such marks sort first
	if vague && m.within(span{column: everyRow}, during) {
		return true
	}
	for _, s := range spans {
		if !m.within(s, during) && (!vague || !m.within(span{column: anyValue(s.column)}, during)) {
			return false
		}
	}
	return len(spans) > 0 || m.within(span{column: someRow}, during)
}

// maxScan bounds the marks that are looked at for one span. Beyond it, the span counts as touched.
const maxScan = 512

func (m marks) within(s span, during period) bool {
	first, _ := slices.BinarySearchFunc(m, mark{s.low, during.after + 1, s.column}, compareMarks)
	for i, each := range m[first:] {
		switch {
		case each.place != s.column || each.value > s.high:
			return false
		case each.epoch > during.after && each.epoch <= during.through, i == maxScan:
			return true
		case s.low == s.high: // the rest are later still
			return false
		}
	}
	return false
}
