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

	snapshot := forkIn(t, shared, api.ForkRequest{From: parent.Name, Snapshot: true})
	viewer := open(t, snapshot, "test")
	viewer.expect(`TABLE seen`, "1", `DELETE FROM seen`, "25006", `BEGIN READ WRITE`, "25006", `SET default_transaction_read_only = off`, "25006", `CREATE DATABASE x`, "25006")
	_, _ = viewer.run(`DO $$ BEGIN COMMIT; SET TRANSACTION READ WRITE; DELETE FROM seen; END $$`) // which changes a copy, if anything
	require.Equal(t, "1", once(t, snapshot, "test", `TABLE seen`))
	s.must(`DELETE FROM seen`)
	child, plain := forkIn(t, shared, api.ForkRequest{From: snapshot.Name}), forkIn(t, shared, api.ForkRequest{From: snapshot.Name, RealDatabases: new(false)})
	server(t).awaitNone(stored + ` OFFSET 2`) // a fork that had to try again leaves a spare copy for a while
	require.Equal(t, "2", server(t).must(`SELECT count(*) FROM (`+stored+`) s`), "forks that have not connected share one copy")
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
	lasting := open(t, b.Via(2), "test")
	ctx, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	writer.Go(func() {
		for ctx.Err() == nil {
			once(t, b.Via(1), "test", step)
			first.must(step)
			lasting.must(`BEGIN`)
			lasting.must(step)
			lasting.must(`COMMIT`)
			first.must(step)
		}
	})
	for n := range 7 {
		if n == 5 { // so that the rest are dumps
			open(t, b, "test").must(`BEGIN`)
		}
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
		s.expect(`TABLE kept`, "7", `SELECT datname FROM pg_database WHERE datname = 'later'`, "")
	}
	writing, left := open(t, b, "test"), open(t, b, "test")
	writing.must(`BEGIN; DELETE FROM kept`)
	_, err := shared.Client.Reset(t.Context(), api.ResetRequest{Branch: b.Name, To: snapshot.Name})
	require.NoError(t, err)
	writing.expect(`COMMIT`, "57P01")
	left.expect(`TABLE kept`, "7")
}

func TestALoginOutlastsAResetOrACheckpoint(t *testing.T) {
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
		checkpoint(t, b) // after which they all claim the database at once
		require.Empty(t, loginCode(t, b, "test"))
		_, err := shared.Client.Reset(t.Context(), api.ResetRequest{Branch: b.Name, To: snapshot.Name})
		require.NoError(t, err)
	}
}

func TestATransactionOutlastsARebase(t *testing.T) {
	b := withDatabase(t)
	s := open(t, b, "test")
	s.must(`BEGIN; CREATE TABLE kept AS SELECT 7`)
	_, err := shared.Client.Rebase(t.Context(), api.RebaseRequest{Branch: b.Name})
	require.NoError(t, err)
	s.expect(`COMMIT; TABLE kept`, "7", `CREATE DATABASE later`, "")
	require.Equal(t, "7", once(t, forkIn(t, shared, api.ForkRequest{From: b.Name}), "test", `TABLE kept`))
}
