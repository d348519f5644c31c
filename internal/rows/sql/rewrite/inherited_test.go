package rewrite

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const inheritedSchema = `
	CREATE TYPE mood AS ENUM ('calm');
	CREATE TABLE other (id int PRIMARY KEY);
	CREATE TABLE p (id serial PRIMARY KEY, v int, m mood);
	CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p);
	CREATE SCHEMA first;
	CREATE VIEW shown AS SELECT count(*) FROM p;
	CREATE FUNCTION others() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM other';
	INSERT INTO p (v) VALUES (1), (2), (3);
	INSERT INTO c VALUES (1, 1); INSERT INTO other VALUES (2)`

func TestAMigrationCostsOnlyWhatItTouches(t *testing.T) {
	w := newWorld(t, inheritedSchema, Options{})
	work := func(s *session) {
		for _, sql := range []string{`SELECT * FROM p WHERE id = 1`, `UPDATE p SET v = 5 WHERE id = 1`, `INSERT INTO c VALUES (2, 2)`, `DELETE FROM c`} {
			s.must(sql)
		}
	}
	work(w.open(w.fork(w.root)))
	const objects = `SELECT (SELECT count(*) FROM pg_class) + (SELECT count(*) FROM pg_proc)`
	s := w.open(w.fork(w.root))
	s.must(`ALTER TABLE other ADD note text`)
	s.must(`CREATE TABLE fresh (id serial PRIMARY KEY)`)
	s.must(`SELECT`)
	before, translated := w.main.must(objects), s.branch.Translated
	work(s)
	require.Equal(t, translated, s.branch.Translated)
	s.must(`SELECT * FROM p AS other WHERE id = 1`)
	require.Equal(t, before, w.main.must(objects))
}

func TestInheritedStatementsFollowAMigration(t *testing.T) {
	w := newWorld(t, inheritedSchema, Options{})
	plain := newDatabase(t, inheritedSchema)
	plain.script(`SET search_path = first, public`)
	for _, migration := range []string{
		`SELECT`,
		`ALTER TABLE other ADD FOREIGN KEY (id) REFERENCES p`,
		`ALTER TABLE c DROP CONSTRAINT c_p_fkey`,
		`DROP TABLE c`,
		`ALTER TABLE p RENAME TO q`,
		`ALTER TABLE p ALTER id TYPE bigint`,
		`ALTER TABLE other RENAME TO another`,
		`CREATE TABLE first."p" (id int, v int)`,
		`CREATE OR REPLACE VIEW public.shown AS SELECT -count(*) AS count FROM p`,
		`CREATE FUNCTION first.abs(mood) RETURNS int LANGUAGE sql RETURN 7`,
		`ALTER TYPE mood RENAME VALUE 'calm' TO 'still'`,
		`ALTER SEQUENCE p_id_seq MAXVALUE 3 RESTART 3`,
	} {
		s := w.open(w.fork(w.root))
		s.scope.SearchPath = "first, public"
		s.script("SET search_path = " + s.scope.SearchPath)
		s.must(migration)
		for _, sql := range []string{
			`DELETE FROM p WHERE id = 1`, `DELETE FROM p WHERE id = 2`, `INSERT INTO c VALUES (2, 3)`, `SELECT count(*) FROM P`, `TABLE shown`, `SELECT others() FROM c`,
			`SELECT abs(m) FROM p`, `UPDATE p SET m = 'calm'`, `INSERT INTO p (v) VALUES (9) RETURNING v`,
		} {
			plain.script("BEGIN; " + migration)
			plain.prepared = map[string]string{}
			plain.script("DEALLOCATE ALL")
			s.script("BEGIN")
			require.Equal(t, plain.outcome(sql), s.outcome(sql), "%s; %s", migration, sql)
			plain.script("ROLLBACK")
			s.script("ROLLBACK")
		}
	}
}
