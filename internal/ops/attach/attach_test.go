package attach

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/indextest"
)

var seeds = flag.Int("seeds", 4, "how many seeds the random tests run")

// contents describes a tree: "dir", "->target" or a file's bytes, by path.
type contents = map[string]string

// flaky is a directory whose changes can be made to fail, before or after they take effect.
type flaky struct {
	blob.Driver
	blob.Plain
	fails atomic.Pointer[func() bool]
	slow  atomic.Pointer[func(path string)] // comes before each Replace
}

var errFlaky = errors.New("the store did not answer")

func (f *flaky) around(change func() error) error {
	fails := f.fails.Load()
	if fails != nil && (*fails)() {
		return errFlaky
	}
	if err := change(); fails == nil || !(*fails)() {
		return err
	}
	return errFlaky
}

func (f *flaky) Replace(ctx context.Context, item blob.Item, old string, contents io.ReaderAt) (tag string, err error) {
	if slow := f.slow.Load(); slow != nil {
		(*slow)(item.Path)
	}
	err = f.around(func() error { tag, err = f.Plain.Replace(ctx, item, old, contents); return err })
	return tag, err
}

func (f *flaky) Remove(ctx context.Context, path, old string) error {
	return f.around(func() error { return f.Plain.Remove(ctx, path, old) })
}

// site is a real directory under one node. The test runs the background jobs itself.
type site struct {
	testing.TB
	*mirror
	cluster   *indextest.Cluster
	root      string
	driver    *flaky
	tree      *tree.Tree
	snapshots []*branch.View
	edits     int64
}

func newSite(t testing.TB, originals contents) *site {
	s := &site{TB: t, cluster: indextest.Start(t, 1, index.Config{Shards: 1}), root: t.TempDir()}
	driver, err := blob.OpenDir(s.root)
	require.NoError(t, err)
	s.driver = &flaky{Driver: driver, Plain: driver.(blob.Plain)}
	store := blob.NewStore(s.driver)
	store.SetCacheBytes(0)
	s.mirror = newMirror(s.cluster.Index(0), index.Files, store)
	s.tree = tree.New(s.index, store)
	for name, text := range originals {
		s.outside(name, text)
	}
	return s
}

func attached(t testing.TB, originals contents) *site {
	s := newSite(t, originals)
	s.listed.Store(smallTree) // as in a large tree, whose digests come later
	require.NoError(t, s.adoptAll(t.Context()))
	require.NoError(t, s.digestAll(t.Context()))
	return s
}

// outside changes a real path behind Tine's back. An empty text removes it.
func (s *site) outside(name, text string) {
	path := filepath.Join(s.root, name)
	if info, err := os.Lstat(path); text == "dir" && err == nil && info.IsDir() {
		return
	}
	require.NoError(s, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.RemoveAll(path)))
	switch target, isLink := strings.CutPrefix(text, "->"); {
	case text == "":
	case text == "dir":
		require.NoError(s, os.Mkdir(path, 0o755))
	case isLink:
		require.NoError(s, os.Symlink(target, path))
	default:
		s.edits++ // a file system's own clock may not have ticked
		require.NoError(s, errors.Join(os.WriteFile(path, []byte(text), 0o644), os.Chtimes(path, time.Time{}, time.Unix(s.edits, 0))))
	}
}

func writeOp(name, text string) filewire.Op {
	edit := filewire.Edit{Keep: new(int64(0)), Writes: []filewire.Write{{Data: []byte(text)}}}
	return filewire.Op{Verb: filewire.Create, Path: name, Mode: 0o644, Parents: true, Edit: edit}
}

func (s *site) try(ops ...filewire.Op) error {
	for i := range ops {
		ops[i].Time = time.Now().UnixNano()
	}
	_, err := s.tree.Apply(s.Context(), mainView, "", &filewire.ApplyRequest{Ops: ops})
	return err
}

func (s *site) apply(ops ...filewire.Op) { require.NoError(s, s.try(ops...)) }

func (s *site) shown(view *branch.View) (contents, error) {
	found := contents{}
	for dirs := []string{""}; len(dirs) > 0; dirs = dirs[1:] {
		for after, more := "", true; more; {
			page, err := s.tree.List(s.Context(), view, dirs[0], after)
			require.NoError(s, err)
			for _, item := range page.Items {
				name := filewire.Join(dirs[0], item.Name)
				var text bytes.Buffer
				if err := s.tree.Read(s.Context(), &text, item.Entry.Extents, 0, item.Entry.Size); err != nil {
					return nil, err
				}
				found[name] = describe(item.Entry.Mode, item.Entry.Target, text.Bytes())
				if item.Entry.Mode.IsDir() {
					dirs = append(dirs, name)
				}
				after = item.Name
			}
			more = page.More
		}
	}
	return found, nil
}

