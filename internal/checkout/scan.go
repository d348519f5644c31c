package checkout

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/blob"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// scan returns what the directory has now. It fails on whatever it cannot read, which would otherwise pass for a removal.
func (c *Checkout) scan() (map[string]local, error) {
	own, err := c.lock.Stat()
	if err != nil {
		return nil, err
	}
	s := &scanner{Checkout: c, own: own, found: map[string]local{}}
	s.reading.SetLimit(atOnce)
	return s.found, cmp.Or(s.walk(""), s.reading.Wait())
}

type scanner struct {
	*Checkout
	own     fs.FileInfo // the state's directory
	reading errgroup.Group

	mu    sync.Mutex
	found map[string]local
}

func (s *scanner) note(path string, now local) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.found[path] = now
}

func (s *scanner) walk(path string) error {
	dir, err := s.openDir(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	for _, name := range names {
		if err != nil {
			break
		}
		err = s.visit(dir, name, filewire.Join(path, name))
	}
	return err
}

func (s *scanner) visit(dir *os.File, name, path string) error {
	mode, found, err := look(dir, name)
	if err != nil {
		return err
	}
	if mode.IsDir() {
		if info, err := s.root.Lstat(path); err != nil || os.SameFile(info, s.own) {
			return err
		}
	}
	if path == blob.Reserved {
		return fmt.Errorf("%q has the name that a checkout keeps for itself; remove or rename it", path)
	}
	var target string
	switch mode.Type() {
	case fs.ModeDevice:
		return fmt.Errorf("%q is a device, which a tree cannot hold", path)
	case fs.ModeDir:
		err = s.walk(path)
	case fs.ModeSymlink:
		target, err = s.root.Readlink(path)
	case 0:
		s.reading.Go(func() error { return s.regular(path, mode, found) })
		return nil
	}
	s.note(path, local{Content: bare(mode, target), Stamp: found})
	return err
}

// regular reads a file unless its stamp is as it was, and was sure to differ after any change.
func (s *scanner) regular(path string, mode fs.FileMode, found stamp) error {
	before := s.Local[path]
	same := before.Content.exists() && before.Stamp == found
	now := local{Content: contentOf(mode, before.Content.Sum[:]), Stamp: found, Sure: same && before.Sure}
	if !now.Sure {
		aged := found.aged()
		read, quiet, err := s.readLocal(path, io.Discard)
		if err == nil {
			now.Content, now.Sure = read, aged && quiet
		} else if !same || !errors.Is(err, fs.ErrPermission) { // the branch's own mode may forbid it
			return err
		}
	}
	s.note(path, now)
	return nil
}

// readLocal returns the content of a regular file in the directory, and whether it was quiet before that was read. It copies the bytes to w.
func (c *Checkout) readLocal(path string, w io.Writer) (_ content, wasQuiet bool, _ error) {
	file, err := c.root.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0) // it may have become a pipe
	if err != nil {
		return content{}, false, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return content{}, false, err
	}
	if !info.Mode().IsRegular() {
		return content{}, false, errMoving(path)
	}
	wasQuiet, sum := quiet(file), newSummer(w, info.Size())
	if sum.small {
		_, err = io.Copy(sum, io.LimitReader(file, info.Size())) // one that keeps growing would have no end
	} else if err = copySparse(sum, file, info.Size()); errors.Is(err, io.EOF) {
		err = errMoving(path)
	}
	return contentOf(info.Mode(), sum.end()), wasQuiet, err
}

// copySparse does not read a file's holes.
func copySparse(to *summer, file *os.File, size int64) error {
	var done int64
	if err := blob.EachBlock(blob.Holey(file), size, func(off int64, block []byte) error {
		if err := to.Skip(off - done); err != nil {
			return err
		}
		done = off + int64(len(block))
		_, err := to.Write(block)
		return err
	}); err != nil {
		return err
	}
	return to.Skip(size - done)
}

func errMoving(path string) error {
	return fmt.Errorf("%q was replaced while it was being sent; sync again", path)
}
