package rowstore

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// epochs tells, for any transaction, how many of some snapshots do not see it.
//
// Of two snapshots, the later sees all that the earlier does. So those that miss
// a transaction are the first so many, and a version is in some snapshot exactly
// when the epoch of its from is less than that of its to.
type epochs struct {
	starts []int64 // ascending, from zero
	counts []int32 // for the ids from starts[i] to the next, or pastHorizon
}

// pastHorizon is the epoch of what the horizon does not see. SQL reads it as NULL, but it is not sent
// as that: PostgreSQL finds an element of an array that has a NULL by walking all those before it.
const pastHorizon = -1

func newEpochs(snapshots []branch.Snapshot, horizon branch.Snapshot) epochs {
	steps, beyond := missed(snapshots), missed([]branch.Snapshot{horizon})
	starts := append(slices.Collect(maps.Keys(steps)), slices.Collect(maps.Keys(beyond))...)
	slices.Sort(starts)
	e := epochs{starts: slices.Compact(starts)}
	var count, unseen int32
	for _, start := range e.starts {
		count, unseen = count+steps[start], unseen+beyond[start]
		if unseen > 0 {
			e.counts = append(e.counts, pastHorizon)
		} else {
			e.counts = append(e.counts, count)
		}
	}
	return e
}

// firstMissed returns the first transaction that the horizon or one of the snapshots does not see.
func (e epochs) firstMissed() int64 {
	return e.starts[slices.IndexFunc(e.counts, func(count int32) bool { return count != 0 })]
}

// missed returns by how much the number of snapshots that miss a transaction changes at each id.
func missed(snapshots []branch.Snapshot) map[int64]int32 {
	steps := map[int64]int32{0: 0}
	for _, snapshot := range snapshots {
		steps[int64(snapshot.Xmax)]++
		for _, xid := range snapshot.Running {
			steps[int64(xid)]++
			steps[int64(xid)+1]--
		}
	}
	return steps
}

// span is the transaction ids from low up to, but not including, high.
type span struct{ low, high int64 }

// between returns the transactions that later sees and earlier does not.
func between(earlier, later branch.Snapshot) (spans []span) {
	e := newEpochs([]branch.Snapshot{earlier}, later)
	for i, count := range e.counts {
		if count > 0 {
			spans = append(spans, span{e.starts[i], e.starts[i+1]})
		}
	}
	return spans
}

// batches sorts and joins spans, and divides them into runs that one statement can examine.
func batches(spans []span) (runs [][]span) {
	const leastSize, mostRuns = 20_000, 64
	if len(spans) == 0 {
		return nil
	}
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.low, b.low) })
	size := max(leastSize, (spans[len(spans)-1].high-spans[0].low)/mostRuns)
	room, done := int64(0), int64(math.MinInt64)
	for _, s := range spans {
		for low := max(s.low, done); low < s.high; low = done {
			if room == 0 {
				runs, room = append(runs, nil), size
			}
			done = min(s.high, low+room)
			room -= done - low
			run := &runs[len(runs)-1]
			if last := len(*run) - 1; last >= 0 && (*run)[last].high == low {
				(*run)[last].high = done
			} else {
				*run = append(*run, span{low, done})
			}
		}
	}
	return runs
}
