package consensus

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// noRoomForTables is a disk on which only the files that exist can be written, as the journal's can on a full one.
type noRoomForTables struct{ vfs.FS }

func (fs noRoomForTables) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		return nil, &os.PathError{Op: "create", Path: name, Err: syscall.ENOSPC}
	}
	return fs.FS.Create(name, category)
}

func TestAFlushToAFullDiskEndsTheProcess(t *testing.T) {
	const asChild = "TINE_TEST_FULL_DISK"
	if os.Getenv(asChild) != "" {
		must(openState(noRoomForTables{vfs.NewMem()}, "", 1<<20, nil, nil)).reset(1)
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), asChild+"=1")
	_, err := child.Output() // which keeps only the two ends of what the child complains of
	require.NoError(t, ctx.Err(), "waiting for the process to end")
	var ended *exec.ExitError
	require.ErrorAs(t, err, &ended)
	require.Contains(t, string(ended.Stderr), "cannot go on with this node's disk")
}
