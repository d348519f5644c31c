package files

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// The kernel learns that the file has grown, and writes its dirty page up to the new size. The process that is sent that dies.
func TestAnHeirKnowsWhereADirtyPageWasPadded(t *testing.T) {
	t.Parallel()
	b, v := fork(t, "main"), newVictim(t)
	dir, other := v.mount(b, false), mounted(t, b)
	write(t, dir+"/log", ".")
	sh(t, dir, `python3 -c "$SCRIPT"`, "OTHER="+other, "FAULTS="+v.faults, fmt.Sprint("MOUNT=", v.pid()), `SCRIPT=
import mmap, os, signal, threading
mount, fd = int(os.environ["MOUNT"]), os.open("log", os.O_RDWR)
mapping = mmap.mmap(fd, 1)
mapping[0] = ord("m")
os.kill(mount, signal.SIGSTOP)
try:
    os.symlink("kill", os.environ["FAULTS"] + "/mount.write")
    with open(os.environ["OTHER"] + "/log", "a") as log:
        log.write("appended")
    asker = threading.Thread(target=os.fstat, args=[fd])
    asker.start()
    asker.join(0.2)  # so that it is likely to come before the mount has the page dropped
finally:
    os.kill(mount, signal.SIGCONT)
asker.join()
os.fsync(fd)`)
	require.Equal(t, "mappended", committed(t, b, "log"))
}
