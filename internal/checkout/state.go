package checkout

import (
	"crypto/sha256"
	"io/fs"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// format is the version of the state file.
const format = 4

// state is kept between commands. It has no secret. Its paths start at the checkout's root, which is "".
type state struct {
	Format int    `cbor:"1,keyasint"`
	Branch string `cbor:"2,keyasint"`
	Proof  []byte `cbor:"3,keyasint"` // see proofOf
	Path   string `cbor:"4,keyasint"` // of the root, in the branch

	Made    filewire.Spell   `cbor:"11,keyasint"` // in which it was checked out; zero before format 3
	Base    paths            `cbor:"5,keyasint"`  // what was checked out
	Commits []*commit        `cbor:"8,keyasint"`  // what has been sent since, oldest first
	Root    identity         `cbor:"9,keyasint"`
	Local   map[string]local `cbor:"10,keyasint"`
}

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
	Linked  bool             `cbor:"5,keyasint,omitempty"`  // it has other names
	Staged  string           `cbor:"9,keyasint,omitempty"`  // see stagedAt
	Logged  []byte           `cbor:"10,keyasint,omitempty"` // see loggedAt
	Outdone []outdonePage    `cbor:"11,keyasint,omitempty"` // see outdoneAt
	// Twin is the directory's file that stands for it, and Modified that one's time when the two were alike.
	Twin     identity `cbor:"7,keyasint"`
	Modified int64    `cbor:"8,keyasint"`
}

func remoteOf(file *filewire.File, c content) *remote {
	return &remote{Content: c, Version: file.Version(), UID: file.UID, GID: file.GID, Linked: len(file.Links) > 1}
}

// describe notes what must be known later of the directory's file at a path, which the branch has too, if it is git's or SQLite's.
func (c *Checkout) describe(r *remote, path string) {
	r.Staged, r.Logged, r.Outdone = c.stagedAt(path), c.loggedAt(path), c.outdoneAt(path)
}

// pair makes one of the directory's files stand for r.
func (r *remote) pair(twin stamp) { r.Twin, r.Modified = twin.File, twin.Modified }

// paths is some of a tree. Nil is nothing.
type paths map[string]*remote

// at returns the zero value for nothing.
func (p paths) at(path string) remote {
	if r := p[path]; r != nil {
		return *r
	}
	return remote{}
}

// update lays changes over a whole tree.
func (p paths) update(changes paths) {
	for path, now := range changes {
		p[path] = now
		if now == nil {
			delete(p, path)
		}
	}
}

// local is what the directory had at a path.
type local struct {
	_       struct{} `cbor:",toarray"`
	Content content
	Stamp   stamp
	Sure    bool // no change to its bytes can have left the stamp as it is
}
