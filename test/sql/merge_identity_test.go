package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
)

// mergeCase has a fork and its target each make a change. The merge has one conflict, which take settles
// if it is set, or none. The query then gives want in the target.
type mergeCase struct {
	name, setup, ours, theirs string
	conflict                  string
	betweenBranches           string // the conflict there, if it is another; nothing is then taken
	mainOnly                  bool
	take                      branch.Side
	query, want               string
}

func playMergeCases(t *testing.T, setup string, cases []mergeCase) {
	for _, c := range cases {
		t.Run(c.name+"/main", func(t *testing.T) {
			prepare(t, setup+c.setup)
			c.play(t, shared.Branch(t, "main"))
		})
		if c.betweenBranches != "" {
			c.conflict, c.take, c.query = c.betweenBranches, "", ""
		}
		if !c.mainOnly {
			t.Run(c.name+"/branch", func(t *testing.T) {
				prepare(t, setup+c.setup)
				c.play(t, shared.Fork(t, "main"))
			})
		}
	}
}

func (c mergeCase) play(t *testing.T, target client.Branch) {
	fork := shared.Fork(t, target.Name)
	change(t, fork, c.ours)
	change(t, target, c.theirs)
	lines, conflicts := conflictsOf(t, fork, branch.MergeOptions{})
	if c.conflict != "" {
		require.Equal(t, []string{c.conflict}, lines, "%s", conflicts)
	}
	if c.take != "" {
		_, conflicts = conflictsOf(t, fork, branch.MergeOptions{Choices: []branch.Choice{{Conflict: conflicts[0].ID, Take: c.take}}})
	}
	if c.conflict == "" || c.take != "" {
		require.Empty(t, conflicts, "%s", conflicts)
	}
	if c.query != "" {
		require.Equal(t, []string{c.want}, connect(t, target.DatabaseURL()).column("SELECT string_agg(r::text, ' ' ORDER BY r::text) FROM ("+c.query+") r"))
	}
}

const stock = `CREATE TABLE stock (id int PRIMARY KEY, shelf int, price int); INSERT INTO stock VALUES (1, 7, 10), (2, 8, 20);`

