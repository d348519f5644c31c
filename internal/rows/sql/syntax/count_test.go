package syntax

import (
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/require"
)

func TestCountTokensAgreesWithTheLexer(t *testing.T) {
	t.Parallel()
	for _, sql := range []string{
		`INSERT INTO t VALUES (1, 'a, b', true)`,
		`SELECT E'\', 1, ''', "a,'b", 2`,
		`SELECT $x$ $$, ' $x$, a$b$, 3`,
		"SELECT /* ' */ 1, -- '\n 2",
	} {
		require.Len(t, Must(pg.Scan(sql)).Tokens, CountTokens(sql, false), sql)
	}
	require.Equal(t, 9, CountTokens(`DO 'BEGIN f(); END'`, true))
}
