package rowstore

import (
	"io/fs"
	"path"
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// A query among the definitions finds the later functions missing, or an earlier release's, but only where it has rows to work on.
// Its place is sql/mend.
func TestInstallScriptsOnlyDefine(t *testing.T) {
	t.Parallel()
	names, err := fs.Glob(scripts, "sql/install/*.sql")
	require.NoError(t, err)
	var queries []string
	for _, name := range names {
		if path.Base(name) == "tables.sql" { // runs only on a database without Tine
			continue
		}
		text, err := scripts.ReadFile(name)
		require.NoError(t, err)
		for _, statement := range syntax.ParseAll(string(text)) {
			switch statement.Node.(type) {
			case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt, *pg.Node_CallStmt:
				if query := syntax.Deparse(statement); !strings.HasPrefix(query, "SELECT tine.add_event_trigger(") {
					queries = append(queries, query)
				}
			case *pg.Node_DoStmt:
				require.NotRegexp(t, `(?s)(FOR \w+ IN|ARRAY\(SELECT) [^;]*FROM (tine\.|pg_class|pg_trigger)`, syntax.Deparse(statement), name)
			}
		}
	}
	require.Equal(t, []string{
		"SELECT tine.conceal()", // follows the last function
		"SELECT tine.set_era(0) WHERE to_regproc('tine.era') IS NULL",
		"SELECT tine.narrow_publications()", // must precede every write
	}, queries)
}
