package rewrite

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	"github.com/tinedb/tine/internal/rows/views"
)

// upsert turns ON CONFLICT DO UPDATE, which a view does not take, into
//
//	WITH proposed AS (INSERT ... RETURNING each row, and the rival that kept it out),
//	     updated AS (UPDATE ... FROM the proposed rows that have a rival RETURNING *)
//	INSERT INTO echo SELECT the rows of both, in order RETURNING ...
//
// All of s but the conflict clause has been translated. old is the result of returnsOld.
func (t *Translation) upsert(s *pg.InsertStmt, conflict *pg.OnConflictClause, relation Relation, variant views.Variant, old bool) *pg.WithClause {
	table, alias := relation.Table, aliasOf(s.Relation)
	if len(table.Columns) == 0 || table.Inherited {
		panic(unsupported("ON CONFLICT DO UPDATE on this table"))
	}
	proposed, numbered, updated := t.Fresh("proposed"), t.Fresh("numbered"), t.Fresh("updated")
	self, rowType := schema.Quote(alias), t.builder.Rows(table).SQL()
	var columns []string // qualified, since a function may have variables of their names
	for _, name := range analysis.ColumnNames(table) {
		columns = append(columns, "tine_new."+schema.Quote(name))
	}
	row := fmt.Sprintf("ROW(%s)::%s", strings.Join(columns, ", "), rowType)

	update := &pg.UpdateStmt{Relation: clone(s.Relation), TargetList: conflict.TargetList, WhereClause: conflict.WhereClause}
	t.probed[update.Relation] = views.ByKey
	variant.Set, variant.Commands = targetNames(update.TargetList), []string{"INSERT", "UPDATE"}
	volatile := update.WhereClause != nil && t.Guards.Volatile(update.WhereClause)
	// Unless it looks each rival up, a plan may make all the insertions first. So the UPDATE is handed them instead.
	updating := views.Variant{Set: variant.Set, Repeat: views.RepeatUpsert}
	if (t.ties.copies || t.callsOwn(conflict) || showsOrder(table, variant.Set)) && !t.builder.LooksUp(table) {
		updating.Given, updating.Parts = true, assignedInPart(update.TargetList)
	}
	t.update(update, updating)
	update.FromClause = append(update.FromClause, fromItem("%s tine_p", numbered), fromItem("LATERAL (SELECT (tine_p.tine_row).*) excluded"))
	same := t.builder.Same(table, self, "(tine_p.tine_rival)")
	update.ReturningList = results("tine_p.tine_number, ROW(%s.*)::%s, tine_p.tine_rival", self, rowType)
	if updating.Given {
		same = "tine_p.tine_rival IS DISTINCT FROM NULL"
		giveRivals(update, table, alias, updating)
		update.ReturningList = results("tine_p.tine_number, %s, tine_p.tine_rival", row)
	}
	if update.WhereClause != nil { // which is tested only on the rivals
		update.WhereClause = expression("CASE WHEN "+same+" THEN $1 END", update.WhereClause)
	}
	if volatile { // it may have named no column until now
		update.FromClause = append(update.FromClause, t.Guards.Guard(update.WhereClause))
	}
	update.WhereClause = and(expression(same), update.WhereClause)

	insert := &pg.InsertStmt{Relation: s.Relation, Cols: s.Cols, SelectStmt: s.SelectStmt, Override: s.Override}
	variant.Upsert = true
	rest, arbiters := t.restOf(s, table, variant.Arbiters)
	if rest != nil {
		variant.Leaves, variant.Singly = true, t.builder.Singly
	}
	t.pointAtWriter(insert.Relation, relation, "INSERT", variant)
	insert.Relation.Alias = &pg.Alias{Aliasname: "tine_new"}
	// A rival that the statement's snapshot lacks would escape the UPDATE. Claiming it finds that out.
	insert.ReturningList = results(`%s AS tine_row, tine_existing AS tine_rival, CASE WHEN tine_existing IS DISTINCT FROM NULL AND %s(tine_existing, 3, 'w') IS NULL
		THEN tine_run.refuse('21000', 'ON CONFLICT DO UPDATE command cannot affect row a second time') END`, row, t.builder.ClaimRival(table).SQL())
	var notLeft, later string
	if rest != nil {
		insert.ReturningList, notLeft = append(insert.ReturningList, results("tine_run.is_left() AS tine_left")...), " WHERE NOT tine_left"
		later = fmt.Sprintf("UNION ALL SELECT pg_catalog.row_number() OVER () + %d, tine_row, NULL FROM (%s) tine_rest", t.builder.Singly, t.writeRest(rest, table, alias, proposed, arbiters))
	}

	helpers := addCTE(s.WithClause, proposed, &pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: insert}})
	helpers = addCTE(helpers, numbered, parse(fmt.Sprintf("SELECT pg_catalog.row_number() OVER () AS tine_number, tine_row, tine_rival FROM %s%s", proposed, notLeft)))
	helpers = addCTE(helpers, updated, &pg.Node{Node: &pg.Node_UpdateStmt{UpdateStmt: update}})

	xmax := contains(pg.MakeListNode(s.ReturningList), func(n *pg.Node) bool { return qualified(n.GetColumnRef().GetFields()).Name == "xmax" })
	inspect(pg.MakeListNode(s.ReturningList), func(n *pg.Node) bool {
		parts := nameParts(n.GetColumnRef().GetFields())
		if old && len(parts) == 2 && parts[0] == "old" {
			n.Node = expression(fmt.Sprintf("(%s.tine_existing).%s", self, schema.Quote(parts[1]))).Node
		}
		return old && len(parts) == 0
	})
	echo, extra := t.builder.Echo(table, xmax || old), ""
	if xmax || old {
		extra = ", CASE WHEN tine_rival IS DISTINCT FROM NULL THEN pg_catalog.pg_current_xact_id()::xid ELSE '0' END, tine_rival"
		s.ReturningList = t.spellWholeRows(s.ReturningList, table, alias)
	}
	pointAtEcho(s, echo, alias)
	// The first row starts the INSERT. Then the UPDATE draws the rest, one at a time if it looks their rivals up.
	s.SelectStmt = parse(fmt.Sprintf(`SELECT (tine_row).* %s FROM (
		SELECT tine_number, tine_row, tine_rival FROM (TABLE %[2]s LIMIT 1) tine_first WHERE tine_rival IS NOT DISTINCT FROM NULL
		UNION ALL SELECT * FROM %[3]s
		UNION ALL SELECT tine_number, tine_row, tine_rival FROM %[2]s WHERE tine_number > 1 AND tine_rival IS NOT DISTINCT FROM NULL %[4]s) tine_written ORDER BY tine_number`, extra, numbered, updated, later))
	return helpers
}

