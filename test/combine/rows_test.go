package combine_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/test/cluster"
)

func TestColumns(t *testing.T) {
	const table = `CREATE TABLE :T (id int PRIMARY KEY, a int, b int, note text, doc json, f float8,
		product int GENERATED ALWAYS AS (a * b) STORED CHECK (product <> 77), CHECK (a + b < 100), UNIQUE (a, b));
		INSERT INTO :T VALUES (1, 1, 1, 'x', '{}', 0), (2, 8, 9, NULL, NULL, NULL);`
	set := func(assignments string) string { return "UPDATE :T SET " + assignments + " WHERE id = 1;" }
	for _, c := range []struct{ name, ours, theirs, row, conflict string }{
		{"generated", set(`a = 2`), set(`b = 3`), "1|2|3|x|{}|0|6", ""},
		{"odd values", set(`note = NULL`), set(`doc = '{"it''s":  "\\ tine_rows.v1"}', f = 0.1::float8 + 0.2`), `1|1|1||{"it's":  "\\ tine_rows.v1"}|0.30000000000000004|1`, ""},
		{"theirs is null", set(`a = 2`), set(`note = NULL`), "1|2|1||{}|0|2", ""},
		{"the source adds a column", `ALTER TABLE :T ADD c int DEFAULT 4;` + set(`c = 5, a = 2`), set(`b = 3`), "1|2|3|x|{}|0|6|5", ""},
		{"the target adds a column", set(`a = 2`), `ALTER TABLE :T ADD c int DEFAULT 4;` + set(`c = 5, b = 3`), "1|2|3|x|{}|0|6|5", ""},
		{"the source renames a column", `ALTER TABLE :T RENAME note TO remark;` + set(`a = 2`), set(`note = 'y'`), "1|2|1|y|{}|0|2", ""},
		{"one column", set(`a = 2, note = 'y'`), set(`a = 3`), "", `both sides changed "a"`},
		{"one count", set(`a = a + 1`), set(`a = a + 1`), "", `both sides changed "a"`},
		{"a check", set(`a = 60`), set(`b = 60`), "", "check constraint"},
		{"a check on what is generated", set(`a = 7`), set(`b = 11`), "", "product_check"},
		{"a unique index", set(`a = 8`), set(`b = 9`), "", "collides"},
		{"a deletion", set(`a = 2`), `DELETE FROM :T WHERE id = 1`, "", ""},
	} {
		intoBoth(t, c.name, func(t *testing.T, target *desk) {
			target.sql(table)
			source := target.fork()
			source.sql(c.ours)
			target.sql(c.theirs)
			require.Len(t, source.merge(api.MergeRequest{}).Conflicts, 1)
			if c.row == "" {
				source.refused(c.conflict)
				return
			}
			require.Len(t, source.merge(api.MergeRequest{Combine: true, DryRun: true}).Joined, 1)
			require.Equal(t, []string{"columns"}, source.combine())
			require.Equal(t, c.row+"\n", target.sql(`SELECT * FROM :T WHERE id = 1`))
		})
	}
}

func TestTheUsersFunctionsSeeTheJoinedRow(t *testing.T) {
	main := onMain(t)
	main.sql(`CREATE FUNCTION area(int, int) RETURNS int IMMUTABLE RETURN $1 * $2;
		CREATE FUNCTION ordered() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW.a > NEW.b THEN RAISE 'out of order'; END IF; RETURN NULL; END $$;
		CREATE TABLE :T (id int PRIMARY KEY, a int, b int, area int GENERATED ALWAYS AS (area(a, b)) STORED UNIQUE);
		CREATE CONSTRAINT TRIGGER ordered AFTER UPDATE ON :T FOR EACH ROW EXECUTE FUNCTION ordered(); INSERT INTO :T VALUES (1, 1, 9)`)
	bad, good := main.fork(), main.fork()
	bad.sql(`UPDATE :T SET a = 8`)
	good.sql(`UPDATE :T SET a = 2`)
	main.sql(`UPDATE :T SET b = 5`)
	bad.refused("out of order")
	good.combine()
	require.Equal(t, "1|2|5|10\n", main.sql(`TABLE :T`))
}

func TestAJoinedRowIsNotOverwritten(t *testing.T) {
	intoBoth(t, "", func(t *testing.T, target *desk) {
		target.sql(`CREATE TABLE :T (id int PRIMARY KEY, a int, b int, c int); INSERT INTO :T VALUES (1, 0, 0, 0)`)
		source := target.fork()
		source.sql(`UPDATE :T SET a = 1`)
		child := source.fork()
		target.sql(`UPDATE :T SET b = 1`)
		source.combine()
		require.Empty(t, source.combine())
		child.sql(`UPDATE :T SET c = 1`)
		require.Len(t, child.merge(api.MergeRequest{Into: target.Name}).Conflicts, 1)
		source.sql(`UPDATE :T SET a = 0`) // back to what it inherited
		shared.AwaitPruning(t)
		require.Len(t, source.merge(api.MergeRequest{}).Conflicts, 1)
		source.combine()
		require.True(t, child.merge(api.MergeRequest{Into: target.Name, Combine: true}).Landed)
		require.Equal(t, "1|0|1|1\n", target.sql(`TABLE :T`))
	})
}

