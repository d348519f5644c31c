package rewrite

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/schema"
)

func TestOnlyWhatNamesNothingIsBlanked(t *testing.T) {
	for body, want := range map[string]string{
		"BEGIN -- log\n RAISE /* é */ NOTICE 'a log %', 'log'::regclass; RAISE $$log$$; END": "BEGIN RAISE NOTICE , 'log'::regclass; RAISE ; END",
		"PERFORM extract(year FROM day), a IS NOT DISTINCT FROM b FROM log":                  "PERFORM extract(year day), a IS NOT DISTINCT b FROM log",
		"PERFORM substring((SELECT k FROM log) FROM n), 1 AS distinct FROM log":              "PERFORM substring((SELECT k FROM log) n), 1 AS distinct FROM log",
		"PERFORM '--', nextval('log') FROM log":                                              "PERFORM '--', nextval('log') FROM log",
		"PERFORM 'open FROM log":                                                             "$ PERFORM 'open FROM log $",
	} {
		f := &schema.Function{Language: "plpgsql", Definition: "CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql\nAS $function$ " + body + " $function$"}
		require.Equal(t, want, strings.Join(strings.Fields(namingText(f)), " "))
	}
}
