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

func TestBuiltFileInheritsNoACL(t *testing.T) {
	// Version 2; then the owner, user 12345, the group, the mask and others.
	const acl = "\x02\x00\x00\x00" + "\x01\x00\x07\x00\xff\xff\xff\xff" + "\x02\x00\x07\x00\x39\x30\x00\x00" +
		"\x04\x00\x00\x00\xff\xff\xff\xff" + "\x10\x00\x07\x00\xff\xff\xff\xff" + "\x20\x00\x00\x00\xff\xff\xff\xff"
	dir := t.TempDir()
	require.NoError(t, unix.Setxattr(dir, "system.posix_acl_default", []byte(acl), 0))
	require.NoError(t, build(filepath.Join(dir, "f"), Item{Mode: 0o640}, strings.NewReader("")))
	found, err := attributes(filepath.Join(dir, "f"))
	require.NoError(t, err)
	require.NotContains(t, found, "system.posix_acl_access")
}
