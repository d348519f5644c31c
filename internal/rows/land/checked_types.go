package land

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A side table stores a domain's values as its base type, but keeps an array, a range or a composite of one. Whoever reads such a value
// from text runs the domain's checks. A merge does that in many places: for a column that only one side stores, a key that it records, or a value that it carries.
// So no place is trusted to remember. Every statement that Tine sends with its own rights is looked at, and a cell's are not among those.

// checkedTypes says, for each stored type that has been judged, whether reading it may run the user's code.
type checkedTypes map[string]bool

// learn judges the types of the columns of some catalogs.
func (types checkedTypes) learn(ctx context.Context, db ddl.Database, catalogs ...*schema.Catalog) error {
	for _, catalog := range catalogs {
		for _, table := range catalog.Tables {
			for i := range table.Columns {
				for c := &table.Columns[i]; c != nil; c = c.Was {
					if err := types.judge(ctx, db, catalog, c.Stored); err != nil {
						return err
					}
				}
			}
		}
	}
	return nil
}

func (types checkedTypes) judge(ctx context.Context, db ddl.Database, catalog *schema.Catalog, stored string) error {
	if _, known := types[stored]; known || !strings.Contains(stored, ".") {
		return nil
	}
	name, _ := schema.SplitName(strings.TrimSuffix(stored, "[]"))
	if slices.ContainsFunc(catalog.Types, func(t *schema.Type) bool { return t.Kind == "e" && t.Name == name }) {
		types[stored] = false
		return nil
	}
	var checks string
	err := db.QueryRow(ctx, `SELECT coalesce(string_agg(pg_get_expr(conbin, 0), ' '), '') FROM pg_constraint
		WHERE contype = 'c' AND contypid = ANY (tine.checked_parts(ARRAY[to_regtype($1)::oid]))`, stored).Scan(&checks)
	if err != nil {
		return err
	}
	pure, err := ddl.Pure(ctx, db, catalog, checks)
	types[stored] = !pure
	return err
}

// unparsed matches the end of what comes before a cast that reads no text: a NULL, or a field, which has that type already.
var unparsed = regexp.MustCompile(`(\bNULL|\(NULL\)|\(\w+\.\w+\))$`)

// admit refuses one of Tine's own statements if it reads such a type from text.
func (types checkedTypes) admit(sql string) error {
	for name, checked := range types {
		if !checked {
			continue
		}
		for _, cast := range regexp.MustCompile(`::`+regexp.QuoteMeta(name)+`([^\w$]|$)`).FindAllStringIndex(sql, -1) {
			if !unparsed.MatchString(sql[max(0, cast[0]-128):cast[0]]) {
				return branch.ErrUnsupported.Withf("values of type %s would have to be read from text, and that type holds a domain whose check calls a function "+
					"that would run with Tine's rights; leave the table out, or make the change on main", schema.Unhide(name, nil))
			}
		}
	}
	return nil
}

// refusal is an argument that fails its statement before that is sent.
type refusal struct{ err error }

func (r refusal) RewriteQuery(context.Context, *pgx.Conn, string, []any) (string, []any, error) {
	return "", nil, r.err
}

// vetKeys reports the tables that are keyed by such a type, or whose values of one would be joined. Both always go through text.
func (ck *checker) vetKeys(ctx context.Context) error {
	if err := ck.conn.checked.learn(ctx, ck.conn, ck.theirs); err != nil {
		return err
	}
	for _, l := range ck.landings {
		read := l.Theirs.KeyColumns()
		if ck.plan.Options.Combine && len(read) > 0 {
			read = l.Shared
		}
		for _, c := range read {
			if ck.conn.checked[c.Stored] {
				ck.refuse(l.Theirs.Display(), "column "+c.Name,
					"this column's type holds a domain whose check calls a function that would run with Tine's rights; a merge can neither key a row by it nor combine it")
			}
		}
	}
	return nil
}
