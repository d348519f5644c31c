package attach_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestModesAttributesAndLinksAreWrittenOut(t *testing.T) {
	s := newSite(t)
	const privileged, binary = fs.ModeSetuid | fs.ModeSetgid | 0o755, "\x00\xffvalue"
	label := func(name string) {
		require.NoError(t, unix.Setxattr(filepath.Join(s.tree, name), "user.label", []byte(binary), 0))
	}
	for _, name := range []string{"tool", "edited", "late", "raised", "dir/file"} {
		s.writeFile(name, "original")
	}
	for _, name := range []string{"tool", "edited"} {
		require.NoError(t, os.Chmod(filepath.Join(s.tree, name), privileged))
	}
	for _, name := range []string{"tool", "edited", "dir"} {
		label(name)
	}
	s.startNode()
	ctx, main := t.Context(), s.tineFiles("main")
	s.run(s.bin, "fork", "rollout")
	label("late")
	files := s.tineFiles("rollout")
	require.NoError(t, files.Rename(ctx, "tool", "moved"))
	require.NoError(t, files.Rename(ctx, "dir", "shared"))
	require.NoError(t, files.Chmod(ctx, "shared", fs.ModeSticky|fs.ModeSetgid|0o777))
	require.NoError(t, files.Chmod(ctx, "raised", privileged))
	for _, name := range []string{"edited", "late", "one"} {
		require.NoError(t, files.WriteFile(ctx, name, []byte("rewritten"), 0o644))
	}
	require.NoError(t, files.Link(ctx, "one", "shared/two"))
	s.run(s.bin, "merge", "rollout")
	s.await("write-back", s.writtenBack)
	require.NoError(t, main.Link(ctx, "one", "three"))
	require.NoError(t, main.WriteFile(ctx, "three", []byte("through a link"), 0o644))

	out := filepath.Join(t.TempDir(), "out")
	s.run(s.bin, "export", "main", out)
	s.run(s.bin, "detach")
	for root, labelled := range map[string][]string{s.tree: {"moved", "edited", "shared", "late"}, out + "/files": {"moved", "edited", "shared"}} {
		stat := func(name string) fs.FileInfo {
			info, err := os.Lstat(filepath.Join(root, name))
			require.NoError(t, err)
			return info
		}
		for name, mode := range map[string]fs.FileMode{
			"moved": privileged, "edited": 0o755, "raised": 0o755, "shared": fs.ModeDir | fs.ModeSticky | fs.ModeSetgid | 0o777,
		} {
			require.Equal(t, mode, stat(name).Mode(), name)
		}
		for _, name := range labelled {
			value := make([]byte, 64)
			n, err := unix.Getxattr(filepath.Join(root, name), "user.label", value)
			require.NoError(t, err, name)
			require.Equal(t, binary, string(value[:n]))
		}
		require.True(t, os.SameFile(stat("one"), stat("shared/two")) && os.SameFile(stat("one"), stat("three")), root)
		require.Contains(t, s.files(root)["one"], "through a link")
	}
}
