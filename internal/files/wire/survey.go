package filewire

// A survey gives a client a whole subtree as it was at one instant, though that may not fit one reply, and no node keeps anything
// between calls. Paths fall into lots by their hashes. The client sends a sum of each lot as it has it, and the door replies with the
// lots that differ now. So after a reply that leaves none out, the client has the tree as of that call.

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/tinedb/tine/internal/base/rpc"
)

// SurveyCall walks the whole subtree, so it costs as much however little differs.
const SurveyCall rpc.Method[Request[SurveyRequest], SurveyReply] = "file/1/survey"

// Lot is a share of the paths.
type Lot uint16

// LotOf returns the lot of a path, which starts at the surveyed directory.
func LotOf(path string) Lot { return Lot(xxhash.Sum64String(path)) }

// Sums stands for a tree. A lot with no paths has the sum zero.
type Sums map[Lot]uint64

// Add counts a file in. The version is filled in whole, for a directory too.
func (s Sums) Add(path string, v Version) {
	text := make([]byte, 0, 256)
	for _, number := range [...]uint64{uint64(v.Mode), v.Inode, uint64(v.Size), uint64(v.Modified), uint64(v.Changed)} {
		text = binary.BigEndian.AppendUint64(text, number)
	}
	s[LotOf(path)] += xxhash.Sum64(append(text, path...))
}

// SurveyRequest says what the client has of the tree at Dir.
type SurveyRequest struct {
	Dir string `cbor:"1,keyasint"`
	Has Sums   `cbor:"2,keyasint,omitempty"`
}

// SurveyReply replaces some lots. Paths start at the directory, which is "". If there is no such directory, every lot is empty.
type SurveyReply struct {
	Lots  []Lot            `cbor:"1,keyasint,omitempty"`
	Files map[string]*File `cbor:"2,keyasint,omitempty"` // all that those have
	Left  int              `cbor:"3,keyasint,omitempty"` // how many more lots differ
	Spell Spell            `cbor:"4,keyasint"`
}
