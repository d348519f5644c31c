package bench

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/bench/model"
)

// tree is a way to reach files.
type tree interface {
	Stat(ctx context.Context, path string) (fs.FileInfo, error)
	ReadFile(ctx context.Context, path string) ([]byte, error)
	WriteFile(ctx context.Context, path string, data []byte, perm fs.FileMode) error
	Remove(ctx context.Context, path string) error
	Names(ctx context.Context, dir string) ([]string, error)
}

// doorTree is the Go client.
type doorTree struct{ *client.Files }

func (t doorTree) Names(ctx context.Context, dir string) ([]string, error) {
	infos, err := t.ReadDir(ctx, dir)
	return names(infos), err
}

// dirTree is a mount, or a plain directory.
type dirTree string

func (t dirTree) at(path string) string { return filepath.Join(string(t), path) }

func (t dirTree) Stat(_ context.Context, path string) (fs.FileInfo, error) {
	return os.Stat(t.at(path))
}
func (t dirTree) ReadFile(_ context.Context, path string) ([]byte, error) {
	return os.ReadFile(t.at(path))
}
func (t dirTree) Remove(_ context.Context, path string) error { return os.Remove(t.at(path)) }

func (t dirTree) WriteFile(_ context.Context, path string, data []byte, perm fs.FileMode) error {
	return os.WriteFile(t.at(path), data, perm)
}

func (t dirTree) Names(_ context.Context, dir string) ([]string, error) {
	entries, err := os.ReadDir(t.at(dir))
	return names(entries), err
}

func names[Entry interface{ Name() string }](entries []Entry) []string {
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names
}

// judge checks the outcome of a read of a file or object. It calls same only if both the store and the model have it.
func judge(record model.Record, path string, err error, same func() error) error {
	absent := errors.Is(err, fs.ErrNotExist) || httpStatus(err) == 404
	switch {
	case err != nil && !absent:
		return err
	case absent && record.Exists():
		return mismatchf("%s is missing; want revision %d", path, record.Rev)
	case absent:
		return nil
	case !record.Exists():
		return mismatchf("%s is there, and should not be", path)
	}
	return same()
}

func sameSize(path string, got int64, want int) error {
	if got != int64(want) {
		return mismatchf("%s has %d bytes, not %d", path, got, want)
	}
	return nil
}

func sameContents(path string, got, want []byte) error {
	if !bytes.Equal(got, want) {
		return mismatchf("%s\n  holds %d bytes, %.60q\n  want %d bytes, %.60q", path, len(got), got, len(want), want)
	}
	return nil
}

func (s *session) stat(ctx context.Context, kind model.Kind, key model.Key) error {
	record, path := s.state.Get(kind, key), s.data.Path(kind, key)
	return s.do(ctx, "file stat", func(ctx context.Context, _ bool) error {
		info, err := s.files.Stat(ctx, path)
		return judge(record, path, err, func() error { return sameSize(path, info.Size(), s.data.Bytes(record)) })
	})
}

func (s *session) readFile(ctx context.Context, kind model.Kind, key model.Key) error {
	record, path := s.state.Get(kind, key), s.data.Path(kind, key)
	want := s.data.Contents(record)
	return s.do(ctx, "file read", func(ctx context.Context, _ bool) error {
		got, err := s.files.ReadFile(ctx, path)
		return judge(record, path, err, func() error { return sameContents(path, got, want) })
	})
}

func (s *session) readDir(ctx context.Context, kind model.Kind, key model.Key) error {
	dir, want := s.data.Dir(kind, key), s.state.List(kind, key)
	return s.do(ctx, "file readdir", func(ctx context.Context, _ bool) error {
		got, err := s.files.Names(ctx, dir)
		return judge(model.Record{}, dir, err, func() error {
			if !slices.EqualFunc(got, want, func(name string, entry model.Entry) bool { return name == entry.Name }) {
				return mismatchf("%s\n  lists %v\n  want %v", dir, got, want)
			}
			return nil
		})
	})
}

func (s *session) writeFile(ctx context.Context, record model.Record) error {
	path := s.data.Path(record.Kind, record.Key)
	if record.Exists() {
		contents := s.data.Contents(record)
		return s.do(ctx, "file write", func(ctx context.Context, _ bool) error { return s.files.WriteFile(ctx, path, contents, 0o644) })
	}
	before := s.state.Get(record.Kind, record.Key)
	return s.do(ctx, "file remove", func(ctx context.Context, again bool) error {
		err := s.files.Remove(ctx, path)
		if again && errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return judge(before, path, err, func() error { return nil })
	})
}
