package procs

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyCodeAndLargePrivateMemoryGetHugePages(t *testing.T) {
	require.Equal(t, []addresses{{0x400000, 0x2400000}, {0xc000000000, 0xc001000000}}, largeRuns([]byte(`00400000-02400000 r-xp 00000000 fe:00 77 /bin/a tine
02400000-04400000 r--p 02000000 fe:00 77 /bin/a tine
c000000000-c000c00000 rw-p 00000000 00:00 0 [anon: Go: heap]
c000c00000-c001000000 rw-p 00000000 00:00 0
c001000000-c004000000 ---p 00000000 00:00 0
7f0000000000-7f0000800000 rw-p 00000000 00:00 0
7f0000800000-7f0000801000 ---p 00000000 00:00 0
7f0000801000-7f0001001000 rw-p 00000000 00:00 0
7f1000000000-7f1004000000 rw-s 00000000 00:01 12 /dev/zero (deleted)
7f2000000000-7f2004000000 rw-p 00000000 fe:00 78 /data
`)))
}

func TestOnlyAProgramThatHasWorkedGetsHugePages(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, largeRun, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	require.Empty(t, advise(nil, leastWork/2))
	require.NotEmpty(t, advise(nil, leastWork))
}
