package sql

import (
	"testing"

	"github.com/stretchr/testify/require"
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
