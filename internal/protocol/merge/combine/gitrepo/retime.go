package gitrepo

import (
	"crypto/sha1" //nolint:gosec // git's format
	"time"
)

// Retime returns an index file in which some entries have other times, and nothing else differs. For an entry's
// name and time of modification, renewed returns the new time or zero. The result is nil if none has one, or if it cannot read the index.
func Retime(contents []byte, renewed func(name string, modified int64) int64) []byte {
	s, err := parseIndex(contents)
	if err != nil || s.unmerged {
		return nil
	}
	changed := false
	for name, e := range s.entries {
		if at := renewed(name, e.ModifiedAt.UnixNano()); at != 0 {
			e.ModifiedAt, e.CreatedAt, changed = time.Unix(0, at), time.Unix(0, at), true
		}
	}
	entries, err := s.encode()
	if err != nil || !changed || len(entries) > len(contents) {
		return nil
	}
	retimed := make([]byte, len(contents)-sha1.Size, len(contents))
	copy(retimed, contents) // for its extensions
	copy(retimed, entries[:len(entries)-sha1.Size])
	sum := sha1.Sum(retimed) //nolint:gosec // git's format
	return append(retimed, sum[:]...)
}
