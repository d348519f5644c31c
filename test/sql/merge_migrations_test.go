package sql

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

const roles = `DO $$ DECLARE r text; BEGIN
	FOREACH r IN ARRAY '{reader,"Odd=/\"Role",keeper}'::text[] LOOP IF to_regrole(quote_ident(r)) IS NULL THEN EXECUTE format('CREATE ROLE %I', r); END IF; END LOOP;
END $$; GRANT USAGE ON SCHEMA public TO PUBLIC;`

// incidental matches what differs between equal databases in a dump: its key, and Tine's triggers.
var incidental = regexp.MustCompile(`(?m)^(\\(un)?restrict |--|.*tine_(history|truncate)|.*pg_attver).*\n`)

// dumped returns a database's definitions, owners, privileges, rows and publications.
func dumped(t *testing.T, url string) string {
	dump := succeed(t, url, "pg_dump", "--schema-only", "--schema=public", "--schema=other")
	s := connect(t, url)
	defer s.close()
	for _, query := range s.column(`SELECT format('SELECT concat(%L, string_agg(t::text, '' '' ORDER BY t::text)) FROM %s t', relname, oid::regclass)
		FROM pg_class WHERE relkind IN ('r', 'm') AND relnamespace::regnamespace::text IN ('public', 'other') ORDER BY relname`) {
		dump += s.column(query)[0] + "\n"
	}
	dump += s.column(`SELECT concat(string_agg(p::text, ' ')) FROM pg_publication_tables p`)[0]
	return regexp.MustCompile(`\n+`).ReplaceAllString(incidental.ReplaceAllString(dump, ""), "\n")
}

// Main must end as a plain database does after the same statements, and after a revert as it began.
func TestMigrationsOfSeveralSteps(t *testing.T) {
	text, err := os.ReadFile("testdata/migrations.sql")
	require.NoError(t, err)
	cases := regexp.MustCompile(`(?s)== (.*?)\n(.*?)\n-- migration\n(.*?)\n(?:-- then\n(.*?)\n)?\n`).FindAllStringSubmatch(string(text)+"\n", -1)
	require.NotEmpty(t, cases)
	for _, c := range cases {
		t.Run(c[1], func(t *testing.T) {
			plain, main := prepare(t, roles+c[2]), shared.Plan.DatabaseURL()
			for _, url := range []string{plain, main} {
				defer connect(t, url).must(`DROP PUBLICATION IF EXISTS feed`)
			}
			before, fork := dumped(t, main), shared.Fork(t, "main")
			change(t, fork, c[3])
			connect(t, plain).must(c[3])
			reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: fork.Name, KeepSeconds: new(60.0)})
			require.NoError(t, err)
			require.True(t, reply.Landed, "%s", reply.Conflicts)
			after := dumped(t, plain)
			require.Equal(t, after, dumped(t, main))
			for _, want := range []string{before, after} {
				reply, err = shared.Client.Revert(t.Context(), api.RevertRequest{Merge: reply.ID, KeepSeconds: new(60.0)})
				require.NoError(t, err)
				require.True(t, reply.Landed, "%s", reply.Conflicts)
				require.Equal(t, want, dumped(t, main))
			}
			if c[4] != "" {
				require.Equal(t, connect(t, plain).column(c[4]), connect(t, main).column(c[4]))
			}
		})
	}
}

