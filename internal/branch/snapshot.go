package branch

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Snapshot is a PostgreSQL pg_snapshot: the transactions that had ended at one instant.
type Snapshot struct {
	Xmin    uint64   `cbor:"1,keyasint"`
	Xmax    uint64   `cbor:"2,keyasint"`
	Running []uint64 `cbor:"3,keyasint,omitempty"` // sorted
}

// ParseSnapshot reads the text form of a pg_snapshot, "xmin:xmax:xip,xip".
func ParseSnapshot(text string) (Snapshot, error) {
	fields := strings.FieldsFunc(text, func(r rune) bool { return r == ':' || r == ',' })
	if len(fields) < 2 {
		return Snapshot{}, fmt.Errorf("%q is not a pg_snapshot", text)
	}
	xids := make([]uint64, len(fields))
	for i, field := range fields {
		var err error
		if xids[i], err = strconv.ParseUint(field, 10, 64); err != nil {
			return Snapshot{}, fmt.Errorf("%q is not a pg_snapshot: %w", text, err)
		}
	}
	return Snapshot{Xmin: xids[0], Xmax: xids[1], Running: xids[2:]}, nil
}

// String returns the text form that PostgreSQL reads.
func (s Snapshot) String() string {
	running := make([]string, len(s.Running))
	for i, xid := range s.Running {
		running[i] = strconv.FormatUint(xid, 10)
	}
	return fmt.Sprintf("%d:%d:%s", s.Xmin, s.Xmax, strings.Join(running, ","))
}

// Sees is pg_visible_in_snapshot.
func (s Snapshot) Sees(xid uint64) bool {
	_, running := slices.BinarySearch(s.Running, xid)
	return xid < s.Xmax && !running
}

// Covers reports whether s sees every transaction that other sees. Of two
// snapshots of one server, the later always covers the earlier.
func (s Snapshot) Covers(other Snapshot) bool {
	return s.Xmax >= other.Xmax && !slices.ContainsFunc(s.Running, other.Sees)
}

// With returns a snapshot that sees one more transaction.
func (s Snapshot) With(xid uint64) Snapshot {
	s.Running = slices.DeleteFunc(slices.Clone(s.Running), func(other uint64) bool { return other == xid })
	for ; s.Xmax < xid; s.Xmax++ {
		s.Running = append(s.Running, s.Xmax)
	}
	s.Xmax = max(s.Xmax, xid+1)
	return s
}
