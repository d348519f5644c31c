package checkout

// An SQLite database's log may be gone because SQLite has moved it into the file, or because git clean has discarded its commits.
// The sign of the second is a page that is still as the file had it, though the log had another. A merge goes by the same.

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/tinedb/tine/internal/files/mount/sqlite"
)

// outdonePage is one of a database's file, of which its log has another version.
type outdonePage struct {
	_            struct{} `cbor:",toarray"`
	Offset, Size int64
	Sum          [8]byte
}

func pageSum(page []byte) [8]byte {
	sum := sha256.Sum256(page)
	return [8]byte(sum[:])
}

// outdoneAt returns those of the directory's database, if a path is its log.
func (c *Checkout) outdoneAt(path string) (pages []outdonePage) {
	name, commits := c.commitsAt(path)
	if commits == nil {
		return nil
	}
	file, err := c.root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil
	}
	defer file.Close()
	page := make([]byte, commits.PageSize)
	for _, offset := range commits.Offsets() {
		if _, err := file.ReadAt(page, offset); err == nil && !bytes.Equal(page, commits.Page(offset)) {
			pages = append(pages, outdonePage{Offset: offset, Size: commits.PageSize, Sum: pageSum(page)})
		}
	}
	return pages
}

// hasOutdonePage reports whether the directory's database has one that the branch's log had another for.
func (c *Checkout) hasOutdonePage(name string) bool {
	file, err := c.root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false // nor can it be sent
	}
	defer file.Close()
	_, commits := c.commitsAt(name + sqlite.Log)
	return slices.ContainsFunc(c.remote.at(name+sqlite.Log).Outdone, func(old outdonePage) bool {
		if !sqlite.IsPageSize(old.Size) || old.Offset < 0 { // whoever works in the directory can edit the state
			return false
		}
		page := make([]byte, old.Size)
		_, err := file.ReadAt(page, old.Offset)
		if commits != nil {
			commits.Overlay(page, old.Offset)
		}
		return err == nil && pageSum(page) == old.Sum
	})
}

// checkLogs refuses to send the loss of a log whose commits the database lacks, or may lack.
func (c *Checkout) checkLogs() error {
	for _, file := range c.databases() {
		log, sum := file+sqlite.Log, c.remote.at(file).Content.Sum
		if !c.isRenewed(log) && c.Local[log].Stamp.Size > 0 || bytes.Equal(c.held(file), sum[:]) || c.holdsWhatItDid(file) {
			continue
		}
		if c.Local[file].Content.Sum == sum || c.held(file) != nil && c.hasOutdonePage(file) {
			return fmt.Errorf("%q has been removed or replaced, and had commits that the SQLite database %q lacks; nothing was sent. "+
				"Copy both from a new checkout, or sync with --overwrite to give those commits up", log, file)
		}
	}
	return nil
}
