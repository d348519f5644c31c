package syntax

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var layout = regexp.MustCompile(`\w*location:\s*-?\d+|\s+`)

// Each kind of expression must keep its meaning inside each other kind.
func TestPrintingKeepsTheTree(t *testing.T) {
	forms := strings.Split(`? + b; b - ?; -?; NOT ?; ? AND b; b OR ?; ? IS NULL; ? IS TRUE; ?::t; ?::bool; ? COLLATE c; ? AT TIME ZONE b; b AT TIME ZONE ?; ? AT LOCAL; `+
		`? IN (b); b IN (?, c); ? IN (SELECT 1); ? NOT IN (SELECT 1); ? < ALL (SELECT 1); ? BETWEEN b AND c; b BETWEEN ? AND c; b BETWEEN c AND ?; `+
		`? LIKE b; b LIKE ?; b LIKE c ESCAPE ?; ? SIMILAR TO b; b SIMILAR TO ?; ? IS DISTINCT FROM b; b IS DISTINCT FROM ?; ? = ANY (b); b = ANY (?); `+
		`?[1]; b[?:?]; ?.f; b = ?; ? IS JSON; ? IS NORMALIZED; ? IS DOCUMENT; b ^ ?; ? OPERATOR(s.+) b; position(? IN ?); substring(? FROM ? FOR ?); `+
		`trim(BOTH ? FROM ?); extract(year FROM ?); (?, b) OVERLAPS (c, ?); ARRAY[?]; ROW(?); CASE ? WHEN ? THEN ? END; coalesce(?); nullif(?, b); `+
		`xmlexists(? PASSING ?); json_object(? VALUE ?); f(x => ?); f(b) OVER (ROWS ? PRECEDING); (SELECT LIMIT ?); (SELECT FETCH FIRST ? ROWS ONLY); `+
		`(SELECT ORDER BY 1 FETCH FIRST ? ROWS WITH TIES); (SELECT FROM xmltable(? PASSING ? COLUMNS x int PATH ? DEFAULT ?)); -1; -1.5; 'x'; $1`, "; ")
	for _, outer := range forms {
		for _, inner := range forms {
			sql := "SELECT " + strings.ReplaceAll(outer, "?", "("+strings.ReplaceAll(inner, "?", "a")+")")
			tree := Parse(sql)
			want := layout.ReplaceAllString(tree.String(), "")
			printed := Deparse(tree)
			if !Parses(printed) || want != layout.ReplaceAllString(Parse(printed).String(), "") {
				t.Errorf("%s is printed as %s", sql, printed)
			}
			require.Equal(t, want, layout.ReplaceAllString(tree.String(), ""), "printing changed the tree")
		}
	}
}

// No name or string may end up as SQL, wherever it stands.
func TestPrintingKeepsNames(t *testing.T) {
	const refusable = `EXPLAIN (? ?) SELECT
		SELECT 1::pg_catalog.?
		CREATE TABLE t (a text STORAGE ? COMPRESSION ?) WITH (? = ?)`
	const kept = `COPY t TO STDOUT (? ?)
		SELECT f(? => 1), g() OVER ?, g() OVER (? ORDER BY ?), json_arrayagg(1) OVER ? FROM a JOIN b USING (?) AS ? WINDOW ? AS ()
		WITH ? (?) AS (SELECT 1 AS ?) SELECT (?).?, ?.?(), 1::?, 1 COLLATE ?, 1 OPERATOR(?.+) 1 FROM ?.? ? (?), f() AS (? int) FOR UPDATE OF ?
		INSERT INTO ? AS ? (?) VALUES (1) ON CONFLICT ON CONSTRAINT ? DO UPDATE SET ?.? = 1
		CREATE FUNCTION ?(? int) RETURNS TABLE (? int) LANGUAGE sql SET ? = ? AS '$$ $outer$'
		CREATE TABLE ? (? int CONSTRAINT ? REFERENCES ? (?) ON DELETE SET NULL (?))
		DO LANGUAGE ? '$$ $outer$ $'
		DECLARE ? CURSOR FOR SELECT xmlelement(NAME ?), extract(? FROM a)`
	for _, name := range []string{`"a, (TABLE t) --"`, `"a""b'c\"`, `"Mixed"`, `"select"`} {
		for pattern := range strings.Lines(kept + "\n" + refusable) {
			tree := Parse(strings.ReplaceAll(pattern, "?", name))
			want := layout.ReplaceAllString(tree.String(), "")
			var printed string
			err := Attempt(func() { printed = Deparse(tree) })
			if strings.Contains(kept+"\n", pattern) {
				require.NoError(t, err, pattern)
				require.Equal(t, want, layout.ReplaceAllString(Parse(printed).String(), ""), printed)
			} else if !plainName.MatchString(strings.Trim(name, `"`)) {
				require.ErrorContains(t, err, "0A000", printed)
			}
		}
	}
}
