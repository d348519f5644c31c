package rewrite

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

func TestViewsThatNeverEnd(t *testing.T) {
	setup := `CREATE TABLE t (id int PRIMARY KEY);
		CREATE VIEW hen AS TABLE t; CREATE VIEW egg AS TABLE hen; CREATE OR REPLACE VIEW hen AS TABLE egg;
		CREATE VIEW twice0 AS TABLE t;`
	for i := range 40 {
		setup += fmt.Sprintf("CREATE VIEW twice%d AS SELECT a.id FROM twice%[2]d a, twice%[2]d b;", i+1, i)
	}
	w := newWorld(t, setup, Options{})
	s := w.open(w.fork(w.root))
	for _, pattern := range []string{
		`TABLE ?`, `UPDATE ? SET id = 1`, `INSERT INTO ? VALUES (1)`, `DELETE FROM ?`, `SELECT FROM ? FOR UPDATE`,
		`MERGE INTO ? USING t ON false WHEN NOT MATCHED THEN INSERT VALUES (1)`, `DO 'BEGIN LOCK ?; END'`,
	} {
		require.Equal(t, sqlstate.InvalidDefinition, s.outcome(strings.Replace(pattern, "?", "egg", 1)), pattern)
		require.Equal(t, sqlstate.TooComplex, s.outcome(strings.Replace(pattern, "?", "twice40", 1)), pattern)
	}
	require.Equal(t, "0", s.must(`SELECT count(*) FROM twice3`))

	doubling := "WITH c0 AS (SELECT)"
	for i := range 60 {
		doubling += fmt.Sprintf(", c%d AS (SELECT * FROM c%[2]d a, c%[2]d b)", i+1, i)
	}
	require.Equal(t, sqlstate.TooComplex, s.outcome(doubling+" SELECT * FROM c60, t FOR UPDATE OF t"))
}

func TestAMergeOfManyClausesIsRefused(t *testing.T) {
	w := newWorld(t, smallSchema, Options{})
	sql := "MERGE INTO a USING b ON true" + strings.Repeat(" WHEN MATCHED AND a.n + b.n + a.id + b.id = 1 THEN DELETE", 2000)
	require.Equal(t, sqlstate.TooComplex, w.open(w.fork(w.root)).outcome(sql))
}

// Each of these would overflow the parser's stack or fill its memory, and hides that among keywords.
func TestDepthCannotBeHidden(t *testing.T) {
	w := newWorld(t, ``, Options{})
	s := w.open(w.fork(w.root))
	for _, sql := range []string{
		"SELECT 1" + strings.Repeat(" + a.and", 200_000),
		"SELECT 1" + strings.Repeat(" + a./**/when", 200_000),
		"SELECT 1" + strings.Repeat(" BETWEEN 1 AND 1"+strings.Repeat(" ISNULL", 500), 500),
		"UPDATE t SET (a" + strings.Repeat(", a", 100_000) + ") = (1" + strings.Repeat(", 1", 100_000) + ")",
		strings.Repeat("UPDATE t SET (a, b, c, d) = (WITH w AS (", 30) + "SELECT" + strings.Repeat(") SELECT)", 30),
		"SELECT " + strings.Repeat("(SELECT 1 end, ", 1500) + "1" + strings.Repeat(")", 1500),
	} {
		require.Equal(t, sqlstate.TooComplex, s.outcome(sql), sql[:40])
	}
}
