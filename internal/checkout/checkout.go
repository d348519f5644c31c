// Package checkout copies a branch's files to a plain directory and sends the changes back, for a sandbox with no FUSE.
//
// After a sync that succeeds, the branch has every path that the checkout changed as the directory has it, and nothing else has
// changed, then or later. That rests on three things:
//
//   - The state has what was checked out, and each commit that was sent since. A sync begins by asking which of those the branch shows.
//     So a lost reply and a kill are one case. See history.go. After a reset, a rebase or a restore it must be forced. See moves.go.
//   - Whatever then differs from the directory is a change. Files are known by identity, so a rename goes as one. See trace.go.
//   - A commit names the versions that it replaces, and the branch refuses the whole if it has others. See reconcile.go.
package checkout

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/blob"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// The state's directory has the state, and a file that keeps git out and is written once.
const stateName, ignoreName = "checkout", ".gitignore"

// proofOf ties a checkout to one branch, and not to a later one of its name. Whoever works in the directory
// can edit the state, and must not so turn the sync of someone with a token on a branch that they cannot open.
func proofOf(b client.Branch) []byte {
	mac := hmac.New(sha256.New, []byte(b.Credentials.Secret))
	mac.Write([]byte("tine checkout"))
	return mac.Sum(nil)
}

// Place is where a checkout is.
type Place struct {
	Dir   string
	State string // a directory for what it remembers; by default .tine in Dir
}

func (p Place) stateDir() string {
	if p.State != "" {
		return p.State
	}
	return filepath.Join(p.Dir, blob.Reserved)
}

// Exists reports whether there is a checkout at the place.
func (p Place) Exists() bool {
	_, err := os.Lstat(filepath.Join(p.stateDir(), stateName))
	return err == nil
}

// Checkout is an open one. No other command can use it until Close.
type Checkout struct {
	state
	place          Place
	root, stateDir *os.Root
	lock           *os.File
	session        filewire.Session

	remote  paths // Base, with the commits that the branch shows, and what has been learned
	learned paths // by looking at the branch since the last commit, which the next records
	// takenBack has the paths whose contents were changed by commits that the branch does not show. It may have those all the same, as by way of main.
	takenBack map[string]bool
	spared    map[string]filewire.Version // see spareReaders
	yielded   map[string]bool             // the paths at which this sync has given way to another client
	earlier   *legacy                     // until a state of format 1 has been replaced
	copied    bool                        // the directory is another than at the last sync
}

// enter opens and locks both directories. Whoever works in them may be less trusted than this process, so no link leads out of either.
func enter(p Place) (c *Checkout, err error) {
	c = &Checkout{place: p}
	if c.root, err = os.OpenRoot(p.Dir); err != nil {
		return nil, err
	}
	if p.State == "" {
		c.stateDir, err = c.root.OpenRoot(blob.Reserved)
	} else {
		c.stateDir, err = os.OpenRoot(p.State)
	}
	if err != nil {
		return nil, errors.Join(err, c.root.Close())
	}
	if c.lock, err = c.stateDir.Open("."); err == nil {
		err = unix.Flock(int(c.lock.Fd()), unix.LOCK_EX)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Open reads a checkout's state, once no other command is using it.
func Open(p Place) (*Checkout, error) {
	c, err := enter(p)
	if err != nil {
		return nil, err
	}
	encoded, err := c.stateDir.ReadFile(stateName)
	if err == nil {
		err = codec.Unmarshal(encoded, &c.state)
	}
	if err == nil && c.Format == 1 {
		err = c.upgrade(encoded)
	}
	if c.Format == 2 || c.Format == 3 { // the first only lacked Made, and both what is known of SQLite's logs
		c.Format = format
	}
	if err == nil && (c.Format != format || c.Base[""] == nil || slices.Contains(c.Commits, nil)) {
		err = fmt.Errorf("it has format %d, and this program reads only whole ones up to format %d", c.Format, format)
	}
	if err != nil {
		c.Close()
		return nil, fmt.Errorf("the state of the checkout, in %s: %w", p.stateDir(), err)
	}
	return c, nil
}

// Close lets others use the checkout.
func (c *Checkout) Close() { _, _, _ = c.lock.Close(), c.stateDir.Close(), c.root.Close() }

// connect reaches the files by way of the S3 doors, which speak HTTP.
func (c *Checkout) connect(b client.Branch) {
	c.session = filewire.OpenOverHTTP(b.Doors.S3, b.Doors.TLS, b.Credentials.User, b.Credentials.Secret)
}

// inBranch returns a path of the checkout as the branch names it.
func (c *Checkout) inBranch(path string) string {
	if path == "" {
		return c.Path
	}
	return filewire.Join(c.Path, path)
}

// save replaces the state whole, and durably: a commit must not outlast the note that it was sent.
func (c *Checkout) save() error {
	const next = stateName + ".next"
	file, err := c.stateDir.Create(next)
	if err != nil {
		return err
	}
	_, err = file.Write(codec.Marshal(c.state))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(c.stateDir.Rename(next, stateName), c.lock.Sync())
}
