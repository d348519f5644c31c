package blob

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

func (d *dir) reserved(name string) string { return filepath.Join(d.root, Reserved, name) }

// walkReserved visits the reserved directory, as ".", and all in it.
func (d *dir) walkReserved(ctx context.Context, visit func(name string, isDir bool) error) error {
	if err := d.refresh(d.root); err != nil {
		return err
	}
	return fs.WalkDir(os.DirFS(d.reserved("")), ".", func(name string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		return visit(name, entry.IsDir())
	})
}

func (d *dir) Reserved(ctx context.Context) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		err := d.walkReserved(ctx, func(name string, isDir bool) error {
			if !isDir && !yield(name, nil) {
				return fs.SkipAll
			}
			return nil
		})
		if err != nil {
			yield("", err)
		}
	}
}

func (d *dir) ReadRecord(_ context.Context, name Record) ([]byte, error) {
	file, err := d.open(d.reserved(string(name)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrMissing
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, MaxRecord))
}

func (d *dir) WriteRecord(_ context.Context, name Record, contents []byte, replace bool) error {
	if len(contents) == 0 { // so that no file vanishes under a backup's copy, during which a pulse may be made
		if err := d.writeTemp(d.reserved(string(name)), nil); err != nil {
			return err
		}
		return d.syncReserved()
	}
	temp := d.reserved(tempPrefix(Reserved+"/"+string(name)) + rand.Text())
	defer os.Remove(temp)
	if err := d.writeTemp(temp, contents); err != nil {
		return err
	}
	move := moveIfFree
	if replace {
		move = os.Rename
	}
	if err := move(temp, d.reserved(string(name))); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return d.syncReserved()
}

func (d *dir) syncReserved() error { return errors.Join(SyncDir(d.reserved("")), SyncDir(d.root)) }

func (d *dir) RemoveRecord(_ context.Context, name Record) error {
	return removeIfThere(d.reserved(string(name)))
}

func removeIfThere(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d *dir) Purge(ctx context.Context) error {
	if err := errors.Join(d.clearSwaps("", 0), d.endWatch()); err != nil {
		return err
	}
	var dirs []string
	err := d.walkReserved(ctx, func(name string, isDir bool) error {
		switch {
		case !isDir && strings.HasPrefix(name, replacedDir+"/"):
		case isDir && (name == "." || swapLane.MatchString(name) || blobDirName.MatchString(name)):
			dirs = append(dirs, name)
		case isDir:
			return fs.SkipDir
		case name != string(OwnerRecord) && KindOf(name) != Foreign:
			return removeIfThere(d.reserved(name))
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := d.RemoveRecord(ctx, OwnerRecord); err != nil {
		return err
	}
	for _, name := range slices.Backward(dirs) {
		_ = os.Remove(d.reserved(name)) // it stays if it holds something else
	}
	return SyncDir(d.root)
}
