package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
)

// A branch that has one side's renames and the other's new definitions shows them as PostgreSQL does, enforces them, and lands them.
func TestNewDefinitionsFollowTheOtherSidesRenames(t *testing.T) {
	const (
		setup = `CREATE TABLE p (id int PRIMARY KEY, text varchar(9), zone int, year int, lower text, fillfactor int, at timestamp);
			INSERT INTO p VALUES (1, 'a', 1, 1);`
		made = `CREATE UNIQUE INDEX plain ON p (zone DESC) INCLUDE (fillfactor) WITH (fillfactor = 70);
			CREATE INDEX computed ON p (lower(lower) COLLATE "C" text_pattern_ops) WHERE text <> 'text';
			ALTER TABLE p ADD CONSTRAINT dated CHECK (EXTRACT(year FROM at) = year AND at > '2000-01-01' AND zone > 0), ADD CONSTRAINT once UNIQUE (text, year);
			CREATE TABLE c (id int PRIMARY KEY, zone int CONSTRAINT child REFERENCES p (zone) ON DELETE SET NULL (zone));`
		columns = `ALTER TABLE p RENAME text TO "Text"; ALTER TABLE p RENAME zone TO "order"; ALTER TABLE p RENAME year TO name;
			ALTER TABLE p RENAME lower TO low; ALTER TABLE p RENAME fillfactor TO fill;`
		shown = `SELECT pg_get_indexdef(oid) FROM pg_class WHERE relname IN ('plain', 'computed')
			UNION ALL SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname IN ('dated', 'once', 'child') ORDER BY 1`
	)
	for what, renames := range map[string]string{"columns": columns, "a table too": columns + `ALTER TABLE p RENAME TO "P q";`} {
		for _, way := range []string{"the renamer takes main", "a new fork takes the renamer", "the maker takes main"} {
			t.Run(what+"/"+way, func(t *testing.T) {
				plain := connect(t, prepare(t, setup))
				plain.must(made + renames)
				main, target := shared.Branch(t, "main"), joinRenames(t, way, renames, made)
				merged, table := connect(t, target.DatabaseURL()), map[bool]string{true: "p", false: `"P q"`}[what == "columns"]
				require.Equal(t, plain.column(shown), merged.column(shown))
				for _, write := range []string{table + ` VALUES (2, 'b', 1)`, table + ` VALUES (2, 'b', 0)`, table + ` VALUES (2, 'a', 2, 1)`, `c VALUES (1, 7)`, `c VALUES (1, 1)`} {
					require.Equal(t, plain.outcome("INSERT INTO "+write), merged.outcome("INSERT INTO "+write))
				}
				landsIn(t, target, main)
				require.Equal(t, plain.column(shown), connect(t, main.DatabaseURL()).column(shown))
				landsIn(t, main, target)
			})
		}
	}
}

func TestNewViewsFollowTheOtherSidesRenames(t *testing.T) {
	const (
		setup = `CREATE TABLE p (id int PRIMARY KEY, mail text, n int); INSERT INTO p VALUES (1, 'b', 1), (2, 'a', 2), (3, 'c', 0);
			CREATE TABLE q (id int PRIMARY KEY, mail text, email text); INSERT INTO q VALUES (1, 'a', 'c'), (2, 'z', 'b');`
		made = `CREATE VIEW v1 AS SELECT id, mail FROM p WHERE mail <> 'c' WITH CHECK OPTION; GRANT SELECT ON v1 TO pg_monitor;
			CREATE VIEW v2 AS SELECT n AS email, upper(mail) FROM p ORDER BY mail LIMIT 1;
			CREATE VIEW v3 AS SELECT p.mail, q.mail AS other, email FROM p JOIN q USING (id);
			CREATE VIEW v4 AS SELECT mail FROM q x WHERE EXISTS (SELECT FROM p WHERE mail = x.mail) UNION ALL SELECT mail FROM p x ORDER BY mail;
			CREATE VIEW v5 AS WITH p AS (SELECT mail, count(*) FROM p GROUP BY mail) SELECT s.mail, v1.id FROM (SELECT mail FROM p) s, v1 WHERE v1.mail = s.mail;`
		shown = `SELECT to_json(v)::text FROM v1 v UNION ALL SELECT to_json(v)::text FROM v2 v UNION ALL SELECT to_json(v)::text FROM v3 v
			UNION ALL SELECT to_json(v)::text FROM v4 v UNION ALL SELECT to_json(v)::text FROM v5 v ORDER BY 1`
		landed = `SELECT pg_get_viewdef(oid) || has_table_privilege('pg_monitor', oid, 'SELECT') FROM pg_class WHERE relname ~ '^v[1-5]$' AND relkind = 'v' AND relnamespace = 'public'::regnamespace ORDER BY relname`
		column = `ALTER TABLE p RENAME mail TO email;`
	)
	for what, renames := range map[string]string{"a column": column, "its table too": column + `ALTER TABLE p RENAME TO "P q";`} {
		for _, way := range []string{"the renamer takes main", "a new fork takes the renamer", "the maker takes main"} {
			t.Run(what+"/"+way, func(t *testing.T) {
				plain := connect(t, prepare(t, setup))
				plain.must(made + renames)
				main, target := shared.Branch(t, "main"), joinRenames(t, way, renames, made)
				merged := connect(t, target.DatabaseURL())
				for _, write := range []string{`INSERT INTO v1 (id, mail) VALUES (4, 'd')`, `UPDATE v1 SET mail = 'c'`} {
					require.Equal(t, plain.outcome(write), merged.outcome(write))
				}
				require.Equal(t, plain.column(shown), merged.column(shown))
				landsIn(t, target, main)
				require.Equal(t, plain.column(landed), connect(t, main.DatabaseURL()).column(landed))
				landsIn(t, main, target)
				require.Equal(t, plain.column(shown), merged.column(shown))
			})
		}
	}
}

// joinRenames returns a fork that has both one side's renames and what the other has made.
func joinRenames(t *testing.T, way, renames, made string) client.Branch {
	main, fork := shared.Branch(t, "main"), shared.Fork(t, "main")
	source, target, renamer, maker := main, fork, fork, main
	if way == "the maker takes main" {
		renamer, maker = maker, renamer
	}
	change(t, renamer, renames)
	change(t, maker, made)
	if way == "a new fork takes the renamer" {
		source, target = fork, shared.Fork(t, "main")
	}
	landsIn(t, source, target)
	return target
}
