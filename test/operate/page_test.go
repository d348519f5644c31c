package operate_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/test/cluster"
)

var screenshots = flag.String("screenshots", "", "a directory for pictures of the status page")

func TestStatusPageInABrowser(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{}), t.Context()
	l := startLoad(t, c.Client)
	fork := func(r api.ForkRequest) {
		_, err := c.Client.Fork(ctx, r)
		require.NoError(t, err)
	}
	for task := range 10 {
		name := fmt.Sprint("task-", task)
		fork(api.ForkRequest{Name: name, Labels: map[string]string{"step": fmt.Sprint(400 + task)}})
		fork(api.ForkRequest{Name: name + "/rollout", From: name, Count: 10_000, TTLSeconds: time.Hour.Seconds()})
	}
	fork(api.ForkRequest{Name: "gone"})
	fork(api.ForkRequest{Name: "orphan", From: "gone", Snapshot: true, Labels: map[string]string{"note": "<b>bold</b>"}})
	c.Tine(t, "discard", "gone")
	l.progress("100,000 forks")

	const markup = "<img src=x onerror=alert(1)>"
	fork(api.ForkRequest{Name: "loser"})
	require.NoError(t, write(ctx, c.Branch(t, "loser"), markup, "ours"))
	require.NoError(t, write(ctx, c.Branch(t, "main"), markup, "theirs"))

	chromium, err := exec.LookPath("chromium")
	require.NoError(t, err)
	browser := exec.CommandContext(ctx, "node", "testdata/page.js")
	browser.Env = append(os.Environ(),
		"CHROMIUM="+chromium, "PAGE=http://"+c.Plan.Nodes[0].Control, "TOKEN="+c.Plan.Token, "MARKUP="+markup,
		fmt.Sprint("VICTIM=", c.PID(t, "node3")), "SCREENSHOTS="+*screenshots)
	c.Hold(t, "node3")
	out, err := browser.CombinedOutput()
	require.NoError(t, err, "%s", out)
	t.Logf("%s", out)
}