func pointAtEcho(s *pg.InsertStmt, echo schema.Name, alias string) {
	s.Relation = &pg.RangeVar{Schemaname: echo.Schema, Relname: echo.Name, Inh: true, Relpersistence: "p", Alias: &pg.Alias{Aliasname: alias}}
	s.Cols, s.WithClause = nil, nil
}

// callsOwn reports whether a conflict clause, which has yet to be translated, may call a function of the user's.
func (t *Translation) callsOwn(conflict *pg.OnConflictClause) bool {
	return contains(&pg.Node{Node: &pg.Node_OnConflictClause{OnConflictClause: conflict}}, func(n *pg.Node) bool {
		return n.GetFuncCall() != nil && len(t.OwnFunctions(qualified(n.GetFuncCall().Funcname))) > 0
	})
}

// assignedInPart names the columns of which a SET assigns an element or a field.
func assignedInPart(set []*pg.Node) (names []string) {
	for _, n := range set {
		if target := n.GetResTarget(); len(target.Indirection) > 0 && !slices.Contains(names, target.Name) {
			names = append(names, target.Name)
		}
	}
	return names
}

// giveRivals fits an upsert's UPDATE to a writer that is Given its rows. The target's alias passes to the rival.
func giveRivals(update *pg.UpdateStmt, table *schema.Table, alias string, v views.Variant) {
	update.Relation.Alias = &pg.Alias{Aliasname: "tine_new"}
	update.FromClause = append(update.FromClause, fromItem("LATERAL (SELECT (tine_p.tine_rival).*) %s", schema.Quote(alias)))
	set := []*pg.Node{pg.MakeResTargetNodeWithNameAndVal("tine_existing", column("tine_p", "tine_rival"), -1)}
	for _, name := range analysis.ColumnNames(table) {
		if !slices.Contains(v.Set, name) || slices.Contains(v.Parts, name) {
			set = append(set, pg.MakeResTargetNodeWithNameAndVal(name, column(alias, name), -1))
		}
	}
	update.TargetList = slices.Concat(set, update.TargetList)
	for _, n := range update.TargetList { // unlike a column, a field can be assigned whole and then in part
		if target := n.GetResTarget(); slices.Contains(v.Parts, target.Name) {
			target.Name, target.Indirection = "tine_parts", slices.Insert(target.Indirection, 0, pg.MakeStrNode(target.Name))
		}
	}
}

