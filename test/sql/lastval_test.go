package sql

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWritesToMainLeaveLastvalAlone(t *testing.T) {
	prepare(t, "CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY (START 700001) PRIMARY KEY, n int); CREATE TABLE notes (n int)")
	shared.Fork(t, "main")
	out := succeed(t, shared.Plan.DatabaseURL(), "psql", "-XAtqc", `
		INSERT INTO notes VALUES (0);
		INSERT INTO tickets (n) VALUES (1), (2);
		SELECT lastval();
		INSERT INTO notes VALUES (lastval()), (lastval());
		UPDATE tickets SET n = 3;
		DELETE FROM tickets;
		SELECT lastval(), count(*) FROM notes WHERE n = 700002;
		TRUNCATE notes;
		SET LOCAL ROLE pg_monitor;
		SELECT lastval()`)
	require.Equal(t, "700002\n700002|2\n700002\n", out)
}
