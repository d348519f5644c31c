package rewrite

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/plpgsql"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// PL/pgSQL converts what it assigns, with no cast. This file is admitColumn for its variables and fields, whose types only show as it runs.
// A value that already has the type is not checked again, and passes. One that Tine cannot see is refused.

// Converting is empty unless the branch has a column that admitColumn refuses.
func (p *program) Converting(target []string, from plpgsql.Source) string {
	t := p.t
	if len(t.Catalog.Types) == 0 {
		return ""
	}
	variable := t.objects.Variables.Named(target)
	unknown := variable == nil && len(target) == 1 && t.objects.Variables.IsUntyped(target)
	likeColumn := unknown || variable != nil && (variable.Own || variable.Element != nil)
	// A record takes its fields as they come.
	mayBeRow := unknown || variable != nil && (variable.Kind == "c" || variable.Kind == "p" && !variable.Is("record")) ||
		variable == nil && len(target) == 1 && (target[0] == "new" || target[0] == "old")

	var cases []string
	for _, table := range t.Catalog.Tables {
		for i := range table.Columns {
			c, place := &table.Columns[i], slices.Index(target[1:], table.Columns[i].Name)
			if place < 0 && !likeColumn && !mayBeRow {
				continue
			}
			err := attempt(func() { t.admitColumn(c) })
			if err == nil {
				continue
			}
			t.ties.types = true
			v := p.conversion(c, from)
			refuse := func(condition string) { cases = append(cases, "WHEN "+condition+" THEN "+refusal(err)) }
			switch {
			case place >= 0 && place+2 < len(target):
				refuse(v.hasType(syntax.Column(target[:place+2]...)))
			case mayBeRow && !from.Expression: // a row that is itself such a value is filled field by field
				refuse(v.hasType(syntax.Column(target...)) + " AND (" + isRow(target) + " OR " + v.ofResult(from.Column) + ")")
			case place >= 0 || likeColumn:
				refuse(v.hasType(syntax.Column(target...)) + " AND (" + v.ofResult(from.Column) + ")")
			}
			if mayBeRow && from.Column == 0 {
				refuse(v.intoRow(syntax.Column(target...), from.Expression))
			}
		}
	}
	if cases == nil {
		return ""
	}
	return "(CASE " + strings.Join(cases, " ") + " END)"
}

func typeOf(variable *pg.Node) string {
	return "pg_catalog.pg_typeof(" + deparseExpression(variable) + ")"
}

func isRow(variable []string) string {
	return "tine_run.fields_of(" + typeOf(syntax.Column(variable...)) + ", NULL) OPERATOR(pg_catalog.<>) '{}'"
}

// A conversion spells the conditions under which a query's results would have to be converted to a column's stored type.
type conversion struct {
	*Translation
	column  *schema.Column
	results []bind.Column // nil if they are not known
	list    []*pg.Node    // the expressions that give them, with any stars
}

func (p *program) conversion(c *schema.Column, from plpgsql.Source) conversion {
	v := conversion{Translation: p.sql(), column: c}
	_ = attempt(func() { // if it is no query, nothing is known of it
		query := parse(from.Query)
		v.Bind(query)
		v.results = v.Bound.Columns(unwrap(query))
		list := query.GetSelectStmt().GetTargetList()
		if write, ok := unwrap(query).(interface{ GetReturningList() []*pg.Node }); ok {
			list = write.GetReturningList()
		}
		for _, n := range list {
			v.list = append(v.list, n.GetResTarget().Val)
		}
	})
	return v
}

func (v conversion) stored() string { return "pg_catalog.pg_typeof(NULL::" + v.column.Stored + ")" }

func (v conversion) hasType(variable *pg.Node) string {
	return typeOf(variable) + " OPERATOR(pg_catalog.=) " + v.stored()
}

func (v conversion) isVariable(e *pg.Node) bool {
	return e.GetParamRef() != nil || e.GetColumnRef() != nil && !syntax.IsStar(e) && v.Bound.Of(e).Variable
}

// ofResult is the condition for one of the results.
func (v conversion) ofResult(i int) string {
	if conditions, _ := v.ofEach(v.list, v.results); i < len(conditions) {
		return conditions[i]
	}
	return "true"
}

// ofEach returns the condition for each of some columns, and whether it knows them all.
func (v conversion) ofEach(list []*pg.Node, columns []bind.Column) (conditions []string, known bool) {
	if len(list) > 0 && !slices.ContainsFunc(list, syntax.IsStar) {
		for _, e := range list {
			conditions = append(conditions, v.of(e))
		}
		return conditions, true
	}
	for _, c := range columns {
		conditions = append(conditions, v.ofColumn(c.Value))
	}
	return conditions, columns != nil
}

