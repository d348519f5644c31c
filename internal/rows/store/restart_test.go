package rowstore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAConnectionThatHasJustDiedIsNotLent(t *testing.T) {
	t.Parallel()
	address := newDatabase(t)
	s, other := open(t, address), connect(t, address)
	require.NoError(t, s.Install(t.Context()))
	var pid uint32
	for range 3 {
		require.NoError(t, s.Pool().QueryRow(t.Context(), `SELECT pg_backend_pid()`).Scan(&pid))
		_, err := other.Exec(t.Context(), `SELECT pg_terminate_backend($1, 60000)`, pid) // which waits for the process to end
		require.NoError(t, err)
	}
}