func TestMergesGoByIdentity(t *testing.T) {
	const (
		replacePrice = `ALTER TABLE stock ADD cents int; UPDATE stock SET cents = price * 100; ALTER TABLE stock DROP price; ALTER TABLE stock RENAME cents TO price`
		tradeNames   = `ALTER TABLE stock RENAME shelf TO x; ALTER TABLE stock RENAME price TO shelf; ALTER TABLE stock RENAME x TO price`
		swapTable    = `CREATE TABLE fresh (id int PRIMARY KEY, shelf int, price int); INSERT INTO fresh TABLE stock;
			ALTER TABLE stock RENAME TO stale; ALTER TABLE fresh RENAME TO stock`
		insert = `INSERT INTO stock VALUES (3, 9, 30)`
		log    = `CREATE TABLE log (n int, note text); INSERT INTO log VALUES (1, 'a'), (2, 'b');`
		users  = `CREATE TABLE users (name text PRIMARY KEY, n int); INSERT INTO users VALUES ('al', 1);`
	)
	playMergeCases(t, stock, []mergeCase{
		{name: "replaced column", ours: replacePrice, theirs: `INSERT INTO stock VALUES (3, 9)`, query: `TABLE stock`, want: "(1,7,1000) (2,8,2000) (3,9,)"},
		{name: "source drops a written column", ours: replacePrice, theirs: insert, conflict: "schema both_changed column price",
			take: branch.Ours, query: `TABLE stock`, want: "(1,7,1000) (2,8,2000) (3,9,)"},
		{name: "target drops a written column", ours: `UPDATE stock SET price = NULL, shelf = 0 WHERE id = 1`, theirs: `ALTER TABLE stock DROP price`,
			conflict: "schema both_changed column price", take: branch.Theirs, query: `TABLE stock`, want: "(1,0) (2,8)"},
		{name: "a default is no write", setup: `ALTER TABLE stock ALTER price SET DEFAULT 5`, ours: `ALTER TABLE stock DROP price`,
			theirs: `INSERT INTO stock VALUES (3, 9); UPDATE stock SET shelf = 0 WHERE id = 1`, query: `TABLE stock`, want: "(1,0) (2,8) (3,9)"},
		{name: "no key, values trade places", setup: log, ours: `UPDATE log SET note = translate(note, 'ab', 'ba')`, theirs: `ALTER TABLE log DROP note`,
			conflict: "schema both_changed column note"},
		{name: "no key, another column", setup: log, ours: `UPDATE log SET n = n + 5`, theirs: `ALTER TABLE log DROP note`, query: `TABLE log`, want: "(6) (7)"},
		{name: "target swaps a written column", ours: insert, theirs: `ALTER TABLE stock RENAME price TO old; ALTER TABLE stock ADD price int`,
			conflict: "schema both_changed column price", take: branch.Ours, query: `TABLE stock`, want: "(1,7,10,) (2,8,20,) (3,9,30,)"},
		{name: "target swaps an indexed column", ours: `CREATE INDEX cheap ON stock (price)`, theirs: tradeNames, conflict: "schema both_changed index cheap"},
		{name: "source swaps an indexed column", ours: tradeNames, theirs: `CREATE INDEX cheap ON stock (price)`, betweenBranches: "schema both_changed index cheap",
			query: `SELECT right(indexdef, 7) FROM pg_indexes WHERE indexname = 'cheap'`, want: `("(shelf)")`},
		{name: "target swaps the table", ours: insert, theirs: swapTable, conflict: "schema both_changed table stock",
			take: branch.Ours, query: `SELECT id FROM stale`, want: "(1) (2) (3)"},
		{name: "target swaps an altered table", ours: `ALTER TABLE stock ADD n int`, theirs: swapTable, conflict: "schema both_changed table stock"},
		{name: "source swaps the table", ours: swapTable, theirs: insert, conflict: "schema both_changed table stock"},
		{name: "a view takes the old name", ours: insert, theirs: `ALTER TABLE stock RENAME TO goods; CREATE VIEW stock AS TABLE goods`,
			query: `SELECT id FROM stock`, want: "(1) (2) (3)"},
		{name: "partition with other bounds",
			setup: `CREATE TABLE days (day int PRIMARY KEY) PARTITION BY RANGE (day); CREATE TABLE early PARTITION OF days FOR VALUES FROM (0) TO (9)`,
			ours:  `DROP TABLE early; CREATE TABLE early PARTITION OF days FOR VALUES FROM (0) TO (5)`, theirs: `INSERT INTO days VALUES (1)`,
			conflict: "schema both_changed table days"},
		{name: "a policy needs the column", mainOnly: true, ours: `ALTER TABLE stock DROP shelf`, theirs: `CREATE POLICY own ON stock USING (shelf = 7)`,
			conflict: "schema both_changed table stock", query: `SELECT polname FROM pg_policy`, want: "(own)"},
		{name: "key ignores padding", setup: users, ours: `INSERT INTO users VALUES ('al ', 2)`, theirs: `ALTER TABLE users ALTER name TYPE bpchar`,
			conflict: "schema both_changed table users", query: `TABLE users`, want: "(al,1)"},
		{name: "key ignores case", mainOnly: true, setup: users + `CREATE COLLATION blind (provider = icu, locale = 'und-u-ks-level2', deterministic = false)`,
			ours: `INSERT INTO users VALUES ('AL', 2)`, theirs: `ALTER TABLE users ALTER name TYPE text COLLATE blind`, conflict: "schema both_changed table users"},
		{name: "key sorts otherwise", mainOnly: true, setup: users, ours: `INSERT INTO users VALUES ('AL', 2)`, theirs: `ALTER TABLE users ALTER name TYPE varchar COLLATE "C"`,
			query: `SELECT n FROM users`, want: "(1) (2)"},
	})
}

func TestAMergedConversionStopsEarlierForks(t *testing.T) {
	inBothTargets(t, func(t *testing.T, target client.Branch) {
		converter, earlier := shared.Fork(t, target.Name), shared.Fork(t, target.Name)
		change(t, converter, `ALTER TABLE people ALTER age TYPE int USING age * 12`)
		change(t, earlier, `INSERT INTO people VALUES (3, 'cy', 20)`)
		lands(t, converter)
		lines, _ := conflictsOf(t, earlier, branch.MergeOptions{})
		require.Equal(t, []string{"schema both_changed table people"}, lines)
	})
}

func TestMergedValuesFollowTheTargetsLabels(t *testing.T) {
	prepare(t, people)
	target := shared.Fork(t, "main")
	fork := shared.Fork(t, target.Name)
	change(t, fork, `INSERT INTO people VALUES (3, 'cy', 20, 'guest')`)
	change(t, target, `ALTER TYPE role RENAME VALUE 'guest' TO 'visitor'`)
	change(t, target, `ALTER TYPE role ADD VALUE 'guest'`)
	lands(t, fork)
	require.Equal(t, []string{"visitor"}, connect(t, target.DatabaseURL()).column(`SELECT DISTINCT role FROM people WHERE id <> 2`))
}

