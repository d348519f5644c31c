package attach_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/test/cluster"
)

// TestTheTutorial types the page's commands into one shell, and requires all that it shows of their output, and no more.
func TestTheTutorial(t *testing.T) {
	page, err := os.ReadFile("../../docs/tutorial.md")
	require.NoError(t, err)
	script, want := "exec 2>&1; trap 'kill $!; wait' EXIT\n", ""
	for _, block := range regexp.MustCompile("(?s)```console\n(.*?)```").FindAllSubmatch(page, -1) {
		for line := range strings.Lines(string(block[1])) {
			if line[0] == '$' || line[0] == '>' {
				script += strings.TrimPrefix(line[1:], " ")
			} else {
				want += line
			}
		}
	}
	require.Contains(t, want, "fork|500")

	s := newSite(t)
	library, err := filepath.Abs("../../python/src")
	require.NoError(t, err)
	cmd := s.command("bash", "-ec", script)
	cmd.Dir, cmd.Env = filepath.Dir(s.config), append(cmd.Env, "PYTHONPATH="+library)
	result := cluster.Run(t, cmd)
	require.Regexp(t, "^"+strings.ReplaceAll(regexp.QuoteMeta(want), "…", ".*")+"$", result.Stdout, result.Stdout)
	require.Zero(t, result.Status)
}
