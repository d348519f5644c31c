package mount

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"math/rand/v2"

	"github.com/tinedb/tine/internal/files/local"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	"github.com/tinedb/tine/internal/files/mount/localfs"
)

// Changed returns what has changed below a directory of a local mount since a token, which was read from the file at witness.
// It fails for any other directory, and if something else is mounted below it.
func Changed(dir, token, witness string) (local.Changes, error) {
	var file unix.Stat_t
	device := kernel.DeviceAt(unix.AT_FDCWD, dir)
	if !isFUSE(dir) || !seesAllBelow(dir, device) {
		return local.Changes{}, errors.New("not wholly in a local mount")
	}
	if unix.Stat(witness, &file) != nil || file.Dev != device {
		file.Ino = 0
	}
	var answer strings.Builder
	const maxXattr = 64 << 10
	piece := make([]byte, maxXattr)
	for id := rand.Uint64(); ; { //nolint:gosec // it is no secret
		n, err := unix.Getxattr(dir, fmt.Sprintf(localfs.QuestionFormat, id, answer.Len(), file.Ino, token), piece)
		if err != nil {
			return local.Changes{}, err
		}
		if n == 0 {
			break
		}
		answer.Write(piece[:n])
	}
	fields := strings.Split(answer.String(), "\x00")
	return local.Changes{Token: fields[0], Unknown: fields[1] == "true", Paths: fields[2 : len(fields)-1]}, nil
}

// seesAllBelow reports whether a directory is in a mount of Tine's, and not in some view of one, and has no other mount below it.
func seesAllBelow(dir string, device uint64) bool {
	below := strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`).Replace(strings.TrimSuffix(dir, "/") + "/")
	ours := map[string]bool{}
	var covered []string // not all are ours: a mount that ours hides has such a path too
	for m := range mountTable {
		if strings.HasPrefix(m.point, below) {
			covered = append(covered, m.parent)
		}
		if m.isOurs(device) {
			ours[m.id] = true
		}
	}
	return len(ours) > 0 && !slices.ContainsFunc(covered, func(id string) bool { return ours[id] })
}
