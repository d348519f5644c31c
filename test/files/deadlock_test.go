package files

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The kernel writes no page of a file during its truncation, and each mount must drop those pages to take in the other's.
func TestMountsTruncateAFileThatBothHaveMapped(t *testing.T) {
	t.Parallel()
	b := fork(t, "main")
	one, other := mounted(t, b), mounted(t, b)
	require.NoError(t, os.WriteFile(one+"/f", make([]byte, 8192), 0o644))
	sh(t, one, `python3 -c "$SCRIPT" f 0 & python3 -c "$SCRIPT" $OTHER/f 1; wait $!`, "OTHER="+other, `SCRIPT=
import mmap, os, select, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 4096)
ended, end = os.pipe()
if os.fork() == 0:
    os.close(end)
    while not select.select([ended], [], [], 0.0005)[0]:
        mapping[0] = 1
    os._exit(0)
for size in range(9000, 9012, 2):
    os.truncate(sys.argv[1], size + int(sys.argv[2]))
os.close(end)
os.wait()`)
	require.InDelta(t, 9010.5, len(committed(t, b, "f")), 0.5)
}

// Such an append ends only once the file's pages have been written, so those cannot wait for its end.
func TestSynchronousAppendsMeetAMappingsWrites(t *testing.T) {
	t.Parallel()
	b := fork(t, "main")
	dir := mounted(t, b)
	defer time.AfterFunc(2*patience, func() { _ = unix.Unmount(dir, unix.MNT_FORCE) }).Stop() // nothing else ends a deadlock
	want := sh(t, dir, `python3 -c "$SCRIPT"`, `SCRIPT=
import mmap, os, select
with open("f", "w") as f:
    f.write("." * 5000)
fd = os.open("f", os.O_RDWR)
mapping = mmap.mmap(fd, 5000)
ended, end = os.pipe()
if os.fork() == 0:
    log = os.open("f", os.O_WRONLY | os.O_APPEND | os.O_DSYNC)
    for i in range(40):
        os.write(log, b"%9d," % i)
    os._exit(0)
os.close(end)
stores = 0
while stores == 0 or not select.select([ended], [], [], 0.0005)[0]:
    stores += 1
    mapping[:9] = mapping[-9:] = b"%9d" % stores
    os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)  # which starts to write the pages
assert os.wait()[1] == 0
mapping.flush()
print("%9d" % stores + "." * 4982 + "%9d" % stores + "".join("%9d," % i for i in range(40)), end="")`)
	require.Equal(t, want, committed(t, b, "f"))
}
