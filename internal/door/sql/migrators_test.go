package sqldoor

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// Parallel tests often give each a schema of its own.
func TestSessionsMigrateSchemasOfTheirOwnAtOnce(t *testing.T) {
	const migration = `CREATE SCHEMA @; BEGIN; CREATE TABLE @.versions (n int PRIMARY KEY); INSERT INTO @.versions VALUES (1); COMMIT;
		BEGIN; TABLE @.versions; CREATE TABLE @.jobs (id serial); COMMIT; INSERT INTO @.jobs DEFAULT VALUES`
	door, b, start := startDoor(t, Config{}), fork(t), make(chan struct{})
	var sessions errgroup.Group
	for n := range 8 {
		conn := door.connect(t, b)
		sessions.Go(func() error {
			<-start
			for statement := range strings.SplitSeq(strings.ReplaceAll(migration, "@", fmt.Sprint("own", n)), ";") {
				if _, err := conn.Exec(t.Context(), statement); err != nil {
					return fmt.Errorf("%s: %w", statement, errors.Join(err, conn.Close(t.Context())))
				}
			}
			return nil
		})
	}
	close(start)
	require.NoError(t, sessions.Wait())
}