func TestAChoiceGoesBeforeAJoin(t *testing.T) {
	main := onMain(t)
	main.sql(`CREATE TABLE :T (id int PRIMARY KEY, a int, b int); INSERT INTO :T VALUES (1, 0, 0), (2, 0, 0)`)
	source := main.fork()
	source.sql(`UPDATE :T SET a = 1`)
	main.sql(`UPDATE :T SET b = 1`)
	first := source.merge(api.MergeRequest{}).Conflicts[0]
	require.Len(t, source.merge(api.MergeRequest{Combine: true, Choices: []api.Choice{{Conflict: first.ID, Take: branch.Ours}}}).Joined, 1)
	require.Equal(t, "1|1|0\n2|1|1\n", main.sql(`TABLE :T ORDER BY id`))
}

func TestABusyRowLosesNoUpdate(t *testing.T) {
	const updates, merges = 1500, 5
	main := onMain(t)
	main.sql(`CREATE TABLE :T (id int PRIMARY KEY, hits int, round int); INSERT INTO :T VALUES (1, 0, 0)`)
	source := main.fork()
	main.sql(`UPDATE :T SET hits = 1`)
	var writer sync.WaitGroup
	defer writer.Wait()
	work := main.command(fmt.Sprintf(`for i in $(seq 2 %d); do echo "UPDATE $0 SET hits = hits + 1;"; done | psql -Xq -v ON_ERROR_STOP=1`, updates))
	writer.Go(func() { cluster.Run(t, work) })
	for range merges {
		source.sql(`UPDATE :T SET round = round + 1`)
		require.Equal(t, []string{"columns"}, source.combine())
	}
	writer.Wait()
	require.Equal(t, fmt.Sprintf("1|%d|%d\n", updates, merges), main.sql(`TABLE :T`))
}

func TestTheGreaterOfTwoChangesIsKeptWhereAsked(t *testing.T) {
	intoBoth(t, "updated_at", func(t *testing.T, target *desk) {
		target.sql(`CREATE TABLE :T (id int PRIMARY KEY, a int, b int, updated_at date); INSERT INTO :T SELECT n, 0, 0, '2020-01-05' FROM generate_series(1, 4) n`)
		source := target.fork()
		source.sql(`UPDATE :T SET a = 1, updated_at = (ARRAY['2020-01-09', '2020-01-06', '2020-01-07', '2020-01-01'])[id]::date`)
		target.sql(`UPDATE :T SET b = 1, updated_at = CASE id WHEN 4 THEN updated_at ELSE '2020-01-07' END`)
		require.Len(t, source.merge(api.MergeRequest{Combine: true}).Conflicts, 3)
		for _, request := range []api.MergeRequest{{Greatest: []string{"updated_at"}}, {Combine: true, Greatest: []string{"update_at"}}} {
			request.Branch = source.Name
			_, err := shared.Client.Merge(t.Context(), request)
			require.ErrorIs(t, err, client.ErrInvalid)
		}
		require.Len(t, source.merge(api.MergeRequest{Combine: true, Greatest: []string{"updated_at"}}).Joined, 4)
		require.Equal(t, "1|1|1|2020-01-09\n2|1|1|2020-01-07\n3|1|1|2020-01-07\n4|1|1|2020-01-01\n", target.sql(`SELECT * FROM :T ORDER BY id`))
	})
}

// Each row becomes contested at some moment of some dry run, which locks nothing while it checks.
func TestADryRunReportsNoRowThatCanBeJoined(t *testing.T) {
	main := onMain(t)
	main.sql(`CREATE TABLE :T (id int PRIMARY KEY, a int, b int); INSERT INTO :T SELECT n, 0, 0 FROM generate_series(1, 300) n`)
	source := main.fork()
	source.sql(`UPDATE :T SET a = 1`)
	writer := main.command(`for n in $(seq 300); do echo "UPDATE $0 SET b = 1 WHERE id = $n; SELECT pg_sleep(0.002);"; done | psql -Xq`)
	require.NoError(t, writer.Start())
	for joined := 0; joined < 300; {
		reply := source.merge(api.MergeRequest{Combine: true, DryRun: true})
		require.Empty(t, reply.Conflicts)
		joined = len(reply.Joined)
	}
	require.NoError(t, writer.Wait())
}
