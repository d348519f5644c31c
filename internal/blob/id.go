package blob

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/branch"
)

// ID names an immutable blob under its store's reserved prefix. It reads
//
//	1 TTTTTTTTTTT RRRRRRRRRRRRRRRR - owner - size - placing
//
// in hexadecimal and without the spaces: the version of the blob format, the
// millisecond of creation, and 64 random bits. So IDs sort by age, and a reader
// knows a blob's exact layout before it asks the store for anything. The placing
// is one letter, and blobs from before 0.6.0, notes and marks have none.
type ID string

const (
	formatVersion = "1"
	timeEnd       = 12
	randomEnd     = timeEnd + 16
	lastMilli     = 1<<44 - 1

	inLane = "-l" // see lane.go
	young  = "-y" // in a lane too, once it is in the store; see young.go
)

// NewID returns a fresh ID for a blob of size bytes.
func NewID(owner branch.ID, size int64) ID { return newID(FirstID(time.Now()), owner, size) + inLane }

func newID(start ID, owner branch.ID, size int64) ID {
	return start + ID(padded(rand.Uint64(), randomEnd-timeEnd)+"-"+strconv.FormatUint(uint64(owner), 16)+"-"+strconv.FormatInt(size, 16))
}

// padded returns n in that many hexadecimal digits.
func padded(n uint64, width int) string {
	digits := strconv.FormatUint(n, 16)
	return "0000000000000000"[:width-len(digits)] + digits
}

// IDPrefix begins every ID.
const IDPrefix = formatVersion

// EndID sorts after every ID.
const EndID ID = "~"

// EndOfTime is the latest creation that an ID can hold.
var EndOfTime = time.UnixMilli(lastMilli)

// Next sorts after id, and before every later ID.
func (id ID) Next() ID { return id + "!" }

// Stamp is the start of id, without its owner and size. It sorts just before id.
func (id ID) Stamp() ID { return id[:min(len(id), randomEnd)] }

// FirstID sorts before every blob created in or after t's millisecond, and after all others.
func FirstID(t time.Time) ID {
	return ID(formatVersion + padded(uint64(min(max(t.UnixMilli(), 0), lastMilli)), timeEnd-len(formatVersion)))
}

// Owner is the branch that wrote the blob. Others may have come to share it.
func (id ID) Owner() branch.ID {
	owner, _, _ := id.parse()
	return owner
}

// Size is the length of the blob's contents.
func (id ID) Size() int64 {
	_, size, _ := id.parse()
	return size
}

// Created is when the ID was made, by its writer's clock.
func (id ID) Created() time.Time {
	if !id.Valid() {
		return time.Time{}
	}
	milli, _ := strconv.ParseInt(string(id[len(formatVersion):timeEnd]), 16, 64)
	return time.UnixMilli(milli)
}

// Valid reports whether id is well formed, in a format that this build knows.
func (id ID) Valid() bool {
	_, _, ok := id.parse()
	return ok
}

// Check is Valid as an error.
func (id ID) Check() error {
	if !id.Valid() {
		return branch.ErrInvalid.Withf("%q is not a blob id of format version %s", id, formatVersion)
	}
	return nil
}

func (id ID) parse() (branch.ID, int64, bool) {
	stamp, rest, _ := strings.Cut(string(id), "-")
	if len(stamp) != randomEnd || !strings.HasPrefix(stamp, formatVersion) || strings.ContainsFunc(stamp, notHex) {
		return 0, 0, false
	}
	if id.Laned() {
		rest = rest[:max(len(rest)-len(inLane), 0)]
	}
	ownerText, sizeText, _ := strings.Cut(rest, "-")
	owner, ownerErr := strconv.ParseUint(ownerText, 16, 64)
	size, sizeErr := strconv.ParseUint(sizeText, 16, 32)
	if ownerErr != nil || sizeErr != nil || size == 0 || size > MaxSize {
		return 0, 0, false
	}
	return branch.ID(owner), int64(size), true
}

func notHex(r rune) bool { return (r < '0' || r > '9') && (r < 'a' || r > 'f') }
