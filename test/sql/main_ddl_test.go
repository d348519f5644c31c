package sql

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
)

var mainSeeds = flag.Int("main-seeds", 2, "how many seeds TestRandomDDLOnMain runs")

const mainSetup = `
	CREATE TYPE mood AS ENUM ('low', 'high');
	CREATE TABLE t0 (id int PRIMARY KEY, a int, b text, c mood);
	CREATE TABLE t1 (id int NOT NULL, a int, b text);
	CREATE TABLE t2 (id int PRIMARY KEY, a int, b text) PARTITION BY RANGE (id);
	CREATE TABLE p0 PARTITION OF t2 FOR VALUES FROM (0) TO (10);
	CREATE TABLE p1 PARTITION OF t2 FOR VALUES FROM (10) TO (20);
	INSERT INTO t0 SELECT n, n, 'r' || n, 'low' FROM generate_series(1, 15) n;
	INSERT INTO t1 SELECT id, a, b FROM t0;
	INSERT INTO t2 SELECT id, a, b FROM t0`

// In these, @t is a table, @p a partition with its @bounds, @c a column, @i an index and @n a number. @T and @C are others.
var mainStatements = []string{
	`INSERT INTO @t (id, @c) VALUES (@n, '@n')`, `INSERT INTO @t (id) VALUES (@n)`, `INSERT INTO @p (id) VALUES (@n)`,
	`UPDATE @t SET @c = '@n' WHERE id % 3 = @n % 3`, `UPDATE @t SET id = @n WHERE id = 19 - @n`, `DELETE FROM @t WHERE id = @n`,
	`CREATE TABLE @t AS SELECT n AS id, n AS a, 'new' AS b FROM generate_series(1, 9) n`,
	`CREATE TABLE @p PARTITION OF t2 FOR VALUES @bounds`,
	`ALTER TABLE @t ADD @c int`, `ALTER TABLE @t ADD @c text DEFAULT 'x;--'`, `ALTER TABLE @t ADD @c int GENERATED ALWAYS AS (id * 2) STORED`,
	`ALTER TABLE @t ADD @c small DEFAULT 1`, `ALTER TABLE @t ADD @c int GENERATED ALWAYS AS (half(id)) STORED`,
	`CREATE DOMAIN small AS int CHECK (VALUE < 100)`, `DROP DOMAIN small CASCADE`, `ALTER DOMAIN small SET DEFAULT @n`,
	`CREATE FUNCTION half(int) RETURNS int IMMUTABLE LANGUAGE sql RETURN $1 / 2`, `DROP FUNCTION half CASCADE`,
	`ALTER TABLE @t DROP @c`, `ALTER /* a /* b */ */ TABLE"@t"DROP COLUMN IF EXISTS @c CASCADE, ADD @C int`,
	`DO $x$ BEGIN EXECUTE format('ALTER TABLE %I DROP %s', '@t', $$@c$$); END $x$`,
	`ALTER TABLE @t ALTER @c TYPE bigint USING length(@c::text)`, `ALTER TABLE @t ALTER @c SET DEFAULT '@n', ALTER @C TYPE text`,
	`ALTER TABLE @t RENAME @c TO @C`, `ALTER TABLE @t RENAME TO @T`, `ALTER TABLE @t ALTER @c SET NOT NULL`,
	`ALTER TABLE @t ADD PRIMARY KEY (id)`, `ALTER TABLE @t DROP CONSTRAINT @t_pkey`,
	`CREATE INDEX @i ON @t (@c)`, `CREATE UNIQUE INDEX @i ON @t (@c) WHERE id < @n`, `DROP INDEX @i`, `DROP INDEX CONCURRENTLY @i`,
	`ALTER TABLE t2 DETACH PARTITION @p`, `ALTER TABLE t2 DETACH PARTITION @p CONCURRENTLY`, `ALTER TABLE t2 ATTACH PARTITION @p FOR VALUES @bounds`,
	`DROP TABLE @p`, `DROP TABLE IF EXISTS t3, t1`, `TRUNCATE @p`, `VACUUM FULL @t`, `ALTER TABLE @t DISABLE TRIGGER ALL`,
	`ALTER TYPE mood ADD VALUE 'm@n'`, `ALTER TABLE @t ADD @C int; UPDATE @t SET @C = id; ALTER TABLE @t DROP @c`,
	`BEGIN; TRUNCATE @t; ALTER TABLE @t ADD @c int; INSERT INTO @t (id) VALUES (@n); COMMIT`,
	`BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER TABLE @t DROP COLUMN IF EXISTS @c; COMMIT`,
}

