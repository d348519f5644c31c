package sql

import (
	"net/url"
	"strconv"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func databaseURL(t *testing.T, b client.Branch, name string) string {
	u, err := url.Parse(b.DatabaseURL())
	require.NoError(t, err)
	u.Path = name
	return u.String()
}

func TestABranchHasDatabasesOfItsOwn(t *testing.T) {
	prepare(t, people)
	fork, sibling := shared.Fork(t, "main"), shared.Fork(t, "main")
	first := fork.Doors.Database
	open := func(b client.Branch, name string) *session { return connect(t, databaseURL(t, b, name)) }
	missing := func(b client.Branch, name string) {
		t.Helper()
		_, err := pgconn.Connect(t.Context(), databaseURL(t, b, name))
		require.ErrorContains(t, err, "3D000")
	}
	const list = `SELECT datname FROM pg_database WHERE NOT datistemplate`

	admin := open(fork, "postgres")
	admin.must(`CREATE DATABASE "Odd | one" ENCODING 'unicode' TEMPLATE template0`)
	odd := open(fork.Via(1), "Odd | one")
	require.Equal(t, []string{"Odd | one 0"}, odd.column(`SELECT current_database() || ' ' || count(*) FROM information_schema.tables WHERE table_schema = 'public'`))
	odd.must(`CREATE TABLE people (id serial PRIMARY KEY); INSERT INTO people DEFAULT VALUES`)
	require.Equal(t, []string{"Odd | one"}, odd.column(`SELECT table_catalog FROM information_schema.tables WHERE table_name = 'people'`))
	for _, s := range []*session{admin, odd} {
		require.Equal(t, []string{"t"}, s.column(`SELECT least(pg_database_size(current_database()), pg_database_size('Odd | one')) > 0`))
		require.Equal(t, []string{"t", "t", "t"}, s.column(`SELECT pg_database_size(oid) > 0 AND pg_database_size(datname) > 0 FROM pg_database WHERE NOT datistemplate`))
		require.Equal(t, "error 3D000 [I]", s.outcome(`SELECT pg_database_size('nothing')`))
	}

	admin.must(`CREATE DATABASE clone TEMPLATE "Odd | one"`)
	admin.must(`CREATE DATABASE copy TEMPLATE ` + first)
	odd.must(`DELETE FROM people`)
	clone := open(fork, "clone")
	require.Equal(t, []string{"1"}, clone.column(`TABLE people`))
	require.Equal(t, []string{"2"}, clone.column(`INSERT INTO people DEFAULT VALUES RETURNING id`))
	open(fork.Via(2), "copy").must(`DELETE FROM people WHERE name = 'ada'`)
	require.Equal(t, contents(t, sibling, "people"), contents(t, fork, "people"))

	require.ElementsMatch(t, []string{first, "postgres", "Odd | one", "clone", "copy"}, odd.column(list))
	require.ElementsMatch(t, []string{first, "postgres"}, open(sibling, first).column(list))
	missing(sibling, "clone")
	open(sibling, first).must(`CREATE DATABASE clone`)
	branches, err := shared.Client.List(t.Context(), api.ListRequest{})
	require.NoError(t, err)
	require.Len(t, branches.Branches, 3)

	for sql, want := range map[string]string{
		`CREATE DATABASE clone`:                "error 42P04 [I]",
		`CREATE DATABASE postgres`:             "error 42P04 [I]",
		`CREATE DATABASE x TEMPLATE nothing`:   "error 3D000 [I]",
		`DROP DATABASE nothing`:                "error 3D000 [I]",
		`DROP DATABASE IF EXISTS nothing`:      "DROP DATABASE [I]",
		`DROP DATABASE postgres`:               "error 55006 [I]",
		`DROP DATABASE template1`:              "error 0A000 [I]",
		`CREATE DATABASE ` + first:             "error 42P04 [I]",
		`CREATE DATABASE x; CREATE DATABASE y`: "error 25001 [I]",
	} {
		require.Equal(t, want, admin.outcome(sql), sql)
	}

	admin.must(`DROP DATABASE "Odd | one" (FORCE)`)
	missing(fork.Via(1), "Odd | one")
	require.NotContains(t, odd.outcome(`TABLE people`), "SELECT")
	require.Len(t, clone.column(`TABLE people`), 2)
	lands(t, fork)
	require.Equal(t, contents(t, sibling, "people"), contents(t, shared.Branch(t, "main"), "people"))

	require.NoError(t, shared.Client.Discard(t.Context(), api.DiscardRequest{Branches: []string{fork.Name}}))
	require.Contains(t, clone.outcome(`TABLE people`)+clone.said, "branch discarded")
}

func TestAForkInheritsDatabases(t *testing.T) {
	prepare(t, people)
	parent := shared.Fork(t, "main")
	open := func(b client.Branch) *session { return connect(t, databaseURL(t, b, "tests")) }
	connect(t, parent.DatabaseURL()).must(`CREATE DATABASE tests`)
	open(parent).must(`CREATE TABLE runs (id serial PRIMARY KEY, name text); INSERT INTO runs (name) VALUES ('prepared')`)
	a, b := shared.Fork(t, parent.Name), shared.Fork(t, parent.Name)
	open(parent).must(`SELECT setval('runs_id_seq', 1, false); DELETE FROM runs`)
	open(a).must(`INSERT INTO runs (name) VALUES ('a'); ALTER TABLE runs ADD passed bool`)
	heir := shared.Fork(t, a.Name)
	require.NoError(t, shared.Client.Discard(t.Context(), api.DiscardRequest{Branches: []string{parent.Name, a.Name}}))

	require.Equal(t, []string{"(1,prepared)"}, open(b.Via(1)).column(`SELECT runs FROM runs`))
	require.Equal(t, []string{"(1,prepared,)", "(2,a,)"}, open(heir.Via(2)).column(`SELECT runs FROM runs ORDER BY id`))
	require.Contains(t, open(heir).outcome(`TABLE people`), "42P01")
	connect(t, b.DatabaseURL()).must(`DROP DATABASE tests (FORCE)`)
	require.Len(t, open(heir).column(`TABLE runs`), 2)
}

// A writer counts in the first database and then in another, so at any instant the first is level or one ahead.
func TestAForkShowsAllDatabasesAtOneInstant(t *testing.T) {
	const counter = `CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0)`
	prepare(t, counter)
	parent := shared.Fork(t, "main")
	first := connect(t, parent.DatabaseURL())
	first.must(`CREATE DATABASE other`)
	other := connect(t, databaseURL(t, parent, "other"))
	other.must(counter)
	done := make(chan struct{})
	var writer sync.WaitGroup
	defer writer.Wait()
	defer close(done)
	writer.Go(func() {
		for {
			select {
			case <-done:
				return
			default:
				first.must(`UPDATE counter SET n = n + 1`)
				other.must(`UPDATE counter SET n = n + 1`)
			}
		}
	})
	count := func(url string) int {
		s := connect(t, url)
		defer s.close()
		n, err := strconv.Atoi(s.column(`SELECT n FROM counter`)[0])
		require.NoError(t, err)
		return n
	}
	for range 20 {
		fork := shared.Fork(t, parent.Name)
		require.Contains(t, []int{0, 1}, count(fork.DatabaseURL())-count(databaseURL(t, fork, "other")))
	}
}

func BenchmarkForkWithDatabases(b *testing.B) {
	prepare(b, people)
	for _, databases := range []int{0, 3} {
		parent := shared.Fork(b, "main")
		for i := range databases {
			connect(b, parent.DatabaseURL()).must("CREATE DATABASE test" + strconv.Itoa(i))
		}
		b.Run(strconv.Itoa(databases), func(b *testing.B) {
			for b.Loop() {
				shared.Fork(b, parent.Name)
			}
		})
	}
}

func TestTheFirstDatabaseCanBeDroppedAndMadeAgain(t *testing.T) {
	prepare(t, people+`; CREATE SCHEMA "Odd"; CREATE TYPE "Odd".mood AS ENUM ('a'); CREATE EXTENSION citext`)
	fork := shared.Fork(t, "main")
	first := fork.Doors.Database
	const left = `SELECT (SELECT count(*) FROM pg_tables WHERE schemaname = 'public') || ' ' || count(*) FROM pg_namespace WHERE nspname IN ('public', 'Odd')`
	admin, connected := connect(t, databaseURL(t, fork, "postgres")), connect(t, fork.Via(1).DatabaseURL())
	require.Equal(t, "error 55006 [I]", connected.outcome(`DROP DATABASE `+first))
	before := connected.column(left)
	admin.must(`DROP DATABASE ` + first + ` (FORCE)`)
	admin.must(`CREATE DATABASE ` + first + ` ENCODING 'unicode'`)

	again := connect(t, fork.DatabaseURL())
	require.Equal(t, []string{"0 1"}, again.column(left))
	again.must(`CREATE EXTENSION IF NOT EXISTS citext; CREATE TABLE people (name citext); INSERT INTO people VALUES ('Ada')`)
	require.Equal(t, []string{"Ada"}, again.column(`SELECT name FROM people WHERE name = 'ADA'`))
	require.Equal(t, "error 42P04 [I]", admin.outcome(`CREATE DATABASE `+first))
	require.Equal(t, before, connect(t, shared.Fork(t, "main").DatabaseURL()).column(left))
}
