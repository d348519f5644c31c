// Package combine_test checks merges that join both sides' changes, through real clients on a real cluster.
package combine_test

import (
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/files/mount"
	"github.com/tinedb/tine/test/cluster"
)

var shared *cluster.Cluster

func TestMain(m *testing.M) {
	cluster.Main(m, cluster.Options{Faults: true, Env: []string{"TINE_WAIT_UPLOAD=8s"}}, &shared)
}

// desk is someone's place in a branch: one test's own directory, table or key, which all have one name.
type desk struct {
	client.Branch
	t    *testing.T
	area string
	root string // where the branch is mounted, once it is
}

var areas atomic.Int64

func onMain(t *testing.T) *desk {
	return &desk{Branch: shared.Branch(t, "main"), t: t, area: fmt.Sprint("area", areas.Add(1))}
}

func (d *desk) fork() *desk { return &desk{Branch: shared.Fork(d.t, d.Name), t: d.t, area: d.area} }

// command runs a script in the desk's directory. `save` commits all, and `put N TEXT [FILE]` replaces a line.
func (d *desk) command(script string) *exec.Cmd {
	if d.root == "" {
		request := mount.Request{Branch: d.Name, Credentials: d.Credentials, Doors: d.Doors, Dir: d.t.TempDir(), Temporary: true}
		m, err := mount.Mount(d.t.Context(), shared.Bin, os.Environ(), request)
		require.NoError(d.t, err)
		d.t.Cleanup(func() { require.NoError(d.t, m.Close()) })
		d.root = m.Dir
	}
	const tools = `save() { git add -A && git commit -qm "$1"; }; put() { sed -i "$1s/.*/$2/" "${3:-code}"; }; mkdir -p $0; cd $0; `
	cmd := exec.Command("bash", "-euo", "pipefail", "-c", tools+script, d.area)
	cmd.Dir, cmd.Env = d.root, append(cluster.Env(d.Branch), "GIT_CONFIG_GLOBAL=/dev/null",
		"GIT_AUTHOR_NAME=a", "GIT_AUTHOR_EMAIL=a@example.com", "GIT_COMMITTER_NAME=c", "GIT_COMMITTER_EMAIL=c@example.com")
	return cmd
}

// sh runs a script that must succeed, and returns what it printed.
func (d *desk) sh(script string) string {
	d.t.Helper()
	result := cluster.Run(d.t, d.command(script))
	require.Zero(d.t, result.Status, "%s\n%s%s", script, result.Stdout, result.Stderr)
	return result.Stdout
}

// sql runs statements, in which :T is the desk's table.
func (d *desk) sql(text string) string {
	d.t.Helper()
	return d.sh(fmt.Sprintf("psql -XAtq -v ON_ERROR_STOP=1 -v T=$0 <<'END'\n%s\nEND", text))
}

func (d *desk) merge(request api.MergeRequest) api.MergeReply {
	d.t.Helper()
	request.Branch = d.Name
	reply, err := shared.Client.Merge(d.t.Context(), request)
	require.NoError(d.t, err)
	return reply
}

// combine merges into the parent, which must succeed, and returns the kinds of what was joined.
func (d *desk) combine() (kinds []string) {
	d.t.Helper()
	reply := d.merge(api.MergeRequest{Combine: true})
	require.True(d.t, reply.Landed, "%s", reply.Conflicts)
	for _, joined := range reply.Joined {
		kinds = append(kinds, string(joined.Kind))
	}
	return kinds
}

// refused requires that a combined merge has one conflict, for a reason.
func (d *desk) refused(reason string) api.Conflict {
	d.t.Helper()
	reply := d.merge(api.MergeRequest{Combine: true})
	require.Len(d.t, reply.Conflicts, 1, "%s", reply.Conflicts)
	require.Contains(d.t, reply.Conflicts[0].Detail, reason)
	return reply.Conflicts[0]
}

// intoBoth runs a test with main as the target, and with a fork.
func intoBoth(t *testing.T, name string, test func(*testing.T, *desk)) {
	t.Run(name+"/main", func(t *testing.T) { test(t, onMain(t)) })
	t.Run(name+"/fork", func(t *testing.T) { test(t, onMain(t).fork()) })
}
