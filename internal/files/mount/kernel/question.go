package kernel

import (
	"fmt"
	"os"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tinedb/tine/internal/branch"
)

const (
	// AskSync also fails if a write has been dropped since it was last asked.
	AskSync = "system.tine.sync"
	// AskSent is for a local mount: as AskSync, but it may have lost its branch, if it lost no write.
	AskSent = "system.tine.sent"
	// AskLeave is the last question: it fails if any write was ever dropped, and a local mount gives its branch up.
	AskLeave = "system.tine.leave"

	// AskProcess is answered with the id of the process that serves the mount.
	AskProcess = "system.tine.process"

	// MaxAnswer bounds the answers.
	MaxAnswer = 8 << 10
)

// Asks reports whether the name of an extended attribute is a question that its caller may put.
func Asks(in *fuse.InHeader, name string) bool {
	return name == AskSync || name == AskSent || name == AskLeave && (in.Uid == 0 || int(in.Uid) == os.Geteuid())
}

// Answer replies to a question with its outcome.
func Answer(err error, buf []byte) (uint32, fuse.Status) {
	if err == nil {
		return 0, fuse.OK
	}
	return fit(fmt.Sprintf("%s %.*s", branch.AsError(err).Code, MaxAnswer/5, err), buf)
}
