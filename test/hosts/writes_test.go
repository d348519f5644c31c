package hosts_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// A host's side tables have no NOT NULL, so nothing but the statement itself stops an update that has lost a race.
func TestRacingUpdatesOnAHostAllCount(t *testing.T) {
	fork := newSite(t, shared, `CREATE TABLE counts (k int PRIMARY KEY, n int); INSERT INTO counts VALUES (1, 0), (2, 0)`).fork("host1")
	var writers errgroup.Group
	for i := range 6 {
		conn, err := fork.connect(t.Context())
		require.NoError(t, err)
		defer conn.Close(t.Context())
		update := []string{`UPDATE counts SET n = n + 1 WHERE k = 1`, `UPDATE counts SET n = n + 1`}[i/5]
		writers.Go(func() (err error) {
			for n := 0; n < 50 && err == nil; n++ {
				_, err = conn.Exec(t.Context(), update)
			}
			return err
		})
	}
	require.NoError(t, writers.Wait())
	fork.requireRows("counts", "(1,300) (2,50)")
}