func describe(mode fs.FileMode, target string, text []byte) string {
	switch {
	case mode.IsDir():
		return "dir"
	case target != "":
		return "->" + target
	case mode&0o100 != 0:
		return "+x " + string(text)
	}
	return string(text)
}

func (s *site) shows(view *branch.View, want contents) {
	s.Helper()
	found, err := s.shown(view)
	require.NoError(s, err)
	require.Equal(s, want, found)
}

func (s *site) real() contents {
	found := contents{}
	require.NoError(s, filepath.Walk(s.root, func(path string, info fs.FileInfo, err error) error {
		name, _ := filepath.Rel(s.root, path)
		if name == blob.Reserved {
			return fs.SkipDir
		}
		if err == nil && name != "." {
			target, _ := os.Readlink(path)
			text, _ := os.ReadFile(path)
			found[name] = describe(info.Mode(), target, text)
		}
		return err
	}))
	return found
}

// diverged writes back, audits, and returns the status's paths.
func (s *site) diverged() (paths []string) {
	ctx := s.Context()
	require.NoError(s, errors.Join(s.follow(ctx), s.retry(ctx), s.audit(ctx)))
	status, err := s.status(ctx)
	require.NoError(s, err)
	require.Zero(s, status.Pending)
	for _, p := range status.Paths {
		s.Log(p.Path, p.Reason)
		paths = append(paths, p.Path+map[bool]string{true: " unwritten"}[p.Unwritten])
	}
	return paths
}

func (s *site) rescan(dryRun bool) api.RescanReply {
	stores := &Stores{index: s.index, mirrors: []*mirror{s.mirror}}
	reply, err := stores.Rescan(s.Context(), api.RescanRequest{DryRun: dryRun}, func(context.Context) (string, branch.Version, error) {
		view := s.cluster.Fork(mainView)
		s.snapshots = append(s.snapshots, view)
		return "snapshot", view.Cut.Index, nil
	})
	require.NoError(s, err)
	return reply
}

func (s *site) agrees(want contents) {
	s.Helper()
	require.Empty(s, s.diverged())
	s.shows(mainView, want)
	require.Equal(s, want, s.real())
}

func TestAttachCopiesNothing(t *testing.T) {
	t.Parallel()
	want := contents{"a": "dir", "a/b": "1", "a.b": "2", "a-": "dir", "\xff\n": "3", "out": "->/etc/passwd"}
	s := newSite(t, want)
	require.NoError(t, s.adoptAll(t.Context()))
	s.shows(mainView, want)
	require.Empty(t, s.diverged())
	for id, err := range s.blobs.List(t.Context(), time.Time{}, blob.EndOfTime) {
		require.Fail(t, "contents were stored", "%s %v", id, err)
	}
}

func TestStoreOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	s := newSite(t, nil)
	_, err := s.blobs.Unguarded().Write(t.Context(), 7, strings.NewReader("theirs"))
	require.NoError(t, err)
	require.ErrorIs(t, s.adoptAll(t.Context()), errTaken)
}

func TestPausedListingCannotUndoAWrite(t *testing.T) {
	t.Parallel()
	s := attached(t, contents{"a": "original"})
	s.apply(writeOp("a", "written"))
	require.ErrorIs(t, s.list(t.Context(), listing{}), errListed)
	require.ErrorIs(t, s.finish(t.Context(), listing{}), errListed)
	s.agrees(contents{"a": "written"})
}

func TestOutsideChangesAreReportedAndAdopted(t *testing.T) {
	t.Parallel()
	s := attached(t, contents{"changed": "1", "removed": "2", "d/x": "3", "mode": "4", "same": "5"})
	fork := s.cluster.Fork(mainView)
	s.outside("changed", "11")
	s.outside("removed", "")
	s.outside("d", "now a file")
	s.outside("new/y", "6")
	require.NoError(t, os.Chmod(filepath.Join(s.root, "mode"), 0o755))
	require.Equal(t, []string{"changed", "d", "d/x", "mode", "new", "new/y", "removed"}, s.diverged())
	_, err := s.shown(fork)
	require.ErrorIs(t, err, blob.ErrChanged)

	require.Equal(t, 7, s.rescan(true).Counts[branch.Files])
	require.Equal(t, 7, s.rescan(false).Counts[branch.Files])
	s.agrees(contents{"changed": "11", "d": "now a file", "mode": "+x 4", "same": "5", "new": "dir", "new/y": "6"})
	require.Empty(t, s.snapshots)
}

