package tree

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"io/fs"
	"path"
	"time"

	"github.com/tinedb/tine/internal/blob"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// An FS reads contents in blocks, and keeps a few: a reader of packed data asks for a little at a time.
const (
	blockSize = 256 << 10
	maxBlocks = 64
)

// FS is a directory of one view as an fs.FS, whose files are io.ReaderAts. It follows no
// symbolic link. It lasts as long as its reader, and serves one goroutine.
type FS struct {
	ctx    context.Context //nolint:containedctx // fs.FS has no other place for it
	reader index.Reader
	blobs  *blob.Store
	root   string
	blocks map[block][]byte
	err    error
}

type block struct {
	name   string
	number int64
}

// NewFS returns the directory root of a view.
func NewFS(ctx context.Context, r index.Reader, blobs *blob.Store, root string) *FS {
	return &FS{ctx: ctx, reader: r, blobs: blobs, root: root, blocks: map[block][]byte{}}
}

// Err returns the store's first failure, which a caller must not mistake for bad contents.
func (f *FS) Err() error { return f.err }

// Open implements fs.FS.
func (f *FS) Open(name string) (fs.File, error) {
	if name == "" || name != "." && filewire.CheckPath(name) != nil { // unlike fs.ValidPath, in any encoding
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrInvalid}
	}
	if err := f.ctx.Err(); err != nil { // a reader of holes, or of what is cached, would not notice
		f.err = cmp.Or(f.err, err)
		return nil, err
	}
	entry := get(f.reader, path.Join(f.root, name))
	if entry == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	file := &file{info: info{name, entry}, fs: f}
	file.SectionReader = io.NewSectionReader(blockReader{file}, 0, blob.Size(entry.Extents))
	return file, nil
}

// ReadDir implements fs.ReadDirFS.
func (f *FS) ReadDir(name string) (entries []fs.DirEntry, _ error) {
	from, to := entryRange(path.Join(f.root, name), "")
	for record := range f.reader.Scan(index.Files, from, to) {
		if Mergeable(record.Key) {
			entries = append(entries, fs.FileInfoToDirEntry(info{Path(record.Key), record.Entry}))
		}
	}
	return entries, nil
}

type file struct {
	*io.SectionReader
	info info
	fs   *FS
}

func (f *file) Stat() (fs.FileInfo, error) { return f.info, nil }

func (*file) Close() error { return nil }

type blockReader struct{ file *file }

// ReadAt is asked only for bytes that the file has.
func (r blockReader) ReadAt(p []byte, off int64) (n int, _ error) {
	f, about := r.file.fs, r.file.info
	for n < len(p) && f.err == nil {
		at := off + int64(n)
		key := block{about.path, at / blockSize}
		if f.blocks[key] == nil {
			var read bytes.Buffer
			f.err = f.blobs.Read(f.ctx, &read, about.entry.Extents, key.number*blockSize, blockSize)
			if f.err != nil {
				break
			}
			if len(f.blocks) == maxBlocks {
				clear(f.blocks)
			}
			f.blocks[key] = read.Bytes()
		}
		n += copy(p[n:], f.blocks[key][at%blockSize:])
	}
	return n, f.err
}

// info implements fs.FileInfo.
type info struct {
	path  string
	entry *index.Entry
}

func (i info) Name() string       { return path.Base(i.path) }
func (i info) Size() int64        { return i.entry.Size }
func (i info) Mode() fs.FileMode  { return i.entry.Mode }
func (i info) ModTime() time.Time { return time.Unix(0, i.entry.Modified) }
func (i info) IsDir() bool        { return isDir(i.entry) }
func (info) Sys() any             { return nil }