// ofColumn is the condition for a column of a relation, or a field of a row.
func (v conversion) ofColumn(value bind.Value) string {
	wanted := v.Type(expression("NULL::" + v.column.Type).GetTypeCast().GetTypeName())
	return strconv.FormatBool(value.Type == nil || value.Type != wanted.Type || value.Own != wanted.Own)
}

// of is the condition for an expression.
func (v conversion) of(e *pg.Node) string {
	var choices []*pg.Node
	switch query := e.GetSubLink().GetSubselect().GetSelectStmt(); {
	case e == nil, e.GetAConst().GetIsnull():
		return "false"
	case v.isVariable(e):
		return "NOT " + v.hasType(e)
	case v.originOf(e) != nil:
		return strconv.FormatBool(v.originOf(e).Stored != v.column.Stored)
	case e.GetColumnRef() != nil:
		return v.ofColumn(v.Bound.Of(e).Value)
	case e.GetCoalesceExpr() != nil:
		choices = e.GetCoalesceExpr().Args
	case e.GetCaseExpr() != nil:
		choices = []*pg.Node{e.GetCaseExpr().Defresult}
		for _, when := range e.GetCaseExpr().Args {
			choices = append(choices, when.GetCaseWhen().Result)
		}
	case e.GetSubLink().GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK && len(query.TargetList) == 1:
		choices = []*pg.Node{query.TargetList[0].GetResTarget().Val}
	default:
		return "true"
	}
	var conditions []string
	for _, choice := range choices {
		conditions = append(conditions, v.of(choice))
	}
	return strings.Join(conditions, " OR ")
}

// intoRow is the condition for any field of a row, which is given all the results, or else the fields of an expression.
func (v conversion) intoRow(row *pg.Node, fromExpression bool) string {
	placesIn := func(row *pg.Node) string { return "tine_run.fields_of(" + typeOf(row) + ", " + v.stored() + ")" }
	list, columns := v.list, v.results
	var whole *pg.Node
	if fromExpression && len(list) == 1 && !syntax.IsStar(list[0]) {
		for whole = list[0]; whole.GetTypeCast() != nil && v.Bound.Of(whole).Fields != nil; {
			whole = whole.GetTypeCast().Arg
		}
		list, columns = whole.GetRowExpr().GetArgs(), v.Bound.Of(whole).Fields
	}
	if len(list) == 1 && syntax.IsStar(list[0]) && columns == nil {
		if parts := list[0].GetColumnRef().GetFields(); len(parts) == 2 && slices.Contains(v.objects.Variables.All(), parts[0].GetString_().GetSval()) {
			return "NOT " + placesIn(row) + " OPERATOR(pg_catalog.<@) " + placesIn(syntax.Column(nameParts(parts[:1])...))
		}
	}
	conditions, known := v.ofEach(list, columns)
	switch {
	case whole.GetAConst().GetIsnull():
		return "false"
	case v.isVariable(whole):
		return "NOT " + placesIn(row) + " OPERATOR(pg_catalog.<@) " + placesIn(whole)
	case !known:
		return placesIn(row) + " OPERATOR(pg_catalog.<>) '{}'"
	}
	for i, condition := range conditions {
		conditions[i] = fmt.Sprintf("CASE WHEN %s THEN %d END", condition, i+1)
	}
	return placesIn(row) + " OPERATOR(pg_catalog.&&) ARRAY[" + strings.Join(conditions, ", ") + "]::pg_catalog.int4[]"
}

var populates = []string{"json_populate_record", "jsonb_populate_record", "json_populate_recordset", "jsonb_populate_recordset", "jsonb_populate_record_valid", "populate_record"}

// admitRow refuses a cast or call that would read such a column's value from text, as a field of its table's row. What a variable holds is not seen here.
func (t *Translation) admitRow(n *pg.Node) {
	var made *bind.Type
	from := n.GetTypeCast().GetArg()
	if call := n.GetFuncCall(); from != nil {
		made = t.Bound.Of(n).Type
	} else if len(call.GetArgs()) > 1 && slices.Contains(populates, qualified(call.Funcname).Name) {
		made = t.Bound.Of(call.Args[0]).Type
	}
	made = cmp.Or(made.Elements(), made)
	if made == nil || made.Fields == nil {
		return
	}
	table := t.Find(made.Name).Table
	if table == nil || !t.userWrote(table.Name.Name) {
		return
	}
	for i := range table.Columns {
		v, converts := conversion{Translation: t, column: &table.Columns[i]}, from == nil
		if !strings.Contains(v.column.Stored, ".") {
			continue
		} else if row := from.GetRowExpr(); row != nil {
			conditions, _ := v.ofEach(row.Args, t.Bound.Of(from).Fields)
			converts = i < len(conditions) && conditions[i] == "true"
		} else if given := t.Bound.Of(from); from != nil {
			text, _ := stringConstant(from)
			converts = given.Untyped && !given.Null && text != "{}" || given.Type != nil && given.Type.Category == "S"
		}
		if converts {
			t.admitColumn(v.column)
		}
	}
}
