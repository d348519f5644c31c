package sql

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

// A change that rests on writes which are left out must do to the target what it would have done there, or be a conflict.
func TestWhatIsLeftOutIsADifferenceBetweenTheSides(t *testing.T) {
	const (
		setup = `CREATE TABLE users (id int PRIMARY KEY, login text UNIQUE, name text, n int);
			INSERT INTO users VALUES (1, 'a', 'ann', 0), (2, 'b', 'bob', 0), (3, 'c', 'cy', 0);
			CREATE TABLE orders (id int PRIMARY KEY, buyer int REFERENCES users, login text REFERENCES users (login));
			CREATE TABLE items (id int PRIMARY KEY, v int); INSERT INTO items SELECT i, i FROM generate_series(1, 3) i;
			CREATE TABLE log (v int); INSERT INTO log VALUES (1), (2), (3);
			CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (9);
			CREATE TABLE high PARTITION OF parts FOR VALUES FROM (9) TO (99); INSERT INTO parts VALUES (1), (2), (10);`
		large   = `INSERT INTO items SELECT i, i FROM generate_series(4, 30002) i`
		crowd   = `INSERT INTO users SELECT i, i, 'u', 0 FROM generate_series(100, 30100) i`
		trim    = `DELETE FROM items WHERE id > 1`
		copied  = `CREATE TABLE fresh AS TABLE items; `
		swap    = copied + `DROP TABLE items; ALTER TABLE fresh RENAME TO items`
		widen   = `ALTER TABLE items ADD w int8; UPDATE items SET w = v; ALTER TABLE items DROP v`
		replace = `DELETE FROM users WHERE id = 1; INSERT INTO users VALUES (1, 'a', 'test', 0)`
		fixture = `INSERT INTO users VALUES (7, 'x', 'test', 0)`
		rival   = `INSERT INTO users VALUES (7, 'x', 'eve', 0)`
		scrub   = `UPDATE users SET name = 'scrubbed'`
		edit    = `UPDATE users SET n = 5 WHERE name = 'test'`
		order   = `INSERT INTO orders SELECT 1, id FROM users WHERE name = 'test'`
		byLogin = `INSERT INTO orders SELECT 1, NULL, login FROM users WHERE name = 'test'`
		buyers  = `SELECT name FROM orders JOIN users u ON u.id = buyer`
	)
	hot := strings.Repeat(`BEGIN; UPDATE users SET login = login WHERE id = 1; COMMIT;`, 70)
	for _, c := range []struct {
		name, more, table, earlier, later, theirs string
		conflict, query, want                     string // the first is part of the report
		onlySince                                 bool   // an exclusion would not keep all of the earlier change out
	}{
		{name: "a swap after a trim", table: "items", earlier: trim, later: swap, conflict: "left out"},
		{name: "a swap after a scrub", table: "items", earlier: `UPDATE items SET v = 0`, later: swap, conflict: "left out"},
		{name: "a swap after a large truncation", more: large, table: "items", earlier: `TRUNCATE items`, later: swap, conflict: "table items"},
		{name: "a swap after the table was made again", table: "items", earlier: `DROP TABLE items; CREATE TABLE items (id int PRIMARY KEY, v int)`, later: swap, conflict: "items"},
		{name: "a swap by renames", table: "items", earlier: trim, later: copied + `ALTER TABLE items RENAME TO old; ALTER TABLE fresh RENAME TO items`, conflict: "left out"},
		{name: "a swap of a table without a key", table: "log", earlier: `DELETE FROM log WHERE v > 1`,
			later: `CREATE TABLE fresh AS TABLE log; DROP TABLE log; ALTER TABLE fresh RENAME TO log`, conflict: "left out"},
		{name: "a detach", table: "parts", earlier: `DELETE FROM low WHERE id = 1`, later: `ALTER TABLE parts DETACH PARTITION low`, conflict: "left out"},
		{name: "a partition's drop", table: "parts", earlier: `DELETE FROM low WHERE id = 1`, later: `CREATE TABLE old AS TABLE low; DROP TABLE low`, conflict: "left out"},
		{name: "a column's move", table: "items", earlier: trim, later: widen, conflict: "left out"},
		{name: "a column's swap", table: "items", earlier: trim, conflict: "left out",
			later: `ALTER TABLE items RENAME v TO old; ALTER TABLE items ADD v int8; UPDATE items SET v = old`},
		{name: "a column's drop beside fixtures", table: "items", earlier: `INSERT INTO items VALUES (9, 9)`, later: `ALTER TABLE items DROP v`, query: `TABLE items`, want: "(1) (2) (3)"},
		{name: "a swap of another table", table: "users", earlier: scrub, later: swap, query: `SELECT count(*) FROM items`, want: "(3)"},

		{name: "an edit of a replaced row", table: "users", earlier: replace, later: edit, conflict: "taken its place", onlySince: true},
		{name: "an edit of a moved row", table: "users", earlier: `DELETE FROM users WHERE id = 1; UPDATE users SET id = 1, name = 'test' WHERE id = 2`, later: edit,
			conflict: "taken its place", onlySince: true},
		{name: "an edit of a row that both inserted", table: "users", earlier: fixture, later: edit, theirs: rival, conflict: "taken its place", onlySince: true},
		{name: "an edit of a scrubbed row that the target often writes", table: "users", earlier: scrub, later: `UPDATE users SET n = 5 WHERE id = 1`, theirs: hot,
			query: `SELECT name, n FROM users WHERE id = 1`, want: "(ann,5)", onlySince: true},

		{name: "a child of a replaced row", table: "users", earlier: replace, later: order, conflict: "another row"},
		{name: "a child by a unique value", table: "users", earlier: replace, later: byLogin, conflict: "another row"},
		{name: "a child of a row that both inserted", table: "users", earlier: fixture, later: order, theirs: rival, conflict: "another row"},
		{name: "a child by a value that both inserted", table: "users", earlier: fixture, later: byLogin, theirs: rival, conflict: "another row"},
		{name: "a child after a large truncation", more: crowd, table: "users", earlier: `TRUNCATE users CASCADE; INSERT INTO users VALUES (1, 'a', 'test', 0)`, later: order,
			conflict: "another row", onlySince: true},
		{name: "a child in a table that was made again", table: "users", later: order, conflict: "has replaced", onlySince: true,
			earlier: `DROP TABLE users CASCADE; CREATE TABLE users AS SELECT 1 AS id, 'test' AS name`},
		{name: "a child of a replaced row that the target retypes", table: "users", earlier: replace, later: order,
			theirs: `ALTER TABLE users ALTER n TYPE int8`, conflict: "another row"},
		{name: "a child of a scrubbed row that the target often writes", table: "users", earlier: scrub, later: `INSERT INTO orders VALUES (1, 1)`, theirs: hot, query: buyers, want: "(ann)"},
		{name: "a child of a row that was loaded again", table: "users", earlier: strings.Replace(replace, "test", "ann", 1), later: `INSERT INTO orders VALUES (1, 1)`, query: buyers, want: "(ann)"},
		{name: "a child of a new parent", table: "users", earlier: scrub, later: fixture + ";" + order, query: buyers, want: "(test)"},
	} {
		for _, way := range []string{"since", "excluded"} {
			for _, into := range []string{"main", "branch"} {
				if way == "excluded" && (c.onlySince || into == "branch") {
					continue
				}
				t.Run(c.name+"/"+way+"/"+into, func(t *testing.T) {
					prepare(t, setup+c.more)
					target, source := shared.Branch(t, "main"), shared.Fork(t, "main")
					if into == "branch" {
						target = shared.Fork(t, "main")
					}
					change(t, source, c.earlier)
					request := api.MergeRequest{Into: target.Name}
					if way == "since" {
						request.WinnerOf, source = source.Name, shared.Fork(t, source.Name)
					} else {
						landsWith(t, source, target, excluding(c.table))
					}
					change(t, source, c.later)
					if c.theirs != "" {
						change(t, target, c.theirs)
					}
					request.Branch = source.Name
					reply, err := shared.Client.Merge(t.Context(), request)
					require.NoError(t, err)
					require.Equal(t, c.conflict == "", reply.Landed, "%s", reply.Conflicts)
					if reply.Landed {
						requireRows(t, target, c.query, c.want)
					} else {
						report, err := json.Marshal(reply.Conflicts)
						require.NoError(t, err)
						require.Contains(t, string(report), c.conflict)
					}
				})
			}
		}
	}
}

