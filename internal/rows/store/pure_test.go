package rowstore

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
)

// What passes for pure may run with Tine's rights, in a merge into main.
func TestOnlyWhatJustComputesIsPure(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `
		CREATE FUNCTION data(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN true; END';
		CREATE FUNCTION same(int, int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN true; END';
		CREATE OPERATOR = (FUNCTION = same, LEFTARG = int, RIGHTARG = int);
		CREATE OPERATOR @@@ (FUNCTION = pg_read_file, RIGHTARG = text);
		CREATE TYPE mood AS ENUM ('fine');
		CREATE FUNCTION score(mood) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
		CREATE CAST (mood AS int) WITH FUNCTION score AS IMPLICIT;
		CREATE DOMAIN coded AS int CHECK (data(VALUE)); CREATE TYPE holder AS (c coded[]); CREATE TYPE span AS RANGE (subtype = coded);
		CREATE TABLE t (id int PRIMARY KEY, m mood);
		CREATE FUNCTION pg_temp.table_to_xml() RETURNS int IMMUTABLE LANGUAGE sql RETURN 1`)
	catalog, err := w.catalogAt(t.Context(), lineage.Of(main, nil))
	require.NoError(t, err)
	pure := func(expression string) bool {
		pure, err := ddl.Pure(t.Context(), w.conn, catalog, expression)
		require.NoError(t, err)
		return pure
	}
	for _, expression := range []string{
		`public.data(id)`, `(id OPERATOR(public.=) 1)`, `(id OPERATOR(public.=) ANY (ARRAY[1]))`, `(OPERATOR(public.@@@) 'PG_VERSION'::text)`, `(m > 0)`,
		`(id)::public.coded`, `'{1}'::public.coded[]`, `'({1})'::public.holder`, `'[1,2)'::public.span`,
		`pg_read_file('PG_VERSION'::text)`, `lo_import('PG_VERSION'::text)`, `set_config('role'::text, 'none'::text, false)`, `current_setting('data_directory'::text)`,
		`query_to_xml('TABLE pg_authid'::text, true, true, ''::text)`, `table_to_xml('pg_authid'::regclass, true, true, ''::text)`, `ts_stat('SELECT 1'::text)`,
		`ts_rewrite('a'::tsquery, 'SELECT 1'::text)`,
	} {
		require.False(t, pure(expression), expression)
	}
	require.True(t, pure(`((abs(id) > 0) AND (lower('A'::text COLLATE "C") = 'a'::text))`))

	// Functions are judged by name. These are all that pass though they are not immutable, and they read only the clock, settings and types.
	var passed []string
	for _, name := range w.query(`SELECT DISTINCT quote_ident(proname) FROM pg_proc WHERE oid < 16384 AND provolatile <> 'i' ORDER BY 1`) {
		if pure(name + "()") {
			passed = append(passed, name)
		}
	}
	require.Contains(t, passed, "date_trunc")
	require.Subset(t, strings.Fields(`"extract" "numeric" "overlaps" "time" "timestamp" age date date_add date_part date_subtract date_trunc generate_series in_range
		json_to_tsvector jsonb_to_tsvector length now phraseto_tsquery plainto_tsquery quote_literal quote_nullable timestamptz timetz timezone to_timestamp
		to_tsquery to_tsvector ts_headline ts_parse ts_token_type websearch_to_tsquery`), passed)
}
