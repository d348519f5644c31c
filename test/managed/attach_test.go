package managed_test

import (
	"regexp"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob/drivers"
	"github.com/tinedb/tine/internal/standin/postgres"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
	"github.com/tinedb/tine/test/cluster"
)

// leftovers lists whatever of Tine's a database has.
const leftovers = `SELECT nspname FROM pg_namespace WHERE nspname ~ '^tine' UNION ALL SELECT tgname FROM pg_trigger WHERE tgname ~ '^tine'
	UNION ALL SELECT evtname FROM pg_event_trigger WHERE evtname ~ '^tine' UNION ALL SELECT extname FROM pg_extension WHERE extname ~ '^tsm'
	UNION ALL SELECT rolname FROM pg_roles WHERE rolname ~ '^tine'`

func TestADryRunListsEveryMissingRight(t *testing.T) {
	url := postgrestest.Start(t)
	superuser, err := pgx.Connect(t.Context(), url)
	require.NoError(t, err)
	defer superuser.Close(t.Context())
	run := func(statements string) {
		_, err := superuser.Exec(t.Context(), statements)
		require.NoError(t, err)
	}
	dryRun := func(user string) cluster.Result {
		dir := t.TempDir()
		return cluster.Run(t, shared.Command(t, "attach", "--dry-run", "--name=one", "--dir="+dir+"/node",
			"--files="+t.TempDir(), "--objects="+drivers.StandinURL("s3", shared.Plan.StandinSecret, shared.Plan.Objects),
			"--database="+regexp.MustCompile(`//\w+`).ReplaceAllString(url, "//"+user)))
	}
	run(`CREATE ROLE nobody LOGIN PASSWORD '` + superuser.Config().Password + `'; CREATE ROLE shop;
		CREATE SCHEMA closed; CREATE TABLE closed.t (id int); ALTER TABLE closed.t OWNER TO shop;
		CREATE TABLE secret (id int); ALTER TABLE secret OWNER TO shop, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		CREATE PUBLICATION everything FOR ALL TABLES`)
	refused := dryRun("nobody")
	require.NotZero(t, refused.Status)
	for _, lack := range []string{
		"may not create schemas", "may not create event triggers", "may not SET session_replication_role", "the extension tsm_system_time", "GRANT shop TO nobody",
		"GRANT USAGE ON SCHEMA closed", "public.secret forces row security", "The publication everything is for all tables",
	} {
		require.Contains(t, refused.Stderr, lack)
	}

	require.NoError(t, postgres.AddOwner(t.Context(), superuser, true))
	run(`DROP PUBLICATION everything; DROP TABLE secret; GRANT shop TO admin; GRANT USAGE ON SCHEMA closed TO admin`)
	ready := dryRun(postgres.Owner)
	require.Zero(t, ready.Status, ready.Stderr)
	require.Contains(t, ready.Stdout, "Triggers tine_history and tine_truncate on closed.t")
	require.Contains(t, ready.Stdout, "Forks will need a row host")
	left, err := query(t.Context(), url, leftovers)
	require.NoError(t, err)
	require.Empty(t, left)
}
