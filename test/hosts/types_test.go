package hosts_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/test/cluster"
)

func TestMainsTypesHaveTheSameOIDsOnEveryHost(t *testing.T) {
	t.Parallel()
	main := newSite(t, cluster.Start(t, cluster.Options{Nodes: 1, RowHosts: 2, Flags: quick}), `CREATE TABLE other (id int PRIMARY KEY)`)
	main.fork("host1").exec(`INSERT INTO other VALUES (1); CREATE TEMP TABLE uses_oids (t text)`)
	main.exec(fmt.Sprintf(`CREATE EXTENSION cube SCHEMA %[1]s; CREATE EXTENSION earthdistance SCHEMA %[1]s;
		CREATE TYPE mood AS ENUM ('sad'); CREATE DOMAIN small AS int CHECK (VALUE < 9); CREATE TYPE pair AS (m mood, s small[]); CREATE TYPE span AS RANGE (subtype = float8);
		CREATE TABLE t (id int PRIMARY KEY, c cube, e earth, m mood[], p pair, s span, ms span_multirange);
		INSERT INTO t VALUES (1, '(1)', ll_to_earth(0, 0), '{sad}', '(sad,{1})', '[1,2)', '{[1,2)}')`, main.schema))
	const numbers = `SELECT concat_ws(' ', typname, oid, typarray) FROM pg_type
		WHERE typnamespace = current_schema::regnamespace AND typname IN ('cube', 'earth', 'mood', 'small', 'pair', 'span', 'span_multirange') ORDER BY typname`
	const values = `SELECT concat_ws(' ', c, cube_dim(e), m, p, s, ms, span_multirange(s, span(5, 6)), s::span_multirange, span_multirange()) FROM t ORDER BY id`
	described := func(s *site) (types []uint32) {
		description, err := s.conn.PgConn().Prepare(t.Context(), "", `SELECT c, e, m, p, s, ms FROM t`, nil)
		require.NoError(t, err)
		for _, field := range description.Fields {
			types = append(types, field.DataTypeOID)
		}
		return types
	}
	for _, change := range []string{`SELECT 1`, `ALTER TYPE mood ADD VALUE 'glad'`, `ALTER TYPE pair ADD ATTRIBUTE n int`, `ALTER TYPE pair DROP ATTRIBUTE n`} {
		main.exec(change)
		one, other := main.fork("host1"), main.fork("host2")
		require.Contains(t, one.exec(numbers), "span_multirange")
		require.Equal(t, one.exec(numbers), other.exec(numbers), change)
		require.Equal(t, described(one), described(other), change)
		require.Equal(t, main.exec(values), one.exec(values))
		_, err := other.try(`SELECT 9::small`)
		require.ErrorContains(t, err, "small_check")
	}
}
