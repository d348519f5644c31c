package checkout

import (
	"context"
	"crypto/sha256"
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
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// atOnce bounds a checkout's calls in progress.
const atOnce = 16

// Get copies the directory at path in a branch to an empty or new one, and returns how many names it made. If it fails, it leaves that empty.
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

func (c *Checkout) fill(ctx context.Context) error {
	top, err := c.stat(ctx, "")
	if err != nil {
		return err
	}
	if top == nil || !top.Mode.IsDir() {
		return fmt.Errorf("%s has no directory %q", c.Branch, c.Path)
	}
	_, root, err := c.lookAt("")
	if err != nil {
		return err
	}
	c.Base[""], c.Root = remoteOf(top, bare(top.Mode, "")), root.File
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	copying := &copier{Checkout: c, group: group, dirs: map[string]*filewire.File{}}
	group.Go(func() error { return copying.list(running, "") })
	if err := group.Wait(); err != nil {
		return err
	}
	// Directories get their modes last, and from the bottom up, since one may forbid what is left to do in it.
	for _, path := range slices.Backward(slices.Sorted(maps.Keys(copying.dirs))) {
		dir, err := c.openDir(path)
		if err != nil {
			return err
		}
		if err := errors.Join(c.setAttributes(path, copying.dirs[path]), dir.Sync(), dir.Close()); err != nil {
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

// copier is the work of one Get.
type copier struct {
	*Checkout
	group *errgroup.Group

	mu   sync.Mutex // for dirs and the state
	dirs map[string]*filewire.File
}

func (c *Checkout) entries(ctx context.Context, dir string) ([]*filewire.File, error) {
	listed, err := filewire.ListAll(filewire.ListRequest{Dir: c.inBranch(dir)}, true, func(r filewire.ListRequest) (*filewire.ListReply, error) {
		return filewire.Call(ctx, c.session, filewire.ListCall, r)
	})
	if err != nil {
		return nil, fmt.Errorf("listing %q: %w", c.inBranch(dir), err)
	}
	return listed.Files, nil
}

func (c *copier) list(ctx context.Context, dir string) error {
	files, err := c.entries(ctx, dir)
	if err != nil {
		return err
	}
	for _, file := range files {
		path := filewire.Join(dir, file.Name)
		if path == blob.Reserved {
			return fmt.Errorf("%q has the name that a checkout keeps for itself; check out the directory above", c.inBranch(path))
		}
		work := func() error { return c.copy(ctx, path, file) }
		if c.group.TryGo(work) {
			continue
		}
		if err := work(); err != nil { // waiting for a place could leave every place waiting
			return err
		}
	}
	return nil
}

func (c *copier) copy(ctx context.Context, path string, file *filewire.File) error {
	made, err := c.make(ctx, path, file)
	if err != nil {
		return fmt.Errorf("copying %q: %w", c.inBranch(path), err)
	}
	_, twin, err := c.lookAt(path)
	if err != nil {
		return err
	}
	c.mu.Lock()
	c.Base[path], c.Local[path] = remoteOf(file, made), local{Content: made, Stamp: twin}
	c.Base[path].pair(twin)
	if file.Mode.IsDir() {
		c.dirs[path] = file
	}
	c.mu.Unlock()
	if file.Mode.IsDir() {
		return c.list(ctx, path)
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
	_, err := s.file.Seek(int64(len(data)), io.SeekCurrent)
	return len(data), err
}

// read returns the content of one of the branch's files, and copies the bytes of a regular one to w.
func (c *Checkout) read(ctx context.Context, file *filewire.File, w io.Writer) (content, error) {
	if !file.Mode.IsRegular() {
		return bare(file.Mode, file.Target), nil
	}
	sum := sha256.New()
	err := c.session.Copy(ctx, io.MultiWriter(w, sum), file)
	return contentOf(file.Mode, sum.Sum(nil)), err
}

// stat returns nil if the branch has nothing at a path.
func (c *Checkout) stat(ctx context.Context, path string) (*filewire.File, error) {
	reply, err := filewire.Call(ctx, c.session, filewire.StatCall, filewire.StatRequest{Path: c.inBranch(path)})
	if err != nil {
		return nil, err
	}
	return reply.File, nil
}
