package branching_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/test/cluster"
)

// depot is for the answers that a door composes from rows. Its keys lie on both sides of zero and of the ends of pages.
var depot = trade{
	tables: `CREATE SCHEMA @;
		CREATE TABLE @.bins (id smallint PRIMARY KEY, label varchar(9) UNIQUE, zone int, seen timestamptz DEFAULT '2020-03-04 05:06+00', full_up bool, pad char(3) DEFAULT 'a');
		CREATE TABLE @.parts (id bigint PRIMARY KEY, bin int, code uuid, weight float8 DEFAULT 0.1::float8 + 0.2::float8, note text, raw bytea DEFAULT 'a', due date DEFAULT '2020-03-04');
		CREATE INDEX ON @.parts (bin);
		CREATE INDEX ON @.parts (code);
		CREATE TABLE @.moves (part int, n int, kind text, took interval DEFAULT '1 day 2 hours', PRIMARY KEY (part, n));
		CREATE TABLE @.words (word text PRIMARY KEY, bin smallint);
		INSERT INTO @.bins (id, label, zone, full_up) SELECT n, n, nullif(n % 3, 0), n % 2 = 0 FROM generate_series(-17, 33) n WHERE n % 5 <> 0;
		INSERT INTO @.parts (id, bin, code, note) SELECT n, nullif(n % 17, 3), md5((n % 2)::text)::uuid, CASE WHEN n % 4 = 0 THEN '' END FROM generate_series(-40, 70) n WHERE n % 7 <> 1;
		INSERT INTO @.moves (part, n, kind) SELECT part, n, n FROM generate_series(-17, 33, 2) part, generate_series(-1, 1) n;
		INSERT INTO @.words SELECT n, n FROM generate_series(-1, 16) n`,
	reads: []string{
		`SELECT * FROM @.bins WHERE id = $1`,
		`SELECT pad, id AS label, label AS id, id FROM @.bins WHERE label = '$1'`,
		`SELECT * FROM @.parts WHERE bin = $1 ORDER BY id DESC`,
		`SELECT p.id, note FROM @.parts p WHERE bin = $1 AND note IS NOT NULL AND id <> $2 ORDER BY id`,
		`SELECT id FROM @.parts WHERE code = 'C4CA4238-A0B9-2382-0DCC-509A6F75849B' AND id > $1 ORDER BY bin NULLS FIRST, id LIMIT 5 OFFSET 2`,
		`SELECT * FROM @.parts WHERE id >= $1 ORDER BY id LIMIT 20`,
		`SELECT id, bin FROM @.parts WHERE $1 > id AND bin IS NULL ORDER BY id DESC LIMIT 1`,
		`SELECT id, code FROM @.parts WHERE id > $1 AND id <= $2 ORDER BY code DESC, bin DESC, id`,
		`SELECT id FROM @.parts WHERE id < $1 AND id >= -20 ORDER BY id LIMIT 0`,
		`SELECT * FROM @.moves WHERE part = $1 AND n = 1`,
		`SELECT * FROM @.moves WHERE part >= $1 AND part < 40 AND kind <> '0' ORDER BY part, n DESC LIMIT 4`,
		`SELECT * FROM @.words WHERE word = '$1'`,
		`SELECT * FROM @.words w JOIN @.bins b ON b.label = w.word WHERE w.word = '$1'`,
		`SELECT m.*, b.seen FROM @.parts p, @.moves m, @.bins b WHERE p.id = $1 AND p.id = m.part AND p.bin = b.id AND m.n < b.zone ORDER BY m.n`,
		`SELECT p.id, b.* FROM @.parts p LEFT JOIN @.bins b ON b.id = p.bin AND b.zone = 1 AND p.id > 0 WHERE p.id >= $1 ORDER BY p.id LIMIT 6`,
		`SELECT p.id FROM @.parts p LEFT JOIN @.moves m ON m.part = p.id WHERE p.bin = $1 AND m.part IS NULL ORDER BY p.id`,
		`SELECT b.id, p.id, m.n FROM @.bins b LEFT JOIN @.parts p ON p.bin = b.id JOIN @.moves m ON m.part = p.id WHERE b.id = $1 ORDER BY p.id, m.n`,
		`SELECT a.id, z.id FROM @.parts a JOIN @.parts z ON z.bin = a.bin AND z.id > a.id WHERE a.id = $1 ORDER BY z.id`,
	},
	plainWrites: []string{
		`UPDATE @.bins SET label = '$2', zone = nullif(zone + 1, 3) WHERE id = $1`,
		`INSERT INTO @.bins (id, label, zone) VALUES ($1, '$2', 1)`,
		`DELETE FROM @.bins WHERE id = $1`,
		`UPDATE @.parts SET bin = nullif($2, 0), weight = weight / 3 WHERE id = $1`,
		`UPDATE @.parts SET id = $2 WHERE id = $1`,
		`UPDATE @.parts SET note = (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 99) n) WHERE id = $1`,
		`UPDATE @.parts SET note = NULL, code = md5('1')::uuid WHERE id = $1`,
		`INSERT INTO @.parts (id, bin) VALUES ($1, $2)`,
		`DELETE FROM @.parts WHERE id = $1`,
		`UPDATE @.moves SET n = $2 WHERE part = $1 AND n = 1`,
		`INSERT INTO @.moves VALUES ($1, 1, '$2')`,
		`UPDATE @.words SET word = '$2' WHERE word = '$1'`,
	},
	sly:    []string{`UPDATE @.parts SET bin = $2 WHERE bin = $1`, `DELETE FROM @.moves WHERE part = $1`},
	values: []int{-17, -16, -1, 0, 1, 2, 15, 16, 31, 32},
	styles: []string{"", "SET timezone = 'Asia/Kathmandu'; SET extra_float_digits = 0", "SET datestyle = 'SQL, DMY'; SET intervalstyle = iso_8601; SET bytea_output = escape"},
}

