package recheck

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// A branch runs its own copy of a function that it calls by name. But PostgreSQL goes to main's own objects for the function
// behind an operator, a cast or an aggregate, for a cast to a domain, for text search and for extensions. Main can change
// those, so whatever uses one first checks that it has not. See runtime_shared.sql.
//
// A query makes its checks once, in its WHERE clause, which leaves its expressions fit for indexes.
// Anywhere else the expression is wrapped.

// Shared adds those checks to one statement, as a walk comes to its nodes.
type Shared struct {
	*analysis.Statement
	// CheckedWith returns the user's functions that a cast to a type may run.
	CheckedWith func(*schema.Type) []*schema.Function
	// Used is set once there is a check, which needs the branch's token.
	Used bool
	// NamesTypes is set once a check names one of the user's types.
	NamesTypes bool

	checks    *[]string // for the WHERE of the query being walked
	immutable bool      // the walk is in a part of a temporary table's definition that must be
}

// Apart runs a walk that puts no check in the tree, and returns them.
func (c *Shared) Apart(walk func()) (checks []string) {
	outer := c.checks
	c.checks = &checks
	walk()
	c.checks = outer
	return checks
}

// Gather collects the checks of a query's expressions, until the result is called.
func (c *Shared) Gather(s *pg.SelectStmt) (end func()) {
	outer, checks := c.checks, []string{}
	c.checks = &checks
	mayBeBare := c.Routine && len(s.FromClause) == 0 && !slices.ContainsFunc(s.TargetList, c.ReturnsSet) // no CASE can hold a set
	if s.Larg != nil || len(s.ValuesLists) > 0 || mayBeBare {
		c.checks = nil
	}
	return func() {
		c.checks = outer
		if len(checks) > 0 {
			s.WhereClause = syntax.And(s.WhereClause, syntax.Expression("(SELECT "+strings.Join(checks, " AND ")+")"))
		}
	}
}

// Check returns what makes a node, once translated, fail if main has changed something that it shares.
func (c *Shared) Check(n *pg.Node) (finish func()) {
	if !c.immutable && mustBeImmutable(n) {
		c.immutable = true
		return func() { c.immutable = false }
	}
	checks := c.sharedBy(n)
	if len(checks) == 0 {
		return func() {}
	}
	c.Used = true
	if c.checks != nil {
		*c.checks = slices.Compact(slices.Sorted(slices.Values(append(*c.checks, checks...))))
		return func() {}
	}
	holder := c.holderOfCheck(n)
	if holder == nil {
		return func() {}
	}
	for _, f := range c.Bound.Of(n).Casts {
		if !f.Users || c.immutable {
			continue
		}
		for _, name := range c.reachedFrom(f) {
			checks = append(checks, plannedUnchanged(name))
		}
	}
	keepsType := c.Bound.Of(holder).Own || holder.GetColumnRef() != nil
	keepsType = keepsType || c.immutable && holder.GetTypeCast().GetArg().GetColumnRef() != nil // an index is named after the ELSE
	return func() {
		// The ELSE is never reached. Without it the result would lose its domain, but with it nested checks double in size.
		otherwise := syntax.Expression("NULL")
		if keepsType {
			otherwise = syntax.Clone(holder)
		}
		holder.Node = syntax.Expression("CASE WHEN "+strings.Join(checks, " AND ")+" THEN $1 ELSE $2 END", &pg.Node{Node: holder.Node}, otherwise).Node
	}
}

// Unwritten returns the checks of casts that have no expression to hold them.
func (c *Shared) Unwritten(casts []*bind.Function) (checks []string) {
	for _, f := range casts {
		for _, name := range c.reachedFrom(f) {
			checks, c.Used = append(checks, Unreplaced(name)), true
		}
	}
	return checks
}

// Unreplaced spells both checks of the function of a cast or operator.
func Unreplaced(name schema.Name) string {
	return fmt.Sprintf("tine_run.unaltered('caller', %[2]s) AND tine_run.unchanged('function', %[1]s, %[2]s)", schema.Literal(name.Schema), schema.Literal(name.Name))
}

func mustBeImmutable(n *pg.Node) bool {
	kind := n.GetConstraint().GetContype()
	return n.GetIndexStmt() != nil || n.GetPartitionElem() != nil || n.GetInferClause() != nil ||
		kind == pg.ConstrType_CONSTR_GENERATED || kind == pg.ConstrType_CONSTR_EXCLUSION
}

func plannedUnchanged(name schema.Name) string {
	return fmt.Sprintf("tine_run.planned_unchanged(%s, %s)", schema.Literal(name.Schema), schema.Literal(name.Name))
}

// holderOfCheck returns the part of an expression that a CASE can hold. That is an argument if there is
// a fit one, since a call may stand in FROM or return a set.
func (c *Shared) holderOfCheck(n *pg.Node) *pg.Node {
	if n.GetRowExpr() != nil {
		return c.holderInRow(n)
	}
	if call := n.GetTypeCast().GetArg(); call.GetFuncCall() != nil && c.setReturning(call) {
		n = call
	}
	operands := n.GetFuncCall().GetArgs()
	if operation := n.GetAExpr(); operation != nil && c.setReturning(n) {
		operands = []*pg.Node{operation.Lexpr, operation.Rexpr}
	}
	for _, operand := range slices.Backward(operands) {
		e := c.Bound.Of(operand)
		fit := e.Type != nil || e.Untyped && e.Wanted.Is("text") || operand.GetColumnRef() != nil
		if operand != nil && fit && operand.GetNamedArgExpr() == nil && !syntax.IsStar(operand) && !c.setReturning(operand) {
			return operand
		}
	}
	if c.setReturning(n) {
		panic(syntax.Unsupported("this use, outside a SELECT, of an operator or extension's function that returns a set,"))
	}
	return n
}

