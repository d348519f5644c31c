package files

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/client"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

func TestClient(t *testing.T) {
	b, ctx := fork(t, "main"), t.Context()
	files := filesOf(b)
	require.NoError(t, errors.Join(
		files.WriteFile(ctx, "./a/b/f", []byte("one"), 0o600), files.Link(ctx, "a/b/f", "a/hard"), files.Symlink(ctx, "hard", "a/soft"),
		files.MkdirAll(ctx, "a/b", 0o700), files.Rename(ctx, "a", "z"), files.Chmod(ctx, "z/hard", 0o640),
		files.WriteFile(ctx, "z/b/f", []byte("two"), 0o644), files.WriteFile(ctx, "empty", nil, 0o644),
	))
	require.Equal(t, "empty f 644\nz d 755\nz/b d 755\nz/b/f f 640\nz/hard f 640\nz/soft l 777\ntwo",
		sh(t, mounted(t, b), `find * -printf '%p %y %m\n' | LC_ALL=C sort; cat z/soft`))
	require.Empty(t, committed(t, b, "empty"))
	target, err := files.Readlink(ctx, "z/soft")
	require.NoError(t, err)
	require.Equal(t, "hard", target)

	_, err = files.ReadFile(ctx, "z")
	require.ErrorIs(t, err, syscall.EISDIR)
	_, err = files.ReadDir(ctx, "z/hard")
	require.ErrorIs(t, err, syscall.ENOTDIR)
	require.ErrorIs(t, files.Mkdir(ctx, "z", 0o755), fs.ErrExist)
	require.ErrorIs(t, files.Remove(ctx, "a"), fs.ErrNotExist)
	require.ErrorIs(t, files.Remove(ctx, "z"), syscall.ENOTEMPTY)
	require.ErrorIs(t, files.Rename(ctx, "z", "z/b/c"), client.ErrInvalid)
	require.ErrorIs(t, files.Rename(ctx, "z", ".tine"), fs.ErrPermission)
	require.ErrorIs(t, files.WriteFile(ctx, "z/soft", nil, 0o644), client.ErrInvalid)
}

func TestManySmallEditsKeepAFileShortToDescribe(t *testing.T) {
	b := fork(t, "main")
	log := open(t, mounted(t, b)+"/log", os.O_CREATE|os.O_WRONLY|os.O_APPEND)
	var want strings.Builder
	for i := range 200 {
		fmt.Fprintln(&want, i)
		_, err := fmt.Fprintln(log, i)
		require.NoError(t, errors.Join(err, log.Sync()))
	}
	require.Equal(t, want.String(), committed(t, b, "log"))
	require.LessOrEqual(t, len(stored(t, b, "log").Extents), 64)
}

func sessionOf(b client.Branch) filewire.Session {
	return filewire.Open(b.Doors.File, false, b.Credentials.User, b.Credentials.Secret)
}

func stored(t testing.TB, b client.Branch, path string) *filewire.File {
	reply, err := filewire.Call(t.Context(), sessionOf(b), filewire.StatCall, filewire.StatRequest{Path: path})
	require.NoError(t, err)
	return reply.File
}

func TestReadsStayWithinTheExtentsThatWereShown(t *testing.T) {
	b := fork(t, "main")
	require.NoError(t, filesOf(b).WriteFile(t.Context(), "f", []byte("shown, hidden"), 0o644))
	require.NoError(t, os.Truncate(mounted(t, b)+"/f", 5))
	file := stored(t, b, "f")
	_, err := sessionOf(b).ReadExtent(t.Context(), file, 0, 0, 13)
	require.ErrorIs(t, err, client.ErrInvalid)
	file.Extents[0].Length = 13
	_, err = sessionOf(b).ReadExtent(t.Context(), file, 0, 0, 13)
	require.ErrorIs(t, err, client.ErrDenied)
}

func TestRefusals(t *testing.T) {
	dir := mounted(t, fork(t, "main"))
	file := open(t, dir+"/f", os.O_CREATE|os.O_RDWR)
	require.ErrorIs(t, syscall.Setxattr(dir+"/f", "system.posix_acl_access", []byte{2, 0, 0, 0}, 0), syscall.ENOTSUP)
	require.ErrorIs(t, syscall.Fallocate(int(file.Fd()), unix.FALLOC_FL_COLLAPSE_RANGE, 0, 4096), syscall.ENOTSUP)
	require.ErrorIs(t, syscall.Mknod(dir+"/device", syscall.S_IFCHR|0o600, 0), syscall.EPERM)
	require.ErrorIs(t, file.Truncate(filewire.MaxSize+1), syscall.EFBIG)
	require.NoError(t, errors.Join(file.Truncate(filewire.MaxSize), file.Close()))
}
