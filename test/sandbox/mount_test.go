package sandbox_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/test/cluster"
)

func TestACommandThatGivesUpRootReadsItsTree(t *testing.T) {
	needRoot(t)
	b := shared.Fork(t, "main")
	require.NoError(t, filesOf(b).WriteFile(t.Context(), "notes", []byte("hello\n"), 0o644))
	require.Equal(t, "hello\nhello\nshut out\n", output(t, script(t, publicDir(t), b, `
		tine run --allow-other $B -- `+asUser+`cat notes
		tine run $B --allow-other -- `+asUser+`cat notes
		tine run $B -- `+asUser+`cat notes || echo shut out`)))
}

func TestTheSandboxsUserIsShownAndNeverStored(t *testing.T) {
	needRoot(t)
	dir := publicDir(t)
	for _, flag := range []string{"--local=false", "--local"} {
		got := output(t, script(t, dir, shared.Fork(t, "main"), `
			tine run $B -- sh -ec 'mkdir -m 700 app; echo old >app/old; chown -R 7:8 app'
			tine run `+flag+` --owner 1500:1500 $B -- `+asUser+`sh -ec '
				umask 022; echo more >>app/old; mkdir app/dir; cp -a app/old app/dir/new; chown 1500:1500 app/old
				chmod 6755 app/old; touch top; perl -MFcntl -e "sysopen F, q(app/made), O_CREAT, 04755 or die"
				stat -c %u:%g . app/old app/dir/new'
			tine run $B -- stat -c '%n %u:%g %a' app/old app/dir app/dir/new app/made top`))
		require.Equal(t, "1500:1500\n1500:1500\n1500:1500\n"+
			"app/old 7:8 755\napp/dir 7:8 755\napp/dir/new 7:8 644\napp/made 7:8 755\ntop 0:0 644\n", got, flag)
	}
}

// The test mounts, as a container's runtime would. The tine that serves has no rights, and only the branch's credentials.
func TestAMountOnADescriptorThatIsHandedOver(t *testing.T) {
	needRoot(t)
	dir := publicDir(t)
	for _, flags := range []string{"--foreground", "--foreground --local", "--local"} {
		b, tree := shared.Fork(t, "main"), t.TempDir()
		device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
		require.NoError(t, err)
		serve := func(given *os.File) cluster.Result {
			cmd := script(t, dir, b, `eval "$(tine env $B)"; unset TINE_TOKEN; exec `+asUser+`tine mount `+flags+` $B /dev/fd/3`)
			cmd.ExtraFiles = []*os.File{given}
			return cluster.Run(t, cmd)
		}
		require.Contains(t, serve(os.Stdin).Stderr, "not an open /dev/fuse")
		require.Contains(t, serve(device).Stderr, "has not been mounted")

		options := fmt.Sprintf("fd=%d,rootmode=40000,user_id=1500,group_id=1500,allow_other,default_permissions", device.Fd())
		require.NoError(t, unix.Mount("branch", tree, "fuse.tine", unix.MS_NOSUID|unix.MS_NODEV, options))
		t.Cleanup(func() { _ = unix.Unmount(tree, unix.MNT_DETACH) })
		ended := make(chan cluster.Result)
		go func() {
			result := serve(device)
			_ = device.Close()
			ended <- result
		}()
		require.Equal(t, "1500\n", output(t, script(t, dir, b, `echo hello >`+tree+`/f; tine sync `+tree+`; stat -c %u `+tree+`/f`)))
		require.Equal(t, "hello\n", committed(t, b, "f"))
		require.NoError(t, syscall.Unmount(tree, unix.MNT_DETACH))
		require.Equal(t, cluster.Result{}, <-ended)
	}
}
