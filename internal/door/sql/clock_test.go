package sqldoor

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPLpgSQLConvertsNoLaterNow(t *testing.T) {
	door := startDoor(t, Config{})
	conn := door.connect(t, fork(t))
	exec(t, conn, `CREATE TABLE due (word text, plain text); INSERT INTO due VALUES ('now', '2001-02-03');
		CREATE TYPE pair AS (n int, at timestamptz); CREATE FUNCTION run(text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE $1; END $$`)
	ways := []string{
		"BEGIN SELECT %s INTO at FROM due; RETURN at;",
		"BEGIN at := (SELECT %s FROM due); RETURN at;",
		"BEGIN RETURN (SELECT %s FROM due);",
		"word text := (SELECT %s FROM due); rounded timestamptz(0) := word; BEGIN RETURN rounded;",
		"BEGIN FOR at IN SELECT %s FROM due LOOP RETURN at; END LOOP;",
		"BEGIN FOREACH at IN ARRAY ARRAY(SELECT %s FROM due) LOOP RETURN at; END LOOP;",
		"c CURSOR FOR SELECT %s FROM due; BEGIN OPEN c; FETCH c INTO at; CLOSE c; RETURN at;",
		"p pair; BEGIN SELECT 1, %s INTO p FROM due; RETURN p.at;",
		"p pair; BEGIN p.at := (SELECT %s FROM due); RETURN p.at;",
		"r record; BEGIN SELECT at INTO r; r.at := (SELECT %s FROM due); RETURN r.at;",
		"c CURSOR (arg timestamptz) FOR SELECT arg - now() AS late; BEGIN FOR r IN c(arg := (SELECT %s FROM due)) LOOP RETURN now() + r.late; END LOOP;",
		"c CURSOR (arg timestamptz) FOR SELECT arg - now() AS late; BEGIN DECLARE c CURSOR (word text) FOR SELECT 1; BEGIN END; FOR r IN c((SELECT %s FROM due)) LOOP RETURN now() + r.late; END LOOP;",
		"c CURSOR (arg timestamptz) FOR SELECT arg - now() AS late; d CURSOR (arg text) FOR SELECT 1; BEGIN FOR r IN c((SELECT %s FROM due)) LOOP RETURN now() + r.late; END LOOP;",
		"c CURSOR (at text) FOR SELECT 1; BEGIN SELECT %s INTO at FROM due; RETURN at;",
		"BEGIN DECLARE at text; BEGIN END; SELECT %s INTO at FROM due; RETURN at;",
		"BEGIN FOR at IN 1..2 LOOP END LOOP; SELECT %s INTO at FROM due; RETURN at;",
		"BEGIN <<up>> DECLARE t timestamptz; BEGIN DECLARE t text; BEGIN SELECT %s INTO up.t FROM due; END; RETURN t; END;",
	}
	var functions string
	for i, way := range ways {
		for _, column := range []string{"word", "plain"} {
			functions += fmt.Sprintf("CREATE FUNCTION %s%d() RETURNS timestamptz LANGUAGE plpgsql AS $$ DECLARE at timestamptz; "+way+" END $$;", column, i, "due."+column)
		}
	}
	exec(t, conn, functions)
	for i, way := range ways {
		exec(t, conn, "BEGIN ISOLATION LEVEL REPEATABLE READ")
		exec(t, conn, fmt.Sprintf("SELECT run('SELECT %d FROM due')", i)) // a new text, for which the door begins again
		require.True(t, value[bool](t, conn, fmt.Sprintf("SELECT plain%d() = '2001-02-03'", i)), way)
		refused(t, conn, "40001", fmt.Sprintf("SELECT word%d()", i))
		exec(t, conn, "ROLLBACK")
		require.True(t, value[bool](t, conn, fmt.Sprintf("SELECT word%d() - now() BETWEEN '-1 s' AND '1 s'", i)), way)
	}
}
