package answers

import (
	"cmp"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// An Ordering compares two values that PostgreSQL has printed, as their type's own operators would. It may decline.
type Ordering func(a, b []byte) (order int, ok bool)

// OrderingOf returns nil for a column whose order the door cannot know, such as one with a collation.
func OrderingOf(c *schema.Column) Ordering {
	if kind := KindOf(c); kind == Integer || kind == UUID || kind == Text && strings.HasSuffix(c.Collation, `"C"`) {
		return kind.Ordering
	}
	switch TypeOf(c) {
	case "numeric":
		return func(a, b []byte) (int, bool) { return parseDecimal(a).compare(parseDecimal(b)) }
	case "date", "timestamp without time zone", "timestamp with time zone":
		return compareTimes
	}
	return nil
}

// Ordering is one. For Text it is that of the bytes.
func (k Kind) Ordering(a, b []byte) (int, bool) { return k.compare(a, b), true }

func compareTimes(a, b []byte) (int, bool) {
	first, ok := microseconds(a)
	second, both := microseconds(b)
	return cmp.Compare(first, second), ok && both
}

// A Sort is one term of an order.
type Sort struct {
	Cell
	By                     Ordering
	Collated               bool // in place of that; see collate.go
	Descending, NullsFirst bool
}

func (s Sort) compare(a, b []byte, known ranks) (order int, ok bool) {
	switch {
	case a == nil && b == nil:
		return 0, true
	case a == nil && s.NullsFirst, b == nil && !s.NullsFirst:
		return -1, true
	case a == nil, b == nil:
		return 1, true
	case s.Descending:
		a, b = b, a
	}
	if s.Collated {
		return known.compare(a, b)
	}
	return s.By(a, b)
}
