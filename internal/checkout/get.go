package checkout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// atOnce bounds a checkout's calls in progress.
const atOnce = 16

// Get copies the directory at path in a branch, as it was at one instant, to an empty or new one, and returns how many names it made. If it fails, it leaves that empty.
func Get(ctx context.Context, b client.Branch, path string, p Place) (int, error) {
	if err := filewire.CheckPath(path); err != nil {
		return 0, err
	}
	if err := os.MkdirAll(p.Dir, 0o777); err != nil {
		return 0, err
	}
	for _, dir := range []string{p.Dir, p.State} {
		if entries, _ := os.ReadDir(dir); len(entries) > 0 {
			return 0, fmt.Errorf("%s is not empty; give an empty or new directory", dir)
		}
	}
	if err := os.MkdirAll(p.stateDir(), 0o777); err != nil {
		return 0, err
	}
	c, err := enter(p)
	if err != nil {
		return 0, err
	}
	defer c.Close()
	if p.Exists() {
		return 0, fmt.Errorf("another checkout has just been made in %s", p.Dir)
	}
	c.state = state{Format: format, Branch: b.Name, Proof: proofOf(b), Path: path, Base: paths{}, Local: map[string]local{}}
	c.connect(b)
	if err := c.fill(ctx); err != nil {
		entries, _ := os.ReadDir(p.Dir)
		for _, entry := range entries {
			_ = c.root.RemoveAll(entry.Name()) // the first error says more
		}
		return 0, err
	}
	return len(c.Local), nil
}

// fill copies the tree as it was at one instant. Contents that are replaced meanwhile may be reclaimed before they are read.
// It then goes on to a later instant, and copies only what differs.
func (c *Checkout) fill(ctx context.Context) (err error) {
	files := listing{}
	for try, whole := 0, false; !whole; try++ {
		if try == maxTries {
			return c.errRestless()
		}
		if c.Made, err = c.list(ctx, files); err != nil {
			return err
		}
		if whole, err = c.copyAll(ctx, files); err != nil {
			return err
		}
	}
	_, root, err := c.lookAt("")
	if err != nil {
		return err
	}
	c.Base[""], c.Root = remoteOf(files[""], bare(files[""].Mode, "")), root.File
	for path := range c.Local {
		c.describe(c.Base[path], path)
	}
	// Directories get their modes last, and from the bottom up, since one may forbid what is left to do in it.
	for _, path := range slices.Backward(slices.Sorted(maps.Keys(c.Local))) {
		if !files[path].Mode.IsDir() {
			continue
		}
		dir, err := c.openDir(path)
		if err != nil {
			return err
		}
		if err := errors.Join(c.setAttributes(path, files[path]), dir.Sync(), dir.Close()); err != nil {
			return err
		}
	}
	if err := errors.Join(c.flush(""), c.trustCopies(), c.stateDir.WriteFile(ignoreName, []byte("*\n"), 0o666)); err != nil {
		return err
	}
	return c.save()
}

// trustCopies spares the first sync from reading them, where it can. Nobody has mapped them yet.
func (c *Checkout) trustCopies() error {
	root, err := c.root.Open(".")
	if err != nil {
		return err
	}
	defer root.Close()
	if timesStores(root) {
		for path, made := range c.Local {
			made.Sure = made.Stamp.aged()
			c.Local[path] = made
		}
	}
	return nil
}

// copyAll makes the directory like a listing, and reports whether the branch still had all the contents.
func (c *Checkout) copyAll(ctx context.Context, files listing) (whole bool, _ error) {
	if files[""] == nil {
		return false, fmt.Errorf("%s has no directory %q", c.Branch, c.Path)
	}
	if files[blob.Reserved] != nil {
		return false, fmt.Errorf("%q has the name that a checkout keeps for itself; check out the directory above", c.inBranch(blob.Reserved))
	}
	if err := c.removeOutdated(files); err != nil {
		return false, err
	}
	missing := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(path string) bool { return path == "" || c.Base[path] != nil })
	var mu sync.Mutex // for the state, and whole
	whole = true
	copyOne := func(ctx context.Context, path string) error {
		made, err := c.make(ctx, path, files[path])
		if err != nil && c.wasReplaced(ctx, path, files[path], err) {
			mu.Lock()
			defer mu.Unlock()
			whole = false
			return c.root.Remove(path)
		} else if err != nil {
			return fmt.Errorf("copying %q: %w", c.inBranch(path), err)
		}
		_, twin, err := c.lookAt(path)
		mu.Lock()
		defer mu.Unlock()
		c.Base[path], c.Local[path] = remoteOf(files[path], made), local{Content: made, Stamp: twin}
		c.Base[path].pair(twin)
		return err
	}
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	var err error
	for _, path := range missing {
		if err = cmp.Or(err, running.Err()); err != nil {
			break
		}
		if files[path].Mode.IsDir() { // before what is in it
			err = copyOne(running, path)
		} else {
			group.Go(func() error { return copyOne(running, path) })
		}
	}
	err = cmp.Or(group.Wait(), err)
	return whole, err
}

