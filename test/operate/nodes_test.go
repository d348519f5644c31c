package operate_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/test/cluster"
)

func (s *site) nodes() map[string]api.NodeStatus {
	status, err := s.Status(s.t.Context())
	require.NoError(s.t, err)
	nodes := map[string]api.NodeStatus{}
	for _, node := range status.Nodes {
		nodes[node.Name] = node
	}
	return nodes
}

func TestNodesComeAndGoUnderLoad(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.start(0)
	await(t, "a lone founder to say what it waits for", func() bool {
		status, body := get(t, s.url(0)+"/healthz", "")
		return status == http.StatusServiceUnavailable && strings.Contains(body, "node1 node2")
	})
	s.start(1)
	s.start(2)
	s.tine("cluster", "wait")
	l := startLoad(t, s.Client)
	l.progress("the start")

	s.start(3)
	s.tine("cluster", "wait", "--nodes", "4")
	require.Positive(t, s.nodes()[name(3)].Groups)
	l.progress("adding a node")
	siblings, err := s.Branches(t.Context(), api.ForkRequest{Count: 4})
	require.NoError(t, err)
	firstDoors := map[string]bool{}
	for _, b := range siblings {
		firstDoors[b.Doors.File[0]] = true
		s.tine("discard", b.Name)
	}
	require.Len(t, firstDoors, 4, "every node gets clients, though there are only three shards")

	s.tine("cluster", "drain", name(0))
	s.tine("cluster", "wait")
	require.Equal(t, api.NodeStatus{Name: name(0), Address: s.addresses[0].Peer, Up: true, Draining: true}, s.nodes()[name(0)])
	status, _ := get(t, s.url(0)+"/readyz", "")
	require.Equal(t, http.StatusServiceUnavailable, status)
	for range 4 {
		require.NotContains(t, s.branch("main").Doors.SQL, s.addresses[0].SQL)
	}
	l.progress("a drain")

	s.tine("cluster", "resume", name(0))
	s.tine("fork", "counted")
	s.tine("cluster", "remove", name(1))
	require.NoError(t, s.running[1].Wait(), "a removed node stops by itself")
	s.tine("cluster", "wait")
	require.Len(t, s.nodes(), 3)
	require.Regexp(t, `Verdict +clean`, s.tine("usage", "counted"), "the node has handed over its counts")
	s.tine("discard", "counted")
	s.refuses(`no node named "node1"`, "cluster", "drain", name(1))
	l.progress("a removal")

	for _, i := range []int{0, 2, 3} {
		s.stop(i)
		s.start(i)
		s.tine("cluster", "wait")
	}
	l.progress("a rolling restart")

	s.destroy(2)
	l.progress("the loss of a node")
	s.refuses("node2: it does not answer", "cluster", "wait", "--timeout", "10s")
	s.start(2)
	s.tine("cluster", "wait")
	l.progress("its return with an empty disk")
	l.finish()

	logs := s.logs()
	for _, secret := range []string{s.token, s.database.Password, s.branch("main").Credentials.Secret} {
		require.NotContains(t, logs, secret)
	}
	for line := range strings.Lines(logs) {
		require.True(t, json.Valid([]byte(line)), line)
	}
}

func TestFollowsTheDatabaseThroughFailovers(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Nodes: 2, Failover: true})
	l := startLoad(t, c.Client)
	l.progress("the start")

	paused := c.Primary(t, 2)
	resume := c.Pause(t, paused)
	l.progress("the primary fell silent")
	resume()

	c.Wipe(t, c.Primary(t, 2))
	l.progress("the primary lost its disk")
	c.Primary(t, 2)
	l.stop()
	c.RestartAll(t, syscall.SIGKILL)
	l.finish()
}
