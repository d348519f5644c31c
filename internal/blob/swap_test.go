package blob

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func original(t *testing.T) (d *dir, path, tag string) {
	d = &dir{root: t.TempDir()}
	path = filepath.Join(d.root, "f")
	require.NoError(t, os.WriteFile(path, []byte("original"), 0o644))
	tag, err := tagOf(path)
	require.NoError(t, err)
	return d, path, tag
}

func requireText(t *testing.T, path, want string) {
	t.Helper()
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, want, string(text))
}

func editKeepingTime(t *testing.T, path, text string) {
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
	require.NoError(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
}

func TestEditJustAfterTheSwapIsNotTakenForTines(t *testing.T) {
	rename := renameFlags
	defer func() { renameFlags = rename }()
	d, path, old := original(t)
	renameFlags = func(from, to string, flags uint) error {
		defer editKeepingTime(t, path, "edit")
		return rename(from, to, flags)
	}
	tag, err := d.Replace(t.Context(), Item{Path: "f", Size: 4, Mode: 0o644}, old, strings.NewReader("tine"))
	require.NoError(t, err)
	require.ErrorIs(t, d.Remove(t.Context(), "f", tag), ErrChanged)
	requireText(t, path, "edit")
}

func TestOutsideWriteAfterTheCheckSurvives(t *testing.T) {
	rename, before, served := renameFlags, beforeSwap, onServer
	defer func() { renameFlags, beforeSwap, onServer = rename, before, served }()
	const text = "outside!" // as long as the original
	for _, system := range []string{"local", "local without flags", "server", "nfs"} {
		renameFlags, onServer = rename, func(string) bool { return !strings.HasPrefix(system, "local") }
		if system == "nfs" || system == "local without flags" {
			renameFlags = func(string, string, uint) error { return unix.EINVAL }
		}
		for _, change := range []string{"create", "replace", "remove"} {
			for _, writer := range []string{"in place", "renaming", "holding open", "keeping time", "none"} {
				if change == "create" && (writer == "holding open" || writer == "keeping time") {
					continue
				}
				t.Run(fmt.Sprint(system, "/", change, "/", writer), func(t *testing.T) {
					d, path, old := original(t)
					if change == "create" {
						require.NoError(t, os.Remove(path))
						old = ""
					}
					var held *os.File
					beforeSwap = func() {
						var err error
						switch writer {
						case "in place":
							err = os.WriteFile(path, []byte(text), 0o644)
						case "keeping time":
							editKeepingTime(t, path, text)
						case "renaming":
							err = errors.Join(os.WriteFile(path+"~", []byte(text), 0o644), os.Rename(path+"~", path))
						case "holding open":
							held, err = os.OpenFile(path, os.O_WRONLY, 0)
						}
						require.NoError(t, err)
					}
					var err error
					if change == "remove" {
						err = d.Remove(t.Context(), "f", old)
					} else {
						_, err = d.Replace(t.Context(), Item{Path: "f", Size: 4, Mode: 0o644}, old, strings.NewReader("tine"))
					}
					if held != nil {
						_, err := held.WriteString(text)
						require.NoError(t, errors.Join(err, held.Close()))
					}
					switch {
					case writer != "none":
						require.ErrorIs(t, err, ErrChanged)
						requireText(t, path, text)
					case change == "remove":
						require.NoError(t, err)
						require.NoFileExists(t, path)
					default:
						require.NoError(t, err)
						requireText(t, path, "tine")
					}
					require.NoError(t, filepath.WalkDir(d.root, func(left string, entry fs.DirEntry, err error) error {
						require.True(t, entry.IsDir() || left == path || left == d.reserved(turnsFile), left)
						return err
					}))
				})
			}
		}
	}
}

func TestOutsideWriteSurvivesACrashInTheSwap(t *testing.T) {
	rename, before, served := renameFlags, beforeSwap, onServer
	defer func() { renameFlags, beforeSwap, onServer = rename, before, served }()
	for _, server := range []bool{false, true} {
		for _, finder := range []string{"purge", "interrupt"} {
			d, path, old := original(t)
			onServer, beforeSwap = func(string) bool { return server }, func() { editKeepingTime(t, path, "outside!") }
			renameFlags = func(from, to string, flags uint) error {
				if err := rename(from, to, flags); flags != unix.RENAME_EXCHANGE {
					return err
				}
				panic("crash")
			}
			require.Panics(t, func() {
				_, _ = d.Replace(t.Context(), Item{Path: "f", Size: 4, Mode: 0o644}, old, strings.NewReader("tine"))
			})
			renameFlags = rename
			for item, err := range d.Walk(t.Context(), "") {
				require.NoError(t, err)
				require.Equal(t, "f", item.Path)
			}
			if finder == "purge" {
				require.NoError(t, d.Purge(t.Context()))
			} else {
				require.NoError(t, d.Interrupt(t.Context(), "f"))
			}
			kept, _ := filepath.Glob(path + keptInfix + "*")
			require.Len(t, kept, 1)
			requireText(t, kept[0], "outside!")
			hidden, _ := filepath.Glob(d.root + "/" + besidePrefix + "*")
			require.Empty(t, hidden)
		}
	}
}

// A client's kernel makes one rename between directories at a time, for the whole mount.
func TestOnAServerNothingIsRenamedBetweenDirectories(t *testing.T) {
	playNFS(t)
	d, _, old := original(t)
	require.NoError(t, os.Mkdir(d.root+"/"+Reserved, 0o700))
	watch, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(watch)
	_, err = unix.InotifyAddWatch(watch, d.root, unix.IN_MOVE)
	require.NoError(t, err)

	replaced, err := d.Replace(t.Context(), Item{Path: "f", Size: 4, Mode: 0o644}, old, strings.NewReader("tine"))
	require.NoError(t, err)
	_, err = d.Replace(t.Context(), Item{Path: "new", Size: 4, Mode: 0o644}, "", strings.NewReader("tine"))
	require.NoError(t, errors.Join(err, d.Remove(t.Context(), "f", replaced)))

	events := make([]byte, 1<<16)
	n, err := unix.Read(watch, events)
	require.NoError(t, err)
	halves := map[uint32]int{} // by the rename's cookie
	for events = events[:n]; len(events) > 0; events = events[unix.SizeofInotifyEvent+binary.NativeEndian.Uint32(events[12:]):] {
		halves[binary.NativeEndian.Uint32(events[8:])]++
	}
	require.Equal(t, []int{2, 2}, slices.Collect(maps.Values(halves)))
}

// The file keeps its tag, so only the walk to it can refuse.
func TestAnOriginalIsNotReadThroughASymbolicLink(t *testing.T) {
	for _, moved := range []string{"a", "a/b"} {
		d := &dir{root: t.TempDir()}
		require.NoError(t, os.MkdirAll(d.root+"/a/b", 0o755))
		require.NoError(t, os.WriteFile(d.root+"/a/b/f", []byte("text"), 0o644))
		tag, err := tagOf(d.root + "/a/b/f")
		require.NoError(t, err)
		_, err = d.ReadOriginal(t.Context(), Original{Path: "a/b/f", Tag: tag}, 0, 4)
		require.NoError(t, err)

		link, outside := filepath.Join(d.root, moved), filepath.Join(t.TempDir(), "outside")
		require.NoError(t, os.Rename(link, outside))
		require.NoError(t, os.Symlink(outside, link))
		_, err = d.ReadOriginal(t.Context(), Original{Path: "a/b/f", Tag: tag}, 0, 4)
		require.ErrorIs(t, err, ErrChanged, moved)
	}
}
