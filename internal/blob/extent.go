// Package blob keeps the contents of files and objects in the user's own stores.
package blob

// ID names an immutable blob under its store's reserved prefix.
type ID string

// Extent is a run of bytes in a file or object. Contents are the concatenation
// of their extents. An extent with neither Blob nor Original is a hole of zeros.
type Extent struct {
	Blob     ID        `cbor:"1,keyasint,omitempty"`
	Original *Original `cbor:"2,keyasint,omitempty"`
	Offset   int64     `cbor:"3,keyasint,omitempty"` // into the blob or original
	Length   int64     `cbor:"4,keyasint"`
}

// Original is a file or object at its real path, as it was when Tine adopted it.
// If write-back has replaced it, its bytes are in the blob that the extent names.
type Original struct {
	Path string `cbor:"1,keyasint"`
	Tag  string `cbor:"2,keyasint"` // an ETag, or size, time and inode; reads are conditional on it
}
