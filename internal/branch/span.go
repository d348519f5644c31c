package branch

import (
	"cmp"
	"slices"
)

// Point is a place among one branch's writes. Its zero value precedes them all.
type Point[P any] interface{ Compare(other P) int }

// Span is a branch's writes after one point, and through another.
type Span[P Point[P]] struct {
	Branch  ID `cbor:"1,keyasint"`
	After   P  `cbor:"2,keyasint,omitempty"`
	Through P  `cbor:"3,keyasint"`
}

// Spans is a set of writes. Its spans are in order, are not empty, and do not touch. It is never changed in place.
// An empty one is nil.
type Spans[P Point[P]] []Span[P]

// Of returns one branch's.
func (s Spans[P]) Of(id ID) Spans[P] {
	find := func(id ID) int {
		i, _ := slices.BinarySearchFunc(s, id, func(span Span[P], id ID) int { return cmp.Compare(span.Branch, id) })
		return i
	}
	if from, to := find(id), find(id+1); from < to {
		return s[from:to:to]
	}
	return nil
}

// Union returns the writes that are in any of them. The others need not be in order.
func (s Spans[P]) Union(others ...Spans[P]) (union Spans[P]) {
	all := slices.Concat(append(others, s)...)
	slices.SortFunc(all, func(a, b Span[P]) int {
		if a.Branch != b.Branch {
			return cmp.Compare(a.Branch, b.Branch)
		}
		return a.After.Compare(b.After)
	})
	for _, next := range all {
		last := len(union) - 1
		if last < 0 || union[last].Branch != next.Branch || union[last].Through.Compare(next.After) < 0 {
			union = append(union, next)
		} else if union[last].Through.Compare(next.Through) < 0 {
			union[last].Through = next.Through
		}
	}
	return union
}

// Without returns the writes that other lacks.
func (s Spans[P]) Without(other Spans[P]) (rest Spans[P]) {
	for _, span := range s {
		for _, hole := range other.Of(span.Branch) {
			if span.After.Compare(hole.Through) >= 0 || hole.After.Compare(span.Through) >= 0 {
				continue
			}
			if span.After.Compare(hole.After) < 0 {
				rest = append(rest, Span[P]{span.Branch, span.After, hole.After})
			}
			span.After = hole.Through
		}
		if span.After.Compare(span.Through) < 0 {
			rest = append(rest, span)
		}
	}
	return rest
}

// Shared returns the writes that are in both.
func (s Spans[P]) Shared(other Spans[P]) Spans[P] { return s.Without(s.Without(other)) }

// Holds reports whether s has every write of other.
func (s Spans[P]) Holds(other Spans[P]) bool { return len(other.Without(s)) == 0 }

// Equal reports whether the two have the same writes.
func (s Spans[P]) Equal(other Spans[P]) bool {
	return slices.EqualFunc(s, other, func(a, b Span[P]) bool {
		return a.Branch == b.Branch && a.After.Compare(b.After) == 0 && a.Through.Compare(b.Through) == 0
	})
}
