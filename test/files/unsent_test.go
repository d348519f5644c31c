package files

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/files/mount"
)

// shuffle makes one call that writes a file in a small tree of directories, or moves one of those.
func (a *actor) shuffle() (call, result string) {
	dir := func() string {
		path := ""
		for range 1 + a.IntN(2) {
			path += "/" + "xyz"[a.IntN(3):][:1]
		}
		return path
	}
	from, to, name := dir(), dir(), "/"+a.name()
	var err error
	choice := a.IntN(12)
	switch choice {
	case 0, 1, 2, 3:
		_ = os.MkdirAll(a.root+from, 0o755) // the write says what came of it
		err = os.WriteFile(a.root+from+name, a.data(), 0o644)
	case 4:
		err = unix.Truncate(a.root+from+name, int64(a.size()))
	case 5:
		err = unix.Link(a.root+from+name, a.root+to+name)
	case 6:
		err = unix.Rename(a.root+from+name, a.root+to+name)
	case 7:
		err = os.RemoveAll(a.root + from)
	case 8:
		err = unix.Renameat2(unix.AT_FDCWD, a.root+from, unix.AT_FDCWD, a.root+to, unix.RENAME_EXCHANGE)
	default:
		err = unix.Rename(a.root+from, a.root+to)
	}
	return fmt.Sprintf("%d %q %q %q", choice, from, to, name), outcome(err)
}

func TestLocalMountRenamesDirectoriesOfUnsentFiles(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		b := fork(t, "main")
		plain := &actor{Rand: rand.New(rand.NewPCG(seed, 1)), root: t.TempDir()}
		tine := &actor{Rand: rand.New(rand.NewPCG(seed, 1)), root: owned(t, b)}
		for round := range 30 {
			for range 1 + round {
				call, want := plain.shuffle()
				_, got := tine.shuffle()
				require.Equal(t, want, got, "round %d: %s", round, call)
			}
			require.NoError(t, mount.Sync(tine.root))
			if round%5 == 4 {
				require.Equal(t, survey(t, plain.root), survey(t, tine.root))
				require.Equal(t, survey(t, plain.root), survey(t, mounted(t, fork(t, b.Name))))
			}
		}
	})
}
