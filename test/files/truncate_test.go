package files

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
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
