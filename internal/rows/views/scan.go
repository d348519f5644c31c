package views

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// PostgreSQL has no statistics for a union of layers, and runs no correlated probe in parallel. So before a statement
// that reads much of a large table, the session surveys how much of each has been written, and picks a form to suit.
//
// What must hold: a survey is advice. All other forms are right whatever has been written, and Untouched checks again
// in the statement's own snapshot, before it reads a row.

// A Scan is one of those forms, as tine_run.survey spells it. The zero Scan is none.
type Scan byte

// The forms.
const (
	Untouched Scan = '0' // main's table alone
	Hashed    Scan = '1' // the keys that hide rows are kept in memory
	Joined    Scan = '2' // they are joined, on disk if need be
	Shaded    Scan = '3' // likewise, but few versions lie over the farthest branch's, and those that they hide are kept in memory
)

// SurveySQL takes a token, an array of the IDs of tables that are not private, and the number of versions that is too many to be Hashed.
const SurveySQL = `SELECT tine_run.survey($1, $2, $3)`

// For returns the form that serves a table in place of s, or none.
func (s Scan) For(t *schema.Table) Scan {
	switch {
	case s == Untouched:
	case len(t.Key) == 0:
		return 0
	case !(table{Table: t}).HashesKeys():
		return Joined
	}
	return s
}

// IsShaded is for a template.
func (r Read) IsShaded() bool { return r.Scan == Shaded }

// Nearer is the same source, less its farthest branch.
func (s source) Nearer() source {
	s.Branches = fmt.Sprintf("pg_catalog.trim_array(%s, 1)", s.Branches)
	return s
}

// HashesKeys reports whether the planner can surely hash the table's keys.
func (t table) HashesKeys() bool {
	return !slices.ContainsFunc(t.KeyColumns(), func(c *schema.Column) bool {
		return !hashable(c) || strings.ContainsAny(c.Stored, ".[") || c.Equal != "OPERATOR(pg_catalog.=)"
	})
}

func (s Scan) form() string {
	return map[Scan]string{Untouched: "untouched", Hashed: "hashed", Joined: "whole", Shaded: "whole"}[s]
}

// A Size estimates the rows of a table's layers, from the server's statistics.
type Size struct {
	Rows     int64 // that hold its current ones
	History  int64
	Versions int64 // of an average branch that has some
	Bytes    int64 // of Rows
}

// Size is that of a table.
func (r *Runtime) Size(ctx context.Context, id int64) (s Size, err error) {
	err = r.store.Pool().QueryRow(ctx, file("size"), id).Scan(&s.Rows, &s.History, &s.Versions, &s.Bytes)
	return s, err
}

// Distinct estimates the values of one of its fields in the same way.
func (r *Runtime) Distinct(ctx context.Context, id int64, field string) (values float64, err error) {
	err = r.store.Pool().QueryRow(ctx, file("distinct"), id, field).Scan(&values)
	return values, err
}

// AllKept is Kept for a scan of the history, whose index then passes over the rows that main has added since the cut.
func (s source) AllKept(row string) string {
	return fmt.Sprintf("%s AND %s.tine_from < pg_catalog.pg_snapshot_xmax(%s)", s.Kept(row), row, s.Cut)
}

// Beside is the same source, but the planner can know its branches only once it has a value that is never null.
func (s source) Beside(value string) source {
	s.Branches = fmt.Sprintf("CASE pg_catalog.num_nulls(%s) WHEN 0 THEN %s END", value, s.Branches)
	return s
}

// Typical is the same source, but the planner takes it for an average one, and not for one of which its statistics have no row.
// It never folds a comparison of rows. A subquery would hide the values too, but would keep the union from being read in parallel.
func (s source) Typical() source {
	const hidden = "CASE WHEN (0, 0) OPERATOR(pg_catalog.<) (1, 1) THEN %s END"
	s.Branches, s.Horizon = fmt.Sprintf(hidden, s.Branches), fmt.Sprintf(hidden, s.Horizon)
	return s
}
