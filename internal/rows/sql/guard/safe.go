package guard

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// Safe reports whether expressions can be evaluated on any row without an error or a side effect.
func (g *Guard) Safe(list ...*pg.Node) bool {
	return !slices.ContainsFunc(list, func(e *pg.Node) bool { return !g.safe(e, nil) })
}

// safe may count on checks that run before any row is read, if it is given a list to add them to.
func (g *Guard) safe(e *pg.Node, checks *[]*pg.Node) bool {
	if result := e.GetResTarget(); result != nil {
		e = result.Val
	}
	if e.GetNode() == nil || g.neverFails(e, checks) {
		return true
	}
	if checks == nil || !g.constant(e) || g.Owns(e.GetFuncCall()) || g.bound.Calls(e, func(t bind.Traits) bool { return t != bind.Traits{} }) {
		return false
	}
	// It fails for every row or for none. Left in the scan, it would tell whether an invisible row had got that far.
	known, check := g.bound.Of(e), g.Clone(e)
	if !g.castsHarmlessly(e) {
		if known.Wanted == nil || known.Wanted.Schema != "pg_catalog" {
			return false
		}
		check = syntax.Expression("$1::"+known.Wanted.SQL(), check)
	}
	*checks = append(*checks, check)
	return true
}

func (g *Guard) neverFails(e *pg.Node, checks *[]*pg.Node) bool {
	switch v := e.Node.(type) {
	case *pg.Node_List:
		return g.Safe(v.List.Items...)
	case *pg.Node_SortBy:
		return len(v.SortBy.UseOp) == 0 && g.Safe(v.SortBy.Node)
	case *pg.Node_SubLink:
		scalar := v.SubLink.SubLinkType == pg.SubLinkType_EXPR_SUBLINK
		return g.castsHarmlessly(e) && (scalar && g.computes(v.SubLink.Subselect.GetSelectStmt()) || g.looksUp(e))
	case *pg.Node_BoolExpr:
		if v.BoolExpr.Boolop == pg.BoolExprType_OR_EXPR && v.BoolExpr.Args[0].GetAConst().GetBoolval().GetBoolval() {
			return true // the rest is dropped in planning
		}
	}
	if g.Owns(e.GetFuncCall()) {
		return g.safe(e.GetFuncCall().Args[0], checks)
	}
	operands, strict, ok := operandsOf(e)
	if !strict {
		checks = nil
	}
	var own []*pg.Node
	more := map[bool]*[]*pg.Node{true: &own}[checks != nil]
	if !ok || !g.castsHarmlessly(e) || !g.runsHarmlessly(e, operands, more) || !g.listsHarmlessly(e, operands, more) ||
		slices.ContainsFunc(operands, func(n *pg.Node) bool { return !g.safe(n, more) }) {
		return g.folds(e)
	}
	if checks != nil {
		*checks = append(*checks, own...)
	}
	return true
}

// operandsOf knows the kinds of expression that may be safe. A strict one evaluates all its operands.
func operandsOf(e *pg.Node) (operands []*pg.Node, strict, ok bool) {
	switch v := e.Node.(type) {
	case *pg.Node_AConst, *pg.Node_ParamRef, *pg.Node_ColumnRef, *pg.Node_SqlvalueFunction:
		return nil, true, true
	case *pg.Node_AExpr:
		operands = append([]*pg.Node{v.AExpr.Lexpr}, v.AExpr.Rexpr.GetList().GetItems()...)
		if v.AExpr.Rexpr.GetList() == nil {
			operands = append(operands, v.AExpr.Rexpr)
		}
		return slices.DeleteFunc(operands, func(n *pg.Node) bool { return n == nil }), true, true
	case *pg.Node_FuncCall:
		return v.FuncCall.Args, true, v.FuncCall.Over == nil
	case *pg.Node_TypeCast:
		return []*pg.Node{v.TypeCast.Arg}, true, true
	case *pg.Node_CollateClause:
		return []*pg.Node{v.CollateClause.Arg}, true, true
	case *pg.Node_AIndirection:
		return []*pg.Node{v.AIndirection.Arg}, true, true
	case *pg.Node_NullTest:
		return []*pg.Node{v.NullTest.Arg}, true, true
	case *pg.Node_BooleanTest:
		return []*pg.Node{v.BooleanTest.Arg}, true, true
	case *pg.Node_RowExpr:
		return v.RowExpr.Args, true, true
	case *pg.Node_AArrayExpr:
		return v.AArrayExpr.Elements, true, true
	case *pg.Node_MinMaxExpr:
		return v.MinMaxExpr.Args, true, true
	case *pg.Node_BoolExpr:
		return v.BoolExpr.Args, v.BoolExpr.Boolop == pg.BoolExprType_NOT_EXPR, true
	case *pg.Node_CoalesceExpr:
		return v.CoalesceExpr.Args, false, true
	case *pg.Node_CaseExpr:
		return append([]*pg.Node{v.CaseExpr.Arg, v.CaseExpr.Defresult}, v.CaseExpr.Args...), false, true
	case *pg.Node_CaseWhen:
		return []*pg.Node{v.CaseWhen.Expr, v.CaseWhen.Result}, false, true
	}
	return nil, false, false
}

