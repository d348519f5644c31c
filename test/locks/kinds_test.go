package locks_test

// In these, @ stands for a table's name, and # for its number of rows.
const (
	create = `CREATE TABLE @ AS SELECT g AS id, ('c' || g)::varchar(20) AS code, 'open'::varchar(10) AS state, (g % 97)::numeric(12,2) AS total,
			timestamp '2020-01-01' AS made, 1 + g % 3 AS parent, 0 AS done, repeat('x', 100) AS note FROM generate_series(1, #) g;
		ALTER TABLE @ ADD PRIMARY KEY (id), ADD UNIQUE (code); CREATE INDEX ON @ (made);`
	parents = `CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1), (2), (3);`
)

// A kind is one way to change a table.
type kind struct {
	name, sql string
	rewrites  bool // PostgreSQL itself writes the table anew, and no wait is promised
	copies    bool // Tine copies the table or a column for earlier forks, ahead of the lock
	quick     bool // it is tried without -every
	whole     bool // a fork's change lands as a whole table
}

var kinds = []kind{
	{name: "add-column", quick: true, sql: `ALTER TABLE @ ADD channel int`},
	{name: "add-default", sql: `ALTER TABLE @ ADD channel int NOT NULL DEFAULT 7`},
	{name: "set-default", sql: `ALTER TABLE @ ALTER state SET DEFAULT 'new'`},
	{name: "rename", sql: `ALTER TABLE @ RENAME state TO phase`},
	{name: "drop-column", sql: `ALTER TABLE @ DROP total`, copies: true},
	{name: "not-null", sql: `ALTER TABLE @ ALTER state SET NOT NULL`},
	{name: "check", sql: `ALTER TABLE @ ADD CHECK (total >= 0)`},
	{name: "foreign-key", sql: `ALTER TABLE @ ADD FOREIGN KEY (parent) REFERENCES parents`},
	{name: "index", sql: `CREATE INDEX ON @ (parent, total)`},
	{name: "drop-index", sql: `DROP INDEX @_made_idx`},
	{name: "longer", sql: `ALTER TABLE @ ALTER state TYPE varchar(100)`},
	{name: "longer-indexed", quick: true, sql: `ALTER TABLE @ ALTER code TYPE varchar(100)`},
	{name: "more-digits", sql: `ALTER TABLE @ ALTER total TYPE numeric(20,2)`},
	{name: "same-type", sql: `ALTER TABLE @ ALTER parent TYPE int, ALTER parent SET DEFAULT 1`},
	{name: "to-text", quick: true, sql: `ALTER TABLE @ ALTER code TYPE text`, copies: true},
	{name: "to-bigint", sql: `ALTER TABLE @ ALTER parent TYPE bigint`, rewrites: true, copies: true},
	{name: "to-timestamptz", sql: `ALTER TABLE @ ALTER made TYPE timestamptz`, copies: true, whole: true},
	{name: "backfill", quick: true, sql: `ALTER TABLE @ ADD severity int NOT NULL DEFAULT 0; UPDATE @ SET severity = 3 WHERE id % 5 = 0; CREATE INDEX ON @ (parent, severity)`},
}
