package filewire

import "io/fs"

// Version differs once a file has been changed or replaced. The zero value is that of a path with nothing at it.
// A directory's does not follow its entries.
type Version struct {
	Mode     fs.FileMode `cbor:"1,keyasint,omitempty"`
	Inode    uint64      `cbor:"2,keyasint,omitempty"`
	Size     int64       `cbor:"3,keyasint,omitempty"`
	Modified int64       `cbor:"4,keyasint,omitempty"`
	Changed  int64       `cbor:"5,keyasint,omitempty"`
}

// Version may be called on nil.
func (f *File) Version() Version {
	switch {
	case f == nil:
		return Version{}
	case f.Mode.IsDir():
		return Version{Mode: f.Mode}
	}
	return Version{f.Mode, f.Inode, f.Size, f.Modified, f.Changed}
}

// Expected is what a commit must find at a path before it changes anything.
type Expected struct {
	Path    string  `cbor:"1,keyasint"`
	Version Version `cbor:"2,keyasint"`
	// Entries, if set, is the most that a directory may have. With more, the commit fails with ErrNotEmpty.
	Entries *int `cbor:"3,keyasint,omitempty"`
}