func TestTriggersSeeEachMergedWriteOnce(t *testing.T) {
	const (
		setup = stock + `CREATE TABLE seen (op text, id int); CREATE TABLE tally (id int PRIMARY KEY, n int); INSERT INTO tally VALUES (1, 0);
			CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO seen VALUES (TG_OP, coalesce(NEW.id, OLD.id)); RETURN NULL; END $$;`
		watch  = `CREATE TRIGGER watch AFTER INSERT OR UPDATE OF price OR DELETE ON stock FOR EACH ROW EXECUTE FUNCTION note();`
		always = watch + `ALTER TABLE stock ENABLE ALWAYS TRIGGER watch;`
		writes = `INSERT INTO stock VALUES (3, 9, 30); UPDATE stock SET price = 0 WHERE id = 1; DELETE FROM stock WHERE id = 2;`
		all    = "(DELETE,2) (INSERT,3) (UPDATE,1)"
	)
	becomes := func(body string) string {
		return `CREATE OR REPLACE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ` + body + `; RETURN NULL; END $$;`
	}
	playMergeCases(t, setup, []mergeCase{
		{name: "ran in the source", setup: always, ours: writes, query: `TABLE seen`, want: all,
			theirs: `ALTER TABLE stock RENAME price TO cost; ALTER TABLE stock RENAME TO goods; ALTER FUNCTION note RENAME TO jot`},
		{name: "replica", mainOnly: true, setup: watch + `ALTER TABLE stock ENABLE REPLICA TRIGGER watch`, ours: writes, query: `TABLE seen`, want: all},
		{name: "always, added later", ours: writes, theirs: always, betweenBranches: "schema both_changed trigger watch", query: `TABLE seen`, want: all},
		{name: "ordinary, added later", ours: writes, theirs: watch, conflict: "schema both_changed trigger watch", take: branch.Ours, query: `SELECT count(*) FROM seen`, want: "(0)"},
		{name: "for other writes", ours: `INSERT INTO stock VALUES (3)`, theirs: `CREATE TRIGGER watch AFTER DELETE ON stock FOR EACH ROW EXECUTE FUNCTION note()`},
		{name: "changed later", setup: always, ours: writes, theirs: becomes(`UPDATE tally SET n = n + 1`), conflict: "schema both_changed trigger watch"},
		{name: "writes a merged row", mainOnly: true, ours: writes + `UPDATE tally SET n = 10`, theirs: becomes(`UPDATE tally SET n = n + 1`) + always,
			query: `TABLE tally`, want: "(1,13)"},
		{name: "source retypes a column", mainOnly: true, ours: writes + `ALTER TABLE stock ALTER shelf TYPE bigint`, theirs: always, query: `TABLE seen`, want: all},
		{name: "source converts a column", ours: `ALTER TABLE stock ALTER price TYPE int USING -price`, query: `SELECT count(*) FROM seen`, want: "(0)",
			setup: `CREATE TRIGGER watch AFTER TRUNCATE ON stock EXECUTE FUNCTION note(); ALTER TABLE stock ENABLE ALWAYS TRIGGER watch`},
		{name: "rule", mainOnly: true, ours: writes, theirs: `CREATE RULE copy AS ON INSERT TO stock DO INSERT INTO seen VALUES ('', NEW.id)`, conflict: "schema both_changed rules"},
		{name: "fails", mainOnly: true, ours: writes, theirs: becomes(`RAISE 'no'`) + always, conflict: "schema both_changed triggers", take: branch.Ours},
		{name: "notifies", mainOnly: true, ours: writes, theirs: becomes(`NOTIFY news`) + always, conflict: "schema both_changed triggers", take: branch.Ours},
	})
}

