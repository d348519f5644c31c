package shard

import (
	"cmp"
	"slices"
	"sort"
	"strings"
)

// Span is the keys in [From, To), or From alone if To is empty.
type Span struct {
	_        struct{} `cbor:",toarray"`
	From, To string
}

func (s Span) endsAfter(key string) bool {
	if s.To == "" {
		return key <= s.From
	}
	return key < s.To
}

// Spans is a set of keys: spans in order, none of which overlap.
type Spans []Span

// Join sorts spans in place and merges those that overlap.
func Join(spans []Span) Spans {
	slices.SortFunc(spans, func(a, b Span) int { return strings.Compare(a.From, b.From) })
	joined := spans[:0]
	for _, span := range spans {
		if last := len(joined) - 1; last >= 0 && joined[last].endsAfter(span.From) {
			joined[last].To = max(joined[last].To, span.To)
		} else {
			joined = append(joined, span)
		}
	}
	return joined
}

// Contains reports whether key is in the set.
func (s Spans) Contains(key string) bool {
	i := sort.Search(len(s), func(i int) bool { return s[i].endsAfter(key) })
	return i < len(s) && s[i].From <= key
}

// ContainsAny reports whether any of keys is in the set.
func (s Spans) ContainsAny(keys []string) bool { return slices.ContainsFunc(keys, s.Contains) }

// Bytes is about how long the set is when encoded.
func (s Spans) Bytes() (size int) {
	for _, span := range s {
		size += len(span.From) + len(span.To) + 4
	}
	return size
}

// Within returns a set that includes s and is no longer than limit, by taking in the gaps between neighbours.
func (s Spans) Within(limit int) Spans {
	for len(s) > 1 && s.Bytes() > limit {
		wider := make(Spans, 0, len(s)/2+1)
		for pair := range slices.Chunk(s, 2) {
			last := pair[len(pair)-1]
			wider = append(wider, Span{From: pair[0].From, To: cmp.Or(last.To, last.From+"\x00")})
		}
		s = wider
	}
	return s
}
