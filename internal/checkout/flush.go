package checkout

import (
	"errors"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sync/errgroup"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// What the state says of the directory is on the disk before the state is. Otherwise a file that a loss of power
// had cut short or taken away would pass for a change, and the next sync would make that in the branch too.

// flushChanges puts some paths on the disk as they are now, with the directories that have or had them.
func (c *Checkout) flushChanges(changed map[string]bool) error {
	all := map[string]bool{}
	for path := range changed {
		dir, _ := filewire.Split(path)
		all[path], all[dir] = true, true
	}
	var group errgroup.Group
	group.SetLimit(atOnce)
	for path := range all {
		if now := c.Local[path].Content; path == "" || now.Mode.IsDir() || now.exists() && now.Mode.IsRegular() {
			group.Go(func() error { return c.flush(path) })
		}
	}
	return group.Wait()
}

func (c *Checkout) flush(path string) error {
	file, err := c.root.OpenFile("./"+path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if isAny(err, fs.ErrNotExist, fs.ErrPermission) { // it has gone since, or only its name is sent
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
