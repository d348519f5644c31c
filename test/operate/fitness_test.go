package operate_test

import (
	"crypto/tls"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

// awaitView waits until each founder but one gives such a status. Each has only what it last heard of the others, and any may take the next call.
func (s *site) awaitView(what string, except int, holds func([]api.NodeStatus) bool) {
	s.t.Helper()
	var viewers []*client.Client
	for i := range 3 {
		if i != except {
			viewer, err := client.New(client.Config{URL: s.url(i), Token: s.token, RetryFor: time.Millisecond})
			require.NoError(s.t, err)
			defer viewer.Close()
			viewers = append(viewers, viewer)
		}
	}
	await(s.t, what, func() bool {
		return !slices.ContainsFunc(viewers, func(viewer *client.Client) bool {
			status, err := viewer.Status(s.t.Context())
			return err != nil || !holds(status.Nodes)
		})
	})
}

const nobody = -1

// restart runs a node with other flags. One that stops says that it stands aside, and counts as up for two seconds more,
// so it starts again only once that cannot be taken for the new process's word.
func (s *site) restart(i int, flags ...string) {
	s.stop(i)
	s.awaitView(name(i)+" to be missed", i, func(nodes []api.NodeStatus) bool { return !nodes[i].Up })
	s.start(i, flags...)
}

// standsAside waits until a node has handed over, and then uses the cluster without it.
func (s *site) standsAside(i int) {
	t, ctx := s.t, s.t.Context()
	s.awaitView(name(i)+" to hand over", i, func(nodes []api.NodeStatus) bool { return nodes[i].Up && nodes[i].Aside && nodes[i].Leads == 0 })
	code, why := get(t, s.url(i)+"/readyz", "")
	require.Equal(t, http.StatusServiceUnavailable, code, why)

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
	s.awaitView("every node to serve", nobody, func(nodes []api.NodeStatus) bool {
		return len(nodes) == 3 && !slices.ContainsFunc(nodes, func(n api.NodeStatus) bool { return !n.Up || len(n.Lacks) > 0 })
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
	s.restart(2, "--database", "postgres:///app?host="+t.TempDir())
	s.standsAside(2)
}

func TestNoNodeStandsAsideWhenAllLoseTheDatabase(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.server.Crash()
	s.awaitView("every node to miss the database, and carry on", nobody, func(nodes []api.NodeStatus) bool {
		return !slices.ContainsFunc(nodes, func(n api.NodeStatus) bool { return n.Aside || len(n.Lacks) == 0 })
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
	s.restart(2, "--files", t.TempDir())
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