// runsHarmlessly judges what a node does itself, whatever its operands do.
func (g *Guard) runsHarmlessly(e *pg.Node, operands []*pg.Node, checks *[]*pg.Node) bool {
	if x := e.GetAExpr(); x.GetKind() == pg.A_Expr_Kind_AEXPR_OP_ANY || x.GetKind() == pg.A_Expr_Kind_AEXPR_OP_ALL {
		operands = operands[:1] // the other is an array of them
	}
	for _, f := range g.bound.Of(e).Runs {
		pattern, literal := literalPattern(operands)
		switch {
		case g.isHarmless(f, operands):
		case checks != nil && !f.Users && f.Library == "" && regex.MatchString(f.Symbol) && literal && !backtracks.MatchString(pattern):
			*checks = append(*checks, syntax.Expression("'' OPERATOR(pg_catalog.~) $1", syntax.Clone(operands[1]))) // it may not compile
		default:
			return false
		}
	}
	return true
}

// castsHarmlessly judges the casts that an expression's context applies to it.
func (g *Guard) castsHarmlessly(e *pg.Node) bool {
	known := g.bound.Of(e)
	if g.mixed[e.Node] {
		return true
	}
	return !slices.ContainsFunc(known.Casts, func(f *bind.Function) bool {
		fits := known.Bounded && (f.Symbol == "numeric_float4" || f.Symbol == "numeric_float8") || g.narrow[e.Node] && f.Symbol == toOID
		return !fits && !g.isHarmless(f, nil)
	})
}

// folds reports whether the planner evaluates e, so that no row comes into it.
func (g *Guard) folds(e *pg.Node) bool {
	known := g.bound.Of(e)
	operands, strict, _ := operandsOf(e)
	immutable := func(f *bind.Function) bool { return f.Volatility == "i" && f.Kind == "f" && !f.Set }
	return strict && (e.GetAConst() != nil || len(operands) > 0) &&
		!slices.ContainsFunc(slices.Concat(known.Runs, known.Casts), func(f *bind.Function) bool { return !immutable(f) }) &&
		!slices.ContainsFunc(operands, func(n *pg.Node) bool { return !g.folds(n) })
}

// constant reports whether e is the same for every row.
func (g *Guard) constant(e *pg.Node) bool {
	if e == nil {
		return true
	}
	known, ok := g.constants[e.Node]
	if !ok {
		known = e.GetSubLink() == nil && (e.GetColumnRef() == nil || g.bound.Of(e).Variable)
		syntax.Inspect(e, func(n *pg.Node) bool {
			known = known && (n == e || g.constant(n))
			return n == e
		})
		g.constants[e.Node] = known
	}
	return known
}

// joins reports whether a term of a condition is a subquery that PostgreSQL makes a join of, or tests just once.
func (g *Guard) joins(term *pg.Node) bool {
	if not := term.GetBoolExpr(); not.GetBoolop() == pg.BoolExprType_NOT_EXPR && not.Args[0].GetSubLink().GetSubLinkType() == pg.SubLinkType_EXISTS_SUBLINK {
		term = not.Args[0]
	}
	link := term.GetSubLink()
	return matches(link) && g.comparesHarmlessly(term) && !g.bound.Correlated(link.Subselect.GetSelectStmt())
}

func matches(link *pg.SubLink) bool {
	return link.GetSubLinkType() == pg.SubLinkType_EXISTS_SUBLINK || link.GetSubLinkType() == pg.SubLinkType_ANY_SUBLINK
}

func (g *Guard) comparesHarmlessly(e *pg.Node) bool {
	left := e.GetSubLink().Testexpr
	return g.Safe(left) && (left == nil || g.runsHarmlessly(e, []*pg.Node{left}, nil))
}

// computes holds for a subquery that makes one row, harmlessly, from no relation.
func (g *Guard) computes(s *pg.SelectStmt) bool {
	return s != nil && proto.Equal(s, syntax.SelectNode(&pg.SelectStmt{TargetList: s.TargetList, FromClause: s.FromClause}).GetSelectStmt()) &&
		!slices.ContainsFunc(s.FromClause, func(item *pg.Node) bool { return !g.computes(item.GetRangeSubselect().GetSubquery().GetSelectStmt()) }) &&
		g.Safe(s.TargetList...)
}

// looksUp holds for a subquery that just looks for a match in some tables.
func (g *Guard) looksUp(e *pg.Node) bool {
	s := e.GetSubLink().Subselect.GetSelectStmt()
	if !matches(e.GetSubLink()) || !g.comparesHarmlessly(e) || s.WithClause != nil || s.Larg != nil || len(s.LockingClause) > 0 ||
		slices.ContainsFunc([]*pg.Node{s.LimitCount, s.LimitOffset}, func(n *pg.Node) bool { return n != nil && n.GetAConst().GetIval().GetIval() < 1 }) {
		return false
	}
	parts := slices.Concat(s.TargetList, s.GroupClause, s.DistinctClause, s.WindowClause, s.SortClause, s.ValuesLists, []*pg.Node{s.WhereClause, s.HavingClause})
	for _, n := range syntax.Joins(s.FromClause...) {
		if !g.runsHarmlessly(n, nil, nil) {
			return false
		}
		parts = append(parts, n.GetJoinExpr().Quals)
	}
	// A view could compute a column that fails for the rows that an invisible one selects.
	return g.Safe(parts...) && !slices.ContainsFunc(syntax.Leaves(s.FromClause...), func(item *pg.Node) bool { return g.bound.Of(item).Table == nil })
}
