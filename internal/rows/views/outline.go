package views

import (
	"context"
	"strings"

	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/schema"
)

// An outline is a statement over one layer of each table, which has statistics and indexes as a plain table does.
// It is planned, to learn how PostgreSQL would read each, and cannot be run.

// OutlineSQL takes the text of one, and whether its tables are to be read by their indexes however small they are. See runtime_outline.sql.
const OutlineSQL = `SELECT tine_run.outline($1, $2)`

// Outline is OutlineSQL for a text that runs none of the user's code, on one of Tine's own connections. With byIndex it has no merge joins either.
func (r *Runtime) Outline(ctx context.Context, query string, byIndex bool, path []string) (string, error) {
	quoted := make([]string, len(path))
	for i, name := range path {
		quoted[i] = schema.Quote(name)
	}
	return ask.One[string](ctx, r.store.Pool(), `SELECT coalesce(tine_run.outline_as_branch($1, $2, $3)::text, '')`, query, byIndex, strings.Join(quoted, ", "))
}

// A Layer is what stands for a table in an outline.
type Layer string

func (l Layer) identity() string { return string(l) }

// StandIn returns the layer that has most of a table's rows, and their number. That is main's own table unless it has fewer than so many.
func (s Size) StandIn(t *schema.Table, small int64) (Layer, int64) {
	switch {
	case t.Private, s.Rows < small && s.Versions > max(s.Rows, s.History):
		return "versions", s.Versions
	case s.Rows < small && s.History > s.Rows:
		return "history", s.History
	}
	return "live", s.Rows
}

// Outline names a view of that layer, with the table's columns.
func (b *Builder) Outline(t *schema.Table, of Layer) schema.Name {
	return b.table(t).require("outline", of)
}
