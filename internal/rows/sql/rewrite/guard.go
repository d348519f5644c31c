package rewrite

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// PostgreSQL tests a scan's conditions in any order, so a user's condition can
// meet a version before the view has found it invisible. That is harmless if
// the condition can neither fail nor tell. Any other is guarded: it is made to
// depend on an extra relation of one row and no columns. It is then a join
// condition, which sees only what the scan has passed. Unlike a security
// barrier, this leaves the other conditions free to use indexes, in joins too.

// guard makes e depend on a new relation, which it returns for the caller to join.
func (t *Translation) guard(e *pg.Node) *pg.Node {
	name := t.fresh("guard")
	otherwise := ""
	if e.GetColumnRef() != nil && !isStar(e) { // to keep its type's modifier
		otherwise = " ELSE " + deparseExpression(e)
	}
	e.Node = expression("CASE WHEN "+name+".* IS NOT NULL THEN $1"+otherwise+" END", &pg.Node{Node: e.Node}).Node
	return fromItem("(SELECT OFFSET 0) %s", name)
}

// unsafeParts returns what must be guarded in a condition.
func (t *Translation) unsafeParts(condition *pg.Node) (unsafe []*pg.Node) {
	if !t.guarding {
		return nil
	}
	for _, term := range conjuncts(condition) {
		if t.safe(term) {
			continue
		}
		parts := []*pg.Node{term}
		// Guarding just one side of a comparison lets the other use an index.
		if e := term.GetAExpr(); e.GetKind() == pg.A_Expr_Kind_AEXPR_OP && slices.Contains(comparisons, qualified(e.Name).Name) &&
			e.Lexpr != nil && e.Lexpr.GetRowExpr() == nil && e.Rexpr.GetRowExpr() == nil {
			parts = []*pg.Node{e.Lexpr, e.Rexpr}
		}
		for _, part := range parts {
			if !t.safe(part) {
				unsafe = append(unsafe, part)
			}
		}
	}
	return unsafe
}

// guardFrom guards a FROM clause and the WHERE beside it, and returns the new FROM clause.
func (t *Translation) guardFrom(from []*pg.Node, where *pg.Node) []*pg.Node {
	for i, item := range from {
		from[i] = t.fenceWide(item, false)
	}
	for _, n := range joins(from...) {
		join := n.GetJoinExpr()
		for _, part := range t.unsafeParts(join.Quals) {
			// An outer join can hash a comparison only if each side of it needs just one side of the join.
			side := &join.Rarg
			if relations, columns := t.visibleIn(join.Larg); t.confined(part, relations, slices.Concat(columns, relations)) {
				side = &join.Larg
			}
			*side = pg.MakeJoinExprNode(pg.JoinType_JOIN_INNER, *side, t.guard(part), nil)
		}
	}
	for _, part := range t.unsafeParts(where) {
		from = append(from, t.guard(part))
	}
	return from
}

func (t *Translation) guardSelect(s *pg.SelectStmt, exposed bool) {
	if !t.guarding {
		return
	}
	if exposed && s.LimitCount == nil && s.LimitOffset == nil {
		t.guardResults(s)
	}
	s.FromClause = t.guardFrom(s.FromClause, s.WhereClause)
	for _, term := range conjuncts(s.HavingClause) {
		if !t.safe(term) { // without an aggregate, it would be moved to WHERE
			term.Node = expression("CASE WHEN pg_catalog.count(*) IS NOT NULL THEN $1 END", &pg.Node{Node: term.Node}).Node
		}
	}
}

