package rewrite

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/policy"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// PostgreSQL runs main's own functions for a domain's checks, an operator, a cast or an aggregate, and not a branch's copies.
// A statement is refused where that could show: if one may read main's rows, or the branch has changed it.

// admitType refuses a type that holds a domain whose checks a branch must not run.
func (t *Translation) admitType(own *schema.Type) {
	if why := t.typeFault(own); why != "" {
		panic(sqlstate.Hinted(unsupported("a cast to type %s, whose check would run %s,", own.Name.Name, why),
			"Use the base type. A table's column of the domain is still checked, on the branch's rows."))
	}
}

// typeFault says what the checks of the domains in a type would run, if a branch must not.
func (t *Translation) typeFault(own *schema.Type) string {
	inner := t.nested(nil)
	for _, check := range t.checksIn(own) {
		inner.Bind(check)
		reached := reachedIn(t.Catalog, calledIn(check))
		if policy.Functions(inner.Bound) != nil || slices.ContainsFunc(reached, func(f *schema.Function) bool { return !policy.Plain(t.Server, f) }) {
			return "one of main's functions on main's own rows"
		} else if changed := t.changedAmong(append(calledIn(check), impliedIn(inner)...)); changed != "" {
			return "main's version of function " + changed
		}
	}
	return ""
}

// checksIn returns those of the domains that a type is or holds.
func (t *Translation) checksIn(own *schema.Type) (checks []*pg.Node) {
	held, pending := []*schema.Type{own}, []*schema.Type{own}
	follow := func(name *pg.TypeName) {
		if part := t.Types[qualified(name.GetNames())]; part != nil && !slices.Contains(held, part) {
			held, pending = append(held, part), append(pending, part)
		}
	}
	for ; len(pending) > 0; pending = pending[1:] {
		if pending[0].Kind == "e" {
			continue
		}
		definition := parse(pending[0].Definition)
		follow(definition.GetCreateDomainStmt().GetTypeName())
		inspect(definition, func(n *pg.Node) bool {
			follow(n.GetColumnDef().GetTypeName())
			follow(n.GetTypeCast().GetTypeName())
			constraint := n.GetConstraint()
			if constraint.GetContype() == pg.ConstrType_CONSTR_CHECK {
				checks = append(checks, constraint.RawExpr)
			}
			return constraint.GetContype() != pg.ConstrType_CONSTR_DEFAULT
		})
	}
	return checks
}

// checkedWith returns the user's functions that a cast to a type may run.
func (t *Translation) checkedWith(own *schema.Type) []*schema.Function {
	return reachedIn(t.Catalog, calledIn(pg.MakeListNode(t.checksIn(own))))
}

func calledIn(e *pg.Node) (names []string) {
	inspect(e, func(n *pg.Node) bool {
		if call := n.GetFuncCall(); call != nil {
			names = append(names, qualified(call.Funcname).Name)
		}
		return true
	})
	return names
}

// impliedIn names the user's functions behind the operators and casts of what has been bound.
func impliedIn(t *Translation) (names []string) {
	for _, f := range t.Bound.Implied {
		if f.Users {
			names = append(names, f.Name.Name)
		}
	}
	return names
}

var called = lazy.Compile(`("(?:[^"]|"")+"|[\pL_][\pL\d_$]*)\s*\(`)

// callsOf returns all that may be a function's name in a definition.
func callsOf(definition string) (names []string) {
	for _, call := range called.FindAllStringSubmatch(definition, -1) {
		names = append(names, identifiers(strings.TrimPrefix(call[1], "function$"))[0])
	}
	return names
}

// reachedIn returns a catalog's functions in SQL and PL/pgSQL that have these names, and all that they may come to call.
func reachedIn(catalog *schema.Catalog, names []string) (reached []*schema.Function) {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	for i := 0; i < len(names); i++ {
		for _, f := range catalog.Functions {
			if f.Name.Name != names[i] || !f.Interpreted() {
				continue
			}
			reached = append(reached, f)
			for _, name := range callsOf(f.Definition) {
				if !slices.Contains(names, name) {
					names = append(names, name)
				}
			}
		}
	}
	return reached
}

// changedAmong names a function that main's of these names may come to call, and that the branch has changed, dropped or overloaded.
// It returns "" if there is none.
func (t *Translation) changedAmong(names []string) string {
	if len(names) == 0 || t.branch.view.Database != nil {
		return ""
	}
	t.ties.callees = true
	catalog := t.mainsCatalog()
	for _, mains := range reachedIn(catalog, names) {
		if own := schema.Counterpart(t.Catalog.Functions, mains); own == nil || afterName(own) != afterName(mains) {
			return mains.Name.Name
		}
		if !strings.Contains(mains.Definition, "\nAS $function") { // an SQL-standard body is bound once
			continue
		}
		for _, name := range callsOf(afterName(mains)) {
			if slices.ContainsFunc(t.Catalog.Functions, func(f *schema.Function) bool {
				return f.Name.Name == name && schema.Counterpart(catalog.Functions, f) == nil
			}) {
				return name
			}
		}
	}
	return ""
}

