package files

import (
	"fmt"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// grownDirectory returns a branch with so many files in dir, and a fork of it that has added more on both sides of them.
func grownDirectory(t *testing.T, count int) (target, source client.Branch, before, after []string) {
	fill := func(b client.Branch, prefix string, count int) (names []string) {
		require.NoError(t, filesOf(b).WriteFiles(t.Context(), func(yield func(client.File) bool) {
			for i := range count {
				names = append(names, fmt.Sprintf("%s%05d", prefix, i))
				if !yield(client.File{Path: "dir/" + names[i]}) {
					return
				}
			}
		}))
		return names
	}
	target = fork(t, "main")
	before = fill(target, "m", count)
	source = fork(t, target.Name)
	return target, source, before, slices.Concat(fill(source, "a", 100), before, fill(source, "z", 100))
}

func TestAnOpenDirectoryKeepsItsListingThroughAMerge(t *testing.T) {
	target, source, before, after := grownDirectory(t, 600)
	dir := mounted(t, target) + "/dir"
	names := func(f *os.File, n int) []string {
		names, err := f.Readdirnames(n)
		require.NoError(t, err)
		return names
	}
	require.ElementsMatch(t, before, names(open(t, dir, os.O_RDONLY), 0))
	first := open(t, dir, os.O_RDONLY)
	seen := names(first, 1)

	require.Empty(t, shared.Merge(t, source.Name).Conflicts)
	require.ElementsMatch(t, after, names(open(t, dir, os.O_RDONLY), 0))
	require.ElementsMatch(t, before, append(seen, names(first, 0)...))
	require.Empty(t, names(first, 0))

	_, err := first.Seek(0, io.SeekStart)
	require.NoError(t, err)
	require.ElementsMatch(t, after, names(first, 0))
}

func TestOnlyAMergeRestartsAListingOfSeveralPages(t *testing.T) {
	target, source, before, after := grownDirectory(t, 2100)
	session := filewire.Open(target.Doors.File, target.Doors.TLS, target.Credentials.User, target.Credentials.Secret)
	listAround := func(change func()) (names []string, calls int) {
		all, err := filewire.ListAll(filewire.ListRequest{Dir: "dir"}, filewire.AllPages, func(request filewire.ListRequest) (*filewire.ListReply, error) {
			calls++
			if calls == 2 {
				change()
			}
			return filewire.Call(t.Context(), session, filewire.ListCall, request)
		})
		require.NoError(t, err)
		for _, file := range all.Files {
			names = append(names, file.Name)
		}
		return names, calls
	}
	names, calls := listAround(func() { require.NoError(t, filesOf(target).Remove(t.Context(), "dir/"+before[0])) })
	require.Equal(t, before, names)
	require.Equal(t, 2, calls)

	names, _ = listAround(func() { require.Empty(t, shared.Merge(t, source.Name).Conflicts) })
	require.Equal(t, slices.DeleteFunc(after, func(name string) bool { return name == before[0] }), names)
}
