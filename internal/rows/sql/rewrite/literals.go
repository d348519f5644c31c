package rewrite

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Many clients write their values into the text. Translating and planning each
// such statement would cost ten times more than running it, so the literals that
// a parameter can replace without changing the meaning become parameters.

// maxLifted bounds the literals of a statement that is worth sharing.
const maxLifted = 200

// literal is a number or a plain string in a statement.
type literal struct {
	start, end int
	value      string
	cast       string // gives a parameter the type that the literal has
}

// shapeKey is a statement without its literals.
type shapeKey struct {
	space *space
	text  string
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

// lift returns a statement with parameters for its literals, and their values.
func (b *Branch) lift(sql string) (lifted string, values []string) {
	found, shape := literals(sql)
	if len(found) == 0 || b.space.asksForQuery(sql) {
		return sql, nil
	}
	key := shapeKey{b.space, shape}
	liftable, ok := b.rewriter.shapes.GetIfPresent(key)
	if !ok {
		var places []int32
		if attempt(func() { places = b.space.liftablePlaces(parse(sql)) }) != nil {
			return sql, nil
		}
		for _, l := range found {
			liftable = append(liftable, slices.Contains(places, int32(l.start)))
		}
		b.rewriter.shapes.Set(key, liftable)
	}
	var text strings.Builder
	last := 0
	for i, l := range found {
		if liftable[i] {
			values = append(values, l.value)
			fmt.Fprintf(&text, "%s $%d%s ", sql[last:l.start], len(values), l.cast)
			last = l.end
		}
	}
	return text.String() + sql[last:], values
}

// liftablePlaces returns the locations of the literals that are compared with a column or assigned to one.
func (s *space) liftablePlaces(statement *pg.Node) (places []int32) {
	switch statement.Node.(type) {
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt:
	default:
		return nil
	}
	value := func(e *pg.Node) {
		// In date '2020-01-01', the type comes first.
		if cast := e.GetTypeCast(); cast != nil && cast.Location > cast.Arg.GetAConst().GetLocation() && cast.Arg.GetAConst().GetSval() != nil &&
			slices.Contains(liftableCasts, qualified(cast.TypeName.Names).Name) {
			e = cast.Arg
		}
		if c := e.GetAConst(); c != nil {
			places = append(places, c.Location)
		}
	}
	comparisonsIn := func(condition *pg.Node) {
		inspect(condition, func(n *pg.Node) bool {
			e := n.GetAExpr()
			name := qualified(e.GetLexpr().GetColumnRef().GetFields()).Name
			if operator := qualified(e.GetName()).Name; name != "" && !s.names.inPredicates[name] &&
				(slices.Contains(comparisons, operator) || operator == "<>" || operator == "BETWEEN") {
				for _, item := range append(e.Rexpr.GetList().GetItems(), e.Rexpr) {
					value(item)
				}
			}
			return n.GetBoolExpr() != nil
		})
	}
	// Two copies of an expression must stay equal where a query groups by it.
	grouped := false
	inspect(statement, func(n *pg.Node) bool {
		q := n.GetSelectStmt()
		grouped = grouped || contains(pg.MakeListNode(slices.Concat(q.GetGroupClause(), q.GetSortClause(), q.GetDistinctClause())),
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
	if grouped || s.names.intervalFields {
		return nil
	}
	return places
}

var liftableCasts = []string{"text", "varchar", "uuid", "date", "time", "timestamp", "timestamptz", "json", "jsonb", "bytea", "numeric", "int4", "int8"}