func TestAMergeDropsNothingThatMainStillNeeds(t *testing.T) {
	const code = `CREATE FUNCTION cheap(int) RETURNS bool IMMUTABLE LANGUAGE sql RETURN $1 < 99;`
	playMergeCases(t, stock, []mergeCase{
		{name: "a view", mainOnly: true, ours: `ALTER TABLE stock DROP price; ALTER TABLE stock ADD price text`, theirs: `CREATE VIEW v AS SELECT price FROM stock`,
			conflict: "schema both_changed table stock", query: `TABLE v`, want: "(10) (20)"},
		{name: "a check", mainOnly: true, setup: code, ours: `DROP FUNCTION cheap; ` + code, theirs: `ALTER TABLE stock ADD CHECK (cheap(price))`,
			conflict: "schema both_changed function cheap(integer)"},
		{name: "an index", mainOnly: true, ours: `ALTER TABLE stock DROP price`, theirs: `CREATE INDEX dear ON stock (price)`, conflict: "schema both_changed index dear"},
		{name: "an index on a column that waits", mainOnly: true, setup: `CREATE VIEW v AS SELECT price FROM stock`,
			ours: `CREATE OR REPLACE VIEW v AS SELECT shelf AS price FROM stock; ALTER TABLE stock DROP price`, theirs: `CREATE UNIQUE INDEX dear ON stock (shelf, price)`,
			conflict: "schema both_changed table stock", query: `SELECT count(*) FROM pg_indexes WHERE indexname = 'dear'`, want: "(1)"},
		{name: "a foreign key", mainOnly: true, ours: `DROP TABLE stock`, theirs: `CREATE TABLE bins (item int REFERENCES stock)`, conflict: "schema both_changed table stock"},
		{name: "a column of the type", mainOnly: true, setup: `CREATE TYPE mood AS ENUM ('ok')`, ours: `DROP TYPE mood; CREATE TYPE mood AS ENUM ('sad')`,
			theirs: `ALTER TABLE stock ADD m mood DEFAULT 'ok'`, conflict: "schema both_changed type mood", query: `SELECT m FROM stock`, want: "(ok) (ok)"},
		{name: "a child's column", mainOnly: true, ours: `ALTER TABLE stock DROP price`, theirs: `CREATE TABLE more () INHERITS (stock)`, conflict: "schema both_changed table stock"},
	})
}

func TestARevertAsksBeforeItMovesAColumn(t *testing.T) {
	prepare(t, stock+`CREATE MATERIALIZED VIEW prices AS SELECT price FROM stock`)
	main, fork := shared.Branch(t, "main"), shared.Fork(t, "main")
	change(t, fork, `ALTER TABLE stock DROP shelf`)
	merged, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: fork.Name, KeepSeconds: new(60.0)})
	require.NoError(t, err)
	reply, err := shared.Client.Revert(t.Context(), api.RevertRequest{Merge: merged.ID})
	require.NoError(t, err)
	require.False(t, reply.Landed)
	last := reply.Conflicts[len(reply.Conflicts)-1]
	require.Contains(t, last.Detail, "last place")
	reply, err = shared.Client.Revert(t.Context(), api.RevertRequest{Merge: merged.ID, Choices: []branch.Choice{{Conflict: last.ID, Take: branch.Ours}}})
	require.NoError(t, err)
	require.True(t, reply.Landed, "%s", reply.Conflicts)
	requireRows(t, main, `TABLE stock`, "(1,10,7) (2,20,8)")
	requireRows(t, main, `TABLE prices`, "(10) (20)")
}

func TestARevertLeavesLaterGrants(t *testing.T) {
	const has = `SELECT has_table_privilege('reader', 'stock', p) FROM unnest('{SELECT,INSERT,UPDATE,DELETE}'::text[]) p`
	for name, through := range map[string]bool{"main": false, "branch": true} {
		t.Run(name, func(t *testing.T) {
			prepare(t, roles+stock+`GRANT INSERT ON stock TO reader`)
			main := shared.Branch(t, "main")
			target := main
			if through {
				target = shared.Fork(t, "main")
			}
			fork := shared.Fork(t, target.Name)
			change(t, fork, `GRANT SELECT ON stock TO reader; REVOKE INSERT ON stock FROM reader`)
			merged, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: fork.Name, KeepSeconds: new(60.0)})
			require.NoError(t, err)
			change(t, target, `GRANT UPDATE ON stock TO reader`)
			reply, err := shared.Client.Revert(t.Context(), api.RevertRequest{Merge: merged.ID})
			require.NoError(t, err)
			require.True(t, reply.Landed, "%s", reply.Conflicts)
			if through {
				lands(t, target)
			}
			require.Equal(t, []string{"f", "t", "t", "f"}, connect(t, main.DatabaseURL()).column(has))
		})
	}
}