func TestConstraintTriggersHoldThroughAMerge(t *testing.T) {
	const (
		setup = stock + `CREATE TABLE shelves (id int PRIMARY KEY, room int); INSERT INTO shelves VALUES (7, 2), (8, 2);
			CREATE TABLE checks (id int); CREATE TABLE apart (id int PRIMARY KEY);
			CREATE FUNCTION fits() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
				INSERT INTO checks VALUES (NEW.id);
				ASSERT (SELECT count(*) FROM stock WHERE shelf = NEW.shelf) <= (SELECT room FROM shelves WHERE id = NEW.shelf), 'no room';
				RETURN NULL; END $$;`
		immediate = `CREATE CONSTRAINT TRIGGER fits AFTER INSERT OR UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION fits();`
		deferred  = `CREATE CONSTRAINT TRIGGER fits AFTER INSERT OR UPDATE ON stock INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION fits();`
		broken    = "rows constraint trigger fits"
	)
	playMergeCases(t, setup, []mergeCase{
		{name: "both add", setup: deferred, ours: `INSERT INTO stock VALUES (3, 7)`, theirs: `INSERT INTO stock VALUES (4, 7)`, conflict: broken},
		{name: "another table", setup: immediate, ours: `UPDATE stock SET shelf = 7 WHERE id = 2`, theirs: `UPDATE shelves SET room = 1`, conflict: broken},
		{name: "added later", ours: `INSERT INTO stock VALUES (3, 7), (4, 7)`, theirs: deferred, conflict: broken},
		{name: "added later, and writes", mainOnly: true, ours: `INSERT INTO stock VALUES (3, 7)`, theirs: immediate,
			conflict: "schema both_changed trigger fits", take: branch.Ours, query: `SELECT id FROM stock`, want: "(1) (2) (3)"},
		{name: "added later, and only reads", mainOnly: true, ours: `INSERT INTO stock VALUES (3, 7)`, query: `SELECT id FROM stock`, want: "(1) (2) (3)",
			theirs: `CREATE OR REPLACE FUNCTION fits() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM shelves FOR UPDATE; RETURN NULL; END $$;` + immediate},
		{name: "added by the source", ours: deferred + `INSERT INTO stock VALUES (3, 7)`, theirs: `INSERT INTO stock VALUES (4, 7)`, conflict: broken},
		{name: "unrelated writes", setup: immediate, ours: `INSERT INTO stock VALUES (3, 7)`, theirs: `INSERT INTO apart VALUES (1)`, query: `TABLE checks`, want: "(3)"},
		{name: "only the whole result fits", setup: immediate, betweenBranches: broken, theirs: `UPDATE shelves SET room = 3 WHERE id = 8`,
			ours:  `INSERT INTO shelves VALUES (9, 1); INSERT INTO stock VALUES (3, 9); DELETE FROM stock WHERE id = 1; INSERT INTO stock VALUES (4, 7); UPDATE stock SET shelf = 7 WHERE id = 2`,
			query: `TABLE checks`, want: "(2) (3) (4)"},
		{name: "rows trade values", mainOnly: true, setup: deferred + `ALTER TABLE stock ADD UNIQUE (price)`, theirs: `UPDATE shelves SET room = 3`,
			ours:  `UPDATE stock SET price = 0 WHERE id = 1; UPDATE stock SET price = 10 WHERE id = 2; UPDATE stock SET price = 20 WHERE id = 1`,
			query: `TABLE stock`, want: "(1,7,20) (2,8,10)"},
	})
}

func TestATriggersEditOfALandedRowIsMainsOwn(t *testing.T) {
	for _, trigger := range []string{
		`BEGIN NEW.shelf := 0; RETURN NEW; END $$; CREATE TRIGGER move BEFORE`,
		`BEGIN UPDATE stock SET shelf = 0 WHERE id = NEW.id; RETURN NULL; END $$; CREATE TRIGGER move AFTER`,
	} {
		t.Run(trigger[len(trigger)-6:], func(t *testing.T) {
			prepare(t, stock+`CREATE FUNCTION move() RETURNS trigger LANGUAGE plpgsql AS $$ `+trigger+
				` UPDATE OF price ON stock FOR EACH ROW WHEN (NEW.price = 11) EXECUTE FUNCTION move(); ALTER TABLE stock ENABLE REPLICA TRIGGER move`)
			fork := shared.Fork(t, "main")
			change(t, fork, `UPDATE stock SET price = price + 1`)
			lands(t, fork)
			change(t, fork, `UPDATE stock SET price = price + 1`)
			lines, _ := conflictsOf(t, fork, branch.MergeOptions{})
			require.Equal(t, []string{`rows both_changed {"id":1}`}, lines)
		})
	}
}

func TestAValueSetBackAfterAMergeIsAWrite(t *testing.T) {
	prepare(t, stock)
	fork := shared.Fork(t, "main")
	change(t, fork, `UPDATE stock SET price = 11 WHERE id = 1`)
	lands(t, fork)
	change(t, fork, `UPDATE stock SET price = 10 WHERE id = 1`)
	change(t, shared.Branch(t, "main"), `ALTER TABLE stock RENAME price TO old; ALTER TABLE stock ADD price int`)
	shared.AwaitPruning(t)
	lines, _ := conflictsOf(t, fork, branch.MergeOptions{})
	require.Equal(t, []string{"schema both_changed column price"}, lines)
}
