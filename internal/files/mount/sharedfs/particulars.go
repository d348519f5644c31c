package sharedfs

import (
	"os"

	filecache "github.com/tinedb/tine/internal/files/cache"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// particulars is the part of a node that few need. The others all share ordinary, so a field is read as the node's own, and
// set only through own. TestParticularsAreSetOnlyThroughOwn sees to that.
type particulars struct {
	locks       *locks
	failed      error // why it can never be written again; stands until the last writer closes
	failure     *failure
	voided      error    // see noteSteppedOver
	barred      []writer // likewise
	retired     *retirement
	formerPaths []string         // since it was opened
	fleeting    bool             // it was removed before any commit, so no snapshot has it
	outlived    filecache.Ticket // the reset through which it was kept; see keepIndex
	counters    sqlite.Counters
	log         logWatch
	lastSent    int64 // the time that its last failed commit gave it, which may have been made
	linkNames   linkNames
	scratch     *os.File
	spoiled     error // why that lacks some of what was written
	truncation  *truncation
	mapping     *mapping        // while it is open to read and write
	waiting     *filewire.Write // one that is in its pages, and not in the draft yet

	readFrom, readTo, fetchedTo int64 // a run of sequential reads, and how far it is fetched
}

var ordinary = &particulars{}

func (n *node) isOrdinary() bool { return n.particulars == ordinary }

// own returns particulars that no other node has.
func (n *node) own() *particulars {
	if n.isOrdinary() {
		n.particulars = &particulars{}
	}
	return n.particulars
}
