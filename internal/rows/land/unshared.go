package land

import (
	"context"
	"hash/fnv"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlfile"
)

// A row is joined only from a base that both sides have seen. A gap covers a whole table, although a merge that joined
// a few rows on top of what it left out has landed all the others. So such a gap names those few, where it can.

// maxPartialKeys bounds the keys that a gap names in one table.
const maxPartialKeys = 256

func digestOf(text string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(text))
	return hash.Sum64()
}

func (l *landing) keyLayout() uint64 {
	return digestOf(sqlfile.Join(l.Theirs.KeyColumns(), "\x00", func(c *schema.Column) string { return c.Name + "\x00" + c.Stored + "\x00" + c.Collation }))
}

// hasOneSpelling reports whether equal values of a column always have the same text.
func hasOneSpelling(c *schema.Column) bool {
	name, _, _ := strings.Cut(c.Stored, "(")
	return slices.Contains([]string{"smallint", "integer", "bigint", "uuid", "text", "character varying"}, name) &&
		slices.Contains([]string{"", `"default"`, `"C"`}, strings.TrimPrefix(c.Collation, "pg_catalog."))
}

// partialTable names the rows that were joined on top of what is left out. It is empty if they cannot be named.
func (l *landing) partialTable() []branch.PartialTable {
	if len(l.joins.partial) > maxPartialKeys || slices.ContainsFunc(l.Theirs.KeyColumns(), func(c *schema.Column) bool { return !hasOneSpelling(c) }) {
		return nil
	}
	table := branch.PartialTable{Serial: l.Ours.Serial(), Layout: l.keyLayout()}
	for _, key := range l.joins.partial {
		table.Keys = append(table.Keys, digestOf(key))
	}
	slices.Sort(table.Keys)
	return []branch.PartialTable{table}
}

// unsharedBases returns the keys that cannot be joined, since one side never had the row as the base has it.
func (st *staging) unsharedBases(ctx context.Context, l *landing) (map[string]bool, error) {
	if !l.Gapped() && l.declined == nil && (st.plan.Common == nil || st.plan.Common.At != nil) {
		return nil, nil
	}
	wide, named := *l, map[uint64]bool{}
	wide.declined = l.declined.Where(func(o branch.Omission) bool {
		i := slices.IndexFunc(o.Partial, func(t branch.PartialTable) bool { return t.Serial == l.Ours.Serial() && t.Layout == l.keyLayout() })
		if i >= 0 {
			for _, key := range o.Partial[i].Keys {
				named[key] = true
			}
		}
		return i < 0
	})
	keys, err := ask.All[string](ctx, st.conn, render("unshared bases", &wide))
	if err == nil && len(named) > 0 {
		var more []string
		more, err = ask.All[string](ctx, st.conn, render("unshared bases", l))
		keys = append(keys, slices.DeleteFunc(more, func(key string) bool { return !named[digestOf(key)] })...)
	}
	unshared := map[string]bool{}
	for _, key := range keys {
		unshared[key] = true
	}
	return unshared, err
}
