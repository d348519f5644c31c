package gitrepo

import (
	"bytes"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"
)

// sides makes a base, a source whose objects are packed as deltas, and a target.
func sides(t *testing.T) (dirs [3]fstest.MapFS) {
	cmd := exec.Command("sh", "-ec", `save() { git add -A; git -c user.name=a -c user.email=a@example.com commit -qm "$1"; }
		git init -q --template= 0; cd 0; seq 500 >code; save first; cp -a . ../1; cp -a . ../2
		cd ../1; for i in 1 3 5; do sed -i ${i}s/.*/ours/ code; save $i; done; git gc -q
		cd ../2; echo theirs >>code; save theirs`)
	cmd.Dir, cmd.Env = t.TempDir(), append(os.Environ(), "GIT_CONFIG_GLOBAL=/dev/null", "GIT_AUTHOR_DATE=2020-01-01T00:00:00Z", "GIT_COMMITTER_DATE=2020-01-01T00:00:00Z")
	said, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", said)
	for i, name := range []string{"0", "1", "2"} {
		dir := os.DirFS(filepath.Join(cmd.Dir, name, ".git"))
		dirs[i] = fstest.MapFS{"refs": {Mode: fs.ModeDir}}
		require.NoError(t, fs.WalkDir(dir, ".", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				dirs[i][path] = &fstest.MapFile{}
				dirs[i][path].Data, err = fs.ReadFile(dir, path)
			}
			return err
		}))
	}
	return dirs
}

// A repository is a branch's own data. Whatever it holds, a merge must end, and write only inside it.
func TestDamageIsRefused(t *testing.T) {
	dirs, random := sides(t), rand.New(rand.NewPCG(1, 1))
	merge := func(ours fs.FS) (Result, error) {
		return Merge(Request{Base: dirs[0], Ours: ours, Theirs: dirs[2], Source: "try", Now: time.Unix(1e9, 0), Lands: Managed})
	}
	whole, err := merge(dirs[1])
	require.NoError(t, err)
	require.Len(t, whole.Joined, 1)

	names, refused := slices.DeleteFunc(keys(dirs[1]), func(name string) bool { return len(dirs[1][name].Data) == 0 }), 0
	for range 1000 {
		damaged, name := maps.Clone(dirs[1]), names[random.IntN(len(names))]
		data := bytes.Clone(damaged[name].Data)
		if at := random.IntN(len(data)); random.IntN(4) == 0 {
			data = data[:at]
		} else {
			data[at] = byte(random.Uint32())
		}
		damaged[name] = &fstest.MapFile{Data: data}
		var result Result
		require.Less(t, allocated(func() { result, err = merge(damaged) }), uint64(smallMerge), "after damage to %s", name)
		if err != nil {
			refused++
			continue
		}
		for path, contents := range result.Write {
			require.True(t, fs.ValidPath(path) && Managed(path), "%q after damage to %s", path, name)
			if made, ok := whole.Write[path]; ok && path[0] == 'o' {
				require.Equal(t, made, contents, "object %s after damage to %s", path, name)
			}
		}
	}
	require.Greater(t, refused, 100)
}

func TestARefMustNameSomethingThatExists(t *testing.T) {
	dirs := sides(t)
	dirs[1]["refs/tags/lost"] = &fstest.MapFile{Data: append(bytes.Repeat([]byte("a"), 40), '\n')}
	_, err := Merge(Request{Base: dirs[0], Ours: dirs[1], Theirs: dirs[2], Lands: Managed})
	require.ErrorIs(t, err, errMissing)
}
