package sql

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/test/cluster"
)

// heldValues are the edges of each type whose binary form a door makes from its text.
var heldValues = map[string]string{
	"int2": "0|-1|32767|-32768", "int4": "0|-2147483648|2147483647", "int8": "-9223372036854775808|9223372036854775807", "bool": "t|f",
	"text": "|é \\", "varchar(9)": "|a ", "char(3)": "|a", "json": ` {"a" : 1}`, "jsonb": `{"a": [1.0, "é"]}|null`, "bytea": `|\x00ff5c|\x5c7830`,
	"uuid":    "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
	"numeric": "0|0.000|-0.5|1|10000|10000.0001|-123456789.987654321|0.00001|0.000000010|1e30|99990000|NaN|Infinity|-Infinity", "numeric(6,-2)": "1234|0",
	"float4": "0|-0|0.1|1e-45|3.4028235e38|NaN|Infinity", "float8": "0.1|-0|0.30000000000000004|5e-324|1.7976931348623157e308|NaN|-Infinity",
	"date":        "2000-01-01|1999-12-31|0001-01-01|1582-10-10|9999-12-31|10000-01-01|0044-03-15 BC|infinity|-infinity",
	"timestamp":   "2000-01-01|1969-12-31 23:59:59.999999|0001-01-01 00:00:00.5|9999-12-31 23:59:59|0044-03-15 12:00 BC|infinity",
	"timestamptz": "2024-03-10 07:00:00.123+00|1800-01-01 00:00+00|0001-01-01 00:00+00|9999-12-31 23:00+00|-infinity",
	"interval":    "1 day|-1 mon 3 s", "int4[]": "{1,NULL}",
}

