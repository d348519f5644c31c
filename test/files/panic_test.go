package files

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/files/mount"
)

func TestAPanicEndsOnlyItsMount(t *testing.T) {
	program := filepath.Join(t.TempDir(), "tine") // another program gets a mount process of its own
	require.NoError(t, os.WriteFile(program, fmt.Appendf(nil, "#!/bin/sh\nexec %q \"$@\"\n", shared.Bin), 0o755))
	faults := t.TempDir()
	env := append(os.Environ(), "TINE_FAULT_DIR="+faults, "XDG_CACHE_HOME="+t.TempDir())
	mountNew := func(local bool) *mount.Mounted {
		b := fork(t, "main")
		m, err := mount.Mount(t.Context(), program, env, mount.Request{Branch: b.Name, Credentials: b.Credentials, Doors: b.Doors, Dir: t.TempDir(), Temporary: true, Local: local})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, m.Close()) })
		return m
	}
	bystander := mountNew(false)
	for _, c := range []struct {
		point string
		local bool
	}{{"mount.write", false}, {"mount.write", true}, {"mount.commit", false}, {"local.send", true}} {
		victim := mountNew(c.local)
		require.Equal(t, bystander.PID, victim.PID)
		require.NoError(t, os.Symlink("panic", filepath.Join(faults, c.point)))
		_ = os.WriteFile(victim.Dir+"/f", []byte("text"), 0o644) // which a local mount may have accepted
		require.Error(t, mount.Sync(victim.Dir), c)

		write(t, bystander.Dir+"/f", fmt.Sprint(c))
		require.Equal(t, fmt.Sprint(c), read(t, bystander.Dir+"/f"))
		require.NoError(t, mount.Sync(bystander.Dir))
	}
}
