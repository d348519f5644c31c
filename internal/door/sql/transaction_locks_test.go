package sqldoor

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A transaction that parks is rolled back on its backend, which would end its locks.
func TestATransactionKeepsItsAdvisoryLockWhenBackendsRunShort(t *testing.T) {
	door, id := startDoor(t, Config{PoolSize: 1}), fork(t)
	holder, other := door.connect(t, id), door.connect(t, id)
	for _, function := range []string{"pg_advisory_xact_lock", "pg_advisory_xact_lock_shared", "pg_try_advisory_xact_lock", "pg_try_advisory_xact_lock_shared"} {
		for _, query := range []string{"SELECT ", "SELECT FROM "} {
			exec(t, holder, "BEGIN")
			exec(t, holder, query+function+"(1)")
			exec(t, holder, "SELECT FROM t")
			crowdOut(t, door)
			require.False(t, value[bool](t, other, "SELECT pg_try_advisory_xact_lock(1)"), query+function)
			exec(t, holder, "COMMIT")
		}
	}
}
