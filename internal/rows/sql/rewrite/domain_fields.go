package rewrite

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
)

// A field that is filled from a domain's column has the base type too, and the binder knows the type of no variable's field.

// mayBeFieldOf reports whether a routine's expression may take its type from a field that has lost a domain.
func (t *Translation) mayBeFieldOf(domain schema.Name, e *pg.Node) (found bool) {
	inspect(e, func(n *pg.Node) bool {
		known := t.Bound.Of(n)
		if found || !known.Opaque() {
			return false
		}
		switch v := n.Node.(type) {
		case *pg.Node_TypeCast:
			return false
		case *pg.Node_AExpr:
			return v.AExpr.Kind == pg.A_Expr_Kind_AEXPR_NULLIF
		case *pg.Node_FuncCall:
			return passesType(v.FuncCall, known)
		case *pg.Node_AIndirection:
			steps := v.AIndirection.Indirection
			found = slices.ContainsFunc(steps, func(step *pg.Node) bool { return step.GetString_() != nil }) && t.storesDomain(domain, "")
		case *pg.Node_ColumnRef:
			parts := nameParts(v.ColumnRef.Fields)
			like := t.objects.Variables.LikeColumn(parts[len(parts)-1])
			found = like != "" && t.storesDomain(domain, like) || (len(parts) > 1 || !known.Variable) && t.mayNameFieldOf(domain, parts)
		}
		return true
	})
	return found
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
			declared, _ := schema.SplitName(c.Type)
			return c.Type != c.Stored && declared == domain && (column == "" || c.Name == column)
		})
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
