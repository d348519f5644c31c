package files

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func cachedFilesOf(t testing.TB, b client.Branch) *client.Files {
	t.Helper()
	files, err := client.OpenCachedFiles(t.Context(), b.Doors, b.Credentials)
	require.NoError(t, err)
	t.Cleanup(files.Close)
	return files.Files
}

// report is all that a client can read at a path.
func report(t *testing.T, files *client.Files, path string) string {
	summary := func(info fs.FileInfo) string {
		return fmt.Sprint(info.Name(), info.Mode(), info.Size(), info.ModTime())
	}
	contents, err := files.ReadFile(t.Context(), path)
	text := fmt.Sprintln(string(contents), err)
	if info, err := files.Stat(t.Context(), path); err == nil {
		text += summary(info)
	}
	infos, err := files.ReadDir(t.Context(), path)
	for _, info := range infos {
		text += "\n" + summary(info)
	}
	return fmt.Sprintln(text, err)
}

// Main, forks of it at many cuts, and their forks all change one small tree, and share one process's caches.
func TestCachedClientsAgreeWithTheDoor(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		random, ctx, top := rand.New(rand.NewPCG(seed, 0)), t.Context(), fmt.Sprint("cached", seed)
		paths := []string{top}
		for i := 0; len(paths) < 1+3+9+9; i++ {
			paths = append(paths, paths[i]+"/a", paths[i]+"/b", paths[i]+"/c")
		}
		path := func() string { return paths[1+random.IntN(len(paths)-1)] }
		change := func(files *client.Files) {
			switch random.IntN(12) { // many fail, which changes nothing
			case 0:
				_ = files.Rename(ctx, path(), path())
			case 1:
				_ = files.Link(ctx, path(), path())
			case 2, 3:
				_ = files.MkdirAll(ctx, path(), 0o755)
			case 4, 5, 6, 7:
				_ = files.Remove(ctx, path())
			default:
				_ = files.WriteFile(ctx, path(), fmt.Append(nil, random.Uint32()), 0o644)
			}
		}
		trunk := shared.Branch(t, "main")
		defer func() { sh(t, mounted(t, trunk), "rm -rf "+top) }()

		branches, caches := []client.Branch{trunk}, []*client.Files{filesOf(trunk)}
		for range *steps / 4 {
			i := len(branches) - 1 - random.IntN(min(len(branches), 6))
			switch n := random.IntN(10); {
			case n < 2:
				b := fork(t, branches[[]int{0, i}[n]].Name)
				i, branches, caches = len(branches), append(branches, b), append(caches, cachedFilesOf(t, b))
			case n < 6:
				change(caches[0])
				continue
			case n < 9:
				change(caches[i])
			default:
				change(filesOf(branches[i]))
			}
			for _, path := range paths {
				if i > 0 && random.IntN(2) == 0 {
					require.Equal(t, report(t, filesOf(branches[i]), path), report(t, caches[i], path), path)
				}
			}
		}
	})
}

func TestForksOfAnUnchangedParentShareListings(t *testing.T) {
	parent := fork(t, "main")
	names := func(b client.Branch, cached bool) int {
		files := cachedFilesOf(t, b)
		reached := shared.Arm(t, "index.admitted", "1ms")
		infos, err := files.ReadDir(t.Context(), "d")
		require.NoError(t, err)
		require.Equal(t, cached, !reached())
		return len(infos)
	}
	for _, path := range []string{"d/f", "d/g"} {
		require.NoError(t, filesOf(parent).WriteFile(t.Context(), path, nil, 0o644))
	}
	require.Equal(t, 2, names(fork(t, parent.Name), false))
	require.Equal(t, 2, names(fork(t, parent.Name), true))
	require.Equal(t, 2, names(fork(t, fork(t, parent.Name).Name), true))
	require.NoError(t, filesOf(parent).Remove(t.Context(), "d/g"))
	require.Equal(t, 1, names(fork(t, parent.Name), false))
}

func TestCachedClientNeedsNoNodeForWhatARelativeHasRead(t *testing.T) {
	trunk := shared.Branch(t, "main")
	defer func() { sh(t, mounted(t, trunk), "rm -rf kin") }()
	for _, path := range []string{"kin/still/f", "kin/busy/f"} {
		require.NoError(t, filesOf(trunk).WriteFile(t.Context(), path, []byte("old"), 0o644))
	}
	first := cachedFilesOf(t, fork(t, "main"))
	want := report(t, first, "kin/still/f")

	require.NoError(t, filesOf(trunk).WriteFile(t.Context(), "kin/busy/f", []byte("new"), 0o644))
	prepared := fork(t, "main")
	require.NoError(t, filesOf(prepared).WriteFile(t.Context(), "kin/busy/g", nil, 0o644))
	b := fork(t, prepared.Name)
	cousin := cachedFilesOf(t, b)
	require.NoError(t, cousin.WriteFile(t.Context(), "kin/still/mine", []byte("mine"), 0o644))

	reached := shared.Arm(t, "index.admitted", "1ms")
	infos, err := cousin.ReadDir(t.Context(), "kin/still")
	require.NoError(t, err)
	require.Len(t, infos, 2)
	contents, err := cousin.ReadFile(t.Context(), "kin/still/f")
	require.NoError(t, err)
	require.Equal(t, "old", string(contents))
	require.False(t, reached(), "a node read the index")
	require.Equal(t, want, report(t, cousin, "kin/still/f"))

	require.NoError(t, shared.Client.Discard(t.Context(), api.DiscardRequest{Branches: []string{b.Name}}))
	require.Eventually(t, func() bool {
		_, err := cousin.Stat(t.Context(), "kin/still/f")
		return err != nil
	}, patience, time.Millisecond)
}
