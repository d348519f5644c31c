package footprint

import (
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/answers"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// needs is the analysis of one query.
type needs struct {
	*pass
	query   *pg.SelectStmt
	sources []*analysis.Source
	read    answers.Read
	single  map[*analysis.Source]bool // those with at most one row in all the answer
	mayHide bool                      // each row of the answer comes from one row of each source
}

// printedByCatalogs matches the types whose values are read or printed with the help of more than the settings.
var printedByCatalogs = lazy.Compile(`^(reg|aclitem|money|xml)`)

// needsOf returns nil for a query whose answer may depend on more than the rows of plain tables.
func (p *pass) needsOf(s *pg.SelectStmt) *answers.Read {
	if s.Larg != nil || s.WithClause != nil || s.IntoClause != nil || len(s.LockingClause) > 0 || len(s.FromClause) == 0 ||
		syntax.Contains(s, p.mayVary) {
		return nil
	}
	n := &needs{pass: p, query: s, sources: p.Sources(s), single: map[*analysis.Source]bool{}}
	for _, src := range n.sources {
		if src.Table == nil || src.Table.RowSecurity || slices.ContainsFunc(src.Table.Columns, func(c schema.Column) bool { return printedByCatalogs.MatchString(c.Stored) }) {
			return nil
		}
	}
	n.mayHide = p.hides && len(s.GroupClause)+len(s.DistinctClause) == 0 && s.HavingClause == nil &&
		!syntax.Contains(s, func(part *pg.Node) bool {
			return part.GetFuncCall() != nil || part.GetSortBy().GetNode().GetAConst() != nil
		})
	n.read.Walk = n.walkOf()
	for i := range n.sources {
		n.addSource(i)
	}
	n.boundByLimit()
	return &n.read
}

// mayVary reports whether a node is any but those whose values follow from their operands and from the functions that the binder lists.
func (p *pass) mayVary(n *pg.Node) bool {
	switch v := n.Node.(type) {
	case nil, *pg.Node_ResTarget, *pg.Node_ColumnRef, *pg.Node_AStar, *pg.Node_String_, *pg.Node_Integer, *pg.Node_List, *pg.Node_AConst, *pg.Node_ParamRef,
		*pg.Node_RangeVar, *pg.Node_JoinExpr, *pg.Node_SortBy, *pg.Node_AExpr, *pg.Node_BoolExpr, *pg.Node_NullTest, *pg.Node_BooleanTest,
		*pg.Node_CaseExpr, *pg.Node_CaseWhen, *pg.Node_CoalesceExpr, *pg.Node_AArrayExpr, *pg.Node_FuncCall:
		return false
	case *pg.Node_TypeCast:
		return !syntax.SimpleValue(n) || !p.Builtin(v.TypeCast.TypeName.Names, append([]string{"int2", "bool"}, syntax.PlainTypes...)...)
	}
	return true
}

// onlyImmutable reports whether the statement, now bound, runs nothing but immutable functions of PostgreSQL's own.
func onlyImmutable(statement *pg.Node, bound *bind.Result) bool {
	varies := func(f *bind.Function) bool {
		return f != bind.Print && (f.Schema != "pg_catalog" || f.Users || f.Volatility != "i")
	}
	return !slices.ContainsFunc(bound.Implied, varies) && !syntax.Contains(statement, func(n *pg.Node) bool {
		runs := bound.Of(n).Runs
		return n.GetFuncCall() != nil && (len(runs) == 0 || slices.ContainsFunc(runs, varies))
	})
}

func (n *needs) addSource(position int) {
	src := n.sources[position]
	added := answers.Source{Table: answers.TableOf(n.Catalog.Generation, src.Table)}
	var pinned []string
	for _, term := range src.Terms {
		e := term.GetAExpr()
		if e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || len(e.Name) != 1 || !slices.Contains(syntax.Comparisons, syntax.Qualified(e.Name).Name) {
			continue
		}
		operator := syntax.Qualified(e.Name).Name
		for side, operands := range [][2]*pg.Node{{e.Lexpr, e.Rexpr}, {e.Rexpr, e.Lexpr}} {
			c := src.ColumnOf(operands[0], n.sources)
			bound := answers.Bound{Column: slices.Index(added.Table.Watched, c)}
			if bound.Column < 0 || operator != "=" && answers.KindOf(c) != answers.Integer {
				continue
			}
			value, known := n.given(operands[1], answers.KindOf(c))
			if !known && operator == "=" {
				value, known = n.joined(operands[1], c, position)
			}
			switch {
			case !known:
				continue
			case operator == "=":
				bound.Low, bound.High, pinned = value, value, append(pinned, c.Name)
			case (operator[0] == '>') == (side == 0):
				bound.Low = value
			default:
				bound.High = value
			}
			added.Bounds = append(added.Bounds, bound)
		}
	}
	n.single[src] = src.ByPlainKey() && !slices.ContainsFunc(src.Table.Key, func(name string) bool { return !slices.Contains(pinned, name) })
	n.read.Sources = append(n.read.Sources, added)
}

// kindTypes are the types that a value may be given, and still be compared as one of a Kind.
var kindTypes = map[answers.Kind]struct {
	names []string
	oids  []uint32
}{
	answers.Integer: {[]string{"int2", "int4", "int8"}, []uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID}},
	answers.Text:    {[]string{"text", "varchar"}, []uint32{pgtype.TextOID, pgtype.VarcharOID}},
	answers.UUID:    {[]string{"uuid"}, []uint32{pgtype.UUIDOID}},
}

