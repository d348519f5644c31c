package hosts_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

func (s *site) home() string { return s.cluster.Branch(s.t, s.Name).Host }

// leave moves the branch to another host.
func (s *site) leave() {
	s.t.Helper()
	was := s.home()
	s.cluster.Relocate(s.t, s.Name)
	require.NotEqual(s.t, was, s.home())
}

func TestABranchChangesHostsUnderItsWriters(t *testing.T) {
	ctx, main := t.Context(), newSite(t, shared, ledger)
	b := main.forkBy(api.ForkRequest{Host: "host1", RealDatabases: new(false)})
	b.exec(`CREATE DATABASE side`)
	side := b.Branch
	side.Doors.Database = "side"
	own, other, files := cluster.SQL(t, b.Branch), cluster.SQL(t, side), client.OpenFiles(b.Doors, b.Credentials)
	_, err := other.Exec(ctx, `CREATE TABLE ledger (id serial PRIMARY KEY, note text)`)
	require.NoError(t, err)
	_, err = own.Exec(ctx, "SET search_path = "+b.schema)
	require.NoError(t, err)
	require.NoError(t, files.Mkdir(ctx, b.schema, 0o755))
	main.exec(`INSERT INTO ledger (note) VALUES ('later')`)

	var done atomic.Bool
	var writers sync.WaitGroup
	var written [3]atomic.Int64
	stop := func() { done.Store(true); writers.Wait() }
	defer stop()
	for i, write := range []func(string) error{
		func(note string) error {
			_, err := own.Exec(ctx, `INSERT INTO ledger (note) VALUES ($1)`, note)
			return err
		},
		func(note string) error {
			_, err := other.Exec(ctx, `INSERT INTO ledger (note) VALUES ($1)`, note)
			return err
		},
		func(note string) error { return files.WriteFile(ctx, b.schema+"/"+note, []byte(note), 0o644) },
	} {
		writers.Go(func() {
			for !done.Load() && assert.NoError(t, write(fmt.Sprint(written[i].Load()))) {
				written[i].Add(1)
			}
		})
	}
	for range 6 {
		b.leave()
		for i := range written {
			was := written[i].Load()
			await(t, "a writer to go on", func() bool { return written[i].Load() > was || t.Failed() })
		}
	}
	stop()
	require.Equal(t, fmt.Sprint(written[0].Load()), b.exec(`SELECT count(*) FROM ledger`))
	var inSide int64
	require.NoError(t, other.QueryRow(ctx, `SELECT count(*) FROM ledger`).Scan(&inSide))
	require.Equal(t, written[1].Load(), inSide)
	names, err := files.ReadDir(ctx, b.schema)
	require.NoError(t, err)
	require.Len(t, names, int(written[2].Load()))
	require.Empty(t, b.land(main).Carries)
	require.Equal(t, fmt.Sprint(written[0].Load()+1), main.exec(`SELECT count(*) FROM ledger`))
}

func TestWritersAreNotHeldWhileAnInheritedDatabaseIsCopied(t *testing.T) {
	parent := newSite(t, shared, ledger).forkBy(api.ForkRequest{Host: "host1", RealDatabases: new(false)})
	parent.exec(`CREATE DATABASE side`)
	side := parent.Branch
	side.Doors.Database = "side"
	_, err := cluster.SQL(t, side).Exec(t.Context(), `CREATE TABLE ledger (id serial PRIMARY KEY)`)
	require.NoError(t, err)
	child := parent.fork("host1")

	copied, held := shared.Arm(t, "surrender.flagged", "1ms"), shared.Arm(t, "rebase.held", "1s")
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watcher.Go(func() {
		assert.Eventually(t, held, time.Minute, 10*time.Millisecond)
		assert.True(t, copied(), "the writers were held before the parent's sequence was shared")
	})
	child.leave()
}

func TestSessionsThatKeepSomethingOnAHostEndWhenTheirBranchLeaves(t *testing.T) {
	ctx, b := t.Context(), newSite(t, shared, notes).fork("host1")
	for _, keeps := range []string{"CREATE TEMP TABLE kept ()", "LISTEN news", "SELECT pg_advisory_lock(7)"} {
		conn := cluster.SQL(t, b.Branch)
		_, err := conn.Exec(ctx, keeps)
		require.NoError(t, err)
		b.exec("BEGIN; TABLE notes")
		b.leave()
		waiting, cancel := context.WithTimeout(ctx, 2*time.Minute)
		_, err = conn.WaitForNotification(waiting)
		cancel()
		require.ErrorContains(t, err, "57P01", keeps)
		_, err = b.try("TABLE notes")
		require.ErrorContains(t, err, "40001")
		b.exec("ROLLBACK")
		b.requireRows("notes", "(1,main) (2,main) (3,main)")
	}
}

