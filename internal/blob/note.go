package blob

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"time"
)

// A note is a blob that Tine keeps for itself, and to which no version points.

// FirstNote sorts before every note and after every other blob: a note is dated at the end of time.
const FirstNote ID = formatVersion + "fffffffffff"

// NewNote returns a note's ID and its stored form.
func NewNote(contents []byte) (ID, []byte) {
	return sealedAs(newID(FirstNote, 0, int64(len(contents))), contents)
}

// EndOfMarks sorts after every mark and before every other blob: a mark is dated in the first millisecond of time.
const EndOfMarks ID = formatVersion + "00000000001"

// NewMark returns the ID and the stored form of a blob that is known by its ID alone. A signer's marks have one Stamp.
func NewMark(signer string, contents []byte) (ID, []byte) {
	sum := sha256.Sum256([]byte("mark " + signer))
	return sealedAs(FirstID(time.Time{})+ID(fmt.Sprintf("%x-0-%x", sum[:(randomEnd-timeEnd)/2], len(contents))), contents)
}

func sealedAs(id ID, contents []byte) (ID, []byte) {
	stored, _ := readFrames(make([]byte, 0, id.StoredSize()), bytes.NewReader(contents))
	seal(id, stored)
	return id, stored
}

// Contents returns those of a whole blob in its stored form, which has been verified.
func Contents(stored []byte) []byte {
	var contents bytes.Buffer
	_ = writeContents(&contents, stored, 0, contentSize(stored)) // a buffer takes all
	return contents.Bytes()
}
