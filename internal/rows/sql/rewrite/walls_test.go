package rewrite

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	"github.com/tinedb/tine/internal/rows/views"
)

// Text that has got past the rewriter runs as the branch role, with the branch's token, perhaps inside a sealed statement.
func TestUntranslatedTextSeesOnlyItsBranch(t *testing.T) {
	w := newWorld(t, smallSchema, Options{})
	s, sibling := w.open(w.fork(w.root)), w.open(w.fork(w.root))
	for _, pattern := range append(randomReads[:len(randomReads):len(randomReads)], randomWrites...) {
		sibling.outcome(strings.ReplaceAll(pattern, "?", "1"))
	}
	sibling.must(`INSERT INTO a VALUES (100, 1, 1, 'secret')`)
	w.main.script(`INSERT INTO a VALUES (101, 1, 1, 'secret'), (102, 1, 1, 'secret'); DELETE FROM a WHERE id = 102`)

	sealed := func(sql string) string { return w.rewriter.runtime.Seal(views.Mark(sql), sql) }
	nested := func(sql string) string {
		return sealed(fmt.Sprintf("SELECT query_to_xml(%s, false, false, '')", schema.Literal(sql)))
	}
	readable, err := s.send(&Statement{SQL: `SELECT oid::regclass FROM pg_class
		WHERE relkind IN ('r', 'v', 'p') AND oid >= 16384 AND has_any_column_privilege(oid, 'SELECT')`}, nil)
	require.NoError(t, err)
	refused, shown := 0, 0
	for _, relation := range readable {
		query := fmt.Sprintf("SELECT r::text FROM %s r", relation[0])
		for _, sql := range []string{query, nested(query), strings.Replace(sealed("SELECT"), "SELECT", query, 1)} {
			found, err := s.send(&Statement{SQL: sql, NeedsContext: true}, nil)
			require.NotContains(t, spell(found), "secret", sql)
			if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
				require.Equal(t, sqlstate.Denied, failure.Code, sql)
				refused++
			} else if len(found) > 1 {
				shown++
			}
		}
	}
	require.Positive(t, refused)
	require.Positive(t, shown)

	// Nor can it give a prepared statement the sibling's lineage.
	const read = `SELECT label FROM a WHERE id = $1`
	require.Equal(t, "1", s.must(read, "1"))
	statement, err := sibling.branch.Rewrite(t.Context(), read, sibling.scope)
	require.NoError(t, err)
	arguments := "100"
	for _, argument := range sibling.branch.Args(statement) {
		arguments += ", " + schema.Literal(argument)
	}
	_, err = s.send(&Statement{SQL: sealed("DO " + schema.Literal(fmt.Sprintf("BEGIN EXECUTE %s; END",
		schema.Literal(fmt.Sprintf("EXECUTE %s(%s)", s.prepared[statement.SQL], arguments)))))}, nil)
	require.ErrorContains(t, err, "versions of other branches")
}

func TestNamesAndStringsStayText(t *testing.T) {
	const setup = `CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2);
		CREATE FUNCTION twice("a int, b" int) RETURNS int LANGUAGE sql RETURN "a int, b" * 2`
	w, plain := newWorld(t, setup, Options{}), newDatabase(t, setup)
	fork := w.open(w.fork(w.root))
	for _, sql := range []string{
		`SELECT twice("a int, b" => id) FROM t ORDER BY 1`,
		`SELECT count(*) OVER "w, current_user" FROM t WINDOW w AS (), "w, current_user" AS ()`,
		`SELECT count(*) FROM t JOIN t u USING (id) AS "j, pg_am"`,
		`DO 'BEGIN DO ''BEGIN PERFORM ''''$$ $outer$''''; END''; END'`,
		`NOTIFY c, '$$ $outer$'`,
		`SELECT (id = 1 AND NULL) IS NULL, (NOT id = 1) IN (true, false) FROM t ORDER BY id`,
	} {
		require.Equal(t, plain.must(sql), fork.must(sql), sql)
	}
}
