package gitrepo

import (
	"bytes"
	"encoding/binary"

	gitbinary "github.com/go-git/go-git/v5/utils/binary"
)

// overgrown reports whether an index of version 4, in which each name repeats a prefix of the one before, would take far more memory than its size.
func overgrown(contents []byte) bool {
	const header, entry, extended, maxPath = 12, 62, 0x4000, 4096
	if len(contents) < header || binary.BigEndian.Uint32(contents[4:]) != 4 {
		return false
	}
	var length, total int64
	rest := contents[header:]
	for count := binary.BigEndian.Uint32(contents[8:]); count > 0 && len(rest) > entry+2; count-- {
		if binary.BigEndian.Uint16(rest[entry-2:])&extended != 0 {
			rest = rest[2:]
		}
		reader := bytes.NewBuffer(rest[entry:])
		stripped, err := gitbinary.ReadVariableWidthInt(reader)
		if err != nil || stripped < 0 || stripped > length {
			return true
		}
		var added []byte
		added, rest, _ = bytes.Cut(reader.Bytes(), []byte{0})
		length += int64(len(added)) - stripped
		total += length
		if length > maxPath || total > maxItem {
			return true
		}
	}
	return false
}
