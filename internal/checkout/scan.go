package checkout

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"
	"time"

	"github.com/tinedb/tine/internal/blob"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// coarsest is the longest that a file system gives two changes the same time.
const coarsest = 2 * time.Second

// stamp differs once a file has been changed, so one that has not need not be read.
type stamp struct {
	_                       struct{} `cbor:",toarray"`
	Inode                   uint64
	Size, Modified, Changed int64
}

func stampOf(info fs.FileInfo) stamp {
	stat := info.Sys().(*syscall.Stat_t)
	return stamp{Inode: stat.Ino, Size: info.Size(), Modified: filewire.Nanoseconds(info.ModTime()), Changed: stat.Ctim.Nano()}
}

// scan brings Local up to date. It fails on whatever it cannot read, which would otherwise pass for a removal.
func (c *Checkout) scan() error {
	own, err := c.lock.Stat()
	if err != nil {
		return err
	}
	s := scanner{Checkout: c, own: own, found: map[string]local{}}
	began := time.Now()
	if err := s.walk(""); err != nil {
		return err
	}
	c.Local, c.Looked = s.found, began.UnixNano()
	return nil
}

type scanner struct {
	*Checkout
	own   fs.FileInfo // the state's directory
	found map[string]local
}

func (s scanner) walk(dir string) error {
	opened, err := s.root.OpenFile("./"+dir, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	names, err := opened.Readdirnames(0)
	if err := errors.Join(err, opened.Close()); err != nil {
		return err
	}
	for _, name := range names {
		if err := s.visit(filewire.Join(dir, name)); err != nil {
			return err
		}
	}
	return nil
}

func (s scanner) visit(path string) error {
	info, err := s.root.Lstat(path)
	switch {
	case err != nil:
		return err
	case os.SameFile(info, s.own):
		return nil
	case path == blob.Reserved:
		return fmt.Errorf("%q has the name that a checkout keeps for itself; remove or rename it", path)
	case info.Mode()&(fs.ModeDevice|fs.ModeIrregular) != 0:
		return fmt.Errorf("%q is a device, which a tree cannot hold", path)
	}
	now := local{Content: bare(info.Mode(), ""), Stamp: stampOf(info)}
	switch info.Mode().Type() {
	case fs.ModeDir:
		err = s.walk(path)
	case fs.ModeSymlink:
		var target string
		target, err = s.root.Readlink(path)
		now.Content = bare(info.Mode(), target)
	case 0:
		now.Content, err = s.regular(path, info)
	}
	s.found[path] = now
	return err
}

// regular reads a file unless its stamp is as it was, and was old enough then to differ from any later one.
func (s scanner) regular(path string, info fs.FileInfo) (content, error) {
	before, known := s.Local[path]
	same := known && before.Stamp == stampOf(info)
	if same && before.Stamp.Changed < s.Looked-int64(coarsest) {
		return contentOf(info.Mode(), before.Content.Sum[:]), nil
	}
	read, err := s.readLocal(path, io.Discard)
	if same && errors.Is(err, fs.ErrPermission) { // the branch's own mode may forbid it
		return contentOf(info.Mode(), before.Content.Sum[:]), nil
	}
	return read, err
}

// readLocal returns the content of a regular file in the directory, and copies its bytes to w.
func (c *Checkout) readLocal(path string, w io.Writer) (content, error) {
	file, err := c.root.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0) // it may have become a pipe
	if err != nil {
		return content{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return content{}, err
	}
	if !info.Mode().IsRegular() {
		return content{}, errMoving(path)
	}
	sum := sha256.New()
	_, err = io.Copy(io.MultiWriter(w, sum), io.LimitReader(file, info.Size())) // one that keeps growing would have no end
	return contentOf(info.Mode(), sum.Sum(nil)), err
}

func errMoving(path string) error {
	return fmt.Errorf("%q was replaced while it was being sent; sync again", path)
}
