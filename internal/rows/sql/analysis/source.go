package analysis

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// A Source is a table in FROM, and what has been found out about it.
type Source struct {
	Item  *pg.Node
	Alias string
	Table *schema.Table // nil if it cannot be read inline
	Terms []*pg.Node    // conditions that every row of it in the result meets
	safe  func(...*pg.Node) bool
	Few   bool // an index leaves it few rows
}

// Key returns the values that the columns of the key must equal, or nil unless all have one.
func (src *Source) Key(pinned map[string]*pg.Node) (values []string) {
	for _, name := range src.Table.Key {
		if pinned[name] == nil || !src.ByPlainKey() {
			return nil
		}
		values = append(values, syntax.DeparseExpression(pinned[name]))
	}
	return values
}

// MayUseIndex reports whether a query of this one table names an indexed column where an index could serve it.
func (src *Source) MayUseIndex(s *pg.SelectStmt) bool {
	var indexed []string
	for _, part := range src.Table.Parts() {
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
	named := func(n *pg.Node) bool {
		return slices.Contains(indexed, syntax.Qualified(n.GetColumnRef().GetFields()).Name)
	}
	return syntax.Contains(s.WhereClause, named) || syntax.Contains(s.HavingClause, named) || syntax.Contains(s, func(n *pg.Node) bool {
		function := syntax.Qualified(n.GetFuncCall().GetFuncname()).Name
		return (function == "min" || function == "max") && syntax.Contains(n, named)
	})
}

// Indexed reports whether an index starts with a pinned column, of a type that has many values.
func (src *Source) Indexed(pinned map[string]*pg.Node) bool {
	return slices.ContainsFunc(src.Table.Indexes, func(index schema.Index) bool {
		c := src.Table.Column(index.Keys[0].Column)
		return index.Method == "btree" && index.Predicate == "" && c != nil && pinned[c.Name] != nil && c.Stored != "boolean" && c.Stored != "smallint"
	})
}

// Listed returns the columns that must be in a list of constants.
func (src *Source) Listed(sources []*Source) map[string]*pg.Node {
	listed := map[string]*pg.Node{}
	for _, term := range src.Terms {
		e := term.GetAExpr()
		if c := src.ColumnOf(e.GetLexpr(), sources); c != nil && syntax.Qualified(e.Name).Name == "=" && syntax.Constant(e.Rexpr) {
			listed[c.Name] = e.Rexpr
		}
	}
	return listed
}

// UsesWholeRow reports whether a query may take a relation's row as one value, which must have the table's type.
func UsesWholeRow(s *pg.SelectStmt, alias string) bool {
	return syntax.Contains(s, func(n *pg.Node) bool {
		parts := syntax.NameParts(n.GetColumnRef().GetFields())
		expanded := slices.ContainsFunc(s.TargetList, func(result *pg.Node) bool { return result.GetResTarget().Val == n })
		return slices.Equal(parts, []string{alias}) || slices.Equal(parts, []string{alias, ""}) && !expanded
	})
}

// ColumnOf returns the column of src that e names, if it surely does.
func (src *Source) ColumnOf(e *pg.Node, sources []*Source) *schema.Column {
	parts := syntax.NameParts(e.GetColumnRef().GetFields())
	if src.Table == nil || len(parts) == 0 || len(parts) > 2 {
		return nil
	}
	name := parts[len(parts)-1]
	for _, other := range sources {
		if other != src && (other.Alias == src.Alias || len(parts) == 1 && (other.Table == nil || other.Table.Column(name) != nil)) {
			return nil
		}
	}
	if len(parts) == 2 && parts[0] != src.Alias {
		return nil
	}
	return src.Table.Column(name)
}

// Pinned returns the columns that must equal a constant, or a column of one of the few rows of an earlier table.
func (src *Source) Pinned(sources []*Source, position int) map[string]*pg.Node {
	pinned := map[string]*pg.Node{}
	for _, term := range src.Terms {
		e := term.GetAExpr()
		if e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || len(e.Name) != 1 || syntax.Qualified(e.Name).Name != "=" || !src.safe(term) {
			continue
		}
		for _, sides := range [][2]*pg.Node{{e.Lexpr, e.Rexpr}, {e.Rexpr, e.Lexpr}} {
			c := src.ColumnOf(sides[0], sources)
			if c == nil {
				continue
			}
			if PlainValue(sides[1], c) {
				pinned[c.Name] = sides[1]
			}
			for _, earlier := range sources[:position] {
				if other := earlier.ColumnOf(sides[1], sources); other != nil && earlier.Few && pinned[c.Name] == nil && earlier.Alias != "r" && Alike(c, other) {
					pinned[c.Name] = syntax.Column(earlier.Alias, other.Name)
				}
			}
		}
	}
	return pinned
}

// Integers are the names of those types.
var Integers = []string{"smallint", "integer", "bigint", "int2", "int4", "int8"}

// Alike reports whether two columns are equal exactly when a key of either would be.
func Alike(a, b *schema.Column) bool {
	return a.Stored == b.Stored && a.Collation == b.Collation || slices.Contains(Integers, a.Stored) && slices.Contains(Integers, b.Stored)
}

// PlainValue reports whether e is a parameter or a literal that at most one value of c equals.
func PlainValue(e *pg.Node, c *schema.Column) bool {
	if cast := e.GetTypeCast(); cast != nil {
		to := syntax.Qualified(cast.TypeName.Names).Name
		fits := to == c.Stored || slices.Contains(Integers, to) && slices.Contains(Integers, c.Stored) ||
			(to == "varchar" || to == "text") && (c.Stored == "text" || strings.HasPrefix(c.Stored, "character varying"))
		return fits && len(cast.TypeName.ArrayBounds) == 0 && cast.Arg.GetTypeCast() == nil && PlainValue(cast.Arg, c)
	}
	return e.GetParamRef() != nil || e.GetAConst() != nil && !e.GetAConst().Isnull
}

// ByPlainKey reports whether = is the key's own equality.
func (src *Source) ByPlainKey() bool {
	return !slices.ContainsFunc(src.Table.KeyColumns(), func(c *schema.Column) bool { return c.Equal != "OPERATOR(pg_catalog.=)" })
}

// Sources returns the items of a query's FROM clause.
func (a *Statement) Sources(s *pg.SelectStmt) (sources []*Source) {
	// A condition can be moved to a table only along a chain of inner and left joins.
	simple := !slices.ContainsFunc(syntax.Joins(s.FromClause...), func(n *pg.Node) bool {
		join := n.GetJoinExpr()
		return join.Rarg.GetJoinExpr() != nil || join.Alias != nil || join.IsNatural || len(join.UsingClause) > 0 ||
			join.Jointype != pg.JoinType_JOIN_INNER && join.Jointype != pg.JoinType_JOIN_LEFT
	})
	for _, item := range syntax.Leaves(s.FromClause...) {
		src := &Source{Item: item, Alias: syntax.NameOf(item), safe: a.Guards.Safe}
		if r := item.GetRangeVar(); r != nil && len(r.Alias.GetColnames()) == 0 && !UsesWholeRow(s, src.Alias) {
			relation := a.Resolve(r)
			if table := relation.Table; table != nil && len(table.Key) > 0 && relation.Partition == nil && !table.Inherited && r.Inh {
				src.Table = table
			}
		}
		if simple {
			src.Terms = syntax.Conjuncts(s.WhereClause)
			for _, n := range syntax.Joins(s.FromClause...) {
				if join := n.GetJoinExpr(); join.Rarg == item && join.Jointype == pg.JoinType_JOIN_LEFT {
					src.Terms = syntax.Conjuncts(join.Quals)
				} else if join.Rarg == item {
					src.Terms = append(src.Terms, syntax.Conjuncts(join.Quals)...)
				}
			}
		}
		sources = append(sources, src)
	}
	return sources
}