// guardResults guards computed columns, which an enclosing query's conditions would carry down to a scan.
func (t *Translation) guardResults(s *pg.SelectStmt) {
	fenced := len(s.GroupClause) > 0 || len(s.DistinctClause) > 0 || s.HavingClause != nil || slices.ContainsFunc(s.TargetList, t.aggregates)
	fence := func() { s.LimitOffset, s.LimitOption = expression("0"), pg.LimitOption_LIMIT_OPTION_COUNT }
	if !t.allSafe(s.ValuesLists...) {
		fence()
	}
	for _, n := range s.TargetList {
		result := n.GetResTarget()
		switch value := result.Val; {
		case isStar(value) && t.hasWide(s.FromClause...):
			fence()
		case t.safe(value), t.aggregates(value):
		case fenced, isStar(value), t.returnsSet(value), len(s.FromClause) == 0, value.GetRowExpr() != nil:
			fence()
		default:
			result.Name = cmp.Or(result.Name, columnName(value))
			// A cast stays outside, to keep its modifier.
			if inside := value.GetTypeCast().GetArg(); inside != nil && inside.GetRowExpr() == nil && inside.GetAArrayExpr() == nil {
				value = inside
			}
			s.FromClause = append(s.FromClause, t.guard(value))
		}
	}
}

// calls reports whether e, outside its subqueries, calls a function that matches.
func calls(e *pg.Node, match func(*pg.FuncCall) bool) (found bool) {
	inspect(e, func(n *pg.Node) bool {
		found = found || n.GetFuncCall() != nil && match(n.GetFuncCall())
		return !found && n.GetSelectStmt() == nil
	})
	return found
}

func (t *Translation) aggregates(e *pg.Node) bool {
	return calls(e, func(f *pg.FuncCall) bool { return f.Over != nil || t.traits(qualified(f.Funcname)).Aggregate })
}

func (t *Translation) returnsSet(e *pg.Node) bool {
	return calls(e, func(f *pg.FuncCall) bool { return t.traits(qualified(f.Funcname)).Set })
}

var (
	comparisons   = []string{"=", "<", ">", "<=", ">="}
	safeOperators = append([]string{"<>", "@>", "<@", "&&", "?", "?|", "?&", "^@"}, comparisons...)
	jsonOperators = []string{"->", "->>", "#>", "#>>"}
	safeFunctions = []string{"lower", "upper", "length", "char_length", "btrim", "starts_with", "cardinality"}
)

func (t *Translation) allSafe(list ...*pg.Node) bool {
	return !slices.ContainsFunc(list, func(e *pg.Node) bool { return !t.safe(e) })
}

// constant reports whether e is the same for every row.
func constant(e *pg.Node) bool {
	return !contains(e, func(n *pg.Node) bool { return n.GetColumnRef() != nil || n.GetSubLink() != nil })
}

// safe reports whether e can be evaluated on any row without an error or a side effect.
// CASE and COALESCE cannot: they cast their arms to one type, and a date may not fit a timestamp.
func (t *Translation) safe(e *pg.Node) bool {
	switch v := e.GetNode().(type) {
	case nil, *pg.Node_AConst, *pg.Node_ParamRef:
		return true
	case *pg.Node_ColumnRef:
		return !t.wideName(qualified(v.ColumnRef.Fields).Name)
	case *pg.Node_List:
		return t.allSafe(v.List.Items...)
	case *pg.Node_ResTarget:
		return t.safe(v.ResTarget.Val)
	case *pg.Node_BoolExpr:
		return t.allSafe(v.BoolExpr.Args...)
	case *pg.Node_RowExpr:
		return t.allSafe(v.RowExpr.Args...)
	case *pg.Node_NullTest:
		return v.NullTest.Arg.GetColumnRef() != nil || t.safe(v.NullTest.Arg)
	case *pg.Node_BooleanTest:
		return t.safe(v.BooleanTest.Arg)
	case *pg.Node_CollateClause:
		return t.safe(v.CollateClause.Arg)
	case *pg.Node_SubLink:
		return t.safeSubquery(v.SubLink)
	case *pg.Node_AExpr:
		if t.safeOperator(v.AExpr) {
			return t.comparesExactly(v.AExpr) || t.allSafe(v.AExpr.Lexpr, v.AExpr.Rexpr)
		}
	case *pg.Node_TypeCast:
		if to := v.TypeCast.TypeName; len(to.ArrayBounds) == 0 && t.builtin(to.Names, "text", "varchar") {
			return t.safe(v.TypeCast.Arg)
		}
	case *pg.Node_FuncCall:
		name := qualified(v.FuncCall.Funcname)
		if len(t.functions(name)) > 0 {
			return false
		}
		if t.builtin(v.FuncCall.Funcname, safeFunctions...) && len(v.FuncCall.Args) == 1 {
			return t.safe(v.FuncCall.Args[0])
		}
	}
	return constant(e) && !t.aggregates(e) && !t.returnsSet(e) && !calls(e, t.counts)
}

