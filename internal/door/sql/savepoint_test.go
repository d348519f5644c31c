package sqldoor

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRollbackToFreesWhoeverWaitsForASetOfParents(t *testing.T) {
	door, id := startDoor(t, Config{}), fork(t)
	holder, waiter := door.connect(t, id), door.connect(t, id)
	exec(t, holder, "INSERT INTO t SELECT generate_series(301, 400)")
	exec(t, holder, "BEGIN; SAVEPOINT before")
	exec(t, holder, "DELETE FROM t WHERE id > 300")
	exec(t, waiter, "SET statement_timeout = '1min'")
	inserted := start(t, waiter, "INSERT INTO tags (id, of) VALUES (-1, 400)")
	awaitCount(t, 1, "wait_event_type = 'Lock' AND wait_event <> 'extend'")
	exec(t, holder, "ROLLBACK TO before")
	require.NoError(t, <-inserted)
}