func mainStatement(random *rand.Rand) string {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	table := func() string { return pick("t0", "t0", "t1", "t2", "t2", "t3") }
	column := func() string { return pick("a", "b", "d", `"x;y"`, `"type"`) }
	partition := random.IntN(2)
	return strings.NewReplacer("@t", table(), "@T", table(), "@c", column(), "@C", column(), "@i", pick("i0", "i1"), "@n", fmt.Sprint(random.IntN(20)),
		"@p", fmt.Sprint("p", partition), "@bounds", fmt.Sprintf("FROM (%d) TO (%d)", 10*partition, 10*partition+10)).Replace(pick(mainStatements...))
}

// A fork may not name a partition whose columns are in another order than its table's.
const readableSQL = `
	WITH orders AS (SELECT attrelid, array_agg(attname ORDER BY attnum) AS names FROM pg_attribute WHERE attnum > 0 AND NOT attisdropped GROUP BY 1)
	SELECT relname FROM pg_class c JOIN orders own ON own.attrelid = c.oid JOIN orders root ON root.attrelid = coalesce(pg_partition_root(c.oid), c.oid)
	WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'p') AND own.names = root.names`

// answers returns what a session says to reads of several shapes, one for each of the ways that a fork has to read a table.
func answers(s *session) map[string]string {
	said := map[string]string{}
	for _, table := range s.column(readableSQL) {
		for _, shape := range []string{"", " WHERE id = 7", " WHERE id BETWEEN 8 AND 12"} {
			query := "SELECT to_jsonb(r) FROM (SELECT * FROM " + table + shape + ") r"
			said[query] = s.outcome(query)
		}
	}
	return said
}

// keepReading asks a fork the same questions over and over, and wants the same answers.
func keepReading(t *testing.T, fork client.Branch, want map[string]string, stop <-chan struct{}) func() {
	s := connect(t, fork.DatabaseURL())
	s.extended = true
	return func() {
		for last := false; !last; {
			select {
			case <-stop:
				last = true
			default:
			}
			for query, answer := range want {
				if !same(t, s, query, answer, s.outcome(query)) {
					return
				}
			}
		}
	}
}

func TestRandomDDLOnMain(t *testing.T) {
	const steps, forkEvery = 80, 20
	for seed := range *mainSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			plainURL := prepare(t, mainSetup)
			plain, main := connect(t, plainURL), connect(t, shared.Plan.DatabaseURL())
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			var readers sync.WaitGroup
			stop := make(chan struct{})
			defer readers.Wait()
			defer close(stop)

			for step := range steps {
				if step%forkEvery == 0 {
					readers.Go(keepReading(t, shared.Fork(t, "main"), answers(plain), stop))
				}
				// A step ends with a statement that PostgreSQL accepts. Main must reject the others alike.
				for accepted := false; !accepted; {
					statement := mainStatement(random)
					t.Log(statement)
					want := plain.outcome(statement)
					require.True(t, same(t, main, statement, want, main.outcome(statement)))
					accepted = !strings.HasPrefix(want, "error")
					if plain.TxStatus() != 'I' {
						require.True(t, agree(t, plain, main, "ROLLBACK"))
					}
				}
				require.False(t, t.Failed(), "a fork has changed")
			}
			for query, answer := range answers(plain) {
				same(t, main, query, answer, main.outcome(query))
			}
			readers.Go(keepReading(t, shared.Fork(t, "main"), answers(plain), stop))
		})
	}
}

func TestForksKeepTheRulesOfTheirDomains(t *testing.T) {
	plain := connect(t, prepare(t, `CREATE DOMAIN small AS int CHECK (VALUE < 10); CREATE DOMAIN "Odd" AS small NOT NULL CHECK (VALUE % 2 = 1);
		CREATE TABLE t (id int PRIMARY KEY, n "Odd")`))
	fork, main := connect(t, shared.Fork(t, "main").DatabaseURL()), connect(t, shared.Plan.DatabaseURL())
	for i, ddl := range []string{
		`ALTER DOMAIN small ADD CHECK (VALUE < 0) NOT VALID`, `ALTER DOMAIN small DROP CONSTRAINT small_check; ALTER DOMAIN "Odd" DROP NOT NULL`,
		`ALTER DOMAIN "Odd" RENAME TO other`, `DROP DOMAIN small CASCADE`,
	} {
		main.must(ddl)
		for _, value := range []string{"NULL", "2", "11", "12", "3"} {
			agree(t, plain, fork, fmt.Sprintf(`INSERT INTO t VALUES (%d, %s)`, i, value))
		}
	}
	agree(t, plain, fork, `SELECT id, n + 0 FROM t`)
}
