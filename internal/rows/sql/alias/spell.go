package alias

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// PostgreSQL prints a regclass and its kin from the real catalogs, which are
// main's. So where such a value becomes text, it first goes through Spell. The
// rewriter follows these values by their casts, and then by name. A wrong guess
// does no harm, since Spell leaves other types as they are.

// spelledTypes gives the OIDs of those types, and of their arrays.
var spelledTypes = func() map[string]uint32 {
	oids := map[string]uint32{}
	for _, alias := range bind.Aliases {
		oids[alias.Type], oids[alias.Type+"[]"] = alias.OID, alias.ArrayOID
	}
	return oids
}()

// TextTypes are those to which a value is printed.
var TextTypes = []string{"text", "varchar", "name"}

var printsArguments = lazy.Compile(`^(format|concat|concat_ws|quote_(ident|literal|nullable)|text|array_to_string|` +
	`(array_|row_)?to_jsonb?|jsonb?_(agg|object_agg|build_object|build_array))$`)

// speller knows which names in one statement may hold such values.
type speller struct {
	*Pass
	types map[string]string
}

func (p *Pass) speller(statement *pg.Node) speller {
	s := speller{p, map[string]string{}}
	var learn func(n *pg.Node) bool
	learn = func(n *pg.Node) bool {
		query, renamed := n.GetRangeSubselect().GetSubquery(), n.GetRangeSubselect().GetAlias().GetColnames()
		if cte := n.GetCommonTableExpr(); cte != nil {
			query, renamed = cte.Ctequery, cte.Aliascolnames
		}
		if f := n.GetRangeFunction(); f != nil {
			s.note(cmp.Or(append(syntax.NameParts(f.Alias.GetColnames()), syntax.NameOf(n))...), s.typeOf(f.Functions[0].GetList().Items[0]))
		}
		if query == nil {
			return true
		}
		syntax.Inspect(query, learn)
		names, types := s.columns(query.GetSelectStmt())
		copy(names, syntax.NameParts(renamed))
		for i, name := range names {
			s.note(name, types[i])
		}
		return false
	}
	syntax.Inspect(statement, learn)
	return s
}

func (s speller) note(name, kind string) {
	if spelledTypes[kind] != 0 {
		s.types[name] = kind
	}
}

// columns returns the names of a query's results, and the type of each that is to be spelled.
func (s speller) columns(query *pg.SelectStmt) (names, types []string) {
	for query.GetLarg() != nil {
		query = query.Larg
	}
	for _, row := range query.GetValuesLists()[:min(1, len(query.GetValuesLists()))] {
		for i, value := range row.GetList().Items {
			names, types = append(names, fmt.Sprint("column", i+1)), append(types, s.typeOf(value))
		}
	}
	outer := s.CTEs
	for _, n := range query.GetWithClause().GetCtes() {
		outer = append(slices.Clip(outer), n.GetCommonTableExpr())
	}
	for _, n := range query.GetTargetList() {
		result := n.GetResTarget()
		if !syntax.IsStar(result.Val) {
			names, types = append(names, cmp.Or(result.Name, syntax.ColumnNameBy(result.Val, s.firstColumn))), append(types, s.typeOf(result.Val))
			continue
		}
		starred, known := s.Among(outer).ResultColumns(&pg.SelectStmt{TargetList: []*pg.Node{n}, FromClause: query.FromClause})
		if fields := s.fieldsOf(result.Val); fields != nil && (!known || hasAlias(fields)) {
			for _, c := range fields {
				names, types = append(names, c.Name), append(types, cmp.Or(spelledAs(c.Type), s.typeOf(syntax.Column(c.Name))))
			}
			continue
		}
		if !known {
			return nil, nil
		}
		for _, name := range starred {
			names, types = append(names, name), append(types, s.typeOf(syntax.Column(name)))
		}
	}
	return names, types
}

// firstColumn names that of a subquery, if the binder knows it.
func (s speller) firstColumn(query *pg.SelectStmt) string {
	if s.Bound == nil || len(s.Bound.Columns(query)) == 0 {
		return ""
	}
	return s.Bound.Columns(query)[0].Name
}

