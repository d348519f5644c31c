package blob

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// A file server takes milliseconds over a change. Meanwhile the client's kernel holds the directory's lock, and for a rename between
// two directories one lock of the whole mount. So on a server nothing is renamed between directories, and what a swap leaves under
// the reserved prefix is spread over lanes. A file leaves its path by a rename to a hidden name beside it, and goes on from there by a link.

const (
	buildingDir = "building" // in whose lanes files are made
	// besidePrefix and the name of a swap's note make the hidden name.
	besidePrefix = ".tine-"
)

var (
	besideName = regexp.MustCompile(`^\` + besidePrefix + tempName + `$`)
	swapLane   = regexp.MustCompile(`^(` + buildingDir + `|` + asideDir + `|` + replacedDir + `)(/[0-9a-f]{2})?$`)
)

// onServer is a variable so that tests can play NFS. A wrong answer costs only time.
var onServer = func(root string) bool {
	var system unix.Statfs_t
	return unix.Statfs(root, &system) == nil && !ofOneMachine[uint32(system.Type)]
}

// laneOf returns the directory, below another, in which a server has what concerns a path.
func laneOf(path string) string { return fmt.Sprintf("%02x", xxhash.Sum64String(path)%treeLanes) }

// tempDir returns where a file for a path is made.
func (d *dir) tempDir(path string, server bool) string {
	if server {
		return d.reserved(filepath.Join(buildingDir, laneOf(path)))
	}
	return d.reserved("")
}

// moveAcross moves a file to another directory. On a server it does so by a link, and leaves to rename only what that cannot do.
func moveAcross(from, to string, server bool, rename func(from, to string) error) error {
	if server && unix.Link(from, to) == nil {
		return unix.Unlink(from)
	}
	return rename(from, to)
}

// fetchBeside brings what an interrupted swap has left beside its path to where its note is.
func (d *dir) fetchBeside(s swap, aside string) error {
	if s.Path == "" {
		return nil
	}
	parent, _, err := d.openParent(s.Path)
	if err == nil {
		defer parent.Close()
		err = os.Rename(beside(parent, aside), aside)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// isBeside reports whether a name is such a hidden one. No path of the tree's has it.
func isBeside(name string) bool {
	return strings.HasPrefix(name, besidePrefix) && besideName.MatchString(name)
}

// beside returns the hidden name that goes with a swap's note.
func beside(parent *os.File, aside string) string {
	return inside(parent, besidePrefix+filepath.Base(aside))
}
