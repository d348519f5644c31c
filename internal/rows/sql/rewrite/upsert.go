package rewrite

import (
	"cmp"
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
// All of s but the conflict clause has been translated.
func (t *Translation) upsert(s *pg.InsertStmt, conflict *pg.OnConflictClause, relation Relation, variant views.Variant) *pg.WithClause {
	table, alias := relation.Table, aliasOf(s.Relation)
	if len(table.Columns) == 0 || table.Inherited {
		panic(unsupported("ON CONFLICT DO UPDATE on this table"))
	}
	proposed, numbered, updated := t.Fresh("proposed"), t.Fresh("numbered"), t.Fresh("updated")
	self, rowType := schema.Quote(alias), t.builder.Rows(table).SQL()
	row := fmt.Sprintf("ROW(%s)::%s", quoteAll(analysis.ColumnNames(table)), rowType)

	update := &pg.UpdateStmt{Relation: clone(s.Relation), TargetList: conflict.TargetList, WhereClause: conflict.WhereClause}
	t.update(update, views.RepeatUpsert)
	update.FromClause = append(update.FromClause, fromItem("%s tine_p", numbered), fromItem("LATERAL (SELECT (tine_p.tine_row).*) excluded"))
	same := t.builder.Same(table, self, "(tine_p.tine_rival)")
	if update.WhereClause != nil { // which is tested only on the rivals
		update.WhereClause = expression("CASE WHEN "+same+" THEN $1 END", update.WhereClause)
	}
	update.WhereClause = and(expression(same), update.WhereClause)
	update.ReturningList = results("tine_p.tine_number, ROW(%s.*)::%s", self, rowType)

	insert := &pg.InsertStmt{Relation: s.Relation, Cols: s.Cols, SelectStmt: s.SelectStmt, Override: s.Override}
	variant.Upsert = true
	t.pointAtWriter(insert.Relation, relation, "INSERT", variant)
	// A rival that the statement's snapshot lacks would escape the UPDATE. Claiming it finds that out.
	insert.ReturningList = results(`%s AS tine_row, tine_existing AS tine_rival, CASE WHEN tine_existing IS DISTINCT FROM NULL AND %s(tine_existing, 3, 'w') IS NULL
		THEN tine_run.refuse('21000', 'ON CONFLICT DO UPDATE command cannot affect row a second time') END`, row, t.builder.Claim(table).SQL())

	helpers := addCTE(s.WithClause, proposed, &pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: insert}})
	helpers = addCTE(helpers, numbered, parse(fmt.Sprintf("SELECT pg_catalog.row_number() OVER () AS tine_number, tine_row, tine_rival FROM %s", proposed)))
	helpers = addCTE(helpers, updated, &pg.Node{Node: &pg.Node_UpdateStmt{UpdateStmt: update}})

	xmax := contains(pg.MakeListNode(s.ReturningList), func(n *pg.Node) bool { return qualified(n.GetColumnRef().GetFields()).Name == "xmax" })
	echo, extra := t.builder.Echo(table, xmax), ""
	if xmax {
		extra = ", CASE WHEN tine_updated THEN pg_catalog.pg_current_xact_id()::xid ELSE '0' END"
		s.ReturningList = analysis.ExpandStars(s.ReturningList, alias, analysis.ColumnNames(table), true)
	}
	s.Relation = &pg.RangeVar{Schemaname: echo.Schema, Relname: echo.Name, Inh: true, Relpersistence: "p", Alias: &pg.Alias{Aliasname: alias}}
	s.Cols, s.WithClause = nil, nil
	s.SelectStmt = parse(fmt.Sprintf(`SELECT (tine_row).* %s FROM (
		SELECT tine_number, tine_row, false AS tine_updated FROM %s WHERE tine_rival IS NOT DISTINCT FROM NULL
		UNION ALL SELECT *, true FROM %s) tine_written ORDER BY tine_number`, extra, numbered, updated))
	return helpers
}

