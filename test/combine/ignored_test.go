package combine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

func TestAMergeLeavesOutWhatGitIgnores(t *testing.T) {
	target := onMain(t).fork()
	target.sh(`git init -q; mkdir old build; printf '%s\n' '*.o' '!keep.o' build/ /top 'logs/**' '!logs/a' '{x,y}' 'sp\ ' '#c' >.gitignore
		echo secret >>.git/info/exclude; touch old/a.o old/a.c build/forced build/removed build/stale; git add -f build/forced build/removed; save first`)
	source := target.fork()
	source.sh(`mkdir -p only/sub src/build logs inner; printf '%s\n' '*' '!*/' '!*.c' >only/.gitignore; git rm -q build/removed old/a.c; rm -r old build/stale
		touch a.o keep.o top secret x '{x,y}' 'sp ' '#c' logs/{a,b} build/{new,keep.o} src/{top,b.o,build/c} only/{a.c,b,sub/c.c,sub/d}
		echo edit >build/forced; git -C inner init -q; touch inner/own.o`)
	const files = `find . -name .git -prune -o -type f -printf '%P\n' | sort`
	wanted := source.sh(`(git ls-files -co --exclude-standard | grep -v ^inner; echo inner/own.o; echo build/stale; echo old/a.o) | sort`)
	shared.Tine(t, "merge", source.Name, "--exclude", "gitignored")
	require.Equal(t, wanted, target.sh(files))
	require.Equal(t, "edit\n", target.sh(`cat build/forced`))

	// The target has not seen what was left out, so it cannot overwrite that.
	target.sh(`echo other >a.o`)
	back := target.merge(api.MergeRequest{Into: source.Name})
	require.Len(t, back.Conflicts, 1)
	require.True(t, target.merge(api.MergeRequest{Into: source.Name, Exclude: []api.Exclusion{api.GitIgnored}}).Landed)
}

func TestLeavingOutWhatGitIgnoresRemovesNoneOfIt(t *testing.T) {
	for _, c := range []struct{ name, ours, want string }{
		{"with its directory", `git rm -qr api; rm -r api`, "api/.env api/up/1 own/.gitignore own/data"},
		{"with its patterns", `git clean -qfdx; git rm -q .gitignore`, "api/.env api/app api/up/1 own/.gitignore own/data"},
		{"with its repository", `rm -rf .git .gitignore *`, "api/.env api/up/1 own/.gitignore own/data"},
		{"by a rename", `git mv api server; mv own other`, "api/.env api/up/1 own/.gitignore own/data server/app"},
		{"but for a source that was copied there", `cp api/app api/up/; git rm -q api/app`, "api/.env api/up/1 own/.gitignore own/data"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			target := onMain(t).fork()
			target.sh(`git init -q; mkdir -p api/up own; printf '.env\nup/\n' >.gitignore; echo '*' >own/.gitignore
				for f in api/{app,.env,up/1} own/data; do echo $f >$f; done; save first`)
			source := target.fork()
			source.sh(c.ours)
			require.Empty(t, source.merge(api.MergeRequest{Exclude: []api.Exclusion{api.GitIgnored}}).Conflicts)
			require.Equal(t, c.want+"\n", target.sh(`find * -type f | LC_ALL=C sort | xargs`))
		})
	}
}

func TestAnIgnoredDirectoryLandsOnceGitTracksIt(t *testing.T) {
	target := onMain(t).fork()
	target.sh(`git init -q; echo vendor/ >.gitignore; save first`)
	source := target.fork()
	for _, turn := range []string{`mkdir -p vendor/lib; echo a >vendor/lib/a; echo b >vendor/b`, `git add -f vendor/lib; save second`} {
		source.sh(turn)
		require.Empty(t, source.merge(api.MergeRequest{Exclude: []api.Exclusion{api.GitIgnored}}).Conflicts)
	}
	require.Equal(t, "vendor/lib/a\n", target.sh(`git status -s; find * -type f`))
}

func TestADiffListsOnlyWhatDiffers(t *testing.T) {
	parent := onMain(t).fork()
	parent.sql(`CREATE TABLE :T (id int PRIMARY KEY, v numeric, j jsonb); INSERT INTO :T VALUES (1, 1), (2, 1), (3, 1), (4, 1)`)
	parent.sh(`echo a | tee same touched edited mode`)
	parent.put("a\n", nil)
	child := parent.fork()
	child.sql(`UPDATE :T SET v = 1; UPDATE :T SET v = 1.0 WHERE id = 2; UPDATE :T SET j = 'null' WHERE id = 3`)
	child.sh(`echo a >same; touch touched; echo b >edited; chmod +x mode`)
	child.put("a\n", nil)
	diff, err := shared.Client.Diff(t.Context(), api.DiffRequest{Branch: child.Name})
	require.NoError(t, err)
	var keys []string
	for _, change := range diff.Changes {
		keys = append(keys, change.Key)
	}
	require.ElementsMatch(t, []string{`{"id":2}`, `{"id":3}`, child.area + "/edited", child.area + "/mode"}, keys)

	parent.sql(`UPDATE :T SET v = 5 WHERE id = 1`)
	require.Len(t, child.merge(api.MergeRequest{}).Conflicts, 1, "conflicts still go by versions")
}
