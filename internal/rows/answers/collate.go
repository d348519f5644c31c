package answers

// Only PostgreSQL knows the database's collation. So a walk that must sort texts asks it for their order, which costs less
// than the query would. A column that has few values, such as a status, is soon known without asking.

import (
	"encoding/json"
	"maps"
	"slices"
)

// A walk sorts at most maxCollated bytes of different texts, and remembers the order of fewCollated.
const maxCollated, fewCollated = 16 << 10, 2 << 10

const collateSQL = "SELECT 0, false, value FROM json_array_elements_text($1::text::json) ORDER BY value"

// ranks has the places of some texts in the default collation, in which no two are equal. It never changes.
type ranks map[string]int

func (r ranks) compare(a, b []byte) (order int, ok bool) {
	first, ok := r[string(a)]
	second, both := r[string(b)]
	return first - second, ok && both || string(a) == string(b)
}

// fetchRanks gives a walker those of all that it has found.
func (b *Branch) fetchRanks(w *walker) error {
	texts := ranks{}
	for found := range slices.Chunk(w.found, len(w.Steps)) {
		for _, by := range w.Order {
			if text, _ := found[by.Step].cell(by.Column); by.Collated && text != nil {
				texts[string(text)] = 0
			}
		}
	}
	if texts.bytes() > maxCollated {
		return errTooMany
	}
	if texts.bytes()+w.ranks.bytes() <= fewCollated {
		maps.Copy(texts, w.ranks)
	}
	asked, _ := json.Marshal(slices.Collect(maps.Keys(texts)))
	ranked := ranks{}
	e := &errand{sql: collateSQL, args: []string{string(asked)}, style: w.sources[0].style}
	e.sift = sift{most: len(texts) + 1, mostBytes: 2 * maxCollated, take: func(r row, _ bool) {
		text, _ := r.cell(0)
		ranked[string(text)] = len(ranked)
	}}
	if err := b.cache.lane.run(b.cache, e); err != nil {
		return err
	}
	w.ranks = ranked
	if ranked.bytes() <= fewCollated {
		w.ranked.Store(&ranked)
	}
	return nil
}

func (r ranks) bytes() (total int) {
	const each = 32
	for text := range r {
		total += each + len(text)
	}
	return total
}