func spelledType(name *pg.TypeName) string {
	kind := syntax.Qualified(name.GetNames()).Name + strings.Repeat("[]", min(1, len(name.GetArrayBounds())))
	if spelledTypes[kind] == 0 {
		return ""
	}
	return kind
}

// typeOf returns the type of e if that seems to be one of spelledTypes, and "record" for a row that holds one.
func (s speller) typeOf(e *pg.Node) string {
	first := func(list ...*pg.Node) (kind string) {
		for _, item := range list {
			kind = cmp.Or(kind, s.typeOf(item))
		}
		return kind
	}
	array := func(kind string) string {
		return map[bool]string{true: strings.TrimSuffix(kind, "[]") + "[]"}[spelledTypes[kind] != 0]
	}
	if kind := s.boundType(e); kind != "" {
		return kind
	}
	switch v := e.GetNode().(type) {
	case *pg.Node_TypeCast:
		return spelledType(v.TypeCast.TypeName)
	case *pg.Node_ColumnRef:
		name := syntax.Qualified(v.ColumnRef.Fields).Name
		return cmp.Or(s.types[name], s.Variables.typeOf(name), s.Columns[name])
	case *pg.Node_ParamRef:
		return s.Variables.typeOf(ParameterName(int(v.ParamRef.Number)))
	case *pg.Node_AIndirection:
		if subscript := v.AIndirection.Indirection[0].GetAIndices(); subscript != nil && !subscript.IsSlice {
			return strings.TrimSuffix(s.typeOf(v.AIndirection.Arg), "[]")
		}
	case *pg.Node_AArrayExpr:
		return array(first(v.AArrayExpr.Elements...))
	case *pg.Node_RowExpr:
		return map[bool]string{true: "record"}[first(v.RowExpr.Args...) != ""]
	case *pg.Node_CoalesceExpr:
		return first(v.CoalesceExpr.Args...)
	case *pg.Node_MinMaxExpr:
		return first(v.MinMaxExpr.Args...)
	case *pg.Node_CaseExpr:
		return first(append(slices.Clip(v.CaseExpr.Args), v.CaseExpr.Defresult)...)
	case *pg.Node_CaseWhen:
		return s.typeOf(v.CaseWhen.Result)
	case *pg.Node_SubLink:
		if _, types := s.columns(v.SubLink.Subselect.GetSelectStmt()); len(types) == 1 {
			return map[pg.SubLinkType]string{pg.SubLinkType_EXPR_SUBLINK: types[0], pg.SubLinkType_ARRAY_SUBLINK: array(types[0])}[v.SubLink.SubLinkType]
		}
	case *pg.Node_FuncCall:
		switch name := syntax.Qualified(v.FuncCall.Funcname); name.Name {
		case "array_agg":
			return array(first(v.FuncCall.Args...))
		case "unnest":
			return strings.TrimSuffix(first(v.FuncCall.Args...), "[]")
		case "pg_typeof":
			return map[bool]string{true: "regtype"}[slices.ContainsFunc(v.FuncCall.Args, func(argument *pg.Node) bool { return MayBeRow(argument, s.Bound) })]
		case "pg_partition_root":
			return "regclass"
		default:
			kind := strings.TrimPrefix(name.Name, "to_")
			for _, own := range s.OwnFunctions(name) {
				kind = strings.TrimPrefix(own.Result, "SETOF ")
			}
			return map[bool]string{true: kind}[spelledTypes[kind] != 0]
		}
	}
	return ""
}

// boundType is typeOf for what the binder knows. The system's own regproc columns, and pg_typeof, need no spelling as a rule.
func (s speller) boundType(e *pg.Node) string {
	if s.Bound == nil || syntax.Qualified(e.GetFuncCall().GetFuncname()).Name == "pg_typeof" {
		return ""
	}
	return spelledAs(s.Bound.Of(e).Type)
}

func spelledAs(t *bind.Type) string {
	kind := Of(t)
	return map[bool]string{true: kind}[kind != "regproc"]
}