func (t *Translation) volatile(f *pg.FuncCall) bool {
	name := qualified(f.Funcname)
	return t.traits(name).Volatile || slices.ContainsFunc(t.functions(name), func(own *schema.Function) bool { return own.Volatility == "v" })
}

// counts reports whether it may matter how often a call is made.
func (t *Translation) counts(f *pg.FuncCall) bool {
	name := qualified(f.Funcname)
	return len(t.functions(name)) > 0 || t.traits(name).Volatile && !t.builtin(f.Funcname, "random", "clock_timestamp")
}

// builtin reports whether a type or function is PostgreSQL's own, with one of these names.
func (t *Translation) builtin(nodes []*pg.Node, among ...string) bool {
	name := qualified(nodes)
	// A temporary table's type could hide the built-in one.
	return slices.Contains(among, name.Name) && (name.Schema == "pg_catalog" || name.Schema == "" && !slices.Contains(t.temp, name.Name))
}

func (t *Translation) safeOperator(e *pg.A_Expr) bool {
	switch operator := qualified(e.Name).Name; {
	case strings.Contains(operator, "BETWEEN"), slices.Contains(safeOperators, operator):
		return true
	case slices.Contains(jsonOperators, operator): // json is parsed on use, and \u0000 fails then
		return !t.space.names.anyJSON || !contains(e.Lexpr, func(n *pg.Node) bool {
			name := qualified(n.GetColumnRef().GetFields()).Name
			return name != "" && (t.space.names.typed[[2]string{name, "json"}] || !t.space.names.typed[[2]string{name, "jsonb"}])
		})
	case strings.Contains(operator, "~~"): // LIKE fails on a final backslash, if it gets that far
		pattern, ok := stringConstant(e.Rexpr)
		return ok && e.Rexpr.GetAConst() != nil && !strings.HasSuffix(pattern, `\`) && e.Kind != pg.A_Expr_Kind_AEXPR_OP_ANY && e.Kind != pg.A_Expr_Kind_AEXPR_OP_ALL
	}
	return false
}

// safeSubquery holds for a subquery that runs once, and for one that just looks for a match.
func (t *Translation) safeSubquery(link *pg.SubLink) bool {
	s := link.Subselect.GetSelectStmt()
	if !t.safe(link.Testexpr) || len(link.OperName) > 0 && !slices.Contains(safeOperators, qualified(link.OperName).Name) {
		return false
	}
	if t.selfContained(s, nil, nil) {
		return true
	}
	if link.SubLinkType != pg.SubLinkType_EXISTS_SUBLINK && link.SubLinkType != pg.SubLinkType_ANY_SUBLINK ||
		s.WithClause != nil || s.Larg != nil || len(s.LockingClause) > 0 || !constant(s.LimitCount) || !constant(s.LimitOffset) {
		return false
	}
	parts := slices.Concat(s.TargetList, s.GroupClause, s.DistinctClause, s.WindowClause, s.SortClause, s.ValuesLists, []*pg.Node{s.WhereClause, s.HavingClause})
	for _, n := range joins(s.FromClause...) {
		parts = append(parts, n.GetJoinExpr().Quals)
	}
	// A view could compute a column that fails for the rows that an invisible one selects.
	return t.allSafe(parts...) && !slices.ContainsFunc(leaves(s.FromClause...), func(item *pg.Node) bool {
		return item.GetRangeVar() == nil || t.Resolve(item.GetRangeVar()).Table == nil
	})
}
