package sql

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
)

const people = `
CREATE TYPE role AS ENUM ('guest');
CREATE TABLE people (id int PRIMARY KEY, name varchar(9), age int, role role);
CREATE TABLE notes (id int PRIMARY KEY, body text);
INSERT INTO people VALUES (1, 'ada', 30, 'guest'), (2, 'bo', 40, NULL);`

func change(t *testing.T, b client.Branch, sql string) {
	t.Helper()
	s := connect(t, b.DatabaseURL())
	defer s.close()
	s.must(sql)
}

func contents(t *testing.T, b client.Branch, table string) string {
	t.Helper()
	s := connect(t, b.DatabaseURL())
	defer s.close()
	return s.column("SELECT string_agg(to_json(t)::text, ' ' ORDER BY t.id) FROM " + table + " t")[0]
}

// conflictsOf merges, and returns each conflict as "store kind key".
func conflictsOf(t *testing.T, source client.Branch, options branch.MergeOptions) (lines []string, conflicts []branch.Conflict) {
	t.Helper()
	reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: source.Name, Exclude: options.Exclude, Choices: options.Choices})
	require.NoError(t, err)
	for _, c := range reply.Conflicts {
		lines = append(lines, fmt.Sprint(c.Store, " ", c.Kind, " ", c.Key))
	}
	return lines, reply.Conflicts
}

func lands(t *testing.T, source client.Branch) {
	t.Helper()
	_, conflicts := conflictsOf(t, source, branch.MergeOptions{})
	require.Empty(t, conflicts, "%s", conflicts)
}

// inBothTargets runs a test whose forks merge into main, and again with a branch in its place.
func inBothTargets(t *testing.T, test func(t *testing.T, target client.Branch)) {
	t.Run("main", func(t *testing.T) { prepare(t, people); test(t, shared.Branch(t, "main")) })
	t.Run("branch", func(t *testing.T) { prepare(t, people); test(t, shared.Fork(t, "main")) })
}

func TestSchemaChangesOfBothSidesCombine(t *testing.T) {
	inBothTargets(t, func(t *testing.T, target client.Branch) {
		fork, bystander := shared.Fork(t, target.Name), shared.Fork(t, target.Name)
		before := contents(t, bystander, "people")
		change(t, fork, `
			ALTER TABLE people ADD email text DEFAULT 'none', ALTER name TYPE text;
			ALTER TABLE people RENAME age TO years;
			UPDATE people SET email = 'a@x', name = 'ada lovelace' WHERE id = 1;
			CREATE TABLE pets (id serial PRIMARY KEY, owner int REFERENCES people);
			INSERT INTO pets (owner) VALUES (1)`)
		change(t, target, `ALTER TABLE people ADD city text; UPDATE people SET city = 'rome' WHERE id = 2; INSERT INTO people VALUES (3, 'cy')`)
		child := shared.Fork(t, fork.Name)
		lands(t, fork)
		require.Equal(t, `{"id":1,"name":"ada lovelace","years":30,"role":"guest","city":null,"email":"a@x"} `+
			`{"id":2,"name":"bo","years":40,"role":null,"city":"rome","email":"none"} `+
			`{"id":3,"name":"cy","years":null,"role":null,"city":null,"email":"none"}`, contents(t, target, "people"))
		require.Equal(t, before, contents(t, bystander, "people"))

		// What has landed is no conflict, whatever the target calls it by now.
		change(t, target, `ALTER TABLE pets RENAME owner TO keeper; ALTER TABLE pets RENAME TO animals`)
		change(t, fork, `UPDATE pets SET owner = 2; UPDATE people SET email = 'b@x' WHERE id = 1; ALTER TABLE pets ADD legs int DEFAULT 4`)
		change(t, child, `INSERT INTO pets (owner) VALUES (1)`)
		change(t, bystander, `INSERT INTO people VALUES (4, 'di', 20)`)
		lands(t, fork)
		_, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: child.Name, Into: target.Name})
		require.NoError(t, err)
		lands(t, bystander)
		change(t, target, `INSERT INTO animals (keeper) VALUES (4)`)
		s := connect(t, target.DatabaseURL())
		require.Equal(t, []string{"(2,4)", "(1,4)", "(4,4)"}, s.column(`SELECT (keeper, legs) FROM animals ORDER BY id`))
		for i, id := range s.column(`SELECT id FROM animals ORDER BY id`) {
			requireNext(t, i+1, id)
		}
		require.Contains(t, contents(t, target, "people"), `"email":"b@x"`)
		require.Contains(t, contents(t, target, "people"), `{"id":4,"name":"di","years":20,"role":null,"city":null,"email":"none"}`)
	})
}

