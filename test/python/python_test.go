// Package python_test builds the wheel, and runs the client's tests and examples from it, outside the checkout.
package python_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/test/cluster"
)

func TestPython(t *testing.T) {
	c := cluster.Start(t, cluster.Options{Env: []string{"TINE_REVERT_WINDOW=1h"}})
	project, work := t.TempDir(), t.TempDir()
	run := func(args ...string) string {
		// A command that hangs is aborted with all its children, and each Python among them prints its threads' stacks.
		cmd := exec.CommandContext(t.Context(), "timeout", append([]string{"--signal=ABRT", "10m"}, args...)...)
		cmd.Dir, cmd.Env, cmd.WaitDelay = work, append(c.AdminEnv(), "PYTHONFAULTHANDLER=1"), time.Minute
		output, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	run("sh", "-ec", `cd "$1"; cp -r api client cmd internal python go.* pyproject.toml setup.py README.md LICENSE "$2"; cp -r python/tests python/examples "$3"`, "-", root, project, work)
	// The tag, and going without the profile, only let the build use what the tests have compiled.
	require.NoError(t, os.Remove(filepath.Join(project, "cmd/tine/rollouts.pgo")))
	run("env", "GOFLAGS="+os.Getenv("GOFLAGS")+" -tags=faults", "python3", "-m", "pip", "wheel", "--no-index", "--no-build-isolation", project, project+"/python")
	require.NoError(t, os.RemoveAll(project))
	require.FileExists(t, filepath.Join(work, "tinedb_client-"+api.Version+"-py3-none-any.whl"))
	require.NoFileExists(t, filepath.Join(work, "tinedb-"+api.Version+"-py3-none-any.whl"))

	// The virtualenv has the only tine program that the library can find. It is not activated for the examples.
	run("python3", "-m", "venv", "--without-pip", "--system-site-packages", "venv")
	python := func(args ...string) string { return run(append([]string{work + "/venv/bin/python3"}, args...)...) }
	python("-m", "pip", "install", "--no-index", "--find-links", ".", "tinedb")
	require.Contains(t, python("-m", "pip", "show", "--files", "tinedb"), "tine/py.typed")
	require.Contains(t, run(work+"/venv/bin/tine", "--version"), api.Version)

	require.Regexp(t, `Ran [1-9]\d* tests`, run("sh", "-c", ". venv/bin/activate && python3 -m unittest discover -v tests"))
	// This one starts a relay, which ends with a namespace of process ids.
	step := run("unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", "venv/bin/python3 examples/training_step.py; exit $?")
	require.Regexp(t, `scores \[-200, -100, 0, -100\]\n\S+ landed`, step)
	require.Regexp(t, `scores \[10, 40, 70, 100\]\nmain has 100 in the row and 100 in the file`, python("examples/search.py"))
	require.Equal(t, "after a bad turn, the server says 0\nafter a step back and a good one, it says 15\nmain has 15\n", python("examples/container.py"))
	checkQueueExample(t, c, python("examples/merge_queue.py"))
}
