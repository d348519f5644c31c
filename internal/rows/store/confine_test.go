package rowstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

func TestALabelThatNoRowUsesLandsWithTheMergeOrNotAtAll(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TYPE size AS ENUM ('small'); CREATE TABLE boxes (id int PRIMARY KEY, size size)`)
	a := w.fork(main)
	w.alter(a, `ALTER TYPE size ADD VALUE 'large'`)
	w.put(a, "boxes", "1, 'small'")
	plan := w.plan(a, main)
	staging, err := w.Stage(t.Context(), plan)
	require.NoError(t, err)
	require.Empty(t, staging.Conflicts)
	require.NoError(t, w.Abort(t.Context(), plan.ID))
	require.Equal(t, []string{"{small}"}, w.query(`SELECT enum_range(NULL::size)::text`))
	w.merge(a, main)
	require.Equal(t, []string{"{small,large}"}, w.query(`SELECT enum_range(NULL::size)::text FROM boxes`))
}

func TestABranchsCodeRunsAsTheTablesOwner(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `
		CREATE ROLE keeper; GRANT CREATE ON SCHEMA public TO keeper; SET ROLE keeper;
		CREATE TABLE shelves (id int PRIMARY KEY);
		CREATE TABLE boxes (id int PRIMARY KEY, n int REFERENCES shelves);
		INSERT INTO shelves VALUES (1), (9); INSERT INTO boxes VALUES (1, 1); RESET ROLE`)
	a, earlier := w.fork(main), w.fork(main)
	w.alter(a, `CREATE FUNCTION who(int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN ASSERT current_user = 'keeper', current_user || ' ran ' || current_query(); RETURN current_user; END $$`,
		`CREATE FUNCTION num_nulls(int) RETURNS int LANGUAGE sql RETURN length(who(1)) * 0`,
		`ALTER TABLE boxes ADD CHECK (who(n) <> ''), ADD note text`, `ALTER TABLE boxes ALTER note SET DEFAULT who(0)`, `CREATE UNIQUE INDEX ON boxes (id, abs(n))`)
	w.put(a, "boxes", "2, 1, 'given'")
	w.merge(a, main)
	w.put(earlier, "boxes", "3, 2")
	w.put(earlier, "shelves", "2")
	w.remove(earlier, "shelves", "9")
	w.merge(earlier, main)
	require.Equal(t, "(1,1,) (2,1,given) (3,2,keeper)", w.rows(main, "boxes"))
	require.Empty(t, w.query(`SELECT nspname::text FROM pg_namespace WHERE nspname ^@ 'tine_merge'`))

	b := w.fork(main)
	w.alter(b, `CREATE FUNCTION leave() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RESET ROLE; RETURN true; END $$`, `ALTER TABLE shelves ADD CHECK (leave())`)
	require.Contains(t, w.refused(b, main, "constraint  ")[0].Detail, `cannot set parameter "role"`)

	c := w.fork(main)
	w.alter(c, `CREATE FUNCTION same(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'`, `CREATE INDEX sly ON boxes (n) WHERE n = same(1)`)
	require.Contains(t, w.refused(c, main, "constraint  ")[0].Detail, "with constant arguments")

	// An index that no planner can fold lands, and its function still runs only as the owner.
	d, later := w.fork(main), w.fork(main)
	w.alter(d, `CREATE INDEX fair ON boxes (who(id)) WHERE who(n) <> ''`)
	w.merge(d, main)
	w.put(later, "boxes", "4, 1, 'later'")
	w.merge(later, main)
	w.sql(`ANALYZE boxes; REINDEX TABLE boxes; SELECT FROM boxes WHERE n = 1`)
	require.Equal(t, []string{"4"}, w.query(`SELECT count(*)::text FROM boxes WHERE 'fair'::regclass IS NOT NULL`))
}

func TestABranchsCodeNeverRunsAsASuperuser(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `
		CREATE ROLE clerk; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO clerk;
		CREATE TABLE shelves (id int PRIMARY KEY); INSERT INTO shelves VALUES (1);
		CREATE TABLE boxes (id serial PRIMARY KEY, n int); INSERT INTO boxes VALUES (1, 1)`)
	const rights = `SELECT concat_ws(' ', relowner::regrole, relacl) FROM pg_class WHERE relname = $1`
	before := w.query(rights, "boxes")
	a := w.fork(main)
	w.alter(a, `CREATE FUNCTION humble(int) RETURNS int IMMUTABLE SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN
			ASSERT NOT (SELECT rolsuper FROM pg_roles WHERE rolname = current_user), current_query(); RETURN $1; END $$`,
		`CREATE FUNCTION shelved(int) RETURNS bool LANGUAGE sql AS 'SELECT public.humble($1) IN (SELECT id FROM public.shelves)'`,
		`ALTER TABLE boxes ADD CHECK (shelved(n)), ADD FOREIGN KEY (n) REFERENCES shelves`,
		`CREATE TABLE tags (id serial PRIMARY KEY, n int GENERATED ALWAYS AS (id + humble(1)) STORED)`)
	w.put(a, "boxes", "2, 1")
	w.put(a, "tags", "1, 2")
	w.merge(a, main)
	require.Equal(t, "(1,1) (2,1) (1,2)", w.rows(main, "boxes")+" "+w.rows(main, "tags"))
	require.Equal(t, before, w.query(rights, "boxes"))
	require.Equal(t, before, w.query(rights, "tags"))
	require.Equal(t, []string{"t"}, w.query(`SELECT left((proowner = current_user::regrole)::text, 1) FROM pg_proc WHERE proname = 'humble'`))

	b := w.fork(main)
	w.alter(b, `CREATE FUNCTION peek() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN pg_read_file('PG_VERSION'); END $$`, `ALTER TABLE shelves ADD CHECK (peek() <> '')`)
	require.Contains(t, w.refused(b, main, "constraint  ")[0].Detail, "permission denied for function pg_read_file")
}

func TestABranchsCodeCannotChangeTheSchemaInAMerge(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `
		CREATE ROLE mason; GRANT CREATE ON SCHEMA public TO mason; SET ROLE mason;
		CREATE TABLE shelves (id int PRIMARY KEY); INSERT INTO shelves VALUES (1); RESET ROLE`)
	a := w.fork(main)
	w.alter(a, `CREATE FUNCTION build() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
		PERFORM set_config('tine.installing', 'on', true); CREATE TABLE public.hidden (); RETURN true; END $$`, `ALTER TABLE shelves ADD CHECK (build())`)
	require.Contains(t, w.refused(a, main, "constraint  ")[0].Detail, "may not change the schema")

	w.sql(`SET ROLE mason; SET tine.installing = on; CREATE TABLE later (id int PRIMARY KEY); RESET ALL; RESET ROLE`)
	require.NotNil(t, w.table(main, "later"))
}

func TestCodeThatAnyReaderWouldRunIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `
		CREATE FUNCTION inner_one(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
		CREATE FUNCTION outer_one(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.inner_one($1); END';
		CREATE FUNCTION fits(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 > 0';
		CREATE FUNCTION apart() RETURNS int LANGUAGE sql AS 'SELECT 1';
		CREATE DOMAIN size AS int CONSTRAINT sized CHECK (fits(VALUE));
		CREATE TABLE boxes (id int PRIMARY KEY, sizes size[]); CREATE INDEX deep ON boxes (outer_one(id))`)
	for statement, want := range map[string][]string{
		`CREATE OR REPLACE FUNCTION inner_one(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2'`: {"constraint boxes index deep"},
		`CREATE FUNCTION inner_one(text) RETURNS int LANGUAGE sql AS 'SELECT 2'`:                     {"constraint boxes index deep"},
		`CREATE OR REPLACE FUNCTION fits(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT true'`:  {"constraint  constraint sized"},
		`CREATE OR REPLACE FUNCTION apart() RETURNS int LANGUAGE sql AS 'SELECT 2'`:                  nil,
	} {
		a := w.fork(main)
		w.alter(a, statement)
		w.refused(a, main, want...)
	}
}

func TestADryRunTriesTheSchemaChanges(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE boxes (id int PRIMARY KEY)`)
	w.lander.Rehearsal = time.Hour
	a := w.fork(main)
	dry := func() *branch.Merge {
		plan := w.plan(a, main)
		plan.ID = 0
		return plan
	}
	w.alter(a, `ALTER TABLE boxes ADD CHECK (id < 5)`)
	w.put(a, "boxes", "1")
	require.Equal(t, branch.Staging{Changes: 1, Schema: 1}, w.run(dry()))
	w.sql(`INSERT INTO boxes VALUES (7)`)
	require.Equal(t, []string{"constraint boxes boxes_id_check"}, summary(w.run(dry()).Conflicts))

	w.lander.Rehearsal = 100 * time.Millisecond
	w.alter(a, `CREATE FUNCTION slow() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN LOOP END LOOP; END $$`,
		`ALTER TABLE boxes DROP CONSTRAINT boxes_id_check, ADD CHECK (slow())`)
	_, err := w.Stage(t.Context(), dry())
	require.ErrorIs(t, err, branch.ErrUnsupported)
	require.ErrorContains(t, err, "cannot tell")
	w.sql(`INSERT INTO boxes VALUES (8)`)
	require.Equal(t, "(7) (8)", w.rows(main, "boxes"))
}