// A door that could compose an answer leaves to PostgreSQL whatever that would refuse.
func TestComposedAnswersHideNoError(t *testing.T) {
	m := &shopping{T: t, schema: fmt.Sprint("shop", areas.Add(1))}
	m.exec(cluster.SQL(t, shared.Branch(t, branch.MainName)), depot.tables)
	conn := cluster.SQL(t, shared.Fork(t, branch.MainName)).PgConn()
	const binary = pgx.BinaryFormatCode
	for _, c := range []struct {
		query, good, bad string
		types            []uint32
		formats, results []int16
		code             string
	}{
		{query: "bins WHERE id = $1", good: "1", bad: "32768", code: "22003"},
		{query: "bins WHERE id = $1", good: "1", bad: "1x", code: "22P02"},
		{query: "bins WHERE id = $1", good: "\x00\x01", bad: "\x00\x00\x00\x01", formats: []int16{binary}, code: "22P03"},
		{query: "bins WHERE id = $1", good: "1", bad: "1", results: []int16{0, 0, 0}, code: "08P01"},
		{query: "parts WHERE id = $1", good: "2", bad: "32768", types: []uint32{pgtype.Int2OID}, code: "22003"},
		{query: "parts WHERE id = $1::int2", good: "2", bad: "32768", types: []uint32{pgtype.Int8OID}, code: "22003"},
		{query: "parts WHERE bin = 1 LIMIT $1", good: "1", bad: "-1", code: "2201W"},
		{query: "bins WHERE label = $1", good: "1", bad: "\xff", code: "22021"},
		{query: "parts WHERE code = $1", good: "c4ca4238-a0b9-2382-0dcc-509a6f75849b", bad: "c-4ca4238a0b9-2382-0dcc-509a6f75849b", code: "22P02"},
	} {
		run := func(value string, results []int16) error {
			sql := strings.Replace("SELECT id FROM @."+c.query, "@", m.schema, 1)
			return conn.ExecParams(t.Context(), sql, [][]byte{[]byte(value)}, c.types, c.formats, results).Read().Err
		}
		require.Eventually(t, func() bool {
			before := recalled(t)
			return run(c.good, nil) == nil && recalled(t) > before
		}, 30*time.Second, time.Millisecond, c.query)
		for range 20 { // by when its rows have come
			require.NoError(t, run(c.good, nil))
		}
		var refusal *pgconn.PgError
		require.ErrorAs(t, run(c.bad, c.results), &refusal, c.query)
		require.Equal(t, c.code, refusal.Code, c.query)
	}
}

// A door describes a statement by itself only while the branch surely has the schema that it inherited.
func TestKeptDescriptionEndsWithTheSchema(t *testing.T) {
	main := newSite(t)
	sql := "SELECT * FROM " + main.area + " WHERE k = $1"
	columns := func(conn *pgx.Conn) int {
		described, err := conn.PgConn().Prepare(t.Context(), fmt.Sprint("s", areas.Add(1)), sql, nil)
		require.NoError(t, err)
		return len(described.Fields)
	}
	before := columns(main.sql)
	const widen = "ALTER TABLE %s ADD extra int"
	for name, change := range map[string]func(via []client.Branch){
		"the same node": func(via []client.Branch) { open(t, main.area, via[0]).exec(widen) },
		"a block":       func(via []client.Branch) { open(t, main.area, via[0]).exec("DO 'BEGIN " + widen + "; END'") },
		"another node":  func(via []client.Branch) { open(t, main.area, via[1]).exec(widen) },
		"a merge": func(via []client.Branch) {
			parent := open(t, main.area, via[0])
			child := parent.fork()
			child.exec(widen)
			child.mustLand(parent)
		},
	} {
		via := byAddress(shared.Fork(t, branch.MainName))
		conn := cluster.SQL(t, via[0])
		require.Equal(t, [2]int{before, before}, [2]int{columns(conn), columns(conn)}, name)
		change(via)
		require.Equal(t, [2]int{before + 1, before + 1}, [2]int{columns(cluster.SQL(t, via[0])), columns(conn)}, name)
	}
}