func TestOriginalIsPreservedAfterAnOutsideChangeOfMode(t *testing.T) {
	t.Parallel()
	s := attached(t, contents{"a": "original"})
	fork := s.cluster.Fork(mainView)
	require.NoError(t, os.Chmod(filepath.Join(s.root, "a"), 0o755))
	s.rescan(false)
	s.apply(writeOp("a", "written"))
	s.agrees(contents{"a": "+x written"})
	s.shows(fork, contents{"a": "original"})
}

func TestChangeOnBothSidesLosesNeither(t *testing.T) {
	t.Parallel()
	s := attached(t, contents{"both": "1", "emptied/x": "2", "filled": "dir"})
	s.outside("both", "outside")
	s.outside("emptied/y", "outside")
	s.outside("filled", "")
	s.apply(writeOp("both", "inside"), writeOp("filled/z", "inside"),
		filewire.Op{Verb: filewire.Unlink, Path: "emptied/x"}, filewire.Op{Verb: filewire.Rmdir, Path: "emptied"})
	require.Equal(t, []string{"both unwritten", "emptied unwritten", "emptied/y", "filled", "filled/z unwritten"}, s.diverged())
	want := contents{"both": "outside", "emptied": "dir", "emptied/y": "outside"}
	require.Equal(t, want, s.real())
	require.ErrorContains(t, s.flush(t.Context()), "would be lost")

	s.rescan(false)
	s.agrees(want)
	require.Len(t, s.snapshots, 1)
	s.shows(s.snapshots[0], contents{"both": "inside", "filled": "dir", "filled/z": "inside"})
	require.NoError(t, s.flush(t.Context()))
}

func TestWriteBackFollowsNoLinkAndGrantsNoPrivilege(t *testing.T) {
	t.Parallel()
	s, elsewhere := attached(t, contents{"d": "dir"}), t.TempDir()
	s.outside("d", "->"+elsewhere)
	s.apply(writeOp("d/x", "1"), filewire.Op{Verb: filewire.Create, Path: "suid", Mode: fs.ModeSetuid | 0o755})
	require.Equal(t, []string{"d", "d/x unwritten"}, s.diverged())
	require.NoFileExists(t, filepath.Join(elsewhere, "x"))
	info, err := os.Stat(filepath.Join(s.root, "suid"))
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o755), info.Mode())
}

func randomPath(random *rand.Rand) string {
	names := make([]string, 1+random.IntN(3))
	for i := range names {
		names[i] = []string{"a", "b", "a.b"}[random.IntN(3)]
	}
	return strings.Join(names, "/")
}

// scramble tries a random change to main. Many are refused.
func (s *site) scramble(random *rand.Rand) {
	name, text := randomPath(random), fmt.Sprint(random.Uint32())
	ops := []filewire.Op{
		writeOp(name, text),
		{Verb: filewire.Update, Path: name, Edit: filewire.Edit{Append: true, Writes: []filewire.Write{{Data: []byte(text)}}}},
		{Verb: filewire.Update, Path: name, Edit: filewire.Edit{Mode: new(fs.FileMode(0o755))}},
		{Verb: filewire.Create, Path: name, Mode: fs.ModeDir | 0o755},
		{Verb: filewire.Create, Path: name, Mode: fs.ModeSymlink | 0o777, To: text},
		{Verb: filewire.Remove, Path: name},
		{Verb: filewire.Remove, Path: name},
		{Verb: filewire.Rename, Path: name, To: randomPath(random)},
		{Verb: filewire.Exchange, Path: name, To: randomPath(random)},
		{Verb: filewire.Link, Path: name, To: randomPath(random)},
	}
	_ = s.try(ops[random.IntN(len(ops))])
}