// given finds a parameter or a literal that is surely of a Kind.
func (n *needs) given(e *pg.Node, kind answers.Kind) (answers.Value, bool) {
	if cast := e.GetTypeCast(); cast != nil {
		if !n.Builtin(cast.TypeName.Names, kindTypes[kind].names...) || len(cast.TypeName.Typmods)+len(cast.TypeName.ArrayBounds) > 0 {
			return answers.Value{}, false
		}
		e = cast.Arg
	}
	switch literal := e.GetAConst(); {
	case literal.GetSval() != nil:
		return answers.Value{Literal: append([]byte{}, literal.GetSval().Sval...)}, true
	case literal.GetIval() != nil:
		return answers.Value{Literal: strconv.AppendInt(nil, int64(literal.GetIval().Ival), 10)}, kind == answers.Integer
	case literal.GetFval() != nil:
		return answers.Value{Literal: []byte(literal.GetFval().Fval)}, kind == answers.Integer
	}
	number := int(e.GetParamRef().GetNumber())
	return answers.Value{Param: number}, number > 0 && n.hasKind(number, kind)
}

// hasKind reports whether a parameter is declared as of a Kind, or else has no other use that could give it a type.
func (n *needs) hasKind(param int, kind answers.Kind) bool {
	if param <= len(n.Params) && n.Params[param-1] != 0 {
		return slices.Contains(kindTypes[kind].oids, n.Params[param-1])
	}
	uses := 0
	syntax.Inspect(n.tree, func(part *pg.Node) bool {
		if int(part.GetParamRef().GetNumber()) == param {
			uses++
		}
		return true
	})
	return uses == 1
}

// joined finds the one value that e can have, if it is a column of an earlier source.
func (n *needs) joined(e *pg.Node, with *schema.Column, position int) (answers.Value, bool) {
	for i, earlier := range n.sources[:position] {
		c := earlier.ColumnOf(e, n.sources)
		if c == nil || answers.KindOf(c) != answers.KindOf(with) {
			continue
		}
		known := n.read.Sources[i]
		for _, bound := range known.Bounds {
			if known.Table.Watched[bound.Column] == c && bound.Low.Param > 0 && bound.Low.Param == bound.High.Param {
				return bound.Low, true
			}
		}
		if n.single[earlier] && n.mayHide {
			return answers.Value{Hidden: n.hide(&n.query.TargetList, earlier.Alias, c)}, true
		}
	}
	return answers.Value{}, false
}

// boundByLimit notes that no row beyond the last can matter to a query that has all the rows that it wants.
func (n *needs) boundByLimit() {
	s, src, only := n.query, n.sources[0], &n.read.Sources[0]
	if len(n.sources) > 1 || !n.mayHide || len(s.SortClause) == 0 || s.LimitOption != pg.LimitOption_LIMIT_OPTION_COUNT {
		return
	}
	sort := s.SortClause[0].GetSortBy()
	c := src.ColumnOf(sort.Node, n.sources)
	bound := answers.Bound{Column: slices.Index(only.Table.Watched, c)}
	limit, known := n.given(s.LimitCount, answers.Integer)
	if !known || bound.Column < 0 || answers.KindOf(c) != answers.Integer || !c.NeverNull() || len(sort.UseOp) > 0 || syntax.Renames(s.TargetList, c.Name) {
		return
	}
	last := answers.Value{Hidden: n.hide(&s.TargetList, src.Alias, c), Limit: &limit}
	if sort.SortbyDir == pg.SortByDir_SORTBY_DESC {
		bound.Low = last
	} else {
		bound.High = last
	}
	only.Bounds = append(only.Bounds, bound)
}

// hide adds a result that the client is not shown, and returns its number among those.
// As text, it reads the same in either format.
func (p *pass) hide(results *[]*pg.Node, alias string, c *schema.Column) int {
	value := syntax.Expression(schema.Quote(alias) + "." + schema.Quote(c.Name) + "::pg_catalog.text")
	*results = append(*results, syntax.Target("?hidden?", value))
	p.watch.Hidden++
	return p.watch.Hidden
}