func TestAChildDoesNotLandUnderAParentThatAnEarlierChoiceKept(t *testing.T) {
	prepare(t, `CREATE TABLE p (login text PRIMARY KEY, name text); CREATE TABLE c (id int PRIMARY KEY, login text REFERENCES p)`)
	main, source := shared.Branch(t, "main"), shared.Fork(t, "main")
	change(t, source, `INSERT INTO p VALUES ('j', 'john')`)
	change(t, main, `INSERT INTO p VALUES ('j', 'jane')`)
	require.True(t, settle(t, source, main, "theirs").Landed)
	change(t, source, `INSERT INTO c VALUES (1, 'j')`)
	require.True(t, settle(t, source, main, "ours").Landed)
	requireRows(t, main, `SELECT id, name FROM c JOIN p USING (login)`, "(1,jane)")
}

func TestAKeyIsTheSameHoweverItIsSpelled(t *testing.T) {
	const setup = `CREATE TABLE p (id numeric PRIMARY KEY, name text); INSERT INTO p VALUES (1, 'ann'), (2, 'bob');
		CREATE TABLE c (id numeric PRIMARY KEY, p numeric REFERENCES p, note text); INSERT INTO c VALUES (1, 1, 'x')`
	both := func(t *testing.T, ours, theirs string) (source, main client.Branch) {
		t.Helper()
		prepare(t, setup)
		main, source = shared.Branch(t, "main"), shared.Fork(t, "main")
		change(t, source, ours)
		change(t, main, theirs)
		return source, main
	}
	t.Run("a child that the target has written", func(t *testing.T) {
		source, main := both(t, `DELETE FROM p WHERE id = 2; INSERT INTO p VALUES (2, 'eve')`, `UPDATE c SET id = 1.0, p = 2`)
		require.True(t, settle(t, source, main, "theirs").Landed)
		requireRows(t, main, `SELECT name FROM c JOIN p ON p.id = c.p`, "(bob)")
	})
	t.Run("a value that the target has cleared", func(t *testing.T) {
		source, main := both(t, `ALTER TABLE c RENAME note TO old; ALTER TABLE c ADD note text DEFAULT 'x'`, `UPDATE c SET id = 1.0, note = NULL`)
		reply := tryInto(t, source, main)
		require.Len(t, reply.Conflicts, 1)
		require.Equal(t, "column note", reply.Conflicts[0].Key)
	})
}
