// Package lift turns the literals of a statement's text into parameters.
//
// Many clients write their values into the text. Translating and planning each such statement would cost ten times
// more than running it, so the literals that a parameter can replace without changing the meaning become parameters.
package lift

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// maxLifted bounds the literals of a statement that is worth sharing.
const maxLifted = 200

// literal is a number or a plain string in a statement.
type literal struct {
	start, end int
	value      string
	cast       string // gives a parameter the type that the literal has
}

var plainDecimal = regexp.MustCompile(`^\d+(\.\d+)?$`)

// literals returns nothing for a statement that has parameters of its own.
func literals(sql string) (found []literal, shape string) {
	if len(sql) > 16<<10 || !strings.ContainsAny(sql, "'0123456789") {
		return nil, ""
	}
	scanned, err := pg.Scan(sql)
	if err != nil {
		return nil, ""
	}
	var key strings.Builder
	last := 0
	for _, k := range scanned.Tokens {
		l := literal{start: int(k.Start), end: int(k.End)}
		if k.Token == pg.Token_PARAM || l.end < l.start || l.end > len(sql) {
			return nil, ""
		}
		switch text := sql[l.start:l.end]; {
		case k.Token == pg.Token_SCONST && len(text) >= 2 && text[0] == '\'' && !strings.Contains(strings.ReplaceAll(text[1:len(text)-1], "''", ""), "'"):
			l.value = strings.ReplaceAll(text[1:len(text)-1], "''", "'")
		case (k.Token == pg.Token_ICONST || k.Token == pg.Token_FCONST) && plainDecimal.MatchString(text):
			l.value, l.cast = text, "::pg_catalog.int4"
			if _, err := strconv.ParseInt(text, 10, 64); err != nil {
				l.cast = "::numeric"
			} else if k.Token == pg.Token_FCONST {
				l.cast = "::pg_catalog.int8"
			}
		default:
			continue
		}
		key.WriteString(sql[last:l.start] + "\x00" + l.cast + "\x00")
		found, last = append(found, l), l.end
	}
	if len(found) > maxLifted {
		return nil, ""
	}
	return found, key.String() + sql[last:]
}

// A Text is a statement whose literals have been found.
type Text struct {
	// Shape is the same for all statements that differ only in their literals. It is empty if there are none.
	Shape string

	sql   string
	found []literal
}

// Scan finds the literals of a statement.
func Scan(sql string) Text {
	found, shape := literals(sql)
	if len(found) == 0 {
		return Text{sql: sql}
	}
	return Text{shape, sql, found}
}

// Liftable says which of them a parameter can replace, in any statement of this shape.
func (t Text) Liftable(in *Schema) (liftable []bool) {
	places := in.liftablePlaces(syntax.Parse(t.sql))
	for _, l := range t.found {
		liftable = append(liftable, slices.Contains(places, int32(l.start)))
	}
	return liftable
}

// Lift returns the statement with parameters for those, and their values.
func (t Text) Lift(liftable []bool) (lifted string, values []string) {
	var text strings.Builder
	last := 0
	for i, l := range t.found {
		if liftable[i] {
			values = append(values, l.value)
			fmt.Fprintf(&text, "%s $%d%s ", t.sql[last:l.start], len(values), l.cast)
			last = l.end
		}
	}
	return text.String() + t.sql[last:], values
}

// A Schema is what must be known of a catalog.
type Schema struct {
	inPredicates map[string]bool // the words of partial indexes' conditions
	// intervalFields is set if a column is like interval hour, which reads a literal 1 as an hour and a parameter as a second.
	intervalFields bool
}

var words = regexp.MustCompile(`\w+`)

// SchemaOf reads a catalog.
func SchemaOf(catalog *schema.Catalog) *Schema {
	s := &Schema{inPredicates: map[string]bool{}}
	for _, table := range catalog.Tables {
		for _, index := range table.Indexes {
			for _, word := range words.FindAllString(index.Predicate, -1) {
				s.inPredicates[word] = true
			}
		}
		for _, c := range table.Columns {
			s.intervalFields = s.intervalFields || strings.HasPrefix(c.Stored, "interval ")
		}
	}
	return s
}

// liftablePlaces returns the locations of the literals that are compared with a column or assigned to one.
func (s *Schema) liftablePlaces(statement *pg.Node) (places []int32) {
	switch statement.Node.(type) {
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt:
	default:
		return nil
	}
	value := func(e *pg.Node) {
		// In date '2020-01-01', the type comes first.
		if cast := e.GetTypeCast(); cast != nil && cast.Location > cast.Arg.GetAConst().GetLocation() && cast.Arg.GetAConst().GetSval() != nil &&
			slices.Contains(syntax.PlainTypes, syntax.Qualified(cast.TypeName.Names).Name) {
			e = cast.Arg
		}
		if c := e.GetAConst(); c != nil {
			places = append(places, c.Location)
		}
	}
	comparisonsIn := func(condition *pg.Node) {
		syntax.Inspect(condition, func(n *pg.Node) bool {
			e := n.GetAExpr()
			name := syntax.Qualified(e.GetLexpr().GetColumnRef().GetFields()).Name
			if operator := syntax.Qualified(e.GetName()).Name; name != "" && !s.inPredicates[name] &&
				(slices.Contains(syntax.Comparisons, operator) || operator == "<>" || operator == "BETWEEN") {
				for _, item := range append(e.Rexpr.GetList().GetItems(), e.Rexpr) {
					value(item)
				}
			}
			return n.GetBoolExpr() != nil
		})
	}
	// Two copies of an expression must stay equal where a query groups by it.
	grouped := false
	syntax.Inspect(statement, func(n *pg.Node) bool {
		q := n.GetSelectStmt()
		grouped = grouped || syntax.Contains(pg.MakeListNode(slices.Concat(q.GetGroupClause(), q.GetSortClause(), q.GetDistinctClause())),
			func(n *pg.Node) bool { return n.GetSubLink() != nil })
		for _, condition := range []*pg.Node{q.GetWhereClause(), n.GetUpdateStmt().GetWhereClause(), n.GetDeleteStmt().GetWhereClause(), n.GetJoinExpr().GetQuals()} {
			comparisonsIn(condition)
		}
		for _, assignment := range slices.Concat(n.GetUpdateStmt().GetTargetList(), n.GetInsertStmt().GetOnConflictClause().GetTargetList()) {
			value(assignment.GetResTarget().Val)
		}
		if source := n.GetInsertStmt().GetSelectStmt().GetSelectStmt(); len(source.GetSortClause()) == 0 && source.GetLimitOption() == pg.LimitOption_LIMIT_OPTION_DEFAULT {
			for _, row := range source.ValuesLists {
				for _, item := range row.GetList().Items {
					value(item)
				}
			}
		}
		return true
	})
	if grouped || s.intervalFields {
		return nil
	}
	return places
}
