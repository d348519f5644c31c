package operate_test

import (
	"crypto/tls"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/test/cluster"
)

// standsAside waits until a node has handed over, and then uses the cluster without it.
func (s *site) standsAside(i int) {
	t, ctx := s.t, s.t.Context()
	await(t, name(i)+" to hand over", func() bool {
		status, err := s.Status(ctx)
		return err == nil && status.Nodes[i].Up && status.Nodes[i].Aside && status.Nodes[i].Leads == 0
	})
	code, _ := get(t, s.url(i)+"/readyz", "")
	require.Equal(t, http.StatusServiceUnavailable, code)

	forks, err := s.Branches(ctx, api.ForkRequest{Count: 6})
	require.NoError(t, err)
	for _, fork := range forks {
		require.NotEqual(t, s.addresses[i].SQL, fork.Doors.SQL[0])
		_, err := cluster.SQL(t, fork).Exec(ctx, `INSERT INTO notes DEFAULT VALUES`)
		require.NoError(t, err)
	}
	s.tine("merge", forks[0].Name)
	for _, fork := range forks {
		s.tine("discard", fork.Name)
	}
}

func (s *site) awaitServing() {
	await(s.t, "every node to serve", func() bool {
		status, err := s.Status(s.t.Context())
		return err == nil && !slices.ContainsFunc(status.Nodes, func(n api.NodeStatus) bool { return !n.Up || len(n.Lacks) > 0 })
	})
	s.tine("cluster", "wait")
}

func (s *site) createNotes() {
	_, err := cluster.SQL(s.t, s.branch("main")).Exec(s.t.Context(), `CREATE TABLE notes (id serial PRIMARY KEY)`)
	require.NoError(s.t, err)
}

func TestANodeThatLosesTheDatabaseHandsOver(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	var routes []*route
	for i := range 3 {
		routes = append(routes, startRoute(t, s.database.Listen))
		relayed := s.database
		relayed.Listen = routes[i].Addr().String()
		s.start(i, "--database", relayed.URL())
	}
	s.awaitServing()
	s.createNotes()
	for i, r := range routes {
		thaw := r.freeze()
		s.standsAside(i)
		thaw()
		s.awaitServing()
	}
	var notes int
	require.NoError(t, cluster.SQL(t, s.branch("main")).QueryRow(t.Context(), `SELECT count(*) FROM notes`).Scan(&notes))
	require.Equal(t, 3, notes)
}

func TestANodeThatStartsWithoutTheDatabaseIsGivenNothing(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.createNotes()
	s.stop(2)
	s.start(2, "--database", "postgres:///app?host="+t.TempDir())
	s.standsAside(2)
}

func TestNoNodeStandsAsideWhenAllLoseTheDatabase(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.server.Crash()
	await(t, "every node to miss the database, and carry on", func() bool {
		status, err := s.Status(t.Context())
		return err == nil && !slices.ContainsFunc(status.Nodes, func(n api.NodeStatus) bool { return n.Aside || len(n.Lacks) == 0 })
	})
	s.tine("run", "main", "--", "sh", "-c", "echo kept > file")
	s.startDatabase()
	s.awaitServing()
	s.tine("fork", "after")
	require.Equal(t, "kept\n", s.tine("run", "after", "--", "cat", "file"))
}

func TestANodeWhoseTreeIsNotMountedHandsOver(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.createNotes()
	s.tine("run", "main", "--", "sh", "-c", "echo kept > file")
	s.stop(2)
	s.start(2, "--files", t.TempDir())
	await(t, "the node to miss its tree", func() bool {
		_, why := get(t, s.url(2)+"/readyz", "")
		return strings.Contains(why, "cannot reach the file tree")
	})
	s.standsAside(2)
}

// Such a node answers a relay's probes and nothing else, so the relay's clients would wait there for ever.
func TestANodeWithoutAQuorumTurnsClientsAway(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	signalOthers := func(signal syscall.Signal) {
		for _, other := range []int{1, 2} {
			require.NoError(t, syscall.Kill(s.running[other].PID(), signal))
		}
	}
	greets := func() bool {
		conn, err := tls.Dial("tcp", s.addresses[0].S3, nil)
		return err == nil && conn.Close() == nil
	}
	require.True(t, greets())
	signalOthers(syscall.SIGSTOP)
	await(t, "the door to close", func() bool { return !greets() })
	await(t, "control calls to be refused", func() bool {
		_, why := get(t, s.url(0)+"/v1/fork", "")
		return strings.Contains(why, "no quorum has answered")
	})
	signalOthers(syscall.SIGCONT)
	await(t, "the door to open", greets)
}
