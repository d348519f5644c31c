// Package python_test builds the Python client's wheel, and runs its tests and example from it.
package python_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/test/cluster"
)

func TestPython(t *testing.T) {
	c := cluster.Start(t, cluster.Options{Env: []string{"TINE_REVERT_WINDOW=1h"}})
	source, installed := t.TempDir(), t.TempDir()
	require.NoError(t, os.CopyFS(source, os.DirFS("../../python")))
	python := func(args ...string) string {
		cmd := exec.CommandContext(t.Context(), "python3", args...)
		cmd.Dir = source
		cmd.Env = append(c.AdminEnv(), "PYTHONPATH="+installed, "PATH="+filepath.Dir(c.Bin)+":"+os.Getenv("PATH"))
		output, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	python("-m", "pip", "wheel", "--no-index", "--no-build-isolation", "--wheel-dir", "wheels", ".")
	python("-m", "pip", "install", "--no-index", "--find-links", "wheels", "--target", installed, "tine")
	require.FileExists(t, filepath.Join(installed, "tine", "py.typed"))

	require.Regexp(t, `Ran [1-9]\d* tests`, python("-m", "unittest", "discover", "tests"))
	require.Regexp(t, `scores \[-200, -100, 0, -100\]\n\S+ landed`, python("examples/training_step.py"))
	checkQueueExample(t, c, python("examples/merge_queue.py"))
}
