package usage_test

import (
	"encoding/json"
	"fmt"
	"os"
	osexec "os/exec"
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

func TestEachRefusalOfAMountIsCounted(t *testing.T) {
	t.Parallel()
	// A version, and then a tag, rights and an id for each of: the owner, user 1234, the group, the mask, and others.
	const acl = "\x02\x00\x00\x00" + "\x01\x00\x06\x00\xff\xff\xff\xff" + "\x02\x00\x06\x00\xd2\x04\x00\x00" +
		"\x04\x00\x04\x00\xff\xff\xff\xff" + "\x10\x00\x06\x00\xff\xff\xff\xff" + "\x20\x00\x04\x00\xff\xff\xff\xff"
	atDoor := map[unix.Errno]string{unix.ENOSPC: "xattrs_full", unix.EPERM: "not_permitted", unix.EFBIG: "too_large"} // the same refusal, if a node gave it
	for _, flags := range []string{"--local=false", "--local"} {
		for errno, call := range map[unix.Errno]func(file string) error{
			unix.ENOTSUP: func(file string) error { return unix.Setxattr(file, "system.posix_acl_access", []byte(acl), 0) },
			unix.ENOSPC:  func(file string) error { return unix.Setxattr(file, "user.large", make([]byte, 5000), 0) },
			unix.EPERM:   func(file string) error { return unix.Mkdir(filepath.Join(filepath.Dir(file), ".tine"), 0o755) },
			unix.EFBIG:   func(file string) error { return unix.Truncate(file, 2<<40) },
		} {
			t.Run(flags+"/"+unix.ErrnoName(errno), func(t *testing.T) {
				b, dir := fork(t, api.ForkRequest{}), t.TempDir()
				shared.Tine(t, "mount", flags, b.Name, dir)
				t.Cleanup(func() { assert.NoError(t, unix.Unmount(dir, unix.MNT_DETACH)) })
				ordinary := osexec.Command("sh", "-ec", "mkdir d; echo text >d/f; cp -a d e; ls -lR; tar c d | tar xpC e; mv d/f f; rm -r d e; ! cat absent; ! mkdir f")
				ordinary.Dir = dir
				said, err := ordinary.CombinedOutput()
				require.NoError(t, err, "%s", said)

				require.ErrorIs(t, call(filepath.Join(dir, "f")), errno)
				used := awaitUsage(t, b.Name, "the mount's complaint", func(u api.BranchUsage) bool {
					return slices.ContainsFunc(u.Refusals, func(r api.Refusal) bool { return r.Code == unix.ErrnoName(errno) })
				})
				assert.False(t, used.Clean)
				for _, r := range used.Refusals { // the ordinary commands added none
					assert.True(t, r.Kind == api.RefusalRetried || r.Code == atDoor[errno] || r.Code == unix.ErrnoName(errno), r)
				}
			})
		}
	}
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
