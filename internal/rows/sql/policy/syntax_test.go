package policy

import (
	"maps"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// A new release of the parser fails this until someone has decided on each part that it adds.
func TestEveryNodeAndFieldIsClassed(t *testing.T) {
	unused := maps.Clone(classes)
	messages := pg.File_pg_query_proto.Messages()
	for i := range messages.Len() {
		message := messages.Get(i)
		if message.Name() == "Node" { // it holds one of the others
			continue
		}
		require.NotEqual(t, unclassed, classes[message.FullName()], "class %s in nodes.txt", message.Name())
		delete(unused, message.FullName())
		for j := 0; j < message.Fields().Len() && classes[message.FullName()] != refused; j++ {
			field := message.Fields().Get(j)
			require.NotEqual(t, unclassed, classes[field.FullName()], "class %s in nodes.txt", field.FullName())
			delete(unused, field.FullName())
		}
	}
	require.Empty(t, unused, "the parser no longer has these")
}

func TestWhatIsNotClassedIsRefused(t *testing.T) {
	query := syntax.Parse(`SELECT DISTINCT greatest(a, b) FROM t`)
	require.NoError(t, Syntax(query))
	all := classes
	defer func() { classes = all }()
	for name, without := range map[string]string{"MinMaxExpr": "pg_query.MinMaxExpr", "SELECT DISTINCT": "pg_query.SelectStmt.distinct_clause"} {
		classes = maps.Clone(all)
		maps.DeleteFunc(classes, func(key protoreflect.FullName, _ class) bool { return string(key) == without })
		require.ErrorContains(t, Syntax(query), name+" is not supported in a branch (SQLSTATE 0A000)")
	}
}
