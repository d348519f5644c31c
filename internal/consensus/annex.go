package consensus

// Disk format 3 kept bulky values in pages of plain files beside the state, the annex.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	annexPrefix       = "annex-"
	annexPageBytes    = 4 << 10
	annexPagesPerFile = 16 << 10
)

// emptyAnnex moves those values into Pebble, where they stay until they die. The files go last, so a crash only repeats it.
// It looks at the keys even if there are no files, since those may have been lost.
func (s *stateStore) emptyAnnex(fs vfs.FS, dir string) error {
	for group := range s.bulk.first {
		for key, stored := range s.bulkyKeys(s.of(group), group) {
			form, annexed := bytes.CutPrefix(stored, append([]byte(formMark), formAnnexed))
			if !annexed {
				continue
			}
			value, err := readAnnexed(fs, dir, form)
			if err != nil {
				return err
			}
			check(s.of(group).Set(diskKey(group, tagData, key), s.bulk.inline(group, key, value), pebble.NoSync))
		}
	}
	names := slices.DeleteFunc(must(fs.List(dir)), func(name string) bool { return !strings.HasPrefix(name, annexPrefix) })
	if len(names) == 0 {
		return nil
	}
	s.flush()
	for _, name := range names {
		check(fs.Remove(fs.PathJoin(dir, name)))
	}
	return nil
}

// readAnnexed takes a value's CRC-32C, its length, and each of its pages.
func readAnnexed(fs vfs.FS, dir string, form []byte) (value []byte, _ error) {
	var path string
	for pages := form[8:]; len(pages) > 0; {
		page, width := binary.Uvarint(pages)
		path = fs.PathJoin(dir, fmt.Sprint(annexPrefix, page/annexPagesPerFile))
		part, err := readPart(fs, path, int64(page%annexPagesPerFile)*annexPageBytes, annexPageBytes)
		if err != nil {
			return nil, damaged(path, err)
		}
		value, pages = append(value, part...), pages[width:]
	}
	value = value[:binary.BigEndian.Uint32(form[4:])]
	if crc32.Checksum(value, castagnoli) != binary.BigEndian.Uint32(form) {
		return nil, damaged(path, errors.New("a checksum is wrong"))
	}
	return value, nil
}
