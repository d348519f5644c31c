package blob

import "bytes"

// A note is a blob that Tine keeps for itself, and to which no version points.

// FirstNote sorts before every note and after every other blob: a note is dated at the end of time.
const FirstNote ID = formatVersion + "fffffffffff"

// NewNote returns a note's ID and its stored form.
func NewNote(contents []byte) (ID, []byte) {
	id := newID(FirstNote, 0, int64(len(contents)))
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
