package blob

import (
	"context"
	"iter"
	"path"
	"regexp"
)

// Record names a small file at a fixed place under the reserved prefix.
type Record string

const (
	// OwnerRecord says which cluster a store belongs to.
	OwnerRecord Record = "owner"
	// ClaimRecord is there while a restored cluster waits to see whether the owner is still running.
	ClaimRecord Record = "claim"
	// ThawRecord has the database's marker from the end of the last backup, which that backup's copy of the store lacks.
	ThawRecord Record = "thawed"

	// MaxRecord bounds what is read of one.
	MaxRecord = 4096
	// PulsePrefix and a random text name a record that tells the live store from its earlier copies.
	PulsePrefix = "pulse-"
	// ProbePrefix and a random text begin the name of an object with which a server is tested.
	ProbePrefix = "probe-"
)

// Reserve is the reserved prefix of a store that has real paths.
type Reserve interface {
	// Reserved yields the name, below the prefix, of everything there that is not a directory.
	Reserved(ctx context.Context) iter.Seq2[string, error]
	// ReadRecord returns ErrMissing if there is none.
	ReadRecord(ctx context.Context, name Record) ([]byte, error)
	// WriteRecord is atomic and durable. Unless it is to replace one, it leaves a record that is there, and succeeds.
	// An empty one must have a new name.
	WriteRecord(ctx context.Context, name Record, contents []byte, replace bool) error
	// RemoveRecord succeeds if there is none.
	RemoveRecord(ctx context.Context, name Record) error
	// Purge removes all that Tine has put under the prefix, the owner record last, and nothing else. It leaves replaced files that are still watched.
	Purge(ctx context.Context) error
}

// Kind says what a name under the reserved prefix is.
type Kind int

// The kinds.
const (
	Foreign Kind = iota // Tine makes no such name
	Scratch             // left by a check or a write that was interrupted
	Held                // a cluster's contents, or a sign that one uses the store
)

const tempName = `tmp-[0-9a-f]{16}-[A-Z2-7]{26}`

var (
	scratchName = regexp.MustCompile(`^((` + buildingDir + `|` + asideDir + `|` + replacedDir + `)/([0-9a-f]{2}/)?)?` + tempName + `(\` + noteSuffix + `)?$|^(` + ProbePrefix + `|` + PulsePrefix + `)[A-Z2-7]{26}(/|$)`)
	timeDirs    = formatVersion + `[0-9a-f]{5}(/` + formatVersion + `[0-9a-f]{7,8})?`
	blobDirName = regexp.MustCompile(`^(` + timeDirs + `|` + lanePrefix + `[0-9a-f]{2}(/` + timeDirs + `)?)$`)
)

// KindOf judges a name that Reserved has yielded.
func KindOf(name string) Kind {
	id := ID(path.Base(name))
	switch dir := path.Dir(name); {
	case name == string(OwnerRecord), name == string(ThawRecord):
		return Held
	case name == string(ClaimRecord), name == turnsFile, name == "", scratchName.MatchString(name): // a bucket's console makes the empty one
		return Scratch
	case !id.Valid() || dir != "." && !blobDirName.MatchString(dir):
		return Foreign
	case id.Owner() == 0 && id < FirstNote:
		return Scratch
	}
	return Held
}
