package main

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// slowTree adds a file server's waits to a directory.
type slowTree struct {
	fuse.RawFileSystem
	*calls
	write, open time.Duration
}

func mountSlowTree(dir, mountpoint string, slow slowTree) (*fuse.Server, error) {
	root, err := fs.NewLoopbackRoot(dir)
	if err != nil {
		return nil, err
	}
	cached := 3 * time.Second // the least that NFS keeps attributes for by default
	slow.RawFileSystem = fs.NewNodeFS(root, &fs.Options{AttrTimeout: &cached, EntryTimeout: &cached})
	server, err := fuse.NewServer(slow, mountpoint, &fuse.MountOptions{
		DirectMount: true, MaxBackground: 128, DisableReadDirPlus: true, DisabledCapabilities: fuse.CAP_PASSTHROUGH, FsName: "slowstores",
	})
	if err != nil {
		return nil, err
	}
	go server.Serve()
	return server, server.WaitMount()
}

type cancel = <-chan struct{}

func (t slowTree) Create(c cancel, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	t.note("tree: create", 1, t.write)
	return t.RawFileSystem.Create(c, in, name, out)
}

func (t slowTree) Rename(c cancel, in *fuse.RenameIn, from, to string) fuse.Status {
	t.note("tree: rename", 1, t.write)
	return t.RawFileSystem.Rename(c, in, from, to)
}

func (t slowTree) Link(c cancel, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	t.note("tree: link", 1, t.write)
	return t.RawFileSystem.Link(c, in, name, out)
}

func (t slowTree) Symlink(c cancel, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	t.note("tree: symbolic link", 1, t.write)
	return t.RawFileSystem.Symlink(c, in, target, name, out)
}

func (t slowTree) Unlink(c cancel, in *fuse.InHeader, name string) fuse.Status {
	t.note("tree: unlink", 1, t.write)
	return t.RawFileSystem.Unlink(c, in, name)
}

func (t slowTree) Open(c cancel, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	t.note("tree: open", 1, t.open)
	return t.RawFileSystem.Open(c, in, out)
}

func (t slowTree) OpenDir(c cancel, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	t.note("tree: open of a directory", 1, t.open)
	return t.RawFileSystem.OpenDir(c, in, out)
}

func (t slowTree) Fsync(cancel, *fuse.FsyncIn) fuse.Status {
	t.note("tree: sync", 1, t.write)
	return fuse.OK
}

// FsyncDir is free on NFS, where a directory's changes are durable when they return.
func (t slowTree) FsyncDir(cancel, *fuse.FsyncIn) fuse.Status { return fuse.OK }