// TestWorkIsReused compares answers with PostgreSQL's, and counts what the door did for them.
func TestWorkIsReused(t *testing.T) {
	share(t)
	c := cluster.Start(t, cluster.Options{Nodes: 1, Flags: []string{"--postgres-set", "fsync=off"}})
	setup := `CREATE TABLE stock (id int PRIMARY KEY, shelf int, n int CHECK (n < 900), day date, price numeric); CREATE INDEX ON stock (shelf);
		INSERT INTO stock SELECT n, n % 7, nullif(n, 5), date '1999-12-20' + nullif(n * 7 % 30, 7), nullif(n % 9, 1) / 4.0 - 1 FROM generate_series(1, 30) n;
		CREATE TABLE moves (id int PRIMARY KEY);
		CREATE FUNCTION move() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE stock SET n = n - 1 WHERE id = NEW.id % 30; RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER move AFTER INSERT ON moves INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION move();`
	for kind, values := range heldValues {
		setup += fmt.Sprintf(`CREATE TABLE "of %s" (id int PRIMARY KEY, v %[1]s);
			INSERT INTO "of %[1]s" SELECT id, v::%[1]s FROM string_to_table('%s|?', '|', '?') WITH ORDINALITY given (v, id);`, kind, values)
	}
	main := connect(t, c.Plan.DatabaseURL())
	main.must(setup)
	main.must(`CREATE DATABASE plain`)
	plainURL, err := url.Parse(c.Plan.DatabaseURL())
	require.NoError(t, err)
	plainURL.Path = "plain"
	connect(t, plainURL.String()).must(setup)
	fork := c.Fork(t, "main")
	both := func(t *testing.T) (plain, tine *session) {
		return connect(t, plainURL.String()), connect(t, fork.DatabaseURL())
	}
	counting := func(metric string, work func()) int {
		before := c.Counted(t, metric)
		work()
		return c.Counted(t, metric) - before
	}

	t.Run("binary", func(t *testing.T) {
		for i, style := range []string{
			`SET timezone = 'UTC'`, `SET timezone = 'Asia/Kolkata'; SET datestyle = 'ISO, DMY'`,
			`SET datestyle = 'Postgres, DMY'; SET extra_float_digits = 0; SET bytea_output = escape`,
		} {
			plain, tine := both(t)
			for _, s := range []*session{plain, tine} {
				s.must(style)
				s.extended = true
			}
			for kind, values := range heldValues {
				compare := func() {
					for id := range strings.Count(values, "|") + 2 {
						for _, formats := range [][]int16{{1}, {0, 1}, {1, 0}, nil, {2}} {
							plain.formats, tine.formats = formats, formats
							require.True(t, agree(t, plain, tine, fmt.Sprintf(`SELECT * FROM "of %s" WHERE id = %d`, kind, id+1)), "%s, in %v", style, formats)
						}
					}
				}
				first := func() {
					tine.formats = []int16{1}
					tine.outcome(fmt.Sprintf(`SELECT * FROM "of %s" WHERE id = 1`, kind))
				}
				for tries := 0; counting("tine_sql_composed_total", compare) == 0; tries++ {
					require.Less(t, tries, 100, kind)
				}
				compare()
				for tries := 0; i < 2 && kind != "interval" && kind != "int4[]" && counting("tine_sql_composed_total", first) == 0; tries++ {
					require.Less(t, tries, 100, kind)
				}
			}
		}
	})

	t.Run("a long lineage", func(t *testing.T) {
		deep := c.Fork(t, "main")
		for level := range 3 {
			connect(t, deep.DatabaseURL()).must(fmt.Sprintf(
				`INSERT INTO stock SELECT id, 0, %d FROM generate_series(100, 2100) id ON CONFLICT (id) DO UPDATE SET n = excluded.n; DELETE FROM stock WHERE id = 100 + %[1]d`, level))
			deep = c.Fork(t, deep.Name)
		}
		reader := connect(t, deep.DatabaseURL())
		read := func() {
			for id := 100; id < 150; id++ {
				if found := reader.column(fmt.Sprint(`SELECT n FROM stock WHERE id = `, id)); id == 102 {
					require.Empty(t, found)
				} else {
					require.Equal(t, []string{"2"}, found)
				}
			}
		}
		for tries := 0; counting("tine_sql_composed_total", read) < 50; tries++ {
			require.Less(t, tries, 500, "the door never composed all the answers")
		}
	})

	// Over every run of a type's values, so that each is met with and without those that the door declines.
	t.Run("totals and orders", func(t *testing.T) {
		const within = ` WHERE a.id >= %d AND a.id < %d`
		const sum, order = `SELECT count(*), count(v), sum(v) FROM "of %s" a` + within, `SELECT id FROM "of %s" a` + within + ` ORDER BY v DESC, id`
		const product = `SELECT sum(a.v * b.v), count(b.v) FROM "of %s" a LEFT JOIN "of numeric" b ON b.id = a.id` + within
		for kind, queries := range map[string][]string{
			"int2": {sum}, "int4": {sum, product}, "int8": {sum, product}, "numeric": {sum, product, order}, "numeric(6,-2)": {sum},
			"date": {order}, "timestamp": {order}, "timestamptz": {order},
		} {
			plain, tine := both(t)
			plain.extended, tine.extended = true, true
			for _, query := range queries {
				compare := func() {
					for end := range strings.Count(heldValues[kind], "|") + 4 {
						for start := max(end-5, 0); start <= end; start++ {
							for _, formats := range [][]int16{{1}, nil} {
								plain.formats, tine.formats = formats, formats
								require.True(t, agree(t, plain, tine, fmt.Sprintf(query, kind, start, end)), "in %v", formats)
							}
						}
					}
				}
				agree(t, plain, tine, `SET datestyle = ISO`)
				for tries := 0; counting("tine_sql_composed_total", compare) < 8; tries++ {
					require.Less(t, tries, 200, "%s: %s", kind, query)
				}
				agree(t, plain, tine, `SET datestyle = 'Postgres, DMY'`)
				compare()
			}
		}
	})

	// Two sessions write different rows, so neither waits, and both read all of them.
	t.Run("transactions", func(t *testing.T) {
		var plain, tine [2]*session
		for i := range plain {
			plain[i], tine[i] = both(t)
		}
		random := rand.New(rand.NewPCG(uint64(*firstSeed), 0))
		reads := []string{
			`SELECT * FROM stock WHERE id = @any`, `SELECT * FROM stock WHERE shelf = @shelf ORDER BY id`, `SELECT max(n) FROM stock WHERE shelf = @shelf`,
			`SELECT count(*), count(n), sum(n), sum(price) FROM stock WHERE shelf = @shelf`, `SELECT * FROM stock WHERE id >= @any AND id < 40 ORDER BY id LIMIT 2`,
			`SELECT id FROM stock WHERE shelf = @shelf ORDER BY day DESC, id LIMIT 3`, `SELECT id FROM stock WHERE shelf = @shelf ORDER BY price, day NULLS FIRST, id`,
		}
		writes := []string{
			`UPDATE stock SET n = n + @any WHERE id = @own`, `UPDATE stock SET shelf = @shelf WHERE id = @own`, `DELETE FROM stock WHERE id = @own`,
			`INSERT INTO stock VALUES (@own, @shelf, 0, '2000-01-@any', -@shelf.@any) ON CONFLICT DO NOTHING`, `SELECT * FROM stock WHERE id = @own FOR UPDATE`,
		}
		controls := []string{`BEGIN`, `BEGIN`, `COMMIT`, `ROLLBACK`, `SAVEPOINT s`, `COMMIT AND CHAIN`}
		rare := []string{
			`BEGIN ISOLATION LEVEL REPEATABLE READ`, `SET TRANSACTION ISOLATION LEVEL REPEATABLE READ`, `ROLLBACK TO s`,
			`UPDATE stock SET n = 900 WHERE id = @own`, `UPDATE stock SET n = 0 WHERE id + 0 = @own`,
		}
		for range 3000 {
			i, from := random.IntN(2), reads
			if dice := random.IntN(100); dice < 2 {
				from = rare
			} else if dice < 12 {
				from = controls
			} else if dice < 24 {
				from = writes
			}
			sql := strings.NewReplacer("@any", fmt.Sprint(1+random.IntN(30)), "@own", fmt.Sprint(2*random.IntN(15)+i), "@shelf", fmt.Sprint(random.IntN(8))).
				Replace(from[random.IntN(len(from))])
			require.True(t, agree(t, plain[i], tine[i], sql))
		}
		step := func(i int, sql string) { require.True(t, agree(t, plain[i], tine[i], sql)) }
		look := func() {
			for range 2 * untilKept {
				step(0, `SELECT * FROM stock WHERE id = 30`)
				step(1, `SELECT * FROM stock WHERE id = 30`)
			}
		}
		step(0, `ROLLBACK`)
		step(1, `ROLLBACK`)
		for tries := 0; counting("tine_sql_recalled_total", look) == 0; tries++ {
			require.Less(t, tries, 100)
		}
		step(0, `BEGIN`)
		step(0, `INSERT INTO stock VALUES (31)`)
		require.Greater(t, counting("tine_sql_recalled_total", look), 2*untilKept, "both the writer and the other session are answered")
		for _, sql := range []string{`UPDATE stock SET n = -5 WHERE id = 30`, `INSERT INTO moves VALUES (30)`, `COMMIT`} {
			step(0, sql)
			look()
		}
	})

	t.Run("after an answered read", func(t *testing.T) {
		const read, write, lock = `SELECT * FROM "of bool" WHERE id = 1`, `DELETE FROM "of int4" WHERE id = 1`, `BEGIN; LOCK "of bool" NOWAIT`
		for _, statements := range [][]string{
			{write, read, read, lock},
			{write, `SAVEPOINT s`, read, `ROLLBACK TO s`, read, lock},
			{write, `SELECT * FROM "of int2" a JOIN "of bool" b ON b.id = a.v WHERE a.id = 99`, read, lock},
			{write, read + ` LIMIT 0`, read, lock},
			{read, `SET TRANSACTION ISOLATION LEVEL SERIALIZABLE`},
		} {
			fork := c.Fork(t, "main")
			plain, tine := connect(t, plainURL.String()), connect(t, fork.DatabaseURL())
			otherPlain, otherTine := connect(t, plainURL.String()), connect(t, fork.DatabaseURL())
			for tries := 0; counting("tine_sql_recalled_total", func() { tine.must(read) }) == 0; tries++ {
				require.Less(t, tries, 100)
			}
			agree(t, plain, tine, `BEGIN`)
			for _, sql := range statements {
				if sql == lock {
					agree(t, otherPlain, otherTine, sql)
				} else {
					agree(t, plain, tine, sql)
				}
			}
			plain.must(`ROLLBACK`)
			otherPlain.must(`ROLLBACK`)
		}
	})

	t.Run("translations", func(t *testing.T) {
		plain, tine := both(t)
		agree(t, plain, tine, `CREATE TEMP TABLE zones AS SELECT 1 AS id, 'UTC' AS timezone`)
		for _, shape := range []string{
			`UPDATE stock SET n = n + @ WHERE id = @`, `UPDATE stock SET n = (stock.n + -@) * 1, price = -@.5 WHERE id = -@`,
			`INSERT INTO stock (id, price) VALUES (10@, @::int * @.5::numeric)`, `SELECT * FROM stock WHERE id = ANY ('{@}'::int2[])`,
			`INSERT INTO stock (id, n) SELECT * FROM UNNEST(('{20@}'::int2[])::int[], ('{@}')::int[])`, `SELECT z.timezone FROM zones z WHERE id = @`,
		} {
			require.Equal(t, 1, counting("tine_sql_translations_total", func() {
				for n := 1; n < 9; n++ {
					agree(t, plain, tine, strings.ReplaceAll(shape, "@", fmt.Sprint(n)))
				}
			}), shape)
		}
	})
}
