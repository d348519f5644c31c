package hosts_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/test/cluster"
)

// A host numbers its types, functions and temporary tables by itself, and main numbers the tables.
func TestAHostsOIDsAreNotTakenForMains(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Nodes: 1, RowHosts: 1, Flags: quick})
	main := newSite(t, c, `SELECT 1`)
	read := func(s *site, sql string) string {
		value, err := s.try(sql)
		require.NoError(t, err, sql)
		return value
	}
	const mainsNext = `pg_nextoid('pg_class', 'oid', 'pg_class_oid_index')::int8`
	const temporary = `DROP TABLE IF EXISTS scrap; CREATE TEMP TABLE scrap (); SELECT 'scrap'::regclass::oid`
	tableAt := func(name, oid string) {
		main.exec(fmt.Sprintf(`DO $$ BEGIN WHILE %s < %s - 1 LOOP END LOOP; CREATE TABLE %s (); COMMENT ON TABLE %[3]s IS 'a table'; END $$`, mainsNext, oid, name))
		require.Equal(t, oid, read(main, fmt.Sprintf(`SELECT '%s'::regclass::oid`, name)))
	}
	for ahead := main.fork("host1"); read(main, fmt.Sprintf(`SELECT %s + 400 < %s`, mainsNext, read(ahead, temporary))) == "f"; {
		ahead.exec(`DO $$ BEGIN FOR n IN 1 .. 50 LOOP CREATE TEMP TABLE filler (a text); DROP TABLE filler; END LOOP; END $$`)
	}

	host, err := pgx.Connect(t.Context(), c.Plan.Databases()[1].URL())
	require.NoError(t, err)
	defer host.Close(t.Context())
	_, err = host.Exec(t.Context(), `ALTER EVENT TRIGGER tine_type_numbers DISABLE`) // as for a type from an earlier release, whose OID main can reach
	require.NoError(t, err)
	main.exec(`CREATE TYPE mood AS ENUM ('low'); COMMENT ON TYPE mood IS 'a type'`)
	tableAt("twin", read(main.fork("host1"), `SELECT 'mood'::regtype::oid`))
	fork := main.fork("host1")
	require.Equal(t, `(t,twin,mood,"a table","a type")`, read(fork, `SELECT (c = t, c::regclass::text, format_type(t, NULL), obj_description(c, 'pg_class'), obj_description(t, 'pg_type'))
		FROM (SELECT 'twin'::regclass::oid, 'mood'::regtype::oid) o (c, t)`))

	tableAt("ahead", read(main, `SELECT 900 + `+read(fork, temporary)))
	fork = main.fork("host1")
	require.Equal(t, "t", read(main, fmt.Sprintf(`SELECT %s > 'ahead'::regclass::oid`, read(fork, temporary))))
}