// holderInRow picks a field, since PostgreSQL converts only a bare ROW. It returns nil for a row of untyped values, which run no cast.
func (c *Shared) holderInRow(row *pg.Node) (holder *pg.Node) {
	for _, field := range row.GetRowExpr().Args {
		switch {
		case syntax.IsStar(field), c.setReturning(field):
			holder = row
		case field.GetRowExpr() != nil:
			holder = cmp.Or(c.holderInRow(field), holder)
		case !c.Bound.Of(field).Untyped:
			return field
		}
	}
	return holder
}

func (c *Shared) setReturning(n *pg.Node) bool {
	return c.ReturnsSet(n) || slices.ContainsFunc(c.Bound.Of(n).Runs, func(f *bind.Function) bool { return f.Set })
}

// sharedBy returns a check for each object of main's that a node, or its conversion, uses.
func (c *Shared) sharedBy(n *pg.Node) (checks []string) {
	if c.Bound == nil || syntax.IsStar(n) || n.GetSetToDefault() != nil || n.GetMultiAssignRef() != nil {
		return nil
	}
	unchanged := func(kind string, name schema.Name) {
		checks = append(checks, fmt.Sprintf("tine_run.unchanged('%s', %s, %s)", kind, schema.Literal(name.Schema), schema.Literal(name.Name)))
	}
	unaltered := func(kind, name string) {
		checks = append(checks, fmt.Sprintf("tine_run.unaltered(%s, %s)", schema.Literal(kind), name))
	}
	e, call := c.Bound.Of(n), n.GetFuncCall()
	implied := e.Casts
	if call == nil {
		implied = slices.Concat(implied, e.Runs)
	}
	for _, own := range e.Routines {
		if own.Kind == "a" {
			unchanged("function", own.Name)
			unaltered("caller", schema.Literal(own.Name.Name))
			for _, aggregate := range c.Functions(own.Name.Name) {
				implied = slices.Concat(implied, aggregate.Support)
			}
		}
	}
	for _, f := range implied {
		switch {
		case !f.Users:
		case c.immutable:
			for _, name := range c.reachedFrom(f) {
				checks = append(checks, fmt.Sprintf("tine_run.prepared_unchanged(%s, %s)", schema.Literal(name.Schema), schema.Literal(name.Name)))
			}
		default:
			unaltered("caller", schema.Literal(f.Name.Name))
			for _, name := range c.reachedFrom(f) {
				unchanged("function", name)
			}
		}
	}
	functions := e.Runs
	if call != nil && slices.Contains(functions, bind.Unknown) {
		functions = c.Builtins(syntax.Qualified(call.Funcname).Name)
	}
	for _, f := range functions {
		// What a compiled function does is up to its library, which no statement of main's changes.
		if f.Lent.Name != "" { // which is no object of main's
			continue
		} else if f.Extension != "" && (f.Language == "sql" || f.Language == "plpgsql") {
			unaltered("extension "+f.Extension, "NULL") // it may call the others
		} else if kind := searchesWith(f); kind != "" {
			unaltered(kind, searchObject(call))
		}
	}
	if cast := n.GetTypeCast(); cast != nil {
		for _, f := range e.Runs { // a body that ignores its argument can take an aggregate with it, and so the WHERE
			if f.Users && !c.immutable {
				checks = append(checks, plannedUnchanged(f.Name))
			}
		}
		name := syntax.Qualified(cast.TypeName.Names)
		for _, in := range c.Schemas(name) {
			own := c.Types[schema.Name{Schema: in, Name: name.Name}]
			if own == nil {
				continue
			} else if own.Kind == "d" && own.Real == nil {
				unchanged("type", own.Name)
			}
			for _, f := range c.CheckedWith(own) {
				unchanged("function", f.Name)
			}
		}
	}
	return slices.Compact(checks)
}

// reachedFrom names one of the user's functions, and those that its body may call, however indirectly.
func (c *Shared) reachedFrom(f *bind.Function) []schema.Name {
	names := []schema.Name{f.Name}
	for i := 0; i < len(names); i++ {
		for _, caller := range c.OwnFunctions(names[i]) {
			body := strings.ToLower(caller.Definition)
			for _, other := range c.Catalog.Functions {
				if !slices.Contains(names, other.Name) && hasWord(body, strings.ToLower(other.Name.Name)) {
					names = append(names, other.Name)
				}
			}
		}
	}
	return names
}

// hasWord reports whether text has a name that is not part of a longer one.
func hasWord(text, name string) bool {
	inName := func(i int) bool {
		return i >= 0 && i < len(text) && (text[i] == '_' || 'a' <= text[i] && text[i] <= 'z')
	}
	for from := 0; from < len(text); from++ {
		i := strings.Index(text[from:], name)
		if i < 0 {
			break
		}
		from += i
		if !inName(from-1) && !inName(from+len(name)) {
			return true
		}
	}
	return false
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
	if len(args) < 2 || syntax.Qualified(call.Funcname).Name == "ts_headline" && len(args) < 4 {
		return "NULL"
	}
	text, ok := syntax.StringConstant(args[0])
	if parts := syntax.Identifiers(text); ok && len(parts) > 0 && len(parts) < 3 && !strings.ContainsAny(text, "{[") && strings.Trim(text, "0123456789") != "" {
		return schema.Literal(parts[len(parts)-1])
	}
	return "NULL"
}