// fieldsOf returns those of a row or a star, if the binder knows them.
func (s speller) fieldsOf(e *pg.Node) []bind.Column {
	if s.Bound == nil {
		return nil
	}
	return s.Bound.Of(e).Fields
}

// NeedsSpelling reports whether a value is a row, or an array of rows, that has such a field.
func NeedsSpelling(v bind.Value) bool {
	fields := v.Fields
	if element := v.Type.Elements(); element != nil {
		fields = element.Fields
	}
	return slices.ContainsFunc(fields, func(c bind.Column) bool {
		return spelledAs(c.Type) != "" || Of(c.Type) != "" && v.Type != nil && v.Type.Own || NeedsSpelling(c.Value)
	})
}

var errSpelledRow = sqlstate.Hinted(syntax.Unsupported("printing this row, which holds a regclass or the like,"), "Select its fields.")

// spelledRow returns a row with the same names as e, whose fields are spelled.
func (s speller) spelledRow(e *pg.Node, row bind.Value) *pg.Node {
	if row.Fields == nil || s.Aggregates(e) || s.ReturnsSet(e) {
		panic(errSpelledRow)
	}
	var fields []*pg.Node
	for _, c := range row.Fields {
		value := syntax.Expression("(tine_value)." + schema.Quote(c.Name))
		if Of(c.Type) != "" {
			value = syntax.Expression(syntax.Spell+"($1)", value)
		} else if NeedsSpelling(c.Value) {
			panic(errSpelledRow)
		}
		fields = append(fields, syntax.Target(c.Name, value))
	}
	name := syntax.ColumnName(e)
	if reference := e.GetColumnRef(); syntax.IsStar(e) && row.Type.Is("record") { // a star would be expanded, and coalesce hides a record's fields
		reference.Fields = reference.Fields[:len(reference.Fields)-1]
	} else if syntax.IsStar(e) {
		e = syntax.Expression("coalesce($1)", e)
	}
	spelled := syntax.Expression("(SELECT tine_row FROM (SELECT $1 AS tine_value OFFSET 0) tine_given, LATERAL (SELECT) tine_row WHERE pg_catalog.num_nulls(tine_value) = 0)", e)
	query := spelled.GetSubLink().Subselect.GetSelectStmt()
	query.TargetList[0].GetResTarget().Name = name
	query.FromClause[1].GetRangeSubselect().Subquery.GetSelectStmt().TargetList = fields
	return spelled
}

// spell makes e yield text, if it may be of those types.
func (s speller) spell(e *pg.Node) {
	switch kind := s.typeOf(e); {
	case e.GetRowExpr() != nil:
		for _, field := range e.GetRowExpr().Args {
			if syntax.IsStar(field) && s.isTriggerRow(field) { // a check of its own would keep it from being expanded
				s.noteRow(e)
			} else {
				s.spell(field)
			}
		}
	case spelledTypes[kind] != 0:
		e.Node = pg.MakeFuncCallNode(syntax.NameNodes(syntax.Spell), []*pg.Node{{Node: e.Node}}, -1).Node
	case s.Bound != nil && NeedsSpelling(s.Bound.Of(e).Value) && (!syntax.IsStar(e) || e.GetColumnRef() != nil):
		e.Node = s.spelledRow(&pg.Node{Node: e.Node}, s.Bound.Of(e).Value).Node
	default:
		s.notePrintedRecord(e)
	}
}

// spellResult is spell for what a client is sent. A row goes as text, since the copy has no type.
func (s speller) spellResult(result *pg.ResTarget) {
	if syntax.IsStar(result.Val) {
		return
	}
	row := result.Val.GetRowExpr() == nil && NeedsSpelling(s.Bound.Of(result.Val).Value)
	syntax.KeepName(result, func() {
		s.spell(result.Val)
		if row {
			result.Val = syntax.Expression("$1::pg_catalog.text", result.Val)
		}
	})
}

