package ddl

import (
	"context"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Inert reports whether writing a table's rows, with the defaults of these columns, evaluates only what is Plannable.
func Inert(ctx context.Context, db Database, c *schema.Catalog, t *schema.Table, defaulted []*schema.Column) (bool, error) {
	if slices.ContainsFunc(t.Columns, func(column schema.Column) bool { return mayHoldDomain(c, column.Type) }) {
		return false, nil
	}
	text := strings.Join(evaluated(t, defaulted), " ")
	if impliesEquality.MatchString(text) && slices.ContainsFunc(t.Columns, func(column schema.Column) bool { return isUndescribed(c, column.Type) }) {
		return false, nil
	}
	return callsNothing(ctx, db, c, text)
}

// evaluated returns the expressions that writing a table's rows evaluates, with the defaults of these columns.
func evaluated(t *schema.Table, defaulted []*schema.Column) (expressions []string) {
	for i, column := range t.Columns {
		if column.Generated != "" || slices.Contains(defaulted, &t.Columns[i]) {
			expressions = append(expressions, schema.Quote(column.Name)+" "+column.Default) // its type may take a cast
		}
	}
	for _, part := range t.Parts() {
		expressions = append(expressions, part.PartitionBy)
		for _, check := range part.Checks {
			expressions = append(expressions, check.Expression)
		}
		for _, index := range part.Indexes {
			expressions = append(expressions, index.Predicate)
			for _, key := range index.Keys {
				expressions = append(expressions, key.Expression)
			}
		}
	}
	return expressions
}

// callsNothing reports whether expressions are Plannable, and name none of the user's objects but enums.
func callsNothing(ctx context.Context, db Database, c *schema.Catalog, text string) (bool, error) {
	if len(namedBeyondEnums(c, text)) > 0 {
		return false, nil
	}
	return Plannable(ctx, db, c, text)
}

// namedBeyondEnums returns the qualified names in deparsed SQL that are not those of enums. A literal, such as
// 'example.com', has none, unless it is cast to the identity of an object.
func namedBeyondEnums(c *schema.Catalog, text string) []schema.Name {
	all, _ := lex(text) // what has no tokens is not Pure
	var names []schema.Name
	for i := range all {
		if all.are(i, pg.Token_IDENT, dot, pg.Token_IDENT) {
			names = append(names, schema.Name{Schema: unquote(all[i].text), Name: unquote(all[i+2].text)})
		} else if all.are(i, pg.Token_SCONST, pg.Token_TYPECAST, pg.Token_IDENT) && strings.HasPrefix(all[i+2].text, "reg") {
			names = append(names, mentions(all[i].text)...)
		}
	}
	return slices.DeleteFunc(names, func(name schema.Name) bool {
		return slices.ContainsFunc(c.Types, func(t *schema.Type) bool { return t.Kind == "e" && t.Name == name })
	})
}

// impliesEquality matches what may call an operator that it does not name.
var impliesEquality = lazy.Compile(`DISTINCT FROM|NULLIF\(|CASE |ROW\(`)

// isUndescribed reports whether a type is neither PostgreSQL's own nor in the catalog, as an extension's is.
func isUndescribed(c *schema.Catalog, typeName string) bool {
	return slices.ContainsFunc(mentions(typeName), func(name schema.Name) bool {
		return !slices.ContainsFunc(c.Types, func(t *schema.Type) bool { return t.Home() == name })
	})
}

// mayHoldDomain reports whether a type may be a domain, or have one inside.
func mayHoldDomain(c *schema.Catalog, typeName string) bool {
	names := mentions(typeName)
	return slices.ContainsFunc(c.Types, func(t *schema.Type) bool { return t.Kind != "e" && slices.Contains(names, t.Name) }) ||
		slices.ContainsFunc(names, func(n schema.Name) bool { return c.Table(n) != nil })
}

// BringsCode reports whether taking main to merged, and writing its rows, may run code that main does not have yet.
// Any change to a table that is not Inert counts, unless closely is set. Then only the expressions that it gains do.
func BringsCode(ctx context.Context, db Database, main, merged *schema.Catalog, closely bool) (bool, error) {
	was := bySerial(main)
	for _, o := range objectsOf(merged) {
		if old := was[o.Head().Serial()]; old == o || old != nil && define(old) == define(o) {
			continue
		}
		switch o := o.(type) {
		case *schema.Function, *schema.View: // main's own functions may call or read it
			return true, nil
		case *schema.Table:
			old, _ := was[o.Serial()].(*schema.Table)
			if gainsMergeTrigger(old, o) {
				return true, nil
			}
			defaulted, err := defaultsWithinReach(main, merged, old, o)
			if err != nil {
				return true, err
			}
			inert, err := Inert(ctx, db, merged, o, defaulted)
			if err == nil && !inert && closely {
				gained := evaluated(o, defaulted)
				if old != nil {
					had := evaluated(old, nil)
					gained = slices.DeleteFunc(gained, func(expression string) bool { return slices.Contains(had, expression) })
				}
				inert, err = harmless(ctx, db, merged, strings.Join(gained, " "), nil)
			}
			if err != nil || !inert {
				return true, err
			}
		}
	}
	return false, nil
}

var (
	readsRows           = lazy.Compile(`^(ALTER TABLE|CREATE (UNIQUE )?INDEX|TRUNCATE|REFRESH|CREATE TABLE .* PARTITION OF) `)
	createsTable        = lazy.Compile(`^CREATE (UNLOGGED )?TABLE `)
	switchesRowSecurity = lazy.Compile(`^ (ENABLE|DISABLE|FORCE|NO FORCE) ROW LEVEL SECURITY$`)
	createsTrigger      = lazy.Compile(`^CREATE (CONSTRAINT )?TRIGGER `)
)

// Evaluates reports whether one of a Migration's statements may evaluate an expression that calls the user's functions.
func Evaluates(c *schema.Catalog, statement string) bool {
	if m := setsTable.FindStringSubmatch(statement); m != nil && switchesRowSecurity.MatchString(m[3]) {
		return false
	}
	return readsRows.MatchString(statement) || createsTable.MatchString(statement) &&
		slices.ContainsFunc(c.Functions, func(f *schema.Function) bool { return slices.Contains(mentions(statement), f.Name) })
}

// ReadsConstants reports whether just parsing one of a Migration's statements may run the user's code: a domain's checks, on the parts of a constant.
func ReadsConstants(ctx context.Context, db Database, c *schema.Catalog, statement string) (bool, error) {
	all, _ := lex(statement)
	var casts []string
	for i := range all {
		if !all.are(i, pg.Token_SCONST, pg.Token_TYPECAST, pg.Token_IDENT, dot, pg.Token_IDENT) {
			continue
		}
		name := schema.Name{Schema: unquote(all[i+2].text), Name: unquote(all[i+4].text)}
		if !slices.ContainsFunc(c.Types, func(t *schema.Type) bool { return t.Kind == "e" && t.Name == name }) {
			casts = append(casts, "NULL::"+name.SQL())
		}
	}
	pure, err := Pure(ctx, db, &schema.Catalog{}, strings.Join(casts, " "))
	return !pure, err
}

// Named returns all that may be the name of a table in one of a Migration's statements.
func Named(statement string) (names []string) {
	for _, name := range mentions(statement) {
		names = append(names, name.SQL())
	}
	return names
}

// Commands returns how many times one of a Migration's statements may fire event triggers.
func Commands(statement string) int {
	switch {
	case strings.HasPrefix(statement, "TRUNCATE "):
		return 0
	case createsTrigger.MatchString(statement):
		return 1 + strings.Count(statement, ";\nALTER TABLE ") // the rest set when it fires
	}
	return 1
}
