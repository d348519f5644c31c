package blob

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestFileIsNotBuiltWithoutWhatItMustKeep(t *testing.T) {
	const nobody, other = 65534, 12345
	dir := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(dir), 0o755))
	require.NoError(t, os.Chmod(dir, 0o777))
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	require.NoError(t, unix.Setfsuid(nobody)) // takes root's rights over files from this thread, and leaves another user as it is
	defer func() { require.NoError(t, unix.Setfsuid(os.Geteuid())) }()

	for name, item := range map[string]Item{
		"owner":     {KeepOwner: true},
		"attribute": {KeepAttributes: true, Meta: map[string]string{"unknown.name": "value"}},
	} {
		item.Path, item.Mode, item.UID, item.GID = name, 0o644, other, other
		require.ErrorContains(t, build(filepath.Join(dir, name), item, strings.NewReader("")), "would lose its "+name)
	}
	require.NoError(t, build(filepath.Join(dir, "new"), Item{Mode: 0o644, UID: other}, strings.NewReader("")))
}
