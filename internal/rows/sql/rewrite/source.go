package rewrite

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// source is a table in FROM, and what has been found out about it.
type source struct {
	item  *pg.Node
	alias string
	table *schema.Table // nil if it cannot be read inline
	terms []*pg.Node    // conditions that every row of it in the result meets
	safe  func(...*pg.Node) bool
	few   bool
}

// key returns the values that the columns of the key must equal, or nil unless all have one.
func (src *source) key(pinned map[string]*pg.Node) (values []string) {
	for _, name := range src.table.Key {
		if pinned[name] == nil || !src.byPlainKey() {
			return nil
		}
		values = append(values, deparseExpression(pinned[name]))
	}
	return values
}

// mayUseIndex reports whether a query of this one table names an indexed column where an index could serve it.
func (src *source) mayUseIndex(s *pg.SelectStmt) bool {
	var indexed []string
	for _, part := range src.table.Parts() {
		for _, index := range part.Indexes {
			if index.Predicate != "" && s.WhereClause != nil {
				return true
			}
			for _, key := range index.Keys {
				if key.Column == "" && s.WhereClause != nil {
					return true
				}
				indexed = append(indexed, key.Column)
			}
		}
	}
	named := func(n *pg.Node) bool { return slices.Contains(indexed, qualified(n.GetColumnRef().GetFields()).Name) }
	return contains(s.WhereClause, named) || contains(s.HavingClause, named) || contains(s, func(n *pg.Node) bool {
		function := qualified(n.GetFuncCall().GetFuncname()).Name
		return (function == "min" || function == "max") && contains(n, named)
	})
}

// indexed reports whether an index starts with a pinned column, of a type that has many values.
func (src *source) indexed(pinned map[string]*pg.Node) bool {
	return slices.ContainsFunc(src.table.Indexes, func(index schema.Index) bool {
		c := src.table.Column(index.Keys[0].Column)
		return index.Method == "btree" && index.Predicate == "" && c != nil && pinned[c.Name] != nil && c.Stored != "boolean" && c.Stored != "smallint"
	})
}

// listed returns the columns that must be in a list of constants.
func (src *source) listed(sources []*source) map[string]*pg.Node {
	listed := map[string]*pg.Node{}
	for _, term := range src.terms {
		e := term.GetAExpr()
		if c := src.columnOf(e.GetLexpr(), sources); c != nil && qualified(e.Name).Name == "=" && constant(e.Rexpr) {
			listed[c.Name] = e.Rexpr
		}
	}
	return listed
}

// usesWholeRow reports whether a query may take a relation's row as one value, which must have the table's type.
func usesWholeRow(s *pg.SelectStmt, alias string) bool {
	return contains(s, func(n *pg.Node) bool {
		parts := nameParts(n.GetColumnRef().GetFields())
		expanded := slices.ContainsFunc(s.TargetList, func(result *pg.Node) bool { return result.GetResTarget().Val == n })
		return slices.Equal(parts, []string{alias}) || slices.Equal(parts, []string{alias, ""}) && !expanded
	})
}

// columnOf returns the column of src that e names, if it surely does.
func (src *source) columnOf(e *pg.Node, sources []*source) *schema.Column {
	parts := nameParts(e.GetColumnRef().GetFields())
	if src.table == nil || len(parts) == 0 || len(parts) > 2 {
		return nil
	}
	name := parts[len(parts)-1]
	for _, other := range sources {
		if other != src && (other.alias == src.alias || len(parts) == 1 && (other.table == nil || other.table.Column(name) != nil)) {
			return nil
		}
	}
	if len(parts) == 2 && parts[0] != src.alias {
		return nil
	}
	return src.table.Column(name)
}

// pinned returns the columns that must equal a constant, or a column of one of the few rows of an earlier table.
func (src *source) pinned(sources []*source, position int) map[string]*pg.Node {
	pinned := map[string]*pg.Node{}
	for _, term := range src.terms {
		e := term.GetAExpr()
		if e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || len(e.Name) != 1 || qualified(e.Name).Name != "=" || !src.safe(term) {
			continue
		}
		for _, sides := range [][2]*pg.Node{{e.Lexpr, e.Rexpr}, {e.Rexpr, e.Lexpr}} {
			c := src.columnOf(sides[0], sources)
			if c == nil {
				continue
			}
			if plainValue(sides[1], c) {
				pinned[c.Name] = sides[1]
			}
			for _, earlier := range sources[:position] {
				if other := earlier.columnOf(sides[1], sources); other != nil && earlier.few && pinned[c.Name] == nil && earlier.alias != "r" && alike(c, other) {
					pinned[c.Name] = column(earlier.alias, other.Name)
				}
			}
		}
	}
	return pinned
}

var integers = []string{"smallint", "integer", "bigint", "int2", "int4", "int8"}

// alike reports whether two columns are equal exactly when a key of either would be.
func alike(a, b *schema.Column) bool {
	return a.Stored == b.Stored && a.Collation == b.Collation || slices.Contains(integers, a.Stored) && slices.Contains(integers, b.Stored)
}

// plainValue reports whether e is a parameter or a literal that at most one value of c equals.
func plainValue(e *pg.Node, c *schema.Column) bool {
	if cast := e.GetTypeCast(); cast != nil {
		to := qualified(cast.TypeName.Names).Name
		fits := to == c.Stored || slices.Contains(integers, to) && slices.Contains(integers, c.Stored) ||
			(to == "varchar" || to == "text") && (c.Stored == "text" || strings.HasPrefix(c.Stored, "character varying"))
		return fits && len(cast.TypeName.ArrayBounds) == 0 && cast.Arg.GetTypeCast() == nil && plainValue(cast.Arg, c)
	}
	return e.GetParamRef() != nil || e.GetAConst() != nil && !e.GetAConst().Isnull
}

// byPlainKey reports whether = is the key's own equality.
func (src *source) byPlainKey() bool {
	return !slices.ContainsFunc(src.table.KeyColumns(), func(c *schema.Column) bool { return c.Equal != "OPERATOR(pg_catalog.=)" })
}
