package rewrite

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A value that comes from a domain's column has lost its domain, so the server would choose among overloads by the base type.

// admitOverloads refuses to give such a value to what is overloaded for its domain.
func (t *Translation) admitOverloads() {
	for _, o := range t.Bound.Overloads {
		switch {
		case o.Lost != nil && hasDomain(o.Lost, o.Domain):
			panic(errOverloaded(o))
		case !o.Opaque() && o.Lost != bind.AnyColumn, !t.Routine && !t.Bound.MeetsRows, !t.storesDomain(o.Domain, ""):
		case o.Node != nil && t.Routine && t.takesTypeFrom(o, func(n *pg.Node) bool { return t.mayBeFieldOf(o.Domain, n) }):
			panic(sqlstate.Hinted(unsupported("giving a record's field to %s, which is overloaded for a domain that it may have,", o.Callee), "Cast the field to its type."))
		case o.Node == nil || t.takesTypeFrom(o, func(n *pg.Node) bool { return t.mayComeFromColumn(o.Domain, n) }):
			panic(sqlstate.Hinted(unsupported("giving %s a value that may come from the column of a domain for which it is overloaded", o.Callee),
				"Cast the value to its type, or use a real database."))
		}
	}
}

func errOverloaded(o bind.Overload) error {
	return sqlstate.Hinted(unsupported("giving a domain's column to %s, which is overloaded for that domain,", o.Callee), "Cast the value to the domain, or use a real database.")
}

// restoreDomains adds those casts to a query of a table's own expressions, where no user can.
func (t *Translation) restoreDomains(query *pg.Node) {
	t.Bind(query)
	if len(t.Bound.Overloads) == 0 {
		return
	}
	for _, o := range t.Bound.Overloads {
		if o.Node == nil {
			continue
		}
		inspect(o.Node, func(n *pg.Node) bool {
			lost, steps := t.Bound.Of(n).Lost, n.GetAIndirection().GetIndirection()
			if lost != nil && hasDomain(lost, o.Domain) && (n.GetColumnRef() != nil || len(steps) > 0 && steps[len(steps)-1].GetString_() != nil) {
				n.Node = expression("$1::"+lost.Type, &pg.Node{Node: n.Node}).Node
			}
			return n.GetTypeCast() == nil
		})
	}
	t.Bind(query)
	t.admitOverloads()
}

// admitDomainsCheck is admitOverloads for the VALUE of a domain that is built on another, and so has that other.
func (t *Translation) admitDomainsCheck(sql string) {
	for _, o := range t.Bound.Overloads {
		for _, d := range t.Catalog.Types {
			if d.Domain == nil {
				continue
			}
			for _, check := range d.Domain.Checks {
				if check.Expression == sql && qualified(parse(d.Definition).GetCreateDomainStmt().TypeName.Names) == o.Domain {
					panic(errOverloaded(o))
				}
			}
		}
	}
}

// takesTypeFrom reports whether an argument may have the type of a part of it that matches.
func (t *Translation) takesTypeFrom(o bind.Overload, matches func(*pg.Node) bool) (found bool) {
	inspect(o.Node, func(n *pg.Node) bool {
		known := t.Bound.Of(n)
		found = found || matches(n)
		if found || !known.Opaque() {
			return false
		}
		switch v := n.Node.(type) {
		case *pg.Node_TypeCast:
			return false
		case *pg.Node_AExpr: // arrays that are joined keep their elements' type
			return v.AExpr.Kind == pg.A_Expr_Kind_AEXPR_NULLIF || qualified(v.AExpr.Name).Name == "||" && (o.Array || o.Node.GetAExpr() == nil)
		case *pg.Node_FuncCall:
			return passesType(v.FuncCall, known)
		}
		return true
	})
	return found
}

