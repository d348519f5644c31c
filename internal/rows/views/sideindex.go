package views

import (
	"context"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/schema"
)

// An index that a branch adds cannot be built on main's table, whose writers would pay for it. So the indexed
// columns of main's rows are copied, with their keys, into a table that has that index and that siblings share.
//
// What must hold: a side index only says where to look. It has an entry for every live row of the snapshot that it
// records, and so for every live row that an earlier cut still sees. Stale entries lead to rows that the query's own
// conditions reject. A statement checks that snapshot against its cut, and does without the index if it falls short.

// A SideIndex is the definition of one.
type SideIndex struct {
	Columns []*schema.Column // that it names; none is Extra
	Using   string           // what follows the table in CREATE INDEX, with fields for names
}

func (s SideIndex) identity() string { return s.Using }

// Room is the number of bytes, in all of a server's, beyond which none is filled. They count against no branch's limit.
func (SideIndex) Room() int64 { return 10 << 30 }

// An Aside is a condition that a side index can answer, on a row u with the fields of its columns.
type Aside struct {
	Index     SideIndex
	Condition string
}

// Most is the number of rows from which a scan is as quick as finding each by its key.
func (Aside) Most() int { return 5000 }

// SideIndex names one, which is empty until Fill has been called.
func (t table) SideIndex(index SideIndex) string {
	name := t.Need("side index", index)
	t.b.needs[need{table: t.ID, sideIndex: name}] = true
	return name
}

// SideIndexes gives the ID of the table of each that is among the needs, by its name.
func (needs Needs) SideIndexes() map[string]int64 {
	tables := map[string]int64{}
	for n := range needs {
		if n.sideIndex != "" {
			tables[n.sideIndex] = n.table
		}
	}
	return tables
}

// uniqueAside is a unique index that a branch has added, with its stand-in.
type uniqueAside struct {
	unique
	Side SideIndex
}

func (u uniqueAside) identity() string { return u.unique.identity() }

func (u unique) aside() (_ uniqueAside, ok bool) {
	if len(u.t.Key) == 0 || u.IsKey() || u.Excludes() || u.NullsNotDistinct || u.t.PartitionBy != "" {
		return uniqueAside{}, false
	}
	side, ok := u.t.b.translator.SideIndex(u.t.Table, u.Index)
	return uniqueAside{u, side}, ok
}

// Barrier ends a query of rows on which the index's expressions may be evaluated only once they are known to be visible.
func (u unique) Barrier() string {
	if u.Predicate == "" && !slices.ContainsFunc(u.Keys, func(k schema.IndexKey) bool { return k.Column == "" }) {
		return ""
	}
	return "OFFSET 0"
}

// longestFill bounds the time for which a copy holds back the server's oldest transaction.
const longestFill = 10 * time.Minute

// Fill makes a side index cover a cut, unless someone else is filling it. It gives up once the branch that wants it is discarded.
func (r *Runtime) Fill(ctx context.Context, user branch.ID, name, cut string) error {
	ctx, cancel := context.WithTimeout(ctx, longestFill)
	defer cancel()
	go func() {
		defer cancel()
		for gone := false; !gone; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(time.Second):
				gone, _ = ask.One[bool](context.WithoutCancel(ctx), r.store.Pool(), `SELECT tine.fenced($1)`, user) // asked again in a second
			}
		}
	}()
	_, err := r.store.Pool().Exec(ctx, "CALL "+name+"_fill($1::text::pg_snapshot)", cut)
	return err
}
