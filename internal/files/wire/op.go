package filewire

import "io/fs"

// MaxWrite is how many bytes clients put in one Op before they start another.
const MaxWrite = 8 << 20

// Verb says what an Op does.
type Verb byte

// The verbs, each with the meaning of its system call.
const (
	Create Verb = iota + 1 // open(O_CREAT), mkdir, symlink or mknod, by Mode; then the Edit
	Update                 // the Edit
	Unlink
	Rmdir
	Remove // Unlink or Rmdir, whichever fits
	Rename
	Exchange
	Link
	Replace // as if a copy, numbered Inode, were renamed over a file; then the Edit
)

// Op is one change to a tree. No symbolic link is followed.
type Op struct {
	Verb Verb   `cbor:"1,keyasint"`
	Path string `cbor:"2,keyasint"`
	To   string `cbor:"3,keyasint,omitempty"` // the new path, or a symbolic link's target
	// Time is the client's clock in Unix nanoseconds, so that a file's times are
	// the same before and after it is committed.
	Time int64 `cbor:"4,keyasint"`
	// Inode numbers the file that Create or Replace makes. If Update or Link has one, and
	// finds another at Path, it fails with ErrStale.
	Inode uint64      `cbor:"5,keyasint,omitempty"`
	Mode  fs.FileMode `cbor:"6,keyasint,omitempty"` // of a new file
	UID   uint32      `cbor:"7,keyasint,omitempty"`
	GID   uint32      `cbor:"8,keyasint,omitempty"`
	// Exclusive makes Create and Rename fail if the new path exists.
	Exclusive bool `cbor:"9,keyasint,omitempty"`
	// Parents makes Create add missing directories.
	Parents bool `cbor:"10,keyasint,omitempty"`
	Edit    Edit `cbor:"11,keyasint,omitzero"`
	// Victim, if not zero, is the inode whose last name Unlink or Rename takes. If it would not, it fails with ErrStale.
	Victim uint64 `cbor:"12,keyasint,omitempty"`
	// Follows, if not zero, is the Time of the write that an Update goes on from. If the file's last is another, it fails with ErrStale.
	Follows int64 `cbor:"13,keyasint,omitempty"`
	// Discards says that Unlink or Remove takes an SQLite log whose commits its database lacks.
	Discards bool `cbor:"14,keyasint,omitempty"`
}

// Paths returns the op's fields that are paths of the tree. A symbolic link's target is only text.
func (op *Op) Paths() []*string {
	if op.Verb == Rename || op.Verb == Exchange || op.Verb == Link {
		return []*string{&op.Path, &op.To}
	}
	return []*string{&op.Path}
}

// Edit changes a file's contents and attributes, in the order of its fields.
type Edit struct {
	Keep     *int64       `cbor:"1,keyasint,omitempty"` // drop all but this many bytes
	Append   bool         `cbor:"2,keyasint,omitempty"` // Writes count from the end of the file
	Writes   []Write      `cbor:"3,keyasint,omitempty"`
	Extend   int64        `cbor:"4,keyasint,omitempty"` // pad with zeros to at least this size
	Punch    *Range       `cbor:"9,keyasint,omitempty"` // make a hole of as much of it as the file has
	Mode     *fs.FileMode `cbor:"5,keyasint,omitempty"`
	UID      *uint32      `cbor:"6,keyasint,omitempty"`
	GID      *uint32      `cbor:"7,keyasint,omitempty"`
	Modified *int64       `cbor:"8,keyasint,omitempty"`
	Xattr    *Xattr       `cbor:"10,keyasint,omitempty"`
}

// Range is a run of a file's bytes.
type Range struct {
	Offset int64 `cbor:"1,keyasint,omitempty"`
	Length int64 `cbor:"2,keyasint,omitempty"`
}

// Permissions are the bits of a mode that chmod sets.
const Permissions = fs.ModePerm | fs.ModeSetuid | fs.ModeSetgid | fs.ModeSticky

// Bytes is the amount of data in the edit.
func (e *Edit) Bytes() int {
	total := 0
	for _, write := range e.Writes {
		total += len(write.Data)
	}
	return total
}

// ChangesContents reports whether the edit goes beyond attributes.
func (e *Edit) ChangesContents() bool {
	return e.Keep != nil || len(e.Writes) > 0 || e.Extend > 0 || e.Punch != nil
}