// A fork takes a drop from its own fork, passes it on to main, and then reverts it.
func TestWhatABranchBringsBackLandsWithItsValues(t *testing.T) {
	for _, c := range []struct{ name, earlier, drop, later, query, want string }{
		{name: "a table", drop: `DROP TABLE notes`, later: `INSERT INTO notes (body) VALUES ('c')`, query: `TABLE notes`, want: "(1,a) (2,b) (3,c)"},
		{name: "a column", earlier: `ALTER TABLE notes ADD n int; UPDATE notes SET n = 7`, drop: `ALTER TABLE notes DROP n`, query: `TABLE notes`, want: "(1,a,7) (2,b,7)"},
	} {
		t.Run(c.name, func(t *testing.T) {
			prepare(t, `CREATE TABLE notes (id serial PRIMARY KEY, body text); INSERT INTO notes (body) VALUES ('a'), ('b')`)
			main, fork := shared.Branch(t, "main"), shared.Fork(t, "main")
			change(t, fork, c.earlier)
			lands(t, fork)
			child := shared.Fork(t, fork.Name)
			change(t, child, c.drop)
			dropped, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: child.Name, KeepSeconds: new(60.0)})
			require.NoError(t, err)
			lands(t, fork)
			reply, err := shared.Client.Revert(t.Context(), api.RevertRequest{Merge: dropped.ID})
			require.NoError(t, err)
			require.True(t, reply.Landed, "%s", reply.Conflicts)
			lands(t, fork)
			change(t, main, c.later)
			requireRows(t, main, c.query, c.want)
		})
	}
}

func TestAForkTakesAColumnBackInItsPlace(t *testing.T) {
	prepare(t, `CREATE TABLE days (day int PRIMARY KEY, old text, note text) PARTITION BY RANGE (day);
		CREATE TABLE early PARTITION OF days FOR VALUES FROM (0) TO (9); INSERT INTO days VALUES (1, 'a', 'x'), (2, 'b', 'y')`)
	main, fork := shared.Branch(t, "main"), shared.Fork(t, "main")
	change(t, fork, `ALTER TABLE days DROP old`)
	merge := landsWith(t, fork, main, api.MergeRequest{})
	later := shared.Fork(t, "main")
	reply, err := shared.Client.Revert(t.Context(), api.RevertRequest{Merge: merge})
	require.NoError(t, err)
	require.True(t, reply.Landed, "%s", reply.Conflicts)
	landsIn(t, main, later)
	change(t, later, `INSERT INTO days VALUES (3, 'c', 'z')`)
	requireRows(t, later, `TABLE early`, "(1,a,x) (2,b,y) (3,c,z)")
	lands(t, later)
	requireRows(t, main, `TABLE days`, "(1,a,x) (2,b,y) (3,c,z)")
}

// The fork lists the index that it took last, and main first.
func TestAForkThatTookAnIndexTakesARewrite(t *testing.T) {
	prepare(t, stock)
	main, fork := shared.Branch(t, "main"), shared.Fork(t, "main")
	for _, sql := range []string{
		`CREATE INDEX a ON stock (shelf); CREATE INDEX b ON stock (price)`,
		`DROP INDEX a; CREATE INDEX a ON stock (shelf DESC)`,
		`ALTER TABLE stock ALTER price TYPE int USING price * 100`,
	} {
		change(t, main, sql)
		landsIn(t, main, fork)
	}
	requireRows(t, fork, `TABLE stock`, "(1,7,1000) (2,8,2000)")
}
