// Package overlay is the other design of a local mount, built as far as it takes to measure it: kernel overlayfs over a
// lower that siblings share, with an upper on the local disk. The upper is scanned into a local.Tree, which sends it.
//
// It cannot hear fsync, ships a changed file whole, keeps neither hard links nor inode numbers, and stops only the writers that it is told of.
package overlay

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	filecache "github.com/tinedb/tine/internal/files/cache"
	"github.com/tinedb/tine/internal/files/local"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Overlay is one mount.
type Overlay struct {
	Dir string
	// Writer is a process group, with its leader's descendants in it, that is stopped for each scan. Zero stops nobody.
	Writer atomic.Int64

	work     string
	tree     *local.Tree
	scanning sync.Mutex
	shipped  map[string]syscall.Stat_t // by path in the upper, as of the last scan
	failure  error
}

// Mount lays a new upper in work over lower, which must show what the branch has.
func Mount(ctx context.Context, caches *filecache.Host, session filewire.Session, lower, work string) (*Overlay, error) {
	o := &Overlay{Dir: work + "/tree", work: work}
	for _, dir := range []string{"tree", "upper", "work"} {
		if err := os.Mkdir(filepath.Join(work, dir), 0o755); err != nil { //nolint:gosec // as a tree's root is
			return nil, err
		}
	}
	var err error
	if o.tree, err = local.Own(ctx, caches, session, o.Dir); err != nil {
		return nil, err
	}
	o.tree.Start(o)
	options := fmt.Sprintf("lowerdir=%s,upperdir=%s/upper,workdir=%[2]s/work,redirect_dir=off,volatile", lower, work)
	if err := unix.Mount("tine", o.Dir, "overlay", unix.MS_NOATIME, options); err != nil {
		return nil, errors.Join(err, o.tree.Close(ctx))
	}
	return o, nil
}

// Sync returns once the branch has what the upper has.
func (o *Overlay) Sync() error {
	o.WriteBack()
	o.Resume()
	o.tree.Lock()
	defer o.tree.Unlock()
	return errors.Join(o.failure, o.tree.Sync())
}

// Close sends nothing more.
func (o *Overlay) Close(ctx context.Context) error {
	return errors.Join(unix.Unmount(o.Dir, unix.MNT_DETACH), o.tree.Close(ctx), os.RemoveAll(o.work))
}

// Away implements local.Kernel.
func (*Overlay) Away(slow func()) { slow() }

// Lost implements local.Kernel.
func (*Overlay) Lost() {}

// WriteBack implements local.Kernel.
func (o *Overlay) WriteBack() {
	o.scanning.Lock()
	defer o.scanning.Unlock()
	if pid := int(o.Writer.Load()); pid != 0 {
		_ = syscall.Kill(-pid, syscall.SIGSTOP)
		for running(pid) {
			_ = syscall.Kill(-pid, syscall.SIGSTOP)
		}
	}
	o.tree.Lock()
	defer o.tree.Unlock()
	before := o.shipped
	o.shipped = map[string]syscall.Stat_t{}
	o.failure = errors.Join(o.failure, o.scan(o.tree.Node(local.RootID), "", before))
}

// Resume is called once a reader has been answered, or a cut taken.
func (o *Overlay) Resume() {
	if pid := int(o.Writer.Load()); pid != 0 {
		_ = syscall.Kill(-pid, syscall.SIGCONT)
	}
}

func running(pid int) bool {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if _, state, _ := strings.Cut(string(stat), ") "); err == nil && !strings.ContainsAny(state[:1], "TZ") {
		return true
	}
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", pid))
	for child := range strings.FieldsSeq(string(children)) {
		if pid, _ := strconv.Atoi(child); running(pid) {
			return true
		}
	}
	return false
}

// scan makes a directory of the tree as the upper says. It passes over what vanishes under a writer that has not been stopped.
func (o *Overlay) scan(dir *local.Node, path string, before map[string]syscall.Stat_t) error {
	upper := filepath.Join(o.work, "upper", path)
	entries, _ := os.ReadDir(upper)
	present := map[string]bool{}
	for _, entry := range entries {
		present[entry.Name()] = entry.Type()&fs.ModeCharDevice == 0 // which is a whiteout
	}
	_, notOpaque := unix.Getxattr(upper, "trusted.overlay.opaque", make([]byte, 1))
	for _, name := range o.names(dir) {
		shown, inUpper := present[name]
		_, wasInUpper := before[filewire.Join(path, name)]
		if !shown && (inUpper || wasInUpper || notOpaque == nil) {
			if err := o.remove(dir, name); err != nil {
				return err
			}
		}
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil || !present[entry.Name()] {
			continue
		}
		if err := o.ship(dir, filewire.Join(path, entry.Name()), info, before); err != nil {
			return err
		}
	}
	return nil
}

func (o *Overlay) ship(dir *local.Node, path string, info fs.FileInfo, before map[string]syscall.Stat_t) error {
	stat, was, upper := info.Sys().(*syscall.Stat_t), before[path], filepath.Join(o.work, "upper", path)
	o.shipped[path] = *stat
	if !info.IsDir() && was.Ino == stat.Ino && was.Ctim == stat.Ctim && was.Size == stat.Size {
		return nil
	}
	n, err := o.tree.Lookup(dir, info.Name())
	if n != nil && (!info.IsDir() || !n.File.Mode.IsDir()) {
		n, err = nil, o.remove(dir, info.Name())
	}
	target, _ := os.Readlink(upper)
	if n == nil && err == nil {
		n, err = o.tree.Make(dir, info.Name(), filewire.File{Mode: info.Mode(), UID: stat.Uid, GID: stat.Gid, Target: target}, 0)
	}
	if err != nil {
		return err
	}
	if info.IsDir() {
		return o.scan(n, path, before)
	}
	var data []byte
	if info.Mode().IsRegular() {
		data, _ = os.ReadFile(upper)
	}
	for off := 0; off < len(data) && err == nil; off += 1 << 20 {
		err = o.tree.Write(n, local.Write{Offset: int64(off), Data: data[off:min(off+1<<20, len(data))]})
	}
	return errors.Join(err, o.tree.Set(n, local.Attributes{Modified: new(info.ModTime().UnixNano())}, 0))
}

func (o *Overlay) names(dir *local.Node) (names []string) {
	o.failure = errors.Join(o.failure, o.tree.ReadDir(dir, 0, func(name string, _ *local.Node, _ uint64) bool {
		names = append(names, name)
		return true
	}))
	return names
}

func (o *Overlay) remove(dir *local.Node, name string) error {
	n, err := o.tree.Lookup(dir, name)
	if n != nil && n.File.Mode.IsDir() {
		for _, below := range o.names(n) {
			err = errors.Join(err, o.remove(n, below))
		}
	}
	return errors.Join(err, o.tree.Remove(dir, name))
}