func TestSchemaConflicts(t *testing.T) {
	inBothTargets(t, func(t *testing.T, target client.Branch) {
		cases := []struct{ ours, theirs, want string }{
			{`ALTER TABLE people ADD email text`, `ALTER TABLE people ADD email int`, "schema both_changed column email"},
			{`ALTER TABLE people RENAME age TO years`, `ALTER TABLE people ALTER age SET DEFAULT 1`, "schema both_changed column years"},
			{`CREATE TABLE pets (id int)`, `CREATE TABLE pets (id int)`, "schema both_changed table pets"},
			{`CREATE VIEW v AS SELECT 1`, `CREATE VIEW v AS SELECT 2`, "schema both_changed view v"},
			{`DROP TABLE notes`, `INSERT INTO notes VALUES (1, 'keep me')`, "schema both_changed table notes"},
			{`ALTER TABLE people ALTER name TYPE int USING 0`, `UPDATE people SET age = 1 WHERE id = 2`, "schema both_changed table people"},
			{`ALTER TABLE people ADD UNIQUE (name)`, `INSERT INTO people VALUES (3, 'ada')`, "schema unique people_name_key"},
			{`ALTER TABLE people ALTER name SET NOT NULL`, `INSERT INTO people VALUES (4)`, "schema constraint name"},
			{`ALTER TABLE notes ADD CHECK (id < 5)`, `INSERT INTO notes VALUES (7)`, "schema constraint notes_id_check"},
			{`ALTER TABLE notes ADD n int; UPDATE notes SET n = 1 WHERE id = 1`, `UPDATE notes SET body = ''`, `rows both_changed {"id":1}`},
		}
		for _, c := range cases {
			change(t, target, `DELETE FROM people WHERE id > 2; DELETE FROM notes WHERE id > 1`)
			fork := shared.Fork(t, target.Name)
			change(t, fork, c.ours+`; CREATE TABLE witness ()`)
			change(t, target, c.theirs)
			lines, _ := conflictsOf(t, fork, branch.MergeOptions{})
			require.Equal(t, []string{c.want}, lines, c.ours)
			require.Contains(t, connect(t, target.DatabaseURL()).outcome(`TABLE witness`), "42P01")
		}

		fork := shared.Fork(t, target.Name)
		change(t, fork, `ALTER TABLE people ALTER age SET DEFAULT 2, ALTER name SET DEFAULT 'ours'; DROP TABLE notes`)
		change(t, target, `ALTER TABLE people ALTER age SET DEFAULT 3, ALTER name SET DEFAULT 'theirs'`)
		lines, conflicts := conflictsOf(t, fork, branch.MergeOptions{})
		require.Equal(t, []string{"schema both_changed column name", "schema both_changed column age"}, lines)
		require.JSONEq(t, `{"definition": "\"age\" integer DEFAULT 3"}`, string(conflicts[1].Theirs))
		lines, _ = conflictsOf(t, fork, branch.MergeOptions{
			Choices: []branch.Choice{{Conflict: conflicts[0].ID, Take: branch.Theirs}, {Conflict: conflicts[1].ID, Take: branch.Ours}},
			Exclude: []branch.Exclusion{{Store: branch.Rows, Name: "notes"}},
		})
		require.Empty(t, lines)
		change(t, target, `INSERT INTO people (id) VALUES (9); TABLE notes`)
		require.Contains(t, contents(t, target, "people"), `{"id":9,"name":"theirs","age":2`)
	})
}

func TestEnumLabels(t *testing.T) {
	inBothTargets(t, func(t *testing.T, target client.Branch) {
		fork := shared.Fork(t, target.Name)
		change(t, fork, `ALTER TYPE role ADD VALUE 'owner' BEFORE 'guest'`)
		change(t, fork, `UPDATE people SET role = 'owner' WHERE id = 2`)
		require.Contains(t, connect(t, target.DatabaseURL()).outcome(`SELECT 'owner'::role`), "22P02")
		if target.Name == "main" {
			lines, conflicts := conflictsOf(t, fork, branch.MergeOptions{})
			require.Equal(t, []string{"schema constraint type role"}, lines)
			require.Contains(t, connect(t, target.DatabaseURL()).outcome(`SELECT 'owner'::role`), "22P02")
			_, statement, _ := strings.Cut(conflicts[0].Detail, "merge again: ")
			change(t, target, statement)
		}
		lands(t, fork)
		require.Equal(t, []string{"bo", "ada"}, connect(t, target.DatabaseURL()).column(`SELECT name FROM people ORDER BY role`))
		change(t, fork, `ALTER TYPE role RENAME VALUE 'guest' TO 'visitor'`)
		require.Equal(t, []string{"ada"}, connect(t, fork.DatabaseURL()).column(`SELECT name FROM people WHERE role = 'visitor'`))
		if target.Name == "main" {
			lines, _ := conflictsOf(t, fork, branch.MergeOptions{})
			require.Equal(t, []string{"schema both_changed type role"}, lines)
		} else {
			lands(t, fork)
			require.Equal(t, contents(t, fork, "people"), contents(t, target, "people"))
		}
	})
}

