package rewrite

// Which writes go as sets. See sets.go in package views.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/views"
)

// defaultSingly is the number of rows that a statement writes singly. They cost about what one set does at least.
const defaultSingly = 64

// A setWrite is the one write of a statement that goes as sets.
type setWrite struct {
	target  *pg.RangeVar
	command string
	draws   string      // see views.Variant
	rest    *upsertRest // in place of all that, for an upsert

	// Known once the target has been pointed at its writer.
	table   *schema.Table
	variant views.Variant
}

// planSets finds that write, if there is one, in a statement that has been bound.
func (t *Translation) planSets(n *pg.Node) {
	t.sets = setWrite{}
	var r *pg.RangeVar
	var set []string
	command := "INSERT"
	switch s := unwrap(n).(type) {
	case *pg.CopyStmt:
		if s.IsFrom {
			r = s.Relation
		}
	case *pg.InsertStmt:
		if t.mayGiveMany(s.SelectStmt.GetSelectStmt()) && !contains(pg.MakeListNode(s.ReturningList), namesSystemColumn) {
			r = s.Relation
		}
	case *pg.UpdateStmt:
		if len(s.ReturningList) == 0 {
			r, command, set = s.Relation, "UPDATE", targetNames(s.TargetList)
		}
	case *pg.DeleteStmt:
		if len(s.ReturningList) == 0 {
			r, command = s.Relation, "DELETE"
		}
	}
	if r == nil || t.plan.Bare(r) || t.probed[r] != "" && !slices.Contains(t.ranged, r) || t.placed[r] ||
		contains(n, func(part *pg.Node) bool { return part != n && syntax.ReturningOf(part) != nil }) { // another write
		return
	}
	relation := t.Among(nil).Resolve(r)
	if relation.Table == nil || relation.Partition != nil || t.mayLookMeanwhile(n) || !t.builder.WritesSets(relation.Table, command, set) {
		return
	}
	if s := n.GetInsertStmt(); s.GetOnConflictClause() != nil {
		t.planUpsert(s, relation.Table)
		return
	}
	if len(n.GetUpdateStmt().GetFromClause()) > 0 && t.builder.EditsUpdates(relation.Table, set) {
		return // a join may come to a row twice, and a set drops the second only after the trigger has run for it
	}
	t.sets = setWrite{target: r, command: command, draws: t.drawnInSets(n, relation.Table)}
	t.result.Retryable = true // see CodeGathers
}

// drawnInSets returns the column whose keys may be drawn after the rows have been computed, or "". The statement must give it no value, and have no way to tell.
func (t *Translation) drawnInSets(n *pg.Node, table *schema.Table) string {
	var given []string
	if s := n.GetInsertStmt(); s != nil && len(s.ReturningList) == 0 {
		given = targetNames(s.Cols)
	} else if s := n.GetCopyStmt(); s != nil && s.WhereClause == nil {
		given = nameParts(s.Attlist)
	}
	mayTell := func(f *bind.Function) bool { return f.Users || views.UsesSequence(f.Name.Name) }
	if len(given) == 0 || fault.Slow("draws") || slices.ContainsFunc(slices.Concat(t.Bound.Named, t.Bound.Implied), mayTell) ||
		len(reachedIn(t.Catalog, append(calledIn(n), impliedIn(t)...))) > 0 || contains(n, t.isComputedRelation) {
		return ""
	}
	if name := t.builder.DrawsInSets(table); !slices.Contains(given, name) {
		return name
	}
	return ""
}

// isComputedRelation reports whether a node names a sequence, or anything that may read one.
func (t *Translation) isComputedRelation(n *pg.Node) bool {
	r := n.GetRangeVar()
	if r == nil {
		return false
	}
	relation := t.Find(schema.Name{Schema: r.Schemaname, Name: r.Relname})
	return relation.View != nil || relation.Sequence != nil || relation.Temp || relation.Table == nil && views.UsesSequence(r.Relname)
}

func namesSystemColumn(n *pg.Node) bool {
	return slices.Contains(systemColumns, qualified(n.GetColumnRef().GetFields()).Name)
}

func (t *Translation) mayGiveMany(source *pg.SelectStmt) bool {
	return source != nil && (len(source.ValuesLists) > t.builder.Singly ||
		source.Larg != nil || len(source.FromClause) > 0 || slices.ContainsFunc(source.TargetList, t.ReturnsSet))
}

// mayLookMeanwhile reports whether a write may call a volatile function of the user's, which sees the rows that it has written so far.
func (t *Translation) mayLookMeanwhile(write *pg.Node) bool {
	reached := reachedIn(t.Catalog, append(calledIn(write), impliedIn(t)...))
	if contains(write, func(n *pg.Node) bool {
		r := n.GetRangeVar()
		if r == nil {
			return false
		}
		relation := t.Find(schema.Name{Schema: r.Schemaname, Name: r.Relname})
		return relation.View != nil || relation.Temp || t.Routine && relation.Table == nil
	}) {
		reached = t.Catalog.Functions
	}
	return slices.ContainsFunc(reached, func(f *schema.Function) bool { return f.Volatility == "v" && f.Result != "trigger" && f.Kind != "p" })
}

// pointAt makes a variant that of the write, if r is its target.
func (w *setWrite) pointAt(r *pg.RangeVar, table *schema.Table, variant *views.Variant, singly int) {
	if r == w.target {
		variant.Sets, variant.Singly, variant.Draws = w.command, singly, w.draws
		w.table, w.variant = table, *variant
	}
}

// gatherSets puts a translated UPDATE or DELETE inside the statement that gathers the rows which its writer leaves.
func (t *Translation) gatherSets(n *pg.Node) {
	w := t.sets
	t.sets = setWrite{}
	if w.table == nil || w.command == "INSERT" {
		return
	}
	frame := parse(t.builder.InSets(w.table, w.variant, "DELETE FROM t", aliasOf(w.target)))
	inside := frame.GetInsertStmt().WithClause.Ctes[0].GetCommonTableExpr().Ctequery
	*syntax.ReturningOf(n) = inside.GetDeleteStmt().ReturningList
	inside.Node, n.Node, t.result.Tag = n.Node, frame.Node, w.command
}