// arbiters returns the names of the indexes that ON CONFLICT means.
func (t *Translation) arbiters(conflict *pg.OnConflictClause, relation Relation) (names []string) {
	infer, updates := conflict.Infer, conflict.Action == pg.OnConflictAction_ONCONFLICT_UPDATE
	if infer == nil && updates {
		panic(sqlstate.Errorf(sqlstate.Syntax, "ON CONFLICT DO UPDATE requires inference specification or constraint name"))
	}
	indexes := slices.Clone(relation.Table.Indexes)
	for _, p := range relation.Table.Partitions {
		if infer == nil || p.Name == relation.Name {
			indexes = append(indexes, p.Indexes...)
		}
	}
	for _, element := range infer.GetIndexElems() {
		if name := element.GetIndexElem().Name; name != "" && relation.Table.Column(name) == nil {
			panic(sqlstate.Errorf(sqlstate.UndefinedColumn, `column "%s" does not exist`, name))
		}
	}
	for _, index := range indexes {
		switch {
		case !index.Unique && index.Constraint != "x":
		case infer.GetConname() != "" && (index.Constraint == "" || index.Name != infer.Conname):
		case len(infer.GetIndexElems()) > 0 && !infers(infer, index):
		case index.Deferrable:
			panic(sqlstate.Errorf(sqlstate.Prerequisite, "ON CONFLICT does not support deferrable unique constraints/exclusion constraints as arbiters"))
		case updates && index.Excludes():
			panic(sqlstate.Errorf(sqlstate.WrongObject, "ON CONFLICT DO UPDATE not supported with exclusion constraints"))
		default:
			names = append(names, index.Name)
		}
	}
	switch {
	case len(names) > 0 || infer == nil:
		return names
	case infer.Conname != "":
		panic(sqlstate.Errorf(sqlstate.UndefinedObject, `constraint "%s" for table "%s" does not exist`, infer.Conname, relation.Name.Name))
	}
	panic(sqlstate.Errorf(sqlstate.InvalidReference, "there is no unique or exclusion constraint matching the ON CONFLICT specification"))
}

func infers(infer *pg.InferClause, index schema.Index) bool {
	var wanted, keys, given []string
	for _, n := range infer.IndexElems {
		element := n.GetIndexElem()
		if len(element.Opclass) > 0 {
			panic(unsupported("an operator class in ON CONFLICT"))
		}
		key := outline(cmp.Or(element.Expr, column(element.Name)))
		if collation := qualified(element.Collation).Name; collation != "" && !slices.ContainsFunc(index.Keys, func(k schema.IndexKey) bool {
			return k.Collation != "" && outline(expression(k.Expression)) == key && qualified(expression("x COLLATE "+k.Collation).GetCollateClause().Collname).Name == collation
		}) {
			return false
		}
		wanted = append(wanted, key)
	}
	for _, key := range index.Keys {
		keys = append(keys, outline(expression(key.Expression)))
	}
	slices.Sort(wanted)
	slices.Sort(keys)
	if index.Excludes() || !slices.Equal(slices.Compact(wanted), slices.Compact(keys)) {
		return false
	}
	for _, term := range conjuncts(infer.WhereClause) {
		given = append(given, outline(term))
	}
	return index.Predicate == "" ||
		!slices.ContainsFunc(conjuncts(expression(index.Predicate)), func(term *pg.Node) bool { return !slices.Contains(given, outline(term)) })
}

// outline spells an expression without the casts and qualifiers that PostgreSQL adds or drops when it stores one.
func outline(e *pg.Node) string {
	e = clone(e)
	inspect(e, func(n *pg.Node) bool {
		for n.GetTypeCast() != nil {
			n.Node = n.GetTypeCast().Arg.Node
		}
		switch v := n.Node.(type) {
		case *pg.Node_ColumnRef:
			v.ColumnRef.Fields = v.ColumnRef.Fields[len(v.ColumnRef.Fields)-1:]
		case *pg.Node_AExpr:
			switch e := v.AExpr; e.Kind {
			case pg.A_Expr_Kind_AEXPR_LIKE, pg.A_Expr_Kind_AEXPR_ILIKE:
				e.Kind = pg.A_Expr_Kind_AEXPR_OP
			case pg.A_Expr_Kind_AEXPR_IN:
				e.Kind = map[bool]pg.A_Expr_Kind{true: pg.A_Expr_Kind_AEXPR_OP_ANY, false: pg.A_Expr_Kind_AEXPR_OP_ALL}[qualified(e.Name).Name == "="]
				e.Rexpr = &pg.Node{Node: &pg.Node_AArrayExpr{AArrayExpr: &pg.A_ArrayExpr{Elements: e.Rexpr.GetList().GetItems()}}}
			}
		case *pg.Node_FuncCall:
			v.FuncCall.Funcname = v.FuncCall.Funcname[len(v.FuncCall.Funcname)-1:]
			v.FuncCall.Funcformat = pg.CoercionForm_COERCE_EXPLICIT_CALL
		}
		return true
	})
	return strings.TrimSuffix(deparseExpression(e), " = true")
}
