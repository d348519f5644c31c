package attach

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"strings"

	"github.com/tinedb/tine/internal/blob"
)

// objectDir is a directory that serves as the bucket. Its regular files are the objects, and its directories come and go with them.
type objectDir struct{ blob.Plain }

func asObject(item blob.Item) blob.Item {
	if !item.Mode.IsRegular() {
		item.Mode |= fs.ModeIrregular // which is not storable
	}
	return item
}

func (d objectDir) Walk(ctx context.Context, after string) iter.Seq2[blob.Item, error] {
	return func(yield func(blob.Item, error) bool) {
		for item, err := range d.Plain.Walk(ctx, after) {
			if !yield(asObject(item), err) {
				return
			}
		}
	}
}

func (d objectDir) Stat(ctx context.Context, key string) (blob.Item, error) {
	item, err := d.Plain.Stat(ctx, key)
	return asObject(item), err
}

// Replace keeps the mode, owner and attributes of the file that it replaces.
func (d objectDir) Replace(ctx context.Context, item blob.Item, old string, contents io.ReaderAt) (string, error) {
	file := blob.Item{Path: item.Path, Mode: 0o644, UID: uint32(os.Getuid()), GID: uint32(os.Getgid()), Inherits: true}
	switch found, err := d.Plain.Stat(ctx, item.Path); {
	case err == nil && found.Mode.IsRegular():
		file = blob.Unprivileged(found)
		file.KeepOwner = true
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return "", err
	}
	for i := range len(item.Path) {
		if item.Path[i] != '/' {
			continue
		}
		if _, err := d.Plain.Stat(ctx, item.Path[:i]); errors.Is(err, fs.ErrNotExist) {
			// Another write may be making it too. If neither can, the file's own write fails.
			_, _ = d.Plain.Replace(ctx, blob.Item{Path: item.Path[:i], Mode: fs.ModeDir | 0o755, UID: file.UID, GID: file.GID, Inherits: true}, "", nil)
		}
	}
	file.Size, file.Modified = item.Size, item.Modified
	return d.Plain.Replace(ctx, file, old, contents)
}

func (d objectDir) Remove(ctx context.Context, key, old string) error {
	if err := d.Plain.Remove(ctx, key, old); err != nil {
		return err
	}
	for i := strings.LastIndexByte(key, '/'); i > 0; i = strings.LastIndexByte(key[:i], '/') {
		if dir, err := d.Plain.Stat(ctx, key[:i]); err == nil && dir.Mode.IsDir() {
			_ = d.Plain.Remove(ctx, dir.Path, dir.Tag) // it stays if it has entries
		}
	}
	return nil
}
