package mount

import (
	"os"

	"github.com/hanwen/go-fuse/v2/fuse"

	filecache "github.com/tinedb/tine/internal/files/cache"
)

// Host is what one process's mounts of one cluster share.
type Host struct {
	noEpochs bool        // for tests of what must be done before Linux 6.16
	owner    *fuse.Owner // of every file, unless the process is root's
	scouts   scouts
	caches   *filecache.Host
}

// NewHost returns a Host with empty caches. It starts this program again with ScoutCommand.
func NewHost() *Host {
	h := &Host{noEpochs: os.Getenv("TINE_MOUNT_NO_EPOCHS") != "", caches: filecache.NewHost()}
	if os.Geteuid() != 0 {
		h.owner = fuse.CurrentOwner()
	}
	return h
}
