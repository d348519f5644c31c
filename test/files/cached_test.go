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
			if i > 0 && random.IntN(4) == 0 { // a new lease, on a branch that may have written
				caches[i] = cachedFilesOf(t, branches[i])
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

// listingsFor counts those that the doors answer while a directory is searched.
func listingsFor(t *testing.T, dir string, files int) int {
	asked := func() int { return shared.Counted(t, `tine_request_seconds_count{door="file",op="list"}`) }
	before := asked()
	require.Equal(t, fmt.Sprintln(files), sh(t, dir, "find . -name file | wc -l"))
	return asked() - before
}

func TestMountsShareListingsThoughMainAndTheirOwnBranchesHaveWritten(t *testing.T) {
	const dirs = 40
	trunk := shared.Branch(t, "main")
	writeAll := func(name string) {
		for i := range dirs {
			require.NoError(t, filesOf(trunk).WriteFile(t.Context(), fmt.Sprintf("spans/%d/%s", i, name), nil, 0o644))
		}
	}
	defer func() { sh(t, mounted(t, trunk), "rm -rf spans") }()
	mounted(t, fork(t, "main")) // from which on the mount process knows main's history
	writeAll("file")
	task := fork(t, "main")
	first, old := mounted(t, fork(t, task.Name)), mounted(t, fork(t, task.Name))
	require.GreaterOrEqual(t, listingsFor(t, first+"/spans", dirs), dirs)

	writeAll("news")
	mounted(t, fork(t, "main"))
	require.Less(t, listingsFor(t, old+"/spans", dirs), 4, "main has changed them since")

	for _, mount := range []func(testing.TB, client.Branch) string{mounted, owned} {
		b := fork(t, task.Name)
		require.NoError(t, filesOf(b).Remove(t.Context(), "spans/1/file"))
		require.NoError(t, filesOf(b).WriteFile(t.Context(), "spans/2/file", []byte("mine"), 0o644))
		dir := mount(t, b) + "/spans"
		require.Less(t, listingsFor(t, dir, dirs-1), 8, "the fork has written")
		require.Equal(t, "mine", read(t, dir+"/2/file"))
	}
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
