package follow

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
)

// table is one of main's sets of side tables, as a host has it: a row of tine.copies.
type table struct {
	ID                 int64
	Key, Live, History []field
	Lost               bool // its live rows; see crashes.sql
	Materialized       bool
	Sketch             bool     // see locked.go
	Unshaped           bool     // see unshaped.go
	Stale              []string // see reindex.go
	Announced          bool     `json:"-"`

	copied     *branch.Snapshot // nil while it needs a copy
	indexed    bool
	stamp      string // see tine.require_stamp
	statements map[string]string
}

type field struct{ Name, Type, Equal string }

// Vetted is a condition that fails for a row which names a relation by the wrong OID, and otherwise holds. See tine.names_alike.
func (t *table) Vetted(row string) string {
	condition := "true"
	for _, f := range t.Live {
		if strings.TrimSuffix(f.Type, "[]") == "regclass" {
			condition += fmt.Sprintf(" AND tine.names_alike(ARRAY[%s.%s]::oid[])", row, f.Name)
		}
	}
	return condition
}

// SameKey compares the keys of two rows.
func (t *table) SameKey(a, b string) string {
	terms := make([]string, len(t.Key))
	for i, f := range t.Key {
		terms[i] = fmt.Sprintf("%[1]s.%[2]s %[3]s %[4]s.%[2]s", a, f.Name, f.Equal, b)
	}
	return strings.Join(terms, " AND ")
}

func (t *table) sql(name string) string {
	if t.statements[name] == "" {
		t.statements[name] = render(name, t)
	}
	return t.statements[name]
}

// tables is all of tine.copies at one revision.
type tables struct {
	revision string
	all      []*table
	copied   map[int64]*table
	written  string // the statement that finds which of the copied main has written
}

func readTables(ctx context.Context, host *pgx.Conn) (*tables, error) {
	set := &tables{copied: map[int64]*table{}}
	if err := host.QueryRow(ctx, `SELECT revision::text FROM tine.following`).Scan(&set.revision); err != nil {
		return nil, err
	}
	result, _ := host.Query(ctx, `SELECT layout - '{entry,indexes,versions}'::text[], snapshot::text, indexed, announced, refused IS NOT NULL,
		concat(xmin, ' ', (SELECT tine.types_stamp())) FROM tine.copies ORDER BY id`)
	all, err := pgx.CollectRows(result, func(row pgx.CollectableRow) (*table, error) {
		t := new(table)
		var refused bool
		err := row.Scan(t, into(&t.copied), &t.indexed, &t.Announced, &refused, &t.stamp)
		t.statements = map[string]string{}
		if t.copied != nil && !refused {
			set.copied[t.ID] = t
		}
		return t, err
	})
	set.all, set.written = all, render("written", set.copied)
	return set, err
}

// whole reports whether the host has every table with its indexes, but for those that are behind.
func (t *turn) whole() bool {
	for _, table := range t.tables.all {
		if t.behind[table.ID] == nil && (table.copied == nil || table.unindexed()) {
			return false
		}
	}
	return true
}

// uncopied returns a table if it needs a copy.
func (set *tables) uncopied(id int64) *table {
	if i := slices.IndexFunc(set.all, func(t *table) bool { return t.ID == id && t.copied == nil }); i >= 0 {
		return set.all[i]
	}
	return nil
}

// unready returns a table if no pull may give it rows.
func (set *tables) unready(id int64) *table {
	if i := slices.IndexFunc(set.all, func(t *table) bool { return t.ID == id && (t.copied == nil || t.Sketch || t.awaitsIndexes()) }); i >= 0 {
		return set.all[i]
	}
	return nil
}