func eachSeed(t *testing.T, test func(*site, *rand.Rand)) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			test(attached(t, contents{"a/a/a": "1", "a/a/b": "2", "a/b": "3", "a.b/a": "4", "b": "5"}), rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

// Main changes while a store that fails is written back, and unseen blobs are collected.
func TestWriteBackConvergesAndForksKeepTheirContents(t *testing.T) {
	eachSeed(t, func(s *site, random *rand.Rand) {
		ctx, forks := s.Context(), map[*branch.View]contents{}
		var calls atomic.Uint64
		for round := range 6 {
			fork := s.cluster.Fork(mainView)
			forks[fork] = s.real()
			s.driver.fails.Store(new(func() bool { return calls.Add(1)%5 == 0 }))
			var following sync.WaitGroup
			var done atomic.Bool
			following.Go(func() {
				for !done.Load() {
					if err := errors.Join(s.follow(ctx), s.audit(ctx)); err != nil {
						s.Error(err)
						return
					}
				}
			})
			for range 30 * (1 + round%2) {
				s.scramble(random)
			}
			done.Store(true)
			following.Wait()
			s.driver.fails.Store(nil)

			want, err := s.shown(mainView)
			require.NoError(s, err)
			s.agrees(want)
			s.reclaim(forks)
			for fork, want := range forks {
				s.shows(fork, want)
			}
		}
		s.reclaim(nil)
		want := s.real()
		s.shows(mainView, want)
		s.requireOnlyMainsBlobs()
	})
}

// A node that was paused goes on writing back beside its successor.
func TestTwoNodesWriteBackAtOnce(t *testing.T) {
	eachSeed(t, func(s *site, random *rand.Rand) {
		fork, originals := s.cluster.Fork(mainView), s.real()
		for range 40 {
			name := fmt.Sprint("file", random.IntN(3))
			s.apply(writeOp(name, fmt.Sprint(random.Uint32())))
			s.scramble(random)
			var both sync.WaitGroup
			for range 2 {
				m := newMirror(s.index, s.space, blob.NewStore(s.driver))
				both.Go(func() { assert.NoError(s, m.follow(s.Context())) })
			}
			both.Wait()
		}
		want, err := s.shown(mainView)
		require.NoError(s, err)
		s.diverged()
		s.agrees(want)
		s.shows(fork, originals)
	})
}

func (s *site) reclaim(forks map[*branch.View]contents) {
	versions, err := s.index.Versions(s.Context())
	require.NoError(s, err)
	retention := &branch.Retention{Horizon: branch.Horizon{Index: versions}, Cuts: map[branch.ID][]*branch.Cut{}}
	for fork := range forks {
		retention.Cuts[branch.Main] = append(retention.Cuts[branch.Main], fork.Cut)
	}
	require.NoError(s, s.index.Prune(s.Context(), retention))
	require.NoError(s, s.index.CollectBlobs(s.Context(), map[index.Space]*blob.Store{index.Files: s.blobs}))
}

// requireOnlyMainsBlobs checks that a preserved original, which here is one byte, went with its last version.
func (s *site) requireOnlyMainsBlobs() {
	used := map[blob.ID]bool{}
	require.NoError(s, s.index.Read(s.Context(), mainView, func(r index.Reader) error {
		for record := range r.Scan(index.Files, "", "") {
			for _, extent := range record.Entry.Extents {
				used[extent.Blob] = true
			}
		}
		return nil
	}))
	for id, err := range s.blobs.List(s.Context(), time.Time{}, time.Now().Add(time.Hour)) {
		require.NoError(s, err)
		require.True(s, used[id] || id.Size() > 1, "%s is left over", id)
	}
}

// Both sides change at random. Write-back must leave every outside write alone, and a rescan must end the differences.
func TestRescanConverges(t *testing.T) {
	eachSeed(t, func(s *site, random *rand.Rand) {
		for range 15 {
			written := contents{}
			for range 3 {
				name := randomPath(random)
				if dir, _ := filewire.Split(name); dir == "" || s.real()[dir] == "dir" {
					written[name] = []string{"", "dir", fmt.Sprint("outside ", random.Uint32())}[random.IntN(3)]
					s.outside(name, written[name])
				}
			}
			before := s.real()
			for range 8 {
				s.scramble(random)
			}
			s.diverged()
			s.rescan(false)
			require.Empty(s, s.diverged())
			after := s.real()
			s.shows(mainView, after)
			for name, text := range written {
				if strings.HasPrefix(text, "outside") && before[name] == text {
					require.Equal(s, text, after[name])
				}
			}
		}
	})
}
