package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// WriteFiles commits this many files at a time, in this many requests at once.
const (
	batchFiles    = 1000
	batchesAtOnce = 4
)

// File is one file for WriteFiles.
type File struct {
	Path string
	Data []byte
	Mode fs.FileMode // of a new file; zero means 0644
}

// WriteFile sets a file's contents. If need be it makes the file, with perm, and
// its directories. It is atomic at any size.
func (f *Files) WriteFile(ctx context.Context, path string, data []byte, perm fs.FileMode) error {
	return f.apply(ctx, "write", writeOp(path, data, perm))
}

// Upload is WriteFile from a stream. As on a disk, readers see the file grow: to hide that, upload to another name
// and Rename. It fails if the file is renamed, replaced or written meanwhile, or a reset takes back some of it.
func (f *Files) Upload(ctx context.Context, path string, r io.Reader, perm fs.FileMode) error {
	var written int64 // the time of the last part
	var part bytes.Buffer
	var inode uint64
	for off := int64(0); ; off += filewire.MaxWrite {
		part.Reset()
		n, err := part.ReadFrom(io.LimitReader(r, filewire.MaxWrite))
		if err != nil {
			return pathError("write", path, err)
		}
		op, last := writeOp(path, part.Bytes(), perm), n < filewire.MaxWrite
		switch {
		case off > 0:
			op.Verb, op.Inode, op.Edit.Keep, op.Edit.Writes[0].Offset = filewire.Update, inode, nil, off
			op.Follows = written
			err = f.apply(ctx, "write", op)
		case last:
			err = f.apply(ctx, "write", op)
		default:
			inode, err = f.begin(ctx, op)
		}
		if err != nil || last {
			return err
		}
		written = op.Time
	}
}

// begin commits the first part of an upload, and returns the inode that took it.
func (f *Files) begin(ctx context.Context, op filewire.Op) (uint64, error) {
	const tries = 8 // while others keep making or replacing the file
	for try := 1; ; try++ {
		now, err := f.stat(ctx, op.Path, 0)
		switch {
		case err == nil:
			op.Verb, op.Inode, op.Exclusive = filewire.Update, now.File.Inode, false
		case errors.Is(err, ErrNotFound):
			op.Verb, op.Inode, op.Exclusive = filewire.Create, filewire.NewInode(), true
		default:
			return 0, pathError("write", op.Path, err)
		}
		err = f.apply(ctx, "write", op)
		if try == tries || !errors.Is(err, filewire.ErrStale) && !errors.Is(err, ErrExists) {
			return op.Inode, err
		}
	}
}

// WriteFiles is WriteFile for many files, in few commits and no set order. It
// keeps each Data until it returns. After an error, some files have been written.
func (f *Files) WriteFiles(ctx context.Context, files iter.Seq[File]) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(batchesAtOnce)
	var batch []filewire.Op
	size := 0
	send := func() {
		ops := batch
		batch, size = nil, 0
		group.Go(func() error {
			if err := f.commit(running, ops); err != nil {
				return fileError{err}
			}
			return nil
		})
	}
	for file := range files {
		if running.Err() != nil {
			break
		}
		perm := cmp.Or(file.Mode, 0o644)
		if len(file.Data) > filewire.MaxWrite {
			group.Go(func() error { return f.WriteFile(running, file.Path, file.Data, perm) })
			continue
		}
		if len(batch) == batchFiles || size+len(file.Data) > filewire.MaxWrite {
			send()
		}
		batch, size = append(batch, writeOp(file.Path, file.Data, perm)), size+len(file.Data)
	}
	if len(batch) > 0 {
		send()
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// Mkdir makes a directory, which must not exist.
func (f *Files) Mkdir(ctx context.Context, path string, perm fs.FileMode) error {
	return f.apply(ctx, "mkdir", filewire.Op{Verb: filewire.Create, Path: path, Mode: fs.ModeDir | perm&filewire.Permissions, Exclusive: true})
}

// MkdirAll makes a directory and those above it, unless they exist.
func (f *Files) MkdirAll(ctx context.Context, path string, perm fs.FileMode) error {
	return f.apply(ctx, "mkdir", filewire.Op{Verb: filewire.Create, Path: path, Mode: fs.ModeDir | perm&filewire.Permissions, Parents: true})
}

// Symlink makes a symbolic link to target.
func (f *Files) Symlink(ctx context.Context, target, path string) error {
	return f.apply(ctx, "symlink", filewire.Op{Verb: filewire.Create, Path: path, To: target, Mode: fs.ModeSymlink | fs.ModePerm, Exclusive: true})
}

// Link gives the file at from a further name.
func (f *Files) Link(ctx context.Context, from, to string) error {
	return f.apply(ctx, "link", filewire.Op{Verb: filewire.Link, Path: from, To: treePath(to)})
}

// Chmod sets the permissions of what is at path.
func (f *Files) Chmod(ctx context.Context, path string, perm fs.FileMode) error {
	return f.apply(ctx, "chmod", filewire.Op{Verb: filewire.Update, Path: path, Edit: filewire.Edit{Mode: &perm}})
}

// Rename moves a file or directory atomically, replacing a file or empty directory.
func (f *Files) Rename(ctx context.Context, from, to string) error {
	return f.apply(ctx, "rename", filewire.Op{Verb: filewire.Rename, Path: from, To: treePath(to)})
}

// Remove removes a file or an empty directory.
func (f *Files) Remove(ctx context.Context, path string) error {
	return f.apply(ctx, "remove", filewire.Op{Verb: filewire.Remove, Path: path})
}

func (f *Files) apply(ctx context.Context, name string, op filewire.Op) error {
	op.Path, op.Time = treePath(op.Path), cmp.Or(op.Time, time.Now().UnixNano())
	return pathError(name, op.Path, f.commit(ctx, []filewire.Op{op}))
}

func (f *Files) commit(ctx context.Context, ops []filewire.Op) error {
	if f.cache != nil {
		return f.cache.apply(ctx, ops)
	}
	var size int64
	for i := range ops {
		size += int64(ops[i].Edit.Bytes())
	}
	size = min(size, filewire.MaxWrite) // the rest is stored ahead, a part at a time
	if err := f.room.Acquire(ctx, size); err != nil {
		return err
	}
	defer f.room.Release(size)
	_, err := f.session.Apply(ctx, filewire.ApplyRequest{Ops: ops})
	return err
}

func writeOp(path string, data []byte, perm fs.FileMode) filewire.Op {
	return filewire.Op{
		Verb: filewire.Create, Path: treePath(path), Time: time.Now().UnixNano(), Mode: perm & filewire.Permissions, Parents: true,
		Edit: filewire.Edit{Keep: new(int64), Writes: []filewire.Write{{Data: data}}},
	}
}
