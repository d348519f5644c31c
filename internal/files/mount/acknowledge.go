package mount

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/mount/kernel"
)

// A command asks a mount whether the branch has all its writes by reading an extended attribute. The kernel passes that
// on even when the mount refuses everything else, and the answer can say more than an errno: it is empty, or an error's code and text.

var errNotMounted = errors.New("not in a mounted branch, nor the root of a checkout")

// Sync returns once the branch that is mounted on dir, or above it, has all that programs have written there.
// It fails if a write has been dropped since the last Sync.
func Sync(dir string) error { return ask(dir, kernel.AskSync) }

// Unmount finishes a mount and takes it off dir. It does not fail for the writes to a branch that has been discarded.
func Unmount(dir string) error {
	if !isMountRoot(dir) {
		return fmt.Errorf("nothing is mounted on %s", dir)
	}
	err := ask(dir, kernel.AskLeave)
	switch {
	case errors.Is(err, branch.ErrDiscarded) || errors.Is(err, errNotMounted):
		err = nil
	case errors.Is(err, unix.ENOTCONN) && kindAt(dir) != localKind:
		err = fmt.Errorf("the mount process of %s has died, so writes to files that were open then may be lost; it is unmounted all the same", dir)
	}
	return errors.Join(err, detach(dir))
}

func ask(dir, question string) error {
	answer := make([]byte, kernel.MaxAnswer)
	n, err := unix.Getxattr(dir, question, answer)
	switch {
	case errors.Is(err, unix.ENOTSUP) || errors.Is(err, unix.ENODATA):
		return fmt.Errorf("%s is %w", dir, errNotMounted)
	case err == nil && n > 0:
		code, message, _ := strings.Cut(string(answer[:n]), " ")
		err = &branch.Error{Code: branch.Code(code), Message: message}
	}
	if err != nil {
		return fmt.Errorf("the changes in %s are not acknowledged: %w", dir, err)
	}
	return nil
}

// ProcessOf returns the id of the process that now serves a mount, as that process sees it.
func ProcessOf(dir string) (int, error) {
	answer := make([]byte, kernel.MaxAnswer)
	n, err := unix.Getxattr(dir, kernel.AskProcess, answer)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(answer[:n]))
}
