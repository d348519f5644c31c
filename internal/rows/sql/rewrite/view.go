package rewrite

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/place"
	"github.com/tinedb/tine/internal/rows/sql/rules"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	"github.com/tinedb/tine/internal/rows/views"
)

// view names a copy of one of the user's views.
func (t *Translation) view(view *schema.View) schema.Name {
	switch {
	case view.Rows != nil:
		return t.builder.Rows(view.Rows)
	case view.Unfilled:
		panic(sqlstate.Hinted(sqlstate.Errorf(sqlstate.Prerequisite, `materialized view "%s" has not been populated`, view.Name.Name), "Use the REFRESH MATERIALIZED VIEW command."))
	case view.Kind == "m": // in a cut that release 0.2.0 or earlier took
		panic(sqlstate.Hinted(unsupported("reading main's contents of materialized view %s", view.Name.Name), "Run REFRESH MATERIALIZED VIEW in the branch first."))
	case view.Kind != "v":
		panic(sqlstate.Hinted(unsupported("reading %s", view.Name.Name), "Tine does not version foreign tables or extensions' tables."))
	}
	rules.UnfilteredView(&t.nested(nil).Statement, view)
	t.sought.noteReached(nil, view)
	if t.Routine && t.readsPath(view, map[*schema.View]bool{}) {
		t.ReadsPath()
	}
	t.uses.code, t.result.Retryable = true, true                                                                // see checkLater
	if t.builder.Lookup.Tag() != "" && !t.followsLookup(view, t.builder.Lookup.Path != nil, map[visit]bool{}) { // with one copy, it has one row type
		defer t.builder.Under(views.Lookup{})()
	}
	return t.requireTagged(fmt.Sprint("view", view.OID), func(self schema.Name, role string) string {
		query := t.ViewQuery(view)
		inner := t.forView(view, query)
		inner.prepare(query)
		inner.survey(query)
		inner.selection(query.GetSelectStmt(), true)
		return inner.underPath(createView(self, view, query, "SELECT", role))
	})
}

var definition = bind.Definition

func isBarrier(option string) bool { return strings.HasPrefix(option, "security_barrier=") }

func createView(self schema.Name, view *schema.View, query *pg.Node, rights, role string) string {
	columns := ""
	if len(view.Columns) > 0 {
		columns = "(" + quoteAll(view.Columns) + ")"
	}
	kept := slices.DeleteFunc(slices.Clone(view.Options), func(o string) bool {
		return !isBarrier(o) && (!strings.HasPrefix(o, "check_option=") || rights == "SELECT")
	})
	options := ""
	if len(kept) > 0 {
		options = "WITH (" + strings.Join(kept, ", ") + ")"
	}
	return fmt.Sprintf("CREATE VIEW %[1]s %[2]s %[3]s AS %[4]s; GRANT %[5]s ON %[1]s TO %[6]s", self.SQL(), columns, options, deparse(query), rights, role)
}

// base returns a view's query, and the one relation in it, if that is all that it reads.
func base(view *schema.View) (*pg.SelectStmt, *pg.RangeVar) {
	s := definition(view).GetSelectStmt()
	if len(s.FromClause) != 1 || s.WithClause != nil {
		return s, nil
	}
	return s, s.FromClause[0].GetRangeVar()
}

// writtenColumns describes a relation's columns by the table columns that a write to them sets.
func (t *Translation) writtenColumns(relation Relation, command string) *schema.Table {
	if relation.Partition != nil {
		own := &schema.Table{}
		for _, c := range relation.Table.Columns {
			own.Columns = append(own.Columns, c.In(relation.Partition))
		}
		return own
	}
	if relation.View == nil || t.hasInsteadTrigger(relation.View, command) {
		return relation.Table
	}
	s, r := base(relation.View)
	if r == nil {
		return nil
	}
	below, table := t.writtenColumns(t.nested(nil).Resolve(r), command), new(schema.Table)
	for i, name := range relation.View.Columns {
		var c schema.Column
		if source := qualified(s.TargetList[i].GetResTarget().Val.GetColumnRef().GetFields()).Name; below != nil && below.Column(source) != nil {
			c = *below.Column(source)
		}
		if c.Generated+c.Identity != "" && c.Identity != "d" && slices.ContainsFunc(relation.View.Defaults, func(d schema.Column) bool { return d.Name == name }) {
			panic(unsupported("writing through view %s, which has a default for a generated column,", relation.Name.Name))
		}
		c.Name = name
		table.Columns = append(table.Columns, c)
	}
	return table
}

func (t *Translation) hasInsteadTrigger(view *schema.View, command string) bool {
	return slices.ContainsFunc(view.Triggers, func(trigger schema.Trigger) bool {
		g := translator{t}.Trigger(trigger)
		return g.Row && slices.Contains(g.Operations, strings.TrimSuffix(strings.Replace(command, "COPY", "INSERT", 1), " FROM"))
	})
}

// writableView names a copy of a view that takes one command. It has the
// view's INSTEAD OF triggers, or else reads from its table's writer, and
// PostgreSQL decides whether it can be written through.
func (t *Translation) writableView(view *schema.View, command string, variant views.Variant) schema.Name {
	t.view(view)
	if t.hasInsteadTrigger(view, command) {
		return t.builder.InsteadOf(view, t.view(view))
	}
	s, r := base(view)
	if r == nil {
		panic(sqlstate.Errorf(sqlstate.Prerequisite, `cannot %s view "%s"`, map[string]string{"INSERT": "insert into", "DELETE": "delete from", "UPDATE": "update"}[command], view.Name.Name))
	}
	if contains(s, place.IsStorage) {
		panic(unsupported("writing through a view that names ctid or tableoid"))
	}
	var set []string
	for i, name := range view.Columns {
		if slices.Contains(variant.Set, name) {
			set = append(set, qualified(s.TargetList[i].GetResTarget().Val.GetColumnRef().GetFields()).Name)
		}
	}
	sum := sha256.Sum256(fmt.Append(nil, command, variant))
	return t.requireTagged(fmt.Sprintf("writer%d_%x", view.OID, sum[:6]), func(self schema.Name, role string) string {
		inner := t.forView(view, selectNode(s))
		inner.prepare(selectNode(s))
		// A guard would make it a join, which cannot be written through.
		variant.Set, variant.Barrier = set, variant.Barrier || !inner.Guards.Safe(s.WhereClause) || !inner.Guards.Safe(s.TargetList...)
		// The planner drops a security barrier's condition when it flattens the view with triggers that lies below.
		variant.Barrier = variant.Barrier || slices.ContainsFunc(view.Options, isBarrier)
		inner.pointAtWriter(r, inner.target(r, command), command, variant)
		from := s.FromClause
		s.FromClause = nil
		inner.selection(s, false)
		s.FromClause = from
		return inner.underPath(createView(self, view, selectNode(s), "SELECT, INSERT, UPDATE, DELETE", role)) + ";" + t.builder.Defaults(view, self)
	})
}
