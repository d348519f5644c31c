package files

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALocalMountSamplesALargeDirectory(t *testing.T) {
	const files = 3*2048 + 1 // four pages
	source := fork(t, "main")
	writer := owned(t, source)
	sh(t, writer, fmt.Sprintf(`mkdir large; cd large; seq %d | xargs touch; echo seven >7; sync .`, files))
	before := shared.Snapshot(t, source.Name)
	sh(t, writer, `cd large; rm 8; printf late >late; sync .`)
	v, b := newVictim(t, "TINE_PLANTED_BUGS="), fork(t, before.Name)
	dir := v.mount(b, true) + "/large"
	require.DirExists(t, dir)

	pages := func() int { return shared.Counted(t, `tine_request_seconds_count{door="file",op="list"}`) }
	began := pages()
	require.Equal(t, "seven\n", sh(t, dir, `cat 7; echo more >>7; stat 8 9 >/dev/null; test ! -e late; sync .`))
	require.Equal(t, 1, pages()-began)
	v.kill()
	require.Equal(t, "seven\nmore\n", sh(t, dir, `cat 7 10`))

	shared.Tine(t, "reset", b.Name, "--to", shared.Snapshot(t, source.Name).Name)
	require.Equal(t, "seven\nlate", sh(t, dir, `cat 7 late 9 11; test ! -e 8`))

	scanned := v.mount(fork(t, before.Name), true) + "/large"
	stats := shared.Counted(t, `tine_request_seconds_count{door="file",op="stat"}`)
	for i := 1; i <= files; i++ {
		require.FileExists(t, fmt.Sprint(scanned, "/", i))
	}
	require.Less(t, shared.Counted(t, `tine_request_seconds_count{door="file",op="stat"}`)-stats, 300, "a scan goes on sampling")

	changed := v.mount(fork(t, before.Name), true) + "/large"
	sh(t, changed, `echo more >>7; mv 7 moved; rm 12; test -f 13`)
	entries, err := os.ReadDir(changed)
	require.NoError(t, err)
	require.Len(t, entries, files-1)
	require.Equal(t, "seven\nmore\n", read(t, changed+"/moved"))
}
