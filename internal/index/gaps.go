package index

import (
	"iter"
	"slices"
	"sort"
	"sync"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index/shard"
)

const (
	// minGap is the number of keys that a scan must pass over for their span to be remembered.
	minGap = 256
	// maxGaps bounds the memory. Beyond it all are forgotten, and found again by those who need them.
	maxGaps = 8192
)

// gaps remembers long spans in which a cut of main shows nothing, though main has keys there: those
// that it has added since, or deleted before. So a fork walks them once on each node, and not at
// each listing. What a cut shows never changes, so nothing invalidates a gap.
type gaps struct {
	mu    sync.Mutex
	byCut map[branch.Version]shard.Spans // each is replaced, never changed
	count int
}

func (g *gaps) at(cut branch.Version) shard.Spans {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.byCut[cut]
}

func (g *gaps) add(cut branch.Version, gap shard.Span) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.count++
	if g.byCut == nil || g.count > maxGaps {
		g.byCut, g.count = map[branch.Version]shard.Spans{}, 1
	}
	g.byCut[cut] = shard.Join(append(slices.Clone(g.byCut[cut]), gap))
}

// scan yields the versions in span that exist at a cut of main, which must be intact.
func (g *gaps) scan(main shard.State, span shard.Span, cut branch.Version) iter.Seq[shard.Version] {
	return func(yield func(shard.Version) bool) {
		known := g.at(cut)
		known = known[sort.Search(len(known), func(i int) bool { return known[i].To > span.From }):]
		for _, gap := range known {
			if gap.From >= span.To {
				break
			}
			if span.From < gap.From && !g.walk(main, shard.Span{From: span.From, To: gap.From}, cut, yield) {
				return
			}
			span.From = gap.To
		}
		if span.From < span.To {
			g.walk(main, span, cut, yield)
		}
	}
}

// walk is scan without skipping. It notes the gaps that it crosses, and reports whether it got to the end.
func (g *gaps) walk(main shard.State, span shard.Span, cut branch.Version, yield func(shard.Version) bool) bool {
	var first string // of the keys that have been passed over
	passed := 0
	endGap := func(to string) {
		if passed >= minGap {
			g.add(cut, shard.Span{From: first, To: to})
		}
		passed = 0
	}
	for v, seen := range main.Walk(branch.Main, span.From, span.To, cut) {
		if seen && !v.Deleted() {
			endGap(v.Key)
			if !yield(v) {
				return false
			}
			continue
		}
		passed++
		if passed == 1 {
			first = v.Key
		}
	}
	endGap(span.To)
	return true
}
