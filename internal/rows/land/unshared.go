package land

import (
	"context"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlfile"
)

// A row is joined only from a base that both sides have seen. A gap covers a whole table, although a merge that joined
// a few rows on top of what it left out has landed all the others. So such a gap names those few, where it can.
// So does the gap that a revert leaves in its target's descendants.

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

// nameKeys returns the Partial of a gap that has just some of the table's rows. It is empty if they cannot be named.
func (l *landing) nameKeys(keys []string) []branch.PartialTable {
	if len(keys) > maxPartialKeys || slices.ContainsFunc(l.Theirs.KeyColumns(), func(c *schema.Column) bool { return !hasOneSpelling(c) }) {
		return nil
	}
	table := branch.PartialTable{Serial: l.Ours.Serial(), Layout: l.keyLayout()}
	for _, key := range keys {
		table.Keys = append(table.Keys, digestOf(key))
	}
	slices.Sort(table.Keys)
	return []branch.PartialTable{table}
}

// wideGaps returns those that cover the whole table, and adds the keys of the others to named.
func (l *landing) wideGaps(gaps branch.Gaps, named map[uint64]bool) branch.Gaps {
	return gaps.Where(func(o branch.Omission) bool {
		i := slices.IndexFunc(o.Partial, func(t branch.PartialTable) bool { return t.Serial == l.Ours.Serial() && t.Layout == l.keyLayout() })
		if i >= 0 {
			for _, key := range o.Partial[i].Keys {
				named[key] = true
			}
		}
		return i < 0
	})
}

// findNamed finds which keys of ours the source's gaps name, for SawKey.
func (st *staging) findNamed(ctx context.Context, l *landing) error {
	wide, named := *l, map[uint64]bool{}
	wide.unseen = l.wideGaps(l.unseen, named)
	if len(named) == 0 {
		return nil
	}
	keys, err := ask.All[string](ctx, st.conn, "SELECT "+l.KeyOf("o")+" FROM ("+render("ours", l)+") o")
	l.wide, l.named = &wide, slices.DeleteFunc(keys, func(key string) bool { return !named[digestOf(key)] })
	return err
}

// SawKey is Saw for a version at the key of row o, which a gap that names other keys does not hold.
func (l *landing) SawKey(id, xid, originID, originXid string) string {
	saw := l.Saw(id, xid, originID, originXid)
	if l.wide == nil {
		return saw
	}
	return fmt.Sprintf("(%s OR %s AND %s <> ALL (%s::text[]))", saw, l.wide.Saw(id, xid, originID, originXid), l.KeyOf("o"), lineage.Texts(l.named))
}

// unsharedBases returns the keys that cannot be joined, since one side never had the row as the base has it.
func (st *staging) unsharedBases(ctx context.Context, l *landing) (map[string]bool, error) {
	if !l.Gapped() && l.declined == nil && (st.plan.Common == nil || st.plan.Common.At != nil) {
		return nil, nil
	}
	barred := *l
	barred.declined = l.declined.Where(st.plan.BarsJoins)
	wide, named := barred, map[uint64]bool{}
	wide.unseen, wide.declined = l.wideGaps(l.unseen, named), l.wideGaps(barred.declined, named)
	keys, err := ask.All[string](ctx, st.conn, render("unshared bases", &wide))
	if err == nil && len(named) > 0 {
		var more []string
		more, err = ask.All[string](ctx, st.conn, render("unshared bases", &barred))
		keys = append(keys, slices.DeleteFunc(more, func(key string) bool { return !named[digestOf(key)] })...)
	}
	unshared := map[string]bool{}
	for _, key := range keys {
		unshared[key] = true
	}
	return unshared, err
}
