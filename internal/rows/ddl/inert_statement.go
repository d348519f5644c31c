package ddl

import (
	"context"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A managed main refuses the merges that another would confine, so it looks more closely at what can run.

const qualified = identifier + `\.` + identifier

var (
	readsOwnTables = lazy.Compile(`^(ALTER TABLE|CREATE (UNIQUE )?INDEX|TRUNCATE) `)
	// PostgreSQL only stores a default, and does not plan a view's query to empty it.
	runsNothing = lazy.Compile(`^(ALTER TABLE (ONLY )?` + qualified + ` ALTER COLUMN ` + identifier + ` SET DEFAULT |REFRESH MATERIALIZED VIEW ` + qualified + ` WITH NO DATA$)`)
)

// InertStatement reports whether one of a Migration's statements, though it Evaluates, can reach no function or view of the user's.
// That is so if it is harmless itself, and names only tables that are Inert on both sides.
func InertStatement(ctx context.Context, db Database, main, source *schema.Catalog, statement string) (bool, error) {
	if runsNothing.MatchString(statement) {
		return true, nil
	} else if !readsOwnTables.MatchString(statement) {
		return false, nil
	}
	var relations []schema.Name
	for _, name := range namedBeyondEnums(source, statement) {
		if strings.HasPrefix(statement, "CREATE ") && slices.ContainsFunc(source.Views, func(v *schema.View) bool { return v.Name == name && v.Kind == "m" }) {
			relations = append(relations, name) // an index reads only the stored rows
		}
		for _, table := range slices.DeleteFunc([]*schema.Table{main.Table(name), source.Table(name)}, func(t *schema.Table) bool { return t == nil }) {
			relations = append(relations, name)
			for _, side := range []*schema.Catalog{main, source} {
				if t := schema.Counterpart(side.Tables, table); t != nil {
					fires := strings.HasPrefix(statement, "TRUNCATE ") && mergeTriggers(t) != nil
					if inert, err := Inert(ctx, db, side, t, nil); err != nil || !inert || t.Inherited || fires {
						return false, err
					}
				}
			}
		}
	}
	if len(relations) == 0 {
		return false, nil
	}
	return harmless(ctx, db, source, statement, relations)
}

// traceless are built-in functions that are not immutable, but call nothing and leave nothing behind.
var traceless = []string{"now", "transaction_timestamp", "statement_timestamp", "clock_timestamp", "gen_random_uuid"}

// harmless is like callsNothing, but also allows those functions, these relations, and an extension's types, operator classes and immutable functions.
func harmless(ctx context.Context, db Database, c *schema.Catalog, text string, relations []schema.Name) (bool, error) {
	var schemas, names []string
	for _, name := range namedBeyondEnums(c, text) {
		if !slices.Contains(relations, name) {
			schemas, names = append(schemas, name.Schema), append(names, name.Name)
		}
	}
	if len(names) > 0 {
		var extensions bool
		if err := db.QueryRow(ctx, ofExtensionsSQL, schemas, names).Scan(&extensions); err != nil || !extensions {
			return false, err
		}
	}
	all, _ := lex(text)
	for i, t := range slices.Backward(all) {
		if all.are(i, pg.Token_IDENT, bracket, pg.Token_ASCII_41) && !all.are(i-1, dot) && slices.Contains(traceless, t.text) {
			text = text[:t.start] + "NULL" + text[all[i+2].end:]
		}
	}
	return Pure(ctx, db, c, text)
}

// Whether some object has each name, and all that do are members of extensions. A relation has the name of its row type.
const ofExtensionsSQL = `
	SELECT bool_and(coalesce((
		SELECT bool_and(tine.is_extensions_code(o.tableoid, o.oid))
		FROM (
			SELECT tableoid, oid, typnamespace FROM pg_type WHERE typname = name
			UNION ALL SELECT tableoid, oid, pronamespace FROM pg_proc WHERE proname = name
			UNION ALL SELECT tableoid, oid, opcnamespace FROM pg_opclass WHERE opcname = name
		) o JOIN pg_namespace n ON n.oid = typnamespace WHERE nspname = home), false))
	FROM unnest($1::name[], $2::name[]) named (home, name)`
