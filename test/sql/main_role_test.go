package sql

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMainCommitsUnderAnotherRole(t *testing.T) {
	prepare(t, "CREATE TABLE visits (who name); GRANT USAGE ON SCHEMA public TO pg_monitor; GRANT INSERT ON visits TO pg_monitor")
	out := succeed(t, shared.Branch(t, "main").DatabaseURL(), "psql", "-XAtq", "--set=ON_ERROR_STOP=1",
		"-c", "BEGIN", "-c", "SET LOCAL ROLE pg_monitor", "-c", "INSERT INTO visits VALUES (current_user)", "-c", "COMMIT",
		"-c", "SET LOCAL ROLE pg_monitor; INSERT INTO visits VALUES (current_user)",
		"-c", "SELECT who, count(*) FROM visits GROUP BY who",
		"-c", "SELECT tine.commit_locks()") // the door has this key in its own text
	require.Equal(t, "pg_monitor|2\n1953066597\n", out)
}