func afterName(f *schema.Function) string {
	_, rest, _ := strings.Cut(f.Definition, "\n")
	return rest
}

// admitImplied refuses the operators, casts and aggregates whose functions the branch has changed.
func (t *Translation) admitImplied() {
	names := impliedIn(t)
	for _, f := range t.Bound.Named {
		for _, support := range f.Support {
			if support.Users {
				names = append(names, support.Name.Name)
			}
		}
	}
	if changed := t.changedAmong(names); changed != "" {
		panic(sqlstate.Hinted(unsupported("an operator, cast or aggregate that would run main's version of function %s", changed), "Call the function by its name."))
	}
}

// A column of a domain is stored in the base type. An array or composite that holds one is stored as it is, so PostgreSQL checks whatever becomes one.

// admitColumn refuses to make a value for a column whose stored type could not be cast to.
func (t *Translation) admitColumn(c *schema.Column) {
	if c == nil || !strings.Contains(c.Stored, ".") {
		return
	}
	name, _ := schema.SplitName(c.Stored)
	for _, own := range t.Catalog.Types {
		if own.Home() != name && own.Name != name {
			continue
		}
		if why := t.typeFault(own); why != "" {
			panic(sqlstate.Hinted(unsupported("a new value for column %s, whose type's check would run %s,", c.Name, why), "Give the column the domain itself, or its base type."))
		}
	}
}

// admitValue is admitColumn for a value, which may be unknown. One that already has the column's type is not checked again.
func (t *Translation) admitValue(c *schema.Column, value *pg.Node) {
	if c == nil || !strings.Contains(c.Stored, ".") || value.GetAConst().GetIsnull() || value.GetSetToDefault() != nil {
		return
	}
	if source := t.originOf(value); source == nil || source.Stored != c.Stored {
		t.admitColumn(c)
	}
}

// originOf returns the stored column that an expression simply is, or nil.
func (t *Translation) originOf(e *pg.Node) *schema.Column {
	reference, origin := e.GetColumnRef(), t.Bound.Of(e).Origin
	if reference == nil || origin.Table == 0 {
		return nil
	}
	for _, table := range t.Catalog.Tables {
		if slices.ContainsFunc(table.Parts(), func(part schema.Partition) bool { return part.OID == origin.Table }) {
			return table.Column(qualified(reference.Fields).Name)
		}
	}
	return nil
}

func (t *Translation) admitInserted(s *pg.InsertStmt, table *schema.Table) {
	source := s.SelectStmt.GetSelectStmt()
	if source == nil {
		return
	}
	names := targetNames(s.Cols)
	for i := range table.Columns {
		c, place := &table.Columns[i], i
		if len(names) > 0 {
			place = slices.Index(names, c.Name)
		}
		if place < 0 || !strings.Contains(c.Stored, ".") {
			continue
		}
		for _, row := range source.ValuesLists {
			if items := row.GetList().Items; place < len(items) {
				t.admitValue(c, items[place])
			}
		}
		if source.ValuesLists != nil {
			continue
		} else if targets := len(source.TargetList); place < targets && (targets == len(table.Columns) || targets == len(names)) { // a set operation has none
			t.admitValue(c, source.TargetList[place].GetResTarget().Val)
		} else {
			t.admitColumn(c)
		}
	}
}

func (t *Translation) admitUpdated(s *pg.UpdateStmt, table *schema.Table) {
	for _, n := range s.TargetList {
		if table != nil {
			t.admitValue(table.Column(n.GetResTarget().Name), n.GetResTarget().Val)
			t.noteFit(table.Column(n.GetResTarget().Name), n.GetResTarget().Val)
		}
	}
}

// admitCompared refuses a statement in which a literal or parameter may be read as such a column's type, to be compared with it or to make a row.
func (t *Translation) admitCompared(statement *pg.Node) {
	if len(t.Catalog.Types) == 0 {
		return
	}
	inspect(statement, func(n *pg.Node) bool {
		t.admitRow(n)
		operands := slices.Concat(n.GetFuncCall().GetArgs(), n.GetCoalesceExpr().GetArgs())
		if e := n.GetAExpr(); e != nil && e.Kind != pg.A_Expr_Kind_AEXPR_OP_ANY && e.Kind != pg.A_Expr_Kind_AEXPR_OP_ALL { // those compare elements
			operands = append([]*pg.Node{e.Lexpr, e.Rexpr}, e.Rexpr.GetList().GetItems()...)
		}
		if slices.ContainsFunc(operands, func(operand *pg.Node) bool {
			e := t.Bound.Of(operand)
			return e.Untyped && !e.Null && (e.Wanted == nil || e.Wanted.Element != nil || e.Wanted.Kind == "c")
		}) {
			for _, operand := range operands {
				t.admitColumn(t.originOf(operand))
			}
		}
		return true
	})
}
