package session

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
)

// sightings remembers, roughly, which texts have been seen before. A text seen
// once probably holds literals, and should not push a useful plan out.
type sightings [1 << 14]atomic.Uint32

var seed = maphash.MakeSeed()

func (s *sightings) again(sql string) bool {
	hash := maphash.String(seed, sql)
	return s[hash%uint64(len(s))].Swap(uint32(hash>>32)) == uint32(hash>>32)
}

var unnamed = &pool.Prepared{}

func (pl *planner) keyOf(c *call) pool.Key {
	return pool.Key{SQL: c.plan.SQL, Types: c.statement.types, Settings: pl.state.settings.parsing, Args: len(c.args)}
}

// borrowsColumns reports whether its results are those of a cursor or prepared statement of the session's, and so do not follow from its text.
func (st *statement) borrowsColumns() bool { return st.Fetches || st.Kind == sqltext.Execute }

// prepare returns a statement on the backend that can run c.
func (pl *planner) prepare(c *call) *pool.Prepared {
	p, st := pl.pipe, c.statement
	if p.failed() {
		return unnamed
	}
	key := pl.keyOf(c)
	if pl.state.unsettled || pl.state.pinned || st.Has(sqltext.ReadsClock) || c.asWritten {
		key.Private = &st.Statement
	}
	// Only a branch's text names its schema generation. Main's tables can change
	// under the same text, and a client's Parse must then see the change.
	reusable := p.branch != nil && key.Private == nil && p.status != aborted && !st.borrowsColumns()
	labelled := p.label(c, &key)
	prepared := p.backend.Find(key)
	switch {
	case st.alias != "" && c.parse != nil:
		if prepared == nil || !reusable {
			prepared = p.parseNamed(key, c)
		}
		st.origin = prepared
	case st.alias != "":
		if !prepared.Matches(st.origin) {
			prepared = pl.prepareAgain(c, key)
		}
	case reusable && prepared != nil:
	case reusable && p.home.sightings.again(c.plan.SQL) && !labelled:
		prepared = p.parseNamed(key, c)
	default:
		prepared = pl.prepareUnnamed(c, key)
	}
	if c.parse != nil && !p.failed() {
		p.expect(reply{instead: '1', then: func() { st.parsed = true }, undo: c.parse})
	}
	return prepared
}

func (pl *planner) prepareUnnamed(c *call, key pool.Key) *pool.Prepared {
	b := pl.pipe.backend
	key.Private = &c.statement.Statement
	if b.Unnamed != key {
		b.Unnamed = key
		pl.pipe.parse("", key, reply{call: c, undo: func() { b.Unnamed = pool.Key{} }})
	}
	return unnamed
}

// prepareAgain makes sure that a named statement still has the parameters and
// columns that the client knows, as PostgreSQL would.
func (pl *planner) prepareAgain(c *call, key pool.Key) *pool.Prepared {
	p, st := pl.pipe, c.statement
	prepared := p.parseNamed(key, c)
	if p.drain() && st.rehomed && differInUsersTypes(prepared.Types, st.origin.Types) {
		st.origin = &pool.Prepared{Types: prepared.Types, Columns: st.origin.Columns}
		st.rehomed = false
	}
	switch {
	case p.failed():
	case prepared.Types != st.origin.Types && st.types != st.origin.Types:
		st.types, key.Types = st.origin.Types, st.origin.Types
		return pl.prepareAgain(c, key)
	case prepared.Columns != st.origin.Columns && !st.borrowsColumns():
		p.fail(errResultChanged)
	}
	return prepared
}

// differInUsersTypes reports whether two lists of OIDs differ, and only where neither has a type of PostgreSQL's own.
func differInUsersTypes(a, b string) bool {
	const firstUsers = "\x00\x00\x40\x00" // 16384
	if len(a) != len(b) {
		return false
	}
	for i := 0; i < len(a); i += 4 {
		if x, y := a[i:i+4], b[i:i+4]; x != y && min(x, y) < firstUsers {
			return false
		}
	}
	return a != b
}
