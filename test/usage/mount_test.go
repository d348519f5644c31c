package usage_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/api"
)

func TestAMountHasMetricsAndShowsInUsage(t *testing.T) {
	t.Parallel()
	b, dir := fork(t, api.ForkRequest{}), t.TempDir()
	var mounted struct{ PID int }
	require.NoError(t, json.Unmarshal([]byte(shared.Tine(t, "mount", "--local", "--json", b.Name, dir)), &mounted))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	require.NoError(t, os.Mkdir(filepath.Join(dir, "made"), 0o755))
	shared.Tine(t, "sync", dir)

	metrics := shared.Tine(t, "mount-metrics", "--pid", fmt.Sprint(mounted.PID))
	for _, series := range []string{`tine_mounts{`, `tine_mount_request_seconds_count{op="create",`, `tine_mount_process_resident_memory_bytes{`} {
		assert.Regexp(t, fmt.Sprintf(`\n%spid="%d"} [1-9]`, series, mounted.PID), metrics)
	}
	used := whole(t, b.Name)
	assert.Contains(t, used.Mount, dir)
	assert.Positive(t, used.Files.BytesIn)
	assert.True(t, used.Clean, used.Refusals)
	awaitUsage(t, b.Name, "an idle mount to have no request running", func(u api.BranchUsage) bool { return len(u.Running) == 0 })
}

func TestWhatAMountRefusesByItselfIsCounted(t *testing.T) {
	t.Parallel()
	b, dir := fork(t, api.ForkRequest{MaxBytes: 1 << 20}), t.TempDir()
	shared.Tine(t, "mount", "--local", b.Name, dir)
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	require.ErrorIs(t, os.WriteFile(filepath.Join(dir, "large"), make([]byte, 8<<20), 0o644), unix.EDQUOT)
	used := awaitUsage(t, b.Name, "the mount's complaint", func(u api.BranchUsage) bool { return !u.Clean })
	assert.True(t, slices.ContainsFunc(used.Refusals, func(r api.Refusal) bool { return r.Code == "EDQUOT" && r.Kind == api.RefusalLimit }), used.Refusals)
}
