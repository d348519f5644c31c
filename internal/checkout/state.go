// Package checkout copies a branch's files to a plain directory and sends the changes back, for a sandbox with no FUSE.
//
// A checkout remembers two things of each path: what the branch had when it last looked, and what the directory had.
// A path whose two differ is a change. The commit that sends it names the version that it replaces, and the
// branch refuses the whole commit if it has another. So nothing that this checkout has not seen is overwritten.
package checkout

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/blob"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// format is the version of the state file.
const format = 1

const stateName = "checkout"

// content is all of a path that a checkout carries. The zero value is a path with nothing at it.
type content struct {
	_    struct{}          `cbor:",toarray"`
	Mode fs.FileMode       // the type and the nine permissions
	Sum  [sha256.Size]byte // of a file's bytes, or of a link's target
}

func contentOf(mode fs.FileMode, sum []byte) content {
	c := content{Mode: mode.Type() | mode.Perm()}
	if mode.Type() == fs.ModeSymlink {
		c.Mode |= fs.ModePerm
	}
	copy(c.Sum[:], sum)
	return c
}

// bare returns the content of anything but a regular file.
func bare(mode fs.FileMode, target string) content {
	if mode.Type() != fs.ModeSymlink {
		return contentOf(mode, nil)
	}
	sum := sha256.Sum256([]byte(target))
	return contentOf(mode, sum[:])
}

func (c content) exists() bool { return c != content{} }

// remote is what the branch had at a path.
type remote struct {
	Content content          `cbor:"1,keyasint"`
	Version filewire.Version `cbor:"2,keyasint"`
	UID     uint32           `cbor:"3,keyasint,omitempty"`
	GID     uint32           `cbor:"4,keyasint,omitempty"`
	Linked  bool             `cbor:"5,keyasint,omitempty"` // it has other names
	// Sent is what commits with no known outcome may have put there since.
	Sent []content `cbor:"6,keyasint,omitempty"`
}

func remoteOf(file *filewire.File, c content) remote {
	return remote{Content: c, Version: file.Version(), UID: file.UID, GID: file.GID, Linked: len(file.Links) > 1}
}

// local is what the directory had at a path.
type local struct {
	_       struct{} `cbor:",toarray"`
	Content content
	Stamp   stamp
}

// state is kept between commands. It has no secret. Its paths start at the checkout's root, which is "".
type state struct {
	Format int               `cbor:"1,keyasint"`
	Branch string            `cbor:"2,keyasint"`
	Proof  []byte            `cbor:"3,keyasint"` // see proofOf
	Path   string            `cbor:"4,keyasint"` // of the root, in the branch
	Remote map[string]remote `cbor:"5,keyasint"`
	Local  map[string]local  `cbor:"6,keyasint"`
	Looked int64             `cbor:"7,keyasint"` // when Local was made, in Unix nanoseconds
}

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
	root, stateDir *os.Root
	lock           *os.File
	session        filewire.Session
}

// enter opens and locks both directories. Whoever works in them may be less trusted than this process, so no link leads out of either.
func enter(p Place) (c *Checkout, err error) {
	c = &Checkout{}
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
	if err == nil && (c.Format != format || !c.Remote[""].Content.exists()) {
		err = fmt.Errorf("it has format %d, and this program reads only whole ones of format %d", c.Format, format)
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
