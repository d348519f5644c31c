package files

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// shape is a tree by path: each one's type, mode and contents, and all the names of its file.
type shape map[string]string

func shapeOf(t testing.TB, root string) shape {
	found, names := shape(survey(t, root)), map[uint64][]string{}
	for _, path := range slices.Sorted(maps.Keys(found)) {
		info, err := os.Lstat(filepath.Join(root, path))
		require.NoError(t, err)
		inode := info.Sys().(*syscall.Stat_t).Ino
		names[inode] = append(names[inode], path)
	}
	for _, paths := range names {
		for _, path := range paths {
			found[path] += fmt.Sprint(" ", paths)
		}
	}
	return found
}

func (s shape) isDir(path string) bool { return path == "." || strings.HasPrefix(s[path], "d") }

// side makes random changes to a tree, and notes each path that was ever not as it found it.
type side struct {
	*rand.Rand
	t       testing.TB
	root    string
	now     shape
	touched map[string]bool
}

func newSide(t testing.TB, random *rand.Rand, root string) *side {
	return &side{random, t, root, shapeOf(t, root), map[string]bool{}}
}

func (s *side) path() string {
	paths := append(slices.Sorted(maps.Keys(s.now)), ".")
	return paths[s.IntN(len(paths))]
}

func (s *side) newPath() string {
	for {
		if dir := s.path(); s.now.isDir(dir) {
			return filepath.Join(dir, []string{"a", "a.b", "b", "c", "d"}[s.IntN(5)])
		}
	}
}

// change tries until something has changed, or gives up on a tree with no room left. It never follows a link, since those lead nowhere.
func (s *side) change(adding bool) {
	for before, tries := s.now, 0; maps.Equal(before, s.now) && tries < 50; tries++ {
		name := s.path()
		old, fresh, text := filepath.Join(s.root, name), filepath.Join(s.root, s.newPath()), fmt.Append(nil, s.Uint32())
		replace := func(with func() error) error {
			if err := os.RemoveAll(old); err != nil {
				return err
			}
			s.note()
			return with()
		}
		changes := []func() error{
			func() error { return os.MkdirAll(fresh+"/a", 0o755) },
			func() error { return os.WriteFile(fresh, text, 0o644) },
			func() error { return os.Link(old, fresh) },
			func() error { return os.Symlink("/nowhere/"+string(text), fresh) },
			func() error { return os.WriteFile(old, text, 0o644) },
			func() error { return os.Chmod(old, 0o700|fs.FileMode(s.IntN(0o100))) },
			func() error { return os.RemoveAll(old) },
			func() error { return syscall.Rename(old, fresh) },
			func() error { return syscall.Rename(old, fresh) },
			func() error { return replace(func() error { return os.MkdirAll(old+"/b", 0o755) }) },
			func() error { return replace(func() error { return os.WriteFile(old, text, 0o644) }) },
		}
		if adding || name == "." {
			changes = changes[:4]
		}
		choice := s.IntN(len(changes))
		inodes := s.inodes()
		if changes[choice]() == nil {
			s.t.Log(s.root, "change", choice, name, fresh[len(s.root)+1:])
		}
		s.note()
		for path, inode := range s.inodes() { // such as an empty directory that another has replaced
			s.touched[path] = s.touched[path] || inodes[path] != inode
		}
	}
}

func (s *side) inodes() map[string]uint64 {
	inodes := map[string]uint64{}
	for path := range s.now {
		if info, err := os.Lstat(filepath.Join(s.root, path)); err == nil {
			inodes[path] = info.Sys().(*syscall.Stat_t).Ino
		}
	}
	return inodes
}

func (s *side) note() {
	before := s.now
	s.now = shapeOf(s.t, s.root)
	for _, path := range slices.Concat(slices.Collect(maps.Keys(before)), slices.Collect(maps.Keys(s.now))) {
		s.touched[path] = s.touched[path] || before[path] != s.now[path]
	}
}

// threeWay is the model. A merge must conflict if it returns nil, and may if both sides touched one path.
func threeWay(base shape, ours, theirs *side) (merged shape, contested bool) {
	merged = maps.Clone(theirs.now)
	for path, touched := range ours.touched {
		contested = contested || touched && theirs.touched[path]
		switch mine, other := ours.now[path], theirs.now[path]; {
		case mine == base[path] || mine == other:
		case other != base[path]:
			return nil, true
		case mine == "":
			delete(merged, path)
		default:
			merged[path] = mine
		}
	}
	for path := range merged {
		if !merged.isDir(filepath.Dir(path)) {
			return nil, true
		}
	}
	return merged, contested
}

func TestRandomChangesToNestedDirectoriesMerge(t *testing.T) {
	const roundsPerSeed = 20
	landed := 0
	for seed := *firstSeed * roundsPerSeed; seed < (*firstSeed+*seeds)*roundsPerSeed; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random, target := rand.New(rand.NewPCG(seed, 0)), fork(t, "main")
			dir := mounted(t, target)
			builder := newSide(t, random, dir)
			for range 16 {
				builder.change(true)
			}
			source := fork(t, target.Name)
			ours, theirs := newSide(t, random, mounted(t, source)), newSide(t, random, dir)
			for range 1 + random.IntN(4) {
				ours.change(false)
			}
			for range random.IntN(4) {
				theirs.change(false)
			}

			want, contested := threeWay(builder.now, ours, theirs)
			if conflicts := shared.Merge(t, source.Name).Conflicts; len(conflicts) > 0 {
				require.True(t, contested, "%+v", conflicts)
				want = theirs.now
			} else {
				require.NotNil(t, want, "the merge landed")
				landed++
			}
			require.Equal(t, want, shapeOf(t, dir))
		})
	}
	require.Greater(t, landed, int(*seeds)*roundsPerSeed/3, "too few merges landed to show much")
}