// mayComeFromColumn covers the parameters of EXECUTE and of a polymorphic function, and the columns that the binder cannot trace.
func (t *Translation) mayComeFromColumn(domain schema.Name, n *pg.Node) bool {
	known, variables := t.Bound.Of(n), t.objects.Variables
	isPolymorphic := func(name ...string) bool {
		kind := variables.Named(name)
		kind = cmp.Or(kind.Elements(), kind)
		return kind != nil && kind.Kind == "p" && polymorphic.MatchString(kind.Name.Name)
	}
	switch {
	case known.Lost != nil:
		return known.Lost == bind.AnyColumn || hasDomain(known.Lost, domain)
	case !known.Opaque():
		return false
	case !t.Routine:
		return n.GetColumnRef() != nil || selectsField(n)
	case n.GetParamRef() != nil: // SQL does not count OUT parameters, and PL/pgSQL does
		return variables == nil || slices.ContainsFunc(variables.All(), func(name string) bool { return isPolymorphic(name) })
	}
	return n.GetColumnRef() != nil && variables != nil && isPolymorphic(nameParts(n.GetColumnRef().Fields)...)
}

func selectsField(n *pg.Node) bool {
	return slices.ContainsFunc(n.GetAIndirection().GetIndirection(), func(step *pg.Node) bool { return step.GetString_() != nil })
}

// mayBeFieldOf reports whether a part of a routine may be a field that has lost a domain. The binder knows the type of no variable's field.
func (t *Translation) mayBeFieldOf(domain schema.Name, n *pg.Node) bool {
	known := t.Bound.Of(n)
	if !known.Opaque() || n.GetColumnRef() == nil {
		return known.Opaque() && selectsField(n)
	}
	parts := nameParts(n.GetColumnRef().Fields)
	like := t.objects.Variables.LikeColumn(parts[len(parts)-1])
	return like != "" && t.storesDomain(domain, like) || (len(parts) > 1 || !known.Variable) && t.mayNameFieldOf(domain, parts)
}

func (t *Translation) mayNameFieldOf(domain schema.Name, parts []string) bool {
	variables, last := t.objects.Variables, len(parts)-1
	if variables == nil {
		return t.storesDomain(domain, "")
	}
	switch row := variables.Named(parts[:last]); {
	case variables.Named(parts) != nil, last == 0 && strings.HasPrefix(parts[0], "tg_"): // a whole variable keeps its domain
		return false
	case row != nil && row.Fields != nil:
		return t.storesDomain(domain, parts[last])
	case row == nil && last == 1 && (parts[0] == "new" || parts[0] == "old") && !t.viewTriggerSeesDomain(parts[last]):
		return t.storesDomain(domain, parts[last])
	}
	return t.storesDomain(domain, "") // a query may give the column any name
}

// storesDomain reports whether a table has a column of a domain, or of its arrays. An empty name stands for any.
func (t *Translation) storesDomain(domain schema.Name, column string) bool {
	return slices.ContainsFunc(t.Catalog.Tables, func(table *schema.Table) bool {
		return slices.ContainsFunc(table.Columns, func(c schema.Column) bool {
			return hasDomain(&c, domain) && (column == "" || c.Name == column)
		})
	})
}

// hasDomain knows a domain both by the branch's name for it and by the server's.
func hasDomain(c *schema.Column, domain schema.Name) bool {
	return c.Type != c.Stored && slices.ContainsFunc([]string{c.Type, c.Declared}, func(kind string) bool {
		name, _ := schema.SplitName(kind)
		return name == domain
	})
}

// viewTriggerSeesDomain reports whether a view with triggers may have a column of some domain under a name.
func (t *Translation) viewTriggerSeesDomain(column string) bool {
	return slices.ContainsFunc(t.Catalog.Views, func(view *schema.View) bool {
		if len(view.Triggers) == 0 {
			return false
		}
		fields := t.Bound.Row(&pg.RangeVar{Schemaname: view.Schema, Relname: view.Name.Name}).Fields
		return fields == nil || slices.ContainsFunc(fields, func(c bind.Column) bool { return c.Name == column && (c.Own || c.Opaque()) })
	})
}

// bypassesOf returns those of a table's expression, or with no table of a domain's check.
func (t *Translation) bypassesOf(table *schema.Table, sql string) (found []schema.Bypass) {
	if table != nil {
		return t.Catalog.Bypasses(&table.Object)
	}
	domains := 0
	for _, d := range t.Catalog.Types {
		if d.Domain != nil && slices.ContainsFunc(d.Domain.Checks, func(c schema.Check) bool { return c.Expression == sql }) {
			domains, found = domains+1, append(found, t.Catalog.Bypasses(&d.Object)...)
		}
	}
	for i := range found {
		found[i].Partly = found[i].Partly || domains > 1
	}
	return found
}