func TestChangingColumnsCopiesNoRows(t *testing.T) {
	prepare(t, people)
	fork := shared.Fork(t, "main")
	change(t, fork, `
		ALTER TABLE people ADD email text NOT NULL DEFAULT 'none', ADD friend int REFERENCES people, DROP age, ALTER name TYPE text;
		ALTER TABLE people RENAME name TO title; ALTER TABLE people RENAME TO users; ALTER TYPE role ADD VALUE 'owner'`)
	diff, err := shared.Client.Diff(t.Context(), api.DiffRequest{Branch: fork.Name})
	require.NoError(t, err)
	var lines []string
	for _, c := range diff.Changes {
		lines = append(lines, fmt.Sprint(c.Store, " ", c.Op, " ", c.Key))
	}
	require.ElementsMatch(t, []string{
		"schema modified type role", "schema modified table users", "schema modified column title",
		"schema deleted column age", "schema added column email", "schema added column friend", "schema added constraint people_friend_fkey",
	}, lines)
}

func TestAnEarlierForkKeepsAColumnThatMainDrops(t *testing.T) {
	prepare(t, people+`ALTER TABLE people ADD UNIQUE (age)`)
	earlier, main := shared.Fork(t, "main"), shared.Branch(t, "main")
	before := contents(t, earlier, "people")
	change(t, main, `ALTER TABLE people DROP age CASCADE, DROP name; UPDATE people SET role = NULL WHERE id = 1`)
	require.Equal(t, before, contents(t, earlier, "people"))
	require.Equal(t, contents(t, main, "people"), contents(t, shared.Fork(t, "main"), "people"))

	s := connect(t, earlier.DatabaseURL())
	require.Equal(t, []string{"bo"}, s.column(`UPDATE people SET role = 'guest' WHERE age = 40 RETURNING name`))
	require.Contains(t, s.outcome(`INSERT INTO people VALUES (3, 'cy', 30)`), "23505")
	lands(t, earlier)
	require.Equal(t, `{"id":1,"role":null} {"id":2,"role":"guest"}`, contents(t, main, "people"))
}

func TestMergedObjectsBelongToTheSchemasOwner(t *testing.T) {
	prepare(t, people)
	main := connect(t, shared.Plan.DatabaseURL())
	main.must(`CREATE ROLE app; GRANT CREATE, USAGE ON SCHEMA public TO app; ALTER TABLE people OWNER TO app; ALTER TABLE notes OWNER TO app`)
	fork := shared.Fork(t, "main")
	change(t, fork, `CREATE TABLE pets (id serial PRIMARY KEY); INSERT INTO pets DEFAULT VALUES; ALTER TABLE notes DROP body`)
	lands(t, fork)
	require.Equal(t, []string{"app"}, main.column(`SELECT tableowner FROM pg_tables WHERE tablename = 'pets'`))
}

func TestGrantsTakeEffectOnMain(t *testing.T) {
	prepare(t, people)
	main := connect(t, shared.Plan.DatabaseURL())
	main.must(`CREATE ROLE reader; GRANT ALL ON notes TO reader`)
	parent := shared.Fork(t, "main")
	fork := shared.Fork(t, parent.Name)
	change(t, fork, `
		CREATE TABLE pets (id serial PRIMARY KEY); CREATE FUNCTION one() RETURNS int LANGUAGE sql RETURN 1;
		GRANT SELECT ON ALL TABLES IN SCHEMA public TO reader; GRANT UPDATE (age) ON people TO reader, CURRENT_USER; GRANT USAGE ON pets_id_seq TO reader;
		REVOKE DELETE ON notes FROM reader; REVOKE ALL ON FUNCTION one FROM PUBLIC; GRANT CREATE ON SCHEMA public TO reader;
		CREATE TABLE later (); ALTER TABLE pets RENAME TO animals; CREATE TABLE owned (); ALTER TABLE owned OWNER TO reader`)
	const rights = `SELECT concat_ws(' ', has_table_privilege('reader', 'animals', 'SELECT'), has_table_privilege('reader', 'later', 'SELECT'),
		has_column_privilege('reader', 'people', 'age', 'UPDATE'), has_column_privilege('reader', 'people', 'name', 'UPDATE'),
		has_sequence_privilege('reader', 'pets_id_seq', 'USAGE'), has_table_privilege('reader', 'notes', 'DELETE'), has_function_privilege('reader', 'one()', 'EXECUTE'),
		has_schema_privilege('reader', 'public', 'CREATE'), (SELECT tableowner FROM pg_tables WHERE tablename = 'owned'))`
	lands(t, fork)
	lands(t, parent)
	require.Equal(t, []string{"t f t f t f f t reader"}, main.column(rights))

	main.must(`REVOKE ALL ON animals FROM reader`)
	change(t, parent, `GRANT SELECT ON later TO reader`)
	lands(t, parent)
	require.Equal(t, []string{"f t t f t f f t reader"}, main.column(rights))

	outcome := connect(t, parent.DatabaseURL()).outcome(`GRANT SELECT ON later TO nobody`)
	if parent.Host == "" {
		require.Equal(t, "error 42704 [I]", outcome)
	} else { // a row host cannot tell
		_, conflicts := conflictsOf(t, parent, branch.MergeOptions{})
		require.Contains(t, conflicts[0].Detail, `role "nobody" does not exist`)
	}
}

