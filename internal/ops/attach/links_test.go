package attach

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/blob"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

func (s *site) linkOutside(from string, names ...string) {
	for _, name := range names {
		require.NoError(s, os.Link(filepath.Join(s.root, from), filepath.Join(s.root, name)))
	}
}

// oneFile requires that the names are all of one file, in main and at their real paths.
func (s *site) oneFile(names ...string) {
	s.Helper()
	first, err := s.tree.Stat(s.Context(), mainView, names[0])
	require.NoError(s, err)
	for _, name := range names {
		entry, err := s.tree.Stat(s.Context(), mainView, name)
		require.NoError(s, err)
		require.Equal(s, first.Inode, entry.Inode, name)
		require.True(s, slices.Equal(names, entry.Links), "%s has links %q", name, entry.Links)
		var a, b unix.Stat_t
		require.NoError(s, unix.Lstat(filepath.Join(s.root, names[0]), &a))
		require.NoError(s, unix.Lstat(filepath.Join(s.root, name), &b))
		require.Equal(s, a.Ino, b.Ino, name)
	}
}

func TestAttachedHardLinksStayOneFile(t *testing.T) {
	s := newSite(t, contents{"a": "one", "d": "dir", "lone": "one"})
	s.linkOutside("a", "d/b", "z")
	require.NoError(t, s.adoptAll(t.Context()))
	s.oneFile("a", "d/b", "z")
	before := s.cluster.Fork(mainView)

	s.apply(writeOp("d/b", "two"), filewire.Op{Verb: filewire.Rename, Path: "z", To: "y"})
	require.NoError(t, s.follow(t.Context()))
	s.agrees(contents{"a": "two", "d": "dir", "d/b": "two", "y": "two", "lone": "one"})
	s.oneFile("a", "d/b", "y")
	s.shows(before, contents{"a": "one", "d": "dir", "d/b": "one", "z": "one", "lone": "one"})
}

func TestRescanFollowsHardLinks(t *testing.T) {
	s := newSite(t, contents{"a": "one"})
	s.linkOutside("a", "b", "c")
	require.NoError(t, s.adoptAll(t.Context()))
	adopt := func(want contents, linked ...string) {
		t.Helper()
		require.Empty(t, s.rescan(false).Snapshots)
		require.NoError(t, s.follow(t.Context()))
		s.agrees(want)
		s.oneFile(linked...)
	}
	s.outside("a", "")
	adopt(contents{"b": "one", "c": "one"}, "b", "c")
	s.linkOutside("b", "d")
	adopt(contents{"b": "one", "c": "one", "d": "one"}, "b", "c", "d")
	require.NoError(t, os.WriteFile(filepath.Join(s.root, "c"), []byte("in place"), 0o644))
	adopt(contents{"b": "in place", "c": "in place", "d": "in place"}, "b", "c", "d")
	s.outside("b", "replaced")
	adopt(contents{"b": "replaced", "c": "in place", "d": "in place"}, "c", "d")
}

func TestAttributesChangedThroughTineAreWrittenBack(t *testing.T) {
	s := newSite(t, contents{"f": "text", "d": "dir"})
	for _, name := range []string{"f", "d"} {
		for _, attribute := range []string{"user.kept", "user.gone"} {
			require.NoError(t, unix.Setxattr(filepath.Join(s.root, name), attribute, []byte("old"), 0))
		}
	}
	require.NoError(t, s.adoptAll(t.Context()))
	for _, name := range []string{"f", "d"} {
		for _, change := range []filewire.Xattr{{Name: "user.gone", Remove: true}, {Name: "user.new", Value: "new"}} {
			s.apply(filewire.Op{Verb: filewire.Update, Path: name, Edit: filewire.Edit{Xattr: &change}})
		}
		require.Error(t, s.try(filewire.Op{Verb: filewire.Update, Path: name, Edit: filewire.Edit{Xattr: &filewire.Xattr{Name: "trusted.x"}}}))
		require.NoError(t, s.follow(t.Context()))
		item, err := s.plain.Stat(t.Context(), name)
		require.NoError(t, err)
		require.Equal(t, map[string]string{"user.kept": "old", "user.new": "new"}, blob.UserAttributes(item.Meta))
	}
}

func TestRescanKeepsWrittenLinksInARenamedDirectory(t *testing.T) {
	for _, to := range []string{"b", "z"} { // before the old name and the other link, and after them
		s := newSite(t, contents{"f": "one", "d": "dir"})
		s.linkOutside("f", "d/g")
		require.NoError(t, s.adoptAll(t.Context()))
		s.apply(writeOp("f", "two"))
		require.NoError(t, s.follow(t.Context()))
		require.NoError(t, os.Rename(filepath.Join(s.root, "d"), filepath.Join(s.root, to)))
		require.Empty(t, s.rescan(false).Snapshots)
		names := slices.Sorted(slices.Values([]string{"f", to + "/g"}))
		s.oneFile(names...)
		s.agrees(contents{"f": "two", to: "dir", to + "/g": "two"})

		s.apply(writeOp("f", "three"))
		require.NoError(t, s.follow(t.Context()))
		s.agrees(contents{"f": "three", to: "dir", to + "/g": "three"})
		s.oneFile(names...)
	}
}
