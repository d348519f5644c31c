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

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// maxLifted bounds the literals of a statement that is worth sharing.
const maxLifted = 200

// literal is a number or a plain string in a statement.
type literal struct {
	start, end int
	value      string
	cast       string   // gives a parameter the type that the literal has
	negated    *literal // the number with the minus that precedes it, which may be its sign
}

// number gives a numeral the narrowest type that holds it, as PostgreSQL does.
func number(start, end int, text string) literal {
	l := literal{start: start, end: end, value: text, cast: "::pg_catalog.int4"}
	if n, err := strconv.ParseInt(text, 10, 64); err != nil {
		l.cast = "::numeric"
	} else if n != int64(int32(n)) {
		l.cast = "::pg_catalog.int8"
	}
	return l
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
	for i, k := range scanned.Tokens {
		l := literal{start: int(k.Start), end: int(k.End)}
		if k.Token == pg.Token_PARAM || l.end < l.start || l.end > len(sql) {
			return nil, ""
		}
		switch text := sql[l.start:l.end]; {
		case k.Token == pg.Token_SCONST && len(text) >= 2 && text[0] == '\'' && !strings.Contains(strings.ReplaceAll(text[1:len(text)-1], "''", ""), "'"):
			l.value = strings.ReplaceAll(text[1:len(text)-1], "''", "'")
		case (k.Token == pg.Token_ICONST || k.Token == pg.Token_FCONST) && plainDecimal.MatchString(text):
			l = number(l.start, l.end, text)
			if before := scanned.Tokens[max(i-1, 0)]; before.Token == pg.Token_ASCII_45 {
				l.negated = new(number(int(before.Start), l.end, "-"+text))
			}
		default:
			continue
		}
		key.WriteString(sql[last:l.start] + "\x00" + l.cast + "\x00")
		if l.negated != nil {
			key.WriteString(l.negated.cast + "\x00")
		}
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
	if len(found) == 0 || fault.Slow("lift") {
		return Text{sql: sql}
	}
	return Text{shape, sql, found}
}

// A Way says what a parameter replaces.
type Way uint8

const (
	nothing Way = iota
	alone
	withSign
)

// Liftable says how a parameter can replace each literal, in any statement of this shape.
func (t Text) Liftable(in *Schema) []Way {
	places, ways := in.liftablePlaces(syntax.Parse(t.sql)), make([]Way, len(t.found))
	for i, l := range t.found {
		if slices.Contains(places, int32(l.start)) {
			ways[i] = alone
		} else if l.negated != nil && slices.Contains(places, int32(l.negated.start)) {
			ways[i] = withSign
		}
	}
	return ways
}

// Lift returns the statement with parameters for those, and their values.
func (t Text) Lift(ways []Way) (lifted string, values []string) {
	var text strings.Builder
	last := 0
	for i, l := range t.found {
		if ways[i] == withSign {
			l = *l.negated
		}
		if ways[i] != nothing {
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

// places are the locations of literals.
type places []int32

var (
	castTypes  = append([]string{"int2", "bool", "float4", "float8"}, syntax.PlainTypes...)
	arithmetic = []string{"+", "-", "*", "/", "%", "||"}
)

// castOperand returns what e casts, if it casts a literal and a parameter alike. In date '2020-01-01', the type comes first.
func castOperand(e *pg.Node) *pg.Node {
	cast := e.GetTypeCast()
	if cast != nil && cast.Location > cast.Arg.GetAConst().GetLocation() && slices.Contains(castTypes, syntax.Qualified(cast.TypeName.Names).Name) {
		return cast.Arg
	}
	return nil
}

// value adds a literal, or a string with a cast. Later passes look for just these shapes in a condition.
func (p *places) value(e *pg.Node) {
	if operand := castOperand(e); operand.GetAConst().GetSval() != nil {
		e = operand
	}
	if c := e.GetAConst(); c != nil {
		*p = append(*p, c.Location)
	}
}

// calculation adds the values from which a column's is worked out. PostgreSQL works out a constant part even if no row needs it,
// and may fail. So such a part is left alone, unless it is sure to be needed.
func (p *places) calculation(e *pg.Node, needed bool) {
	p.value(e)
	if !needed && syntax.Constant(e) {
		return
	}
	if operand := castOperand(e); operand != nil {
		p.calculation(operand, needed)
	}
	if x := e.GetAExpr(); x.GetKind() == pg.A_Expr_Kind_AEXPR_OP && x.Lexpr != nil && slices.Contains(arithmetic, syntax.Qualified(x.Name).Name) {
		p.calculation(x.Lexpr, needed)
		p.calculation(x.Rexpr, needed)
	}
}

// arrays adds those of SELECT * FROM unnest(…), by which ORMs insert many rows.
func (p *places) arrays(source *pg.SelectStmt) {
	if len(source.FromClause) != 1 || source.WhereClause != nil {
		return
	}
	for _, function := range source.FromClause[0].GetRangeFunction().GetFunctions() {
		call := function.GetList().Items[0].GetFuncCall()
		for _, array := range call.GetArgs() {
			if syntax.Qualified(call.Funcname).Name == "unnest" && array.GetTypeCast() != nil {
				p.calculation(array, true)
			}
		}
	}
}

// liftablePlaces returns the locations of the literals that are compared with a column or go into one.
func (s *Schema) liftablePlaces(statement *pg.Node) (found places) {
	switch statement.Node.(type) {
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt:
	default:
		return nil
	}
	comparisonsIn := func(condition *pg.Node) {
		syntax.Inspect(condition, func(n *pg.Node) bool {
			e := n.GetAExpr()
			name := syntax.Qualified(e.GetLexpr().GetColumnRef().GetFields()).Name
			if operator := syntax.Qualified(e.GetName()).Name; name != "" && !s.inPredicates[name] &&
				(slices.Contains(syntax.Comparisons, operator) || operator == "<>" || operator == "BETWEEN") {
				for _, item := range append(e.Rexpr.GetList().GetItems(), e.Rexpr) {
					found.value(item)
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
			found.calculation(assignment.GetResTarget().Val, false)
		}
		if source := n.GetInsertStmt().GetSelectStmt().GetSelectStmt(); len(source.GetSortClause()) == 0 && source.GetLimitOption() == pg.LimitOption_LIMIT_OPTION_DEFAULT {
			for _, row := range source.ValuesLists {
				for _, item := range row.GetList().Items {
					found.calculation(item, true)
				}
			}
			found.arrays(source)
		}
		return true
	})
	if grouped || s.intervalFields {
		return nil
	}
	return found
}