// spellNames spells wherever an untranslated statement makes text.
func (p *Pass) spellNames(statement *pg.Node) {
	s := p.speller(statement)
	syntax.Inspect(statement, func(n *pg.Node) bool {
		printed := wholeRowOnly(n.GetSelectStmt())
		if slices.ContainsFunc(printed, func(result *pg.Node) bool { return syntax.IsStar(result.GetResTarget().Val) }) ||
			printed != nil && NeedsSpelling(bind.Value{Fields: p.Bound.Columns(n.GetSelectStmt().FromClause[0].GetRangeSubselect().Subquery.GetSelectStmt())}) {
			printed = nil // the row is spelled where it is printed
		}
		switch cast, e, call := n.GetTypeCast(), n.GetAExpr(), n.GetFuncCall(); {
		case cast != nil && p.Builtin(cast.TypeName.Names, TextTypes...):
			printed = []*pg.Node{cast.Arg}
		case e != nil && syntax.Qualified(e.Name).Name == "||" && !strings.Contains(s.typeOf(e.Lexpr)+s.typeOf(e.Rexpr), "[]"):
			printed = []*pg.Node{e.Lexpr, e.Rexpr}
		case call != nil && printsArguments.MatchString(syntax.Qualified(call.Funcname).Name):
			printed = call.Args
		case len(call.GetArgs()) == 1 && syntax.Qualified(call.Funcname).Name == "hstore":
			p.notePrintedRecord(call.Args[0])
		case call != nil:
			p.castNames(call)
		}
		for _, value := range printed {
			if result := value.GetResTarget(); result != nil {
				value = result.Val
			}
			s.spell(value)
		}
		return true
	})
}

// wholeRowOnly returns the results of a query's one subquery if it only prints their row, as json_agg(s) does.
func wholeRowOnly(s *pg.SelectStmt) []*pg.Node {
	if len(s.GetFromClause()) != 1 || len(s.TargetList) == 0 || s.FromClause[0].GetRangeSubselect() == nil {
		return nil
	}
	rest, prints := pg.MakeListNode(slices.Concat(s.TargetList, s.SortClause, s.GroupClause, s.DistinctClause, []*pg.Node{syntax.And(s.WhereClause, s.HavingClause, syntax.Expression("true"))})), false
	if syntax.Contains(rest, func(n *pg.Node) bool {
		prints = prints || printsArguments.MatchString(syntax.Qualified(n.GetFuncCall().GetFuncname()).Name)
		return n.GetColumnRef() != nil && !slices.Equal(syntax.NameParts(n.GetColumnRef().Fields), []string{syntax.NameOf(s.FromClause[0])})
	}) || !prints {
		return nil
	}
	return s.FromClause[0].GetRangeSubselect().Subquery.GetSelectStmt().TargetList
}

// castNames has the branch look up a name that is passed to a function of the user's.
func (p *Pass) castNames(call *pg.FuncCall) {
	if own := p.OwnFunctions(syntax.Qualified(call.Funcname)); len(own) == 1 {
		for i, parameter := range strings.Split(own[0].Arguments, ", ") {
			if kind := parameter[strings.LastIndexByte(parameter, ' ')+1:]; spelledTypes[kind] != 0 && i < len(call.Args) && call.Args[i].GetNamedArgExpr() == nil {
				call.Args[i] = syntax.Expression("$1::"+kind, call.Args[i])
			}
		}
	}
}