func TestSessionsOfOneBranchAlterItAtOnce(t *testing.T) {
	prepare(t, people)
	fork := shared.Fork(t, "main")
	var sessions sync.WaitGroup
	for i := range 4 {
		s := connect(t, fork.Via(i).DatabaseURL())
		sessions.Go(func() {
			assert.Contains(t, s.outcome(fmt.Sprintf(`ALTER TABLE notes ADD c%d int DEFAULT 1`, i)), "ALTER TABLE")
			assert.Contains(t, s.outcome(fmt.Sprintf(`INSERT INTO notes (id) VALUES (%d)`, i)), "INSERT 0 1")
		})
	}
	sessions.Wait()
	s, stale := connect(t, fork.DatabaseURL()), connect(t, fork.DatabaseURL())
	require.Equal(t, []string{"16"}, s.column(`SELECT sum(c0 + c1 + c2 + c3) FROM notes`))

	stale.must(`BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE notes`)
	s.must(`INSERT INTO notes (id) VALUES (9)`)
	require.Contains(t, stale.outcome(`ALTER TABLE notes ADD CHECK (id < 9)`), "23514")
	stale.must(`ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE notes`)
	s.must(`INSERT INTO notes (id) VALUES (10)`)
	require.Contains(t, stale.outcome(`ALTER TABLE notes ALTER c0 TYPE text`), "40001", "a copy made from this snapshot would lose a row")
	stale.must(`ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE notes`)
	s.must(`ALTER TABLE notes ADD CHECK (id < 20)`)
	require.Contains(t, stale.outcome(`INSERT INTO notes (id) VALUES (20)`), "23514")
}

// The insert has the door adopt the new schema, and the update the snapshot's, whose table is no longer the branch's.
func TestAnOvertakenTransactionWritesNothingUnderItsOldSchema(t *testing.T) {
	prepare(t, `CREATE TABLE log (n int); CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)`)
	for _, write := range []string{`UPDATE t SET n = 1`, `TRUNCATE t`, `DO 'BEGIN DELETE FROM t; END'`} {
		url := shared.Fork(t, "main").DatabaseURL()
		s := connect(t, url)
		s.must(`BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE log`)
		connect(t, url).must(`ALTER TABLE t ALTER n TYPE text`)
		s.must(`INSERT INTO log VALUES (1)`)
		require.Equal(t, "error 40001 [E]", s.outcome(write), write)
	}
}

func TestValuesThatTheTargetsTypeCannotHold(t *testing.T) {
	inBothTargets(t, func(t *testing.T, target client.Branch) {
		for column, c := range map[string]struct{ wider, value string }{"name": {"text", "'a long, long name'"}, "age": {"bigint", "5000000000"}} {
			fork := shared.Fork(t, target.Name)
			change(t, fork, fmt.Sprintf(`ALTER TABLE people ALTER %s TYPE %s; UPDATE people SET %[1]s = %[3]s`, column, c.wider, c.value))
			change(t, target, fmt.Sprintf(`ALTER TABLE people ALTER %s SET DEFAULT '1'`, column))
			_, conflicts := conflictsOf(t, fork, branch.MergeOptions{})
			_, conflicts = conflictsOf(t, fork, branch.MergeOptions{Choices: []branch.Choice{{Conflict: conflicts[0].ID, Take: branch.Theirs}}})
			require.Len(t, conflicts, 1)
			require.Equal(t, branch.Constraint, conflicts[0].Kind)
		}
	})
}
