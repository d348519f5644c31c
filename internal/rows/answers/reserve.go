package answers

// A draft cannot wait for PostgreSQL to draw each key. So the door draws a few ahead for its branch, as a session does for a sequence with CACHE.
// They are forgotten as soon as the branch may draw in any other way, so its keys still rise.

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/rows/sqlfile"
)

// A branch first gets so few keys, and twice as many each time that it has used them all.
const fewestKeys, mostKeys = 4, 32

var reserveSQL = sqlfile.Render(queries, "reserve", nil)

// A Use is a key that a draft has taken. At is the tine.next_order of its draw.
type Use struct {
	Sequence uint32
	Key, At  int64
}

// A reserve is a branch's keys of one sequence. Only its draft uses it.
type reserve struct {
	last      Use
	keys      []int64
	wanted    int
	notBefore time.Time // are more asked for
}

func (r *reserve) take() Use {
	r.last.Key, r.keys = r.keys[0], r.keys[1:]
	return r.last
}

// reserve returns one that has a key, or nil.
func (b *Branch) reserve(sequence uint32) *reserve {
	b.mu.Lock()
	r := b.reserves[sequence]
	if r == nil {
		r = &reserve{last: Use{Sequence: sequence}, wanted: fewestKeys}
		if b.reserves == nil {
			b.reserves = map[uint32]*reserve{}
		}
		b.reserves[sequence] = r
	}
	b.mu.Unlock()
	if len(r.keys) > 0 {
		return r
	}
	if time.Now().Before(r.notBefore) {
		return nil
	}
	ctx, cancel := context.WithTimeout(b.cache.ctx, fetchTimeout)
	defer cancel()
	var keys []int64
	err := b.cache.pool.QueryRow(ctx, reserveSQL, sequence, b.lineage().Markers.String(), r.wanted, r.last.Key, b.lineage().Cut, int64(b.access.View.Branch)).Scan(&keys, &r.last.At)
	if err != nil || !slices.IsSorted(keys) || len(slices.Compact(keys)) < r.wanted { // so main has set it back meanwhile
		slog.Debug("no keys are drawn ahead", "branch", b.access.View.Branch, "error", err)
		r.notBefore = time.Now().Add(loadTimeout)
		return nil
	}
	r.keys, r.wanted = keys, min(2*r.wanted, mostKeys)
	return r
}

// WillDraw follows BeginWrite, if the statement may use a sequence.
func (b *Branch) WillDraw() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for sequence, r := range b.reserves {
		b.reserves[sequence] = &reserve{last: Use{Sequence: sequence}, wanted: fewestKeys, notBefore: r.notBefore}
	}
}
