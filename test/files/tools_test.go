package files

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each script in testdata/tools must print the same in a mount as on the local
// disk. What it leaves in the mount must all have been committed.
func TestToolsBehaveAsOnADisk(t *testing.T) {
	scripts, err := filepath.Glob("testdata/tools/*.sh")
	require.NoError(t, err)
	require.NotEmpty(t, scripts)
	goCache := strings.TrimSpace(sh(t, ".", "go env GOCACHE"))
	for _, script := range scripts {
		t.Run(filepath.Base(script), func(t *testing.T) {
			t.Parallel()
			run := func(dir string) string {
				return sh(t, dir, read(t, script), "HOME="+t.TempDir(), "GOCACHE="+goCache, "LC_ALL=C", "GIT_CONFIG_SYSTEM="+os.DevNull)
			}
			b := fork(t, "main")
			dir := mounted(t, b)
			want := run(t.TempDir())
			require.NotEmpty(t, want)
			require.Equal(t, want, run(dir))
			require.Equal(t, survey(t, dir), survey(t, mounted(t, fork(t, b.Name))))
		})
	}
}