// showsOrder reports whether a table's triggers or constraints could tell if an upsert inserted a row before it had set these columns of an earlier one.
func showsOrder(table *schema.Table, set []string) bool {
	moves := func(key schema.IndexKey) bool {
		return key.Column == "" || slices.Contains(set, key.Column) || table.Column(key.Column).Generated != ""
	}
	triggers, indexes := len(table.Triggers), slices.Clone(table.Indexes)
	for _, part := range table.Partitions {
		triggers, indexes = triggers+len(part.Triggers), append(indexes, part.Indexes...)
	}
	return triggers > 0 || slices.ContainsFunc(indexes, func(index schema.Index) bool {
		return (index.Unique || index.Excludes()) && (index.Predicate != "" || slices.ContainsFunc(index.Keys, moves))
	})
}

// spellWholeRows keeps the further columns of an upsert's target out of the stars and whole rows that it returns.
func (t *Translation) spellWholeRows(returning []*pg.Node, table *schema.Table, alias string) []*pg.Node {
	names, columns := []string{alias}, analysis.ColumnNames(table)
	if t.Version >= 180000 && !t.Routine {
		names = append(names, "new")
	}
	for _, name := range names {
		returning = analysis.ExpandStars(returning, name, columns, true)
	}
	row := expression("ROW()::" + t.builder.Rows(table).SQL())
	fields := row.GetTypeCast().Arg.GetRowExpr()
	for _, name := range columns {
		fields.Args = append(fields.Args, column(alias, name))
	}
	for _, result := range returning {
		nested := contains(result, func(n *pg.Node) bool { return len(n.GetSelectStmt().GetFromClause()) > 0 }) // where the name may be another's
		keepName(result.GetResTarget(), func() {
			inspect(result, func(n *pg.Node) bool {
				parts := nameParts(n.GetColumnRef().GetFields())
				switch {
				case len(parts) == 0 || !slices.Contains(names, parts[0]) || !isStar(n) && (len(parts) > 1 || table.Column(parts[0]) != nil):
				case nested || isStar(n):
					panic(sqlstate.Hinted(unsupported("this use of an upsert's whole row, beside xmax,"), "Name the row without .*, or its columns."))
				default:
					n.Node = clone(row).Node
				}
				return len(parts) == 0
			})
		})
	}
	return returning
}

// returnsOld reports whether an upsert returns columns of PostgreSQL 18's old row, and can. They come
// from a further column of its target, which a whole row would show. In a subquery, old might be another relation.
func (t *Translation) returnsOld(s *pg.InsertStmt, table *schema.Table) bool {
	alias := aliasOf(s.Relation)
	if t.Version < 180000 || t.Routine || table == nil || alias == "old" {
		return false
	}
	names := false
	unfit := contains(pg.MakeListNode(analysis.ExpandStars(s.ReturningList, alias, nil, true)), func(n *pg.Node) bool {
		parts := nameParts(n.GetColumnRef().GetFields())
		if len(parts) == 0 {
			return n.GetSubLink() != nil
		}
		names = names || len(parts) == 2 && parts[0] == "old"
		last := parts[len(parts)-1]
		return table.Column(last) == nil && (last != "xmax" || parts[0] == "old")
	})
	return names && !unfit
}
