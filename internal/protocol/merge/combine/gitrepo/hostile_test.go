package gitrepo

import (
	"bytes"
	"compress/zlib"
	"crypto/sha1" //nolint:gosec // git's format
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

var badNames = []string{"", "/", "/b", "b/", "a//b", ".", "..", "../b", "a/../b", "./b", ".git", ".git/config", "a/.git/HEAD"}

// indexOf returns a whole index that has some names, in their order.
func indexOf(names ...string) []byte {
	x := &IndexFile{hashSize: sha1.Size}
	for _, name := range names {
		fixed := make([]byte, statSize+sha1.Size+2)
		fixed[modeAt+2], fixed[modeAt+3], fixed[statSize] = 0x81, 0xa4, 1
		x.Entries = append(x.Entries, IndexEntry{name, fixed})
	}
	x.contents = x.rebuild(x.Entries)
	return x.Bytes()
}

// store adds a loose object to a git directory.
func store(t *testing.T, dir fstest.MapFS, kind plumbing.ObjectType, contents string) plumbing.Hash {
	file, err := loaded{kind, []byte(contents)}.loose()
	require.NoError(t, err)
	hash := plumbing.ComputeHash(kind, []byte(contents))
	dir[looseName(hash)] = &fstest.MapFile{Data: file}
	return hash
}

// commitTree moves a git directory's branch to a new commit of a tree.
func commitTree(t *testing.T, dir fstest.MapFS, tree plumbing.Hash) {
	s := state{dir: dir}
	require.NoError(t, (&merger{left: maxBytes}).loadRefs(&s))
	text := fmt.Sprintf("tree %s\nparent %s\nauthor a <a@example.com> 1 +0000\ncommitter a <a@example.com> 1 +0000\n\nx\n", tree, resolve(s.refs, head))
	dir[checkedOut(s.refs)] = &fstest.MapFile{Data: []byte(store(t, dir, plumbing.CommitObject, text).String())}
}

// winner merges in layers, beside working trees that have no files.
func winner(dirs [3]fstest.MapFS, ours fs.FS) (Result, error) {
	none, no := func(string) *File { return nil }, func(string) bool { return false }
	return Merge(Request{
		Base: dirs[0], Ours: ours, Theirs: dirs[2], Source: "try", Now: time.Unix(1e9, 0), Lands: Managed, Refused: no,
		Choice:   func(string) branch.Side { return "" },
		Worktree: &Worktree{Base: none, Ours: none, Theirs: none, Hashes: Hashes{}, FromSource: no, LeavesOut: no},
	})
}

// smallMerge bounds what a merge of the tests' small repositories allocates, whatever sizes their files claim.
const smallMerge = 16 << 20

// allocated returns how many bytes some work has allocated.
func allocated(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestAnIndexHasOnlyNamesThatGitWouldWrite(t *testing.T) {
	good := indexOf(".gitignore", "a/b", "caf\xe9")
	x, err := ReadIndex(good, nil)
	require.NoError(t, err)
	require.Len(t, x.Entries, 3)
	require.NotEmpty(t, Staged(good))

	lists := [][]string{{"a", "a"}, {"b", "a"}}
	for _, name := range badNames {
		lists = append(lists, []string{name})
	}
	for _, names := range lists {
		if x, err := ReadIndex(indexOf(names...), nil); len(names) > 1 || names[0] == "" {
			require.ErrorIs(t, err, ErrFormat, "%q", names)
		} else {
			require.Empty(t, x.Entries)
		}
		require.Empty(t, Staged(indexOf(names...)), "%q", names)
	}
}

func TestATreeHasOnlyNamesThatGitWouldCheckOut(t *testing.T) {
	dirs := sides(t)
	dirs[2] = dirs[0]
	for i, name := range append([]string{"fine"}, badNames...) {
		ours := maps.Clone(dirs[0])
		blob := store(t, ours, plumbing.BlobObject, "text")
		commitTree(t, ours, store(t, ours, plumbing.TreeObject, "100644 "+name+"\x00"+string(blob[:])))
		_, err := winner(dirs, ours)
		require.Equal(t, i > 0, err != nil, "%q: %v", name, err)
	}
}

func TestARefHasANameThatATreeCanHold(t *testing.T) {
	dirs := sides(t)
	for _, name := range []string{"/b", "refs/../config", "refs/" + strings.Repeat("a", 256), "refs" + strings.Repeat("/a", 3000)} {
		ours := maps.Clone(dirs[1])
		ours["packed-refs"] = &fstest.MapFile{Data: fmt.Appendf(bytes.Clone(ours["packed-refs"].Data), "%s %s\n", emptyTree, name)}
		_, err := winner(dirs, ours)
		require.ErrorIs(t, err, ErrFormat, "%.20q", name)
	}
}

func TestATreeIsPaidForAtEachOfItsPaths(t *testing.T) {
	dirs := sides(t)
	mode, inner := "100644", store(t, dirs[1], plumbing.BlobObject, "text")
	for range 9 {
		var entries strings.Builder
		for n := range 10 {
			fmt.Fprintf(&entries, "%s %s%d\x00%s", mode, strings.Repeat("a", 250), n, inner[:])
		}
		mode, inner = "40000", store(t, dirs[1], plumbing.TreeObject, entries.String())
	}
	commitTree(t, dirs[1], inner)
	dirs[2] = dirs[0]
	_, err := winner(dirs, dirs[1])
	require.ErrorIs(t, err, errTooLarge)
}

func TestAnObjectsHeaderIsShort(t *testing.T) {
	var packed bytes.Buffer
	w := zlib.NewWriter(&packed)
	_, _ = w.Write(bytes.Repeat([]byte("a"), 16<<20)) // to memory
	require.NoError(t, w.Close())
	side := state{dir: fstest.MapFS{looseName(emptyTree): {Data: packed.Bytes()}}}
	require.Less(t, allocated(func() {
		_, err := newObjects(side, side, new(budget(maxBytes))).read(emptyTree)
		require.Error(t, err)
	}), uint64(1<<20))
}

func TestAHugeTreeIsNotDecoded(t *testing.T) {
	dir := fstest.MapFS{}
	entry := "100644 a\x00" + string(emptyTree[:])
	tree := store(t, dir, plumbing.TreeObject, strings.Repeat(entry, 1+maxParsed/len(entry)))
	_, err := newObjects(state{dir: dir}, state{dir: dir}, new(budget(maxBytes))).entries(tree)
	require.ErrorContains(t, err, "has over 16 MiB")
}

func TestDirectoriesShareTheirIgnorePatterns(t *testing.T) {
	outer := new(Ignores).With("", bytes.Repeat([]byte("x\n"), 100_000))
	require.Less(t, allocated(func() {
		inner := outer.With("d", []byte("y\n"))
		require.True(t, inner.Match("d/x", false) && inner.Match("d/y", false))
	}), uint64(1<<16))

	steps := int64(1000)
	require.False(t, outer.With("", bytes.Repeat([]byte("*z\n"), 2000)).MatchWithin(&steps, "x", false))
	require.Negative(t, steps)
}

func TestALargeFileThatCanEqualNoBlobIsNotRead(t *testing.T) {
	dir := sides(t)[0]
	unread := func(size, holes int64) *File {
		return &File{Size: size, Holes: holes, Identity: fmt.Sprint(size), WriteTo: func(io.Writer) error {
			t.Error("it has been read")
			return nil
		}}
	}
	survey := NewSurveyor(Hashes{}).Survey(dir, dir, false)
	require.Equal(t, "the file", survey.Weigh("data", nil, unread(1<<30, 0), nil).Lost)
	require.Equal(t, "its contents", survey.Weigh("data", nil, unread(1<<30, 0), unread(1<<31, 0)).Lost)
	require.Equal(t, "the file", survey.Weigh("code", nil, unread(1<<40, 1<<40), nil).Lost)
}

// spoil cuts, zeroes, repeats or overwrites a part of some data.
func spoil(random *rand.Rand, data []byte) []byte {
	from := random.IntN(len(data))
	to := from + random.IntN(min(len(data)-from, 100)+1)
	switch random.IntN(5) {
	case 0:
		return slices.Concat(data[:from], make([]byte, random.IntN(200)))
	case 1:
		return slices.Concat(data[:from], make([]byte, to-from), data[to:])
	case 2:
		return slices.Concat(data[:to], data[from:])
	default:
		const telling = "/.\x00\xff\x7f \n"
		return slices.Concat(data[:from], []byte{telling[random.IntN(len(telling))]}, data[from+1:])
	}
}

// A checksum stops only damage. Here each spoiled index and object has the right one, as a fork that means it would give it.
func TestSpoiledFilesWithGoodChecksumsLetNoBadNameThrough(t *testing.T) {
	dirs, random := sides(t), rand.New(rand.NewPCG(2, 2))
	blob := store(t, dirs[1], plumbing.BlobObject, "text")
	inner := store(t, dirs[1], plumbing.TreeObject, "100644 b\x00"+string(blob[:]))
	tree := []byte("40000 a\x00" + string(inner[:]) + "100644 code\x00" + string(blob[:]))
	index := indexOf("a/b", "a/c/d", "code", "xy")
	dirs[2] = dirs[0]
	landed, refused := 0, 0
	for range 2000 {
		ours := maps.Clone(dirs[1])
		switch random.IntN(4) {
		case 0:
			commitTree(t, ours, store(t, ours, plumbing.TreeObject, string(spoil(random, tree))))
		case 1:
			name := []string{head, "packed-refs"}[random.IntN(2)]
			ours[name] = &fstest.MapFile{Data: spoil(random, ours[name].Data)}
		default:
			body := spoil(random, index[:len(index)-sha1.Size])
			sum := sha1.Sum(body) //nolint:gosec // git's format
			ours["index"] = &fstest.MapFile{Data: append(body, sum[:]...)}
			ours[looseName(plumbing.Hash{1})] = ours[looseName(blob)]
		}
		survey := NewSurveyor(Hashes{}).Survey(dirs[2], ours, true)
		names := survey.Restaged()
		for _, name := range names {
			survey.Weigh(name, nil, nil, nil)
		}
		var result Result
		var err error
		require.Less(t, allocated(func() { result, err = winner(dirs, ours) }), uint64(smallMerge))
		if err != nil {
			refused++
		} else {
			landed++
			names = slices.Concat(names, keys(result.Files), keys(result.Write), result.Copy, result.Delete)
		}
		for _, name := range names {
			require.True(t, fs.ValidPath(strings.ToValidUTF8(name, "?")) && name != ".", "%q", name)
		}
	}
	require.Greater(t, min(landed, refused), 100)
}
