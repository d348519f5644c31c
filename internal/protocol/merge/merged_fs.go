package merge

import (
	"bytes"
	"context"
	"io/fs"
	"iter"
	"path"

	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
)

// mergedFS is a directory of the target as it is to be, by what a joiner has decided so far.
type mergedFS struct {
	*tree.FS
	dir  string
	made map[string][]byte
}

func (j *joiner) mergedFS(ctx context.Context, dir string) mergedFS {
	return mergedFS{tree.NewFS(ctx, mergedReader{j.txn, j.landing}, j.space.blobs, dir), dir, j.made}
}

func (m mergedFS) Open(name string) (fs.File, error) {
	file, err := m.FS.Open(name)
	if contents, made := m.made[tree.Key(path.Join(m.dir, name))]; made && err == nil {
		return madeFile{file, bytes.NewReader(contents)}, nil
	}
	return file, err
}

// noFiles is an empty directory.
type noFiles struct{}

func (noFiles) Open(string) (fs.File, error) { return nil, fs.ErrNotExist }

// madeFile has contents that are yet to be stored.
type madeFile struct {
	fs.File
	*bytes.Reader
}

func (f madeFile) Read(p []byte) (int, error) { return f.Reader.Read(p) }

// mergedReader reads files only, and scans them in no order.
type mergedReader struct {
	index.Reader
	landing map[string]index.Record
}

func (r mergedReader) Get(space index.Space, key string) index.Record {
	if record, lands := r.landing[key]; lands {
		return record
	}
	return r.Reader.Get(space, key)
}

func (r mergedReader) Scan(space index.Space, from, to string) iter.Seq[index.Record] {
	return func(yield func(index.Record) bool) {
		for record := range r.Reader.Scan(space, from, to) {
			if _, replaced := r.landing[record.Key]; !replaced && !yield(record) {
				return
			}
		}
		for key, record := range r.landing {
			if record.Entry != nil && from <= key && key < to && !yield(record) {
				return
			}
		}
	}
}
