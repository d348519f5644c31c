package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Files is one branch's tree. Paths look like "a/b/c", and "" or "." is the root.
// No call follows a symbolic link or answers from a cache. A call moves to
// another node when one fails, and a change is made exactly once.
//
// Errors are *fs.PathError, and match fs.ErrNotExist and the like as well as
// the api.Error behind them.
type Files struct {
	session filewire.Session
	room    *semaphore.Weighted // for the bytes of writes under way, which a node may have to hold while they wait
	cache   *cached             // nil but in CachedFiles
}

// OpenFiles returns the tree that creds open. All Files of a cluster share
// their connections, so there is nothing to close.
func OpenFiles(doors api.Doors, creds api.Credentials) *Files {
	return &Files{room: semaphore.NewWeighted(batchesAtOnce * filewire.MaxWrite), session: filewire.Open(doors.File, doors.TLS, creds.User, creds.Secret)}
}

// Stat describes what is at path.
func (f *Files) Stat(ctx context.Context, path string) (fs.FileInfo, error) {
	reply, err := f.stat(ctx, path, 0)
	if err != nil {
		return nil, pathError("stat", path, err)
	}
	return fileInfo{reply.File}, nil
}

// ReadDir describes a directory's entries, in byte order of their names.
func (f *Files) ReadDir(ctx context.Context, path string) ([]fs.FileInfo, error) {
	files, err := f.list(ctx, treePath(path))
	if err != nil {
		return nil, pathError("readdir", path, err)
	}
	var infos []fs.FileInfo
	for _, file := range files {
		infos = append(infos, fileInfo{file})
	}
	return infos, nil
}

func (f *Files) list(ctx context.Context, dir string) ([]*filewire.File, error) {
	if f.cache.usable() {
		return f.cache.list(ctx, dir)
	}
	all, err := filewire.ListWhole(filewire.ListRequest{Dir: dir}, func(request filewire.ListRequest) (*filewire.ListReply, error) {
		return filewire.Call(ctx, f.session, filewire.ListCall, request)
	})
	if err != nil {
		return nil, err
	}
	return all.Files, nil
}

// ReadFile returns a file's contents.
func (f *Files) ReadFile(ctx context.Context, path string) ([]byte, error) {
	var contents bytes.Buffer
	if err := f.Download(ctx, path, &contents); err != nil {
		return nil, err
	}
	return contents.Bytes(), nil
}

// Download streams one version of a file to w.
func (f *Files) Download(ctx context.Context, path string, w io.Writer) error {
	return pathError("read", path, f.download(ctx, path, w))
}

func (f *Files) download(ctx context.Context, path string, w io.Writer) error {
	reply, err := f.stat(ctx, path, rpc.BulkSize)
	if err != nil {
		return err
	}
	if err := reply.File.Readable(); err != nil {
		return err
	}
	if reply.Data != nil {
		_, err = w.Write(reply.Data)
		return err
	}
	return f.session.Copy(ctx, w, reply.File)
}

// Readlink returns the target of a symbolic link.
func (f *Files) Readlink(ctx context.Context, path string) (string, error) {
	reply, err := f.stat(ctx, path, 0)
	if err == nil && reply.File.Mode.Type() != fs.ModeSymlink {
		err = branch.ErrInvalid.Withf("not a symbolic link")
	}
	if err != nil {
		return "", pathError("readlink", path, err)
	}
	return reply.File.Target, nil
}

func (f *Files) stat(ctx context.Context, path string, inline int64) (reply *filewire.StatReply, err error) {
	if f.cache.usable() {
		reply, err = f.cache.stat(ctx, treePath(path), inline)
	}
	if reply == nil || errors.Is(err, filewire.ErrStale) {
		reply, err = filewire.Call(ctx, f.session, filewire.StatCall, filewire.StatRequest{Path: treePath(path), Inline: inline})
	}
	if err == nil && reply.File == nil {
		return nil, branch.ErrNotFound
	}
	return reply, err
}

func treePath(path string) string {
	if path == "." {
		return ""
	}
	return strings.TrimPrefix(path, "./")
}

func pathError(op, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: op, Path: path, Err: fileError{err}}
}

// fileError also matches the errno that a mount would report.
type fileError struct{ error }

func (e fileError) Unwrap() error { return e.error }

func (e fileError) Is(target error) bool {
	errno := filewire.Errno(e.error)
	return errno != syscall.EIO && errors.Is(errno, target)
}

type fileInfo struct{ file *filewire.File }

func (i fileInfo) Name() string       { return i.file.Name }
func (i fileInfo) Size() int64        { return i.file.Size }
func (i fileInfo) Mode() fs.FileMode  { return i.file.Mode }
func (i fileInfo) ModTime() time.Time { return time.Unix(0, i.file.Modified) }
func (i fileInfo) IsDir() bool        { return i.file.Mode.IsDir() }
func (fileInfo) Sys() any             { return nil }
