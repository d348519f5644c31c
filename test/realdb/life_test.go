package realdb_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

func TestForksCarryIt(t *testing.T) {
	server(t).awaitNone(stored)
	parent := withDatabase(t)
	s := open(t, parent, "test")
	s.must(`CREATE TABLE seen (n serial); INSERT INTO seen DEFAULT VALUES`)
	_, err := shared.Client.Fork(t.Context(), api.ForkRequest{From: parent.Name})
	require.ErrorContains(t, err, "a session is connected")
	require.NoError(t, s.Close(t.Context()))

	snapshot := forkIn(t, shared, api.ForkRequest{From: parent.Name, Snapshot: true})
	require.Equal(t, "0A000", loginCode(t, snapshot, "test"))
	once(t, parent, "test", `DELETE FROM seen`)
	child, plain := forkIn(t, shared, api.ForkRequest{From: snapshot.Name}), forkIn(t, shared, api.ForkRequest{From: snapshot.Name, RealDatabases: new(false)})
	server(t).awaitNone(stored + ` OFFSET 2`) // a fork that had to try again leaves a spare copy for a while
	require.Equal(t, "2", server(t).must(`SELECT count(*) FROM (`+stored+`) s`), "forks that have not connected share one copy")
	_, err = shared.Client.Fork(t.Context(), api.ForkRequest{From: snapshot.Name, Host: "host2"})
	require.ErrorContains(t, err, "only on its own server")
	require.NoError(t, shared.Client.Discard(t.Context(), api.DiscardRequest{Branches: []string{parent.Name, snapshot.Name}}))
	server(t).awaitNone(stored + ` OFFSET 1`)

	var pool sync.WaitGroup
	for n := range 6 {
		pool.Go(func() { once(t, child.Via(n%3), "test", `INSERT INTO seen DEFAULT VALUES`) })
	}
	pool.Wait()
	require.Equal(t, "1 2 3 4 5 6 7", once(t, child, "test", `TABLE seen ORDER BY 1`))
	require.Equal(t, "1", once(t, plain, "test", `TABLE seen`))
	require.True(t, child.RealDatabases)
	once(t, plain, "postgres", `CREATE DATABASE forked`)
	open(t, plain, "forked").expect(`CREATE EXTENSION citext`, "0A000")

	last := open(t, child, "test")
	require.NoError(t, shared.Client.Discard(t.Context(), api.DiscardRequest{Branches: []string{child.Name, plain.Name}}))
	last.expect(`TABLE seen`, "57P01")
	server(t).awaitNone(stored)
}

// A writer counts in the real database and then in the first, so no instant has the first ahead, or behind by two.
func TestAForkIsOfOneInstant(t *testing.T) {
	b := withDatabase(t)
	first := open(t, b, b.Doors.Database)
	const create, step = `CREATE TABLE counter AS SELECT 0 AS n`, `UPDATE counter SET n = n + 1`
	first.must(create)
	once(t, b, "test", create)
	ctx, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	writer.Go(func() {
		for ctx.Err() == nil {
			once(t, b.Via(1), "test", step)
			first.must(step)
		}
	})
	for range 5 {
		fork := forkIn(t, shared, api.ForkRequest{From: b.Name})
		ahead := once(t, fork, "test", fmt.Sprintf(`SELECT n - %s FROM counter`, once(t, fork, b.Doors.Database, `TABLE counter`)))
		require.Contains(t, []string{"0", "1"}, ahead)
	}
}

func TestItsLossMarksTheBranch(t *testing.T) {
	admin := server(t)
	admin.awaitNone(stored)
	b := withDatabase(t)
	admin.must(`DROP DATABASE ` + admin.must(stored))
	require.NotEmpty(t, loginCode(t, b, "test"))
	losses := shared.Branch(t, b.Name).Losses
	require.Len(t, losses, 1)
	require.Equal(t, branch.LostDatabase, losses[0].Kind)
	require.Equal(t, "3D000", loginCode(t, b, "test"))
	once(t, b, "postgres", `CREATE DATABASE test`)
}

func TestAResetCarriesIt(t *testing.T) {
	b := withDatabase(t)
	once(t, b, "test", `CREATE TABLE kept AS SELECT 7`)
	snapshot := forkIn(t, shared, api.ForkRequest{From: b.Name, Snapshot: true})
	for range 2 {
		s := open(t, b, "test")
		s.expect(`CREATE DATABASE later`, "", `DELETE FROM kept RETURNING *`, "7")
		once(t, b, "later", `CREATE EXTENSION pg_trgm`)
		_, err := shared.Client.Reset(t.Context(), api.ResetRequest{Branch: b.Name, To: snapshot.Name})
		require.NoError(t, err)
		s.expect(`TABLE kept`, "57P01")
	}
	elsewhere := forkIn(t, shared, api.ForkRequest{Host: "host2"})
	_, err := shared.Client.Reset(t.Context(), api.ResetRequest{Branch: elsewhere.Name, To: snapshot.Name})
	require.ErrorContains(t, err, "on another server")
}

func TestALoginOutlastsAReset(t *testing.T) {
	b := withDatabase(t)
	snapshot := forkIn(t, shared, api.ForkRequest{From: b.Name, Snapshot: true})
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for n := range 6 {
		clients.Go(func() {
			for ctx.Err() == nil {
				conn, err := pgx.Connect(t.Context(), urlOf(b.Via(n%3), "test"))
				if !assert.NoError(t, err) {
					return
				}
				_ = conn.Close(t.Context())
			}
		})
	}
	for range 5 {
		require.Empty(t, loginCode(t, b, "test"))
		_, err := shared.Client.Reset(t.Context(), api.ResetRequest{Branch: b.Name, To: snapshot.Name})
		require.NoError(t, err)
	}
}