// wasReplaced reports whether a failure to copy a file may be because the branch no longer has that version.
func (c *Checkout) wasReplaced(ctx context.Context, path string, file *filewire.File, failure error) bool {
	if errors.Is(failure, filewire.ErrStale) {
		return true
	}
	var local *fs.PathError
	if errors.As(failure, &local) || errors.Is(failure, branch.ErrUnavailable) || !file.Mode.IsRegular() {
		return false
	}
	now, err := c.stat(ctx, path) // an attached original that write-back has replaced fails in another way
	return err == nil && now.Version() != file.Version()
}

// removeOutdated removes the copies that a later listing does not have. A directory that it has stays, with its new attributes.
func (c *Checkout) removeOutdated(files listing) error {
	for _, path := range slices.Backward(slices.Sorted(maps.Keys(c.Base))) {
		switch was, now := c.Base[path], files[path]; {
		case was.Content.Mode.IsDir() && now.Version().Mode.IsDir():
			made := local{Content: bare(now.Mode, ""), Stamp: c.Local[path].Stamp}
			c.Base[path], c.Local[path] = remoteOf(now, made.Content), made
			c.Base[path].pair(made.Stamp)
		case was.Version != now.Version():
			if err := c.root.Remove(path); err != nil {
				return err
			}
			delete(c.Base, path)
			delete(c.Local, path)
		}
	}
	return nil
}

func (c *Checkout) make(ctx context.Context, path string, file *filewire.File) (made content, err error) {
	made = bare(file.Mode, file.Target)
	switch file.Mode.Type() {
	case fs.ModeDir:
		return made, c.root.Mkdir(path, 0o700)
	case fs.ModeSymlink:
		return made, c.root.Symlink(file.Target, path)
	case fs.ModeNamedPipe:
		err = c.mknod(path, unix.S_IFIFO)
	case fs.ModeSocket:
		err = c.mknod(path, unix.S_IFSOCK)
	default:
		return c.download(ctx, path, file)
	}
	if err != nil {
		return made, err
	}
	return made, c.setAttributes(path, file)
}

func (c *Checkout) mknod(path string, kind uint32) error {
	dir, name := filewire.Split(path)
	opened, err := c.root.Open("./" + dir)
	if err != nil {
		return err
	}
	defer opened.Close()
	return unix.Mknodat(int(opened.Fd()), name, kind|0o600, 0)
}

// setAttributes leaves out the set-id bits, which would lend this user's rights to the branch's programs.
func (c *Checkout) setAttributes(path string, file *filewire.File) error {
	return errors.Join(c.root.Chtimes(path, time.Time{}, time.Unix(0, file.Modified)), c.root.Chmod(path, file.Mode.Perm()))
}

func (c *Checkout) download(ctx context.Context, path string, file *filewire.File) (content, error) {
	out, err := c.root.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return content{}, err
	}
	read, err := c.read(ctx, file, sparse{out})
	return read, errors.Join(err, out.Truncate(file.Size), c.setAttributes(path, file), out.Sync(), out.Close())
}

// sparse leaves a hole where a whole write is zeros.
type sparse struct{ file *os.File }

func (s sparse) Write(data []byte) (int, error) {
	if slices.ContainsFunc(data, func(b byte) bool { return b != 0 }) {
		return s.file.Write(data)
	}
	return len(data), s.Skip(int64(len(data)))
}

// Skip implements filewire.Skipper.
func (s sparse) Skip(n int64) error {
	_, err := s.file.Seek(n, io.SeekCurrent)
	return err
}

// read returns the content of one of the branch's files, and copies the bytes of a regular one to w.
func (c *Checkout) read(ctx context.Context, file *filewire.File, w io.Writer) (content, error) {
	if !file.Mode.IsRegular() {
		return bare(file.Mode, file.Target), nil
	}
	sum := newSummer(w, file.Size)
	err := c.session.Copy(ctx, sum, file)
	return contentOf(file.Mode, sum.end()), err
}

// stat returns nil if the branch has nothing at a path.
func (c *Checkout) stat(ctx context.Context, path string) (*filewire.File, error) {
	reply, err := filewire.Call(ctx, c.session, filewire.StatCall, filewire.StatRequest{Path: c.inBranch(path)})
	if err != nil {
		return nil, err
	}
	return reply.File, nil
}
