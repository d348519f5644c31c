package ddl

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/schema"
)

func TestRealizeChangesOnlyNames(t *testing.T) {
	t.Parallel()
	c := &schema.Catalog{Types: []*schema.Type{{Object: schema.Object{Name: schema.Name{Schema: "public", Name: "state"}}, Real: &schema.Name{Schema: "annex", Name: "it's"}}}}
	for text, want := range map[string]string{
		`'a'::public.state[]`:                  `'a'::"annex"."it's"[]`,
		`'public.state' || E'\' public.state'`: `'public.state' || E'\' public.state'`,
		`'"'::public.state = '"'`:              `'"'::"annex"."it's" = '"'`,
		`"a public.state" /* public.state */`:  `"a public.state" /* public.state */`,
		`$$public.state$$`:                     `$$public.state$$`,
		`'public.state'::regtype`:              `E'"annex"."it''s"'::regtype`,
	} {
		require.Equal(t, want, Realize(c, text))
	}
}

func TestNothingHidesAName(t *testing.T) {
	t.Parallel()
	for text, name := range map[string]string{
		`ARRAY['"', public.f(1), '"']`:                 "f",
		`'"' || public."a ""b"""(1) || '"'`:            `a "b"`,
		`AS $function$SELECT public.f$function$`:       "f",
		`AS $function$public.f()$function$`:            "f",
		"c int -- it's \"\n, d int DEFAULT public.f()": "f",
		`public."a$b$c"`:                               "a$b$c",
	} {
		require.Contains(t, mentions(text), schema.Name{Schema: "public", Name: name}, text)
		require.True(t, wordsOf(text)[name], text)
	}
	for _, text := range []string{`EXECUTE x`, `$f$execute x$f$`, `SELECT U&"\0066"()`, `query_to_xml(x, true, true, '')`} {
		require.True(t, wordsOf(text)[anything], text)
	}
	require.False(t, wordsOf(`SELECT executed FROM t`)[anything])
}

func TestOnlyTheExpectedCreationIsRun(t *testing.T) {
	t.Parallel()
	for text, want := range map[string]string{
		`CREATE DOMAIN annex.d int CHECK (VALUE > 0)`:        "TYPE",
		`CREATE TYPE annex.d AS (a int)`:                     "TYPE",
		`CREATE TABLE annex.d (a int) PARTITION BY HASH (a)`: "TABLE",
		`CREATE DOMAIN public.d int`:                         "",
		`CREATE DOMAIN annex.d int; DELETE FROM public.a`:    "",
		`CREATE TABLE annex.d AS SELECT 1`:                   "",
		`DELETE FROM annex.d`:                                "",
	} {
		require.Equal(t, want, creates(text, schema.Name{Schema: "annex", Name: "d"}), text)
	}
}
