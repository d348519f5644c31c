// Package setup is what the mount process gives a file system of either kind.
package setup

import (
	"os"

	filecache "github.com/tinedb/tine/internal/files/cache"
	"github.com/tinedb/tine/internal/files/journal"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	"github.com/tinedb/tine/internal/files/mount/scout"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Host is what one process's mounts of one cluster share.
type Host struct {
	NoEpochs  bool  // for tests of what must be done before Linux 6.16
	TwinBytes int64 // the memory for copies of pages that may be mapped; the journals take as much again
	Scouts    scout.Team
	Probes    scout.Team // for errands that may wait long
	Watchers  scout.Team // for those about databases' locks, which may last as long as a transaction
	Caches    *filecache.Host
}

// Mount is one that has been made, and is to be served.
type Mount struct {
	Host      *Host
	Place     scout.Place
	Key       uint64   // random, and the same if the mount is handed over again
	Device    *os.File // from kernel.File
	Journal   *journal.Log
	Heir      kernel.Heir
	Session   filewire.Session
	Users     kernel.Users
	Scratch   string // where files that have no name are kept
	Temporary bool   // it ends with the command that made it
}