// SpellResults spells what a client's statement returns, after it has been sorted and grouped.
// It returns, for each result that then comes as text, the OID of its type, or nil if there are none.
func (p *Pass) SpellResults(statement *pg.Node) (spelled []uint32) {
	p.checkStored(statement) // while its columns have their own names
	query := cmp.Or(statement.GetPrepareStmt().GetQuery(), statement.GetDeclareCursorStmt().GetQuery(), statement.GetCopyStmt().GetQuery(), statement)
	s, inner := p.speller(query), query.GetSelectStmt()
	if syntax.ReturningOf(query) != nil {
		return s.spellReturning(query)
	}
	if inner == nil || inner.IntoClause != nil {
		return nil
	}
	names, types := s.columns(inner)
	rows := map[int]bind.Value{} // the results that are rows, and have no expression of their own
	for _, n := range inner.TargetList {
		if result := n.GetResTarget(); names == nil || result.Val.GetRowExpr() != nil || NeedsSpelling(p.Bound.Of(result.Val).Value) {
			s.spellResult(result)
		}
	}
	if slices.ContainsFunc(inner.TargetList, func(n *pg.Node) bool { return syntax.IsStar(n.GetResTarget().Val) }) || inner.Larg != nil {
		for i, c := range p.Bound.Columns(inner) {
			if i < len(types) && NeedsSpelling(c.Value) {
				rows[i] = c.Value
			}
		}
	}
	if len(rows) == 0 && !slices.ContainsFunc(types, func(kind string) bool { return spelledTypes[kind] != 0 }) {
		return nil
	}
	outer, alias := &pg.SelectStmt{WithClause: inner.WithClause}, &pg.Alias{Aliasname: "tine_unspelled"}
	for i, name := range names {
		value := syntax.Column(fmt.Sprint("tine_column", i))
		alias.Colnames = append(alias.Colnames, value.GetColumnRef().Fields[0])
		if spelledTypes[types[i]] != 0 {
			value = pg.MakeFuncCallNode(syntax.NameNodes(syntax.Spell), []*pg.Node{value}, -1)
		} else if row, ok := rows[i]; ok {
			value = syntax.Expression("$1::pg_catalog.text", s.spelledRow(value, row))
		}
		outer.TargetList, spelled = append(outer.TargetList, syntax.Target(name, value)), append(spelled, spelledTypes[types[i]])
	}
	inner.WithClause, outer.FromClause = nil, []*pg.Node{syntax.Subquery(syntax.SelectNode(inner), alias)}
	query.Node = syntax.SelectNode(outer).Node
	return spelled
}

// spellReturning spells what a write returns.
func (s speller) spellReturning(query *pg.Node) []uint32 {
	list := syntax.ReturningOf(query)
	if !NeedsSpelling(bind.Value{Type: &bind.Type{Own: true}, Fields: s.Bound.Columns(syntax.Unwrap(query))}) &&
		slices.ContainsFunc(*list, func(n *pg.Node) bool { return syntax.IsStar(n.GetResTarget().Val) }) {
		return nil
	}
	var expanded []*pg.Node
	for _, n := range *list {
		value := n.GetResTarget().Val
		if !syntax.IsStar(value) || !NeedsSpelling(bind.Value{Type: &bind.Type{Own: true}, Fields: s.fieldsOf(value)}) {
			expanded = append(expanded, n)
			continue
		}
		if value.GetColumnRef() == nil {
			panic(errSpelledRow)
		}
		of := syntax.NameParts(value.GetColumnRef().Fields)
		if len(of) == 1 && len(s.RelationsOf(syntax.Unwrap(query))) > 1 && query.GetInsertStmt() == nil {
			panic(errSpelledRow) // two of its relations may have a column of one name
		}
		for _, c := range s.fieldsOf(value) {
			expanded = append(expanded, syntax.Target("", syntax.Column(append(slices.Clone(of[:len(of)-1]), c.Name)...)))
		}
	}
	*list = expanded
	s.Bind(query)
	var spelled []uint32
	for _, n := range expanded {
		if value := n.GetResTarget().Val; syntax.IsStar(value) {
			spelled = append(spelled, make([]uint32, len(s.fieldsOf(value)))...)
			continue
		}
		spelled = append(spelled, spelledTypes[s.typeOf(n.GetResTarget().Val)])
		s.spellResult(n.GetResTarget())
	}
	if slices.Max(append(spelled, 0)) == 0 {
		return nil
	}
	return spelled
}

// MayBeRow reports whether an expression's type may be a generated one, or a copy of the user's.
func MayBeRow(e *pg.Node, bound *bind.Result) bool {
	if bound == nil {
		return true
	}
	value := bound.Of(e)
	kind := value.Type
	return kind == nil || kind.Own || value.Own || kind.Kind == "p" && !kind.Is("unknown")
}
