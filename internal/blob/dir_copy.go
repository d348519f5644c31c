package blob

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// copying puts the copies of one original. Readers know their IDs from the attach on, and look for them
// whenever the original's tag has moved, so each must appear whole or not at all.
type copying struct {
	*dir
	original string
}

func (c copying) Put(ctx context.Context, id ID, stored []byte) error {
	server := onServer(c.root)
	whole := func() bool {
		_, err := GetVerified(ctx, c.dir, id, 0, id.StoredSize())
		return err == nil
	}
	// To be sure that a name is missing costs a call for each directory above it. On a server, the link below makes sure.
	if (!server || unix.Access(c.path(id), unix.F_OK) == nil) && whole() {
		return c.dir.Put(ctx, id, stored) // which makes it durable, and leaves readers on other machines their file
	}
	temp := filepath.Join(c.tempDir(c.original, server), tempPrefix(c.original)+rand.Text()) // for Interrupt to find, if this node dies
	defer os.Remove(temp)
	if err := c.writeTemp(temp, stored); err != nil {
		return err
	}
	rename := func(from, to string) error {
		if server && whole() {
			return c.dir.Put(ctx, id, stored)
		}
		return os.Rename(from, to)
	}
	if err := c.withDirs(c.path(id), func() error { return moveAcross(temp, c.path(id), server, rename) }); err != nil {
		return err
	}
	return c.syncName(id)
}

// writeTemp makes a file whose contents are durable, and whose name need not be.
func (d *dir) writeTemp(path string, contents []byte) error {
	file, err := d.create(path)
	if err != nil {
		return err
	}
	_, err = file.Write(contents)
	return errors.Join(err, file.Sync(), file.Close())
}
