package rewrite

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
)

// A branch runs its own copy of a function that it calls by name. But PostgreSQL goes to main's own objects for the function
// behind an operator, a cast or an aggregate, for a cast to a domain, for text search and for extensions. Main can change
// those, so whatever uses one first checks that it has not. See runtime_shared.sql.
//
// A query makes its checks once, in its WHERE clause, which leaves its expressions fit for indexes.
// Anywhere else the expression is wrapped.

// gatherChecks collects the checks of a query's expressions, until the result is called.
func (t *Translation) gatherChecks(s *pg.SelectStmt) (end func()) {
	outer, checks := t.checks, []string{}
	t.checks = &checks
	if s.Larg != nil || len(s.ValuesLists) > 0 || t.inRoutine && len(s.FromClause) == 0 { // it may be a bare expression
		t.checks = nil
	}
	return func() {
		t.checks = outer
		if len(checks) > 0 {
			s.WhereClause = and(s.WhereClause, expression("(SELECT "+strings.Join(checks, " AND ")+")"))
		}
	}
}

// checkShared returns what makes a node, once translated, fail if main has changed something that it shares.
func (t *Translation) checkShared(n *pg.Node) (finish func()) {
	checks := t.sharedBy(n)
	if len(checks) == 0 {
		return func() {}
	}
	t.usesToken = true
	if t.checks != nil {
		*t.checks = slices.Compact(slices.Sorted(slices.Values(append(*t.checks, checks...))))
		return func() {}
	}
	holder := t.holderOfCheck(n)
	keepsType := t.bound.Of(holder).Own || holder.GetColumnRef() != nil
	return func() {
		// The ELSE is never reached. Without it the result would lose its domain, but with it nested checks double in size.
		otherwise := expression("NULL")
		if keepsType {
			otherwise = clone(holder)
		}
		holder.Node = expression("CASE WHEN "+strings.Join(checks, " AND ")+" THEN $1 ELSE $2 END", &pg.Node{Node: holder.Node}, otherwise).Node
	}
}

// holderOfCheck returns the part of an expression that a CASE can hold. That is an argument if there is
// a fit one, since a call may stand in FROM or return a set.
func (t *Translation) holderOfCheck(n *pg.Node) *pg.Node {
	operands := n.GetFuncCall().GetArgs()
	if operation := n.GetAExpr(); operation != nil && t.setReturning(n) {
		operands = []*pg.Node{operation.Lexpr, operation.Rexpr}
	}
	for _, operand := range slices.Backward(operands) {
		e := t.bound.Of(operand)
		fit := e.Type != nil || e.Untyped && e.Wanted.Is("text") || operand.GetColumnRef() != nil
		if operand != nil && fit && operand.GetNamedArgExpr() == nil && !isStar(operand) && !t.setReturning(operand) {
			return operand
		}
	}
	if t.setReturning(n) {
		panic(unsupported("this use, outside a SELECT, of an operator or extension's function that returns a set,"))
	}
	return n
}

func (t *Translation) setReturning(n *pg.Node) bool {
	return t.returnsSet(n) || slices.ContainsFunc(t.bound.Of(n).Runs, func(f *bind.Function) bool { return f.Set })
}

// sharedBy returns a check for each object of main's that a node, or its conversion, uses.
func (t *Translation) sharedBy(n *pg.Node) (checks []string) {
	if t.bound == nil || isStar(n) || n.GetSetToDefault() != nil || n.GetMultiAssignRef() != nil {
		return nil
	}
	unchanged := func(kind string, name schema.Name) {
		checks = append(checks, fmt.Sprintf("tine_run.unchanged('%s', %s, %s)", kind, schema.Literal(name.Schema), schema.Literal(name.Name)))
	}
	unaltered := func(kind, name string) {
		checks = append(checks, fmt.Sprintf("tine_run.unaltered(%s, %s)", schema.Literal(kind), name))
	}
	e, call := t.bound.Of(n), n.GetFuncCall()
	implied := e.Casts
	if call == nil {
		implied = slices.Concat(implied, e.Runs)
	}
	for _, own := range e.Routines {
		if own.Kind == "a" {
			unchanged("function", own.Name)
			unaltered("caller", schema.Literal(own.Name.Name))
			for _, aggregate := range t.space.environment.Functions(own.Name.Name) {
				implied = slices.Concat(implied, aggregate.Support)
			}
		}
	}
	for _, f := range implied {
		if f.Users {
			unaltered("caller", schema.Literal(f.Name.Name))
			for _, name := range t.reachedFrom(f) {
				unchanged("function", name)
			}
		}
	}
	functions := e.Runs
	if call != nil && slices.Contains(functions, bind.Unknown) {
		functions = t.space.environment.Builtins(qualified(call.Funcname).Name)
	}
	for _, f := range functions {
		// What a compiled function does is up to its library, which no statement of main's changes.
		if f.Extension != "" && (f.Language == "sql" || f.Language == "plpgsql") {
			unaltered("extension "+f.Extension, "NULL") // it may call the others
		} else if kind := searchesWith(f); kind != "" {
			unaltered(kind, searchObject(call))
		}
	}
	if cast := n.GetTypeCast(); cast != nil {
		name := qualified(cast.TypeName.Names)
		for _, in := range t.schemasFor(name) {
			if domain := t.space.names.Types[schema.Name{Schema: in, Name: name.Name}]; domain != nil && domain.Kind == "d" && domain.Real == nil {
				unchanged("type", domain.Name)
			}
		}
	}
	return slices.Compact(checks)
}

// reachedFrom names one of the user's functions, and those that its body may call, however indirectly.
func (t *Translation) reachedFrom(f *bind.Function) []schema.Name {
	names := []schema.Name{f.Name}
	for i := 0; i < len(names); i++ {
		for _, caller := range t.functions(names[i]) {
			body := strings.ToLower(caller.Definition)
			for _, other := range t.Catalog.Functions {
				if !slices.Contains(names, other.Name) && strings.Contains(body, strings.ToLower(other.Name.Name)) {
					names = append(names, other.Name)
				}
			}
		}
	}
	return names
}

var configured = []string{
	"to_tsvector", "json_to_tsvector", "jsonb_to_tsvector", "to_tsquery", "plainto_tsquery", "phraseto_tsquery", "websearch_to_tsquery",
	"ts_headline", "ts_debug", "ts_match_tt", "ts_match_tq",
}

// searchesWith returns the kind of text search object that a function uses, if any.
func searchesWith(f *bind.Function) string {
	switch {
	case f.Name.Name == "ts_lexize", f.Extension == "unaccent":
		return "dictionary"
	case f.Schema == "pg_catalog" && slices.Contains(configured, f.Name.Name):
		return "configuration"
	}
	return ""
}

// searchObject spells the name of the configuration or dictionary that a call takes first, or NULL if it may be any.
func searchObject(call *pg.FuncCall) string {
	args := call.GetArgs()
	if len(args) < 2 || qualified(call.Funcname).Name == "ts_headline" && len(args) < 4 {
		return "NULL"
	}
	text, ok := stringConstant(args[0])
	if parts := identifiers(text); ok && len(parts) > 0 && len(parts) < 3 && !strings.ContainsAny(text, "{[") && strings.Trim(text, "0123456789") != "" {
		return schema.Literal(parts[len(parts)-1])
	}
	return "NULL"
}