func TestADrainedHostCanBeRemoved(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Nodes: 1, RowHosts: 3, Faults: true, Flags: quick})
	main := newSite(t, c, notes)
	parent := main.fork("host1")
	parent.exec(`UPDATE notes SET v = 'parent' WHERE k = 1; CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE own (id serial PRIMARY KEY, m mood)`)
	parent.exec(`INSERT INTO own (m) VALUES ('glad')`)
	taken, err := c.Client.Branches(t.Context(), api.ForkRequest{From: parent.Name, Snapshot: true, Host: "host1"})
	require.NoError(t, err)
	snapshot, child, target := parent.adopt(taken[0]), parent.fork("host1"), main.fork("host1")
	child.exec(`UPDATE notes SET v = 'child' WHERE k = 2`)
	parent.exec(`INSERT INTO own (m) VALUES ('glad')`)
	main.exec(`UPDATE notes SET v = 'later' WHERE k = 3`)
	main.land(target)
	winner := target.fork("host1")
	winner.exec(`DELETE FROM notes WHERE k = 1`)
	kept, err := c.Client.Merge(t.Context(), api.MergeRequest{Branch: winner.Name, KeepSeconds: new(3600.0)})
	require.NoError(t, err)
	winner.discard()

	// The node dies at each step of a move, which has then happened or not.
	for _, step := range []string{"rebase.held", "rebase.merged", "rebase.decided", "move.fenced"} {
		reached := c.Arm(t, step, "kill")
		await(t, step, func() bool {
			request := api.EvacuateRequest{Name: child.home(), Branches: []string{child.Name}} // an abandoned call may yet move it
			ctx, abandon := context.WithTimeout(t.Context(), 5*time.Second)
			defer abandon()
			_, _ = c.Client.EvacuateHost(ctx, request)
			return reached()
		})
		await(t, "a write after "+step, func() bool { _, err := child.try(`UPDATE notes SET v = v WHERE k = 2`); return err == nil })
		child.requireRows("notes", "(1,parent) (2,child) (3,main)")
	}

	for _, b := range []*site{main, parent} {
		b.conn = nil // it has died with the node
	}
	snapshot.requireRows("notes", "(1,parent) (2,main) (3,main)")
	// While the other hosts lag, branches stay for that reason.
	drain := func(host string, stay int, why string, flags ...string) {
		await(t, host+" to be drained", func() bool {
			said := c.Tine(t, append([]string{"host", "drain", host}, flags...)...)
			var moved, left int
			_, err := fmt.Sscanf(said, "%d moved, %d left", &moved, &left)
			require.NoError(t, err)
			return left == stay && strings.Contains(said, why)
		})
	}
	drain("host3", 0, "")
	refuses(t, c, "live branches", "host", "remove", "host1")
	drain("host1", 0, "")
	c.Tine(t, "host", "remove", "host1")
	c.Tine(t, "host", "resume", "host3")

	snapshot.requireRows("notes", "(1,parent) (2,main) (3,main)")
	_, err = snapshot.try(`DELETE FROM notes`)
	require.ErrorContains(t, err, "25006")
	target.requireRows("notes", "(2,main) (3,later)")
	_, err = c.Client.Revert(t.Context(), api.RevertRequest{Merge: kept.ID})
	require.NoError(t, err)
	target.requireRows("notes", "(1,main) (2,main) (3,later)")
	for from, want := range map[*site]string{snapshot: "2", parent: "3"} {
		far := from.fork("host3")
		require.Equal(t, want, far.exec(`INSERT INTO own (m) VALUES ('glad'); SELECT count(*) FROM own`))
		far.discard()
	}
	require.Equal(t, parent.Name, c.Merge(t, child.Name).Into)
	_, err = c.Client.Merge(t.Context(), api.MergeRequest{Branch: child.Name, Into: "main", Since: parent.Name, DryRun: true})
	require.NoError(t, err)
	parent.land(main)
	main.requireRows("notes", "(1,parent) (2,child) (3,later)")
	require.Equal(t, "3", main.exec(`INSERT INTO own (m) VALUES ('glad'); SELECT count(*) FROM own`))
	for _, b := range []*site{parent, snapshot, child, target} {
		b.discard()
	}
	c.AwaitReclaim(t)
	await(t, "the archive to go", func() bool { return ask(t, c.Plan.DatabaseURL(), `SELECT count(*)::text FROM tine.mirrors`) == "0" })
}
