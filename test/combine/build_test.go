package combine_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

const (
	// Each source has an object, and one program is built from them all.
	sources = `printf 'app: $(patsubst %%.c,%%.o,$(wildcard *.c))\n\tcat $(sort $^) >$@\n%%.o: %%.c\n\tcp $< $@\n' >Makefile; echo a0 >a.c; echo b0 >b.c; echo c0 >c.c
		printf 'app\n*.o\n' >.gitignore; save first; `
	buildable = `git init -qb trunk; ` + sources
	// Plumbing trusts the index, and never refreshes it.
	takenForChanged = `git diff-index --name-only HEAD`
)

func (d *desk) requireFreshBuild() {
	d.t.Helper()
	require.Equal(d.t, d.sh(`cat *.c`), d.sh(`make -s; cat app`))
}

func (d *desk) revert(merge api.MergeReply) {
	d.t.Helper()
	require.True(d.t, merge.Landed, "%s", merge.Conflicts)
	shared.Tine(d.t, "revert", fmt.Sprint(merge.ID))
}

var kept = api.MergeRequest{KeepSeconds: new(60.0)}

func TestMakeSeesWhatAMergeChanged(t *testing.T) {
	for _, c := range []struct{ name, base, first, ours, theirs string }{
		{"the target built later", "", "", `echo a1 >a.c`, `make -s`},
		{"a new source", "make -s", "", `echo d1 >d.c; save ours`, `make -sB`},
		{"the source edited after it built", "make -s", "", `echo a1 >a.c; make -s; echo a2 >a.c`, ""},
		{"the target edited after the source built", "make -s", "", `echo a1 >a.c; make -s`, `echo b1 >b.c`},
		{"the source built after the target edited", "", `echo b1 >b.c; save theirs`, `make -s`, ""},
		{"a hard link", "ln a.c twin", "", `echo a1 >a.c`, `make -s`},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			target := onMain(t).fork()
			target.sh(buildable + c.base)
			source := target.fork()
			target.sh(c.first)
			source.sh(c.ours)
			target.sh(c.theirs)
			require.Empty(t, source.merge(api.MergeRequest{}).Conflicts)
			target.requireFreshBuild()
			require.Equal(t, target.sh(takenForChanged), target.sh(`git diff --name-only HEAD`))
		})
	}
}

func TestMakeSeesWhatARevertChanged(t *testing.T) {
	for _, c := range []struct{ name, base, ours, later string }{
		{"the target built since", "make -s", `echo a1 >a.c`, `make -s`},
		{"the target edited since", "make -s", `echo a1 >a.c; make -s`, `echo b1 >b.c`},
		{"the build was stale before", "make -s; echo b1 >b.c", `echo a1 >a.c; make -s`, ""},
		{"an untracked input", "echo d0 >d.c; make -s", `echo d1 >d.c`, `make -s`},
		{"an ignored input", "echo d.c >>.gitignore; echo d0 >d.c; make -s", `echo d1 >d.c`, `make -s`},
		{"an untracked input was newer before", "echo d0 >d.c; make -s", `echo a1 >a.c; make -s`, `echo d1 >d.c`},
		{"the target put an old file in place", "make -s", `echo a1 >a.c; make -s`, `echo b1 >b.c; touch -d @1000000000 b.c; rm b.o`},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			target := onMain(t).fork()
			target.sh(buildable + c.base)
			source := target.fork()
			source.sh(c.ours)
			merge := source.merge(kept)
			target.sh(c.later)
			target.revert(merge)
			target.requireFreshBuild()
		})
	}
}

func TestGitsIndexFollowsTheTimesOfLanding(t *testing.T) {
	const commit = `echo a1 >a.c; sed -i s/0/1/ b.c; echo d1 >d.c; git rm -q c.c; save ours`
	for _, c := range []struct{ name, base, ours string }{
		{"plain", buildable, commit},
		{"not staged", buildable, `echo a1 >a.c`},
		{"version 4", buildable + `git update-index --index-version 4`, commit},
		{"split", buildable + `touch $(seq 200); save more; git config splitIndex.maxPercentChange 100; git update-index --split-index`, commit},
		{"SHA-256", `git init -q --object-format=sha256; ` + sources, commit},
		{"assume-unchanged", buildable + `git update-index --assume-unchanged Makefile`, commit},
		{"a separate git directory", `git init -q --separate-git-dir=../$0.git; ` + sources + `echo "gitdir: ../$0.git" >.git`, commit},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			target := onMain(t).fork()
			target.sh(c.base)
			source := target.fork()
			source.sh(c.ours)
			const state = takenForChanged + `; git ls-files -sv; git fsck --no-dangling 2>&1`
			before, merge := target.sh(state), source.merge(kept)
			require.Equal(t, source.sh(state), target.sh(state))
			require.NotEqual(t, source.sh(`stat -c %y a.c`), target.sh(`stat -c %y a.c`))
			target.revert(merge)
			require.Equal(t, before, target.sh(state))
		})
	}
	t.Run("a join after a merge", func(t *testing.T) {
		target, source := winners(t, buildable, `echo a1 >a.c; save one`, `echo b1 >b.c; save two`)
		source.combine()
		require.Empty(t, target.sh(takenForChanged))
		require.Equal(t, " M a.c\n", target.sh(`git config core.trustctime false; cp -p a.c was; echo a2 >a.c; touch -r was a.c; git status -suno`))
	})
	t.Run("a second merge", func(t *testing.T) {
		target := onMain(t).fork()
		target.sh(buildable)
		source := target.fork()
		for _, script := range []string{`echo a1 >a.c; sleep 1.1; save one`, `echo b1 >b.c; save two`} {
			source.sh(script)
			require.Empty(t, source.merge(api.MergeRequest{}).Conflicts)
			require.Empty(t, target.sh(takenForChanged))
		}
	})
}

func TestAnIndexThatLandsHidesNoEditOfTheTargets(t *testing.T) {
	target := onMain(t).fork()
	target.sh(buildable + `git config core.trustctime false`)
	source := target.fork()
	source.sh(`echo a1 >a.c; touch -d @1000000000.1 a.c; save ours`)
	target.sh(`echo a2 >a.c; touch -d @1000000000.2 a.c`)
	choice := api.Choice{Conflict: source.refused("line 1").ID, Take: branch.Theirs}
	require.Empty(t, source.merge(api.MergeRequest{Choices: []api.Choice{choice}}).Conflicts)
	require.Equal(t, " M a.c\n", target.sh(`git status -s`))
}

// Three branches edit, build, commit and merge. Conflicts over built files are settled at random.
func TestRandomHistoriesLeaveNoStaleBuild(t *testing.T) {
	for seed := range *histories {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, main := rand.New(rand.NewPCG(seed, 1)), onMain(t).fork()
			main.sh(buildable)
			sides := []*desk{main, main.fork(), main.fork()}
			for step := range 30 {
				i := random.IntN(len(sides))
				edit := fmt.Sprintf("echo %d >%c.c", step, 'a'+i)
				scripts := []string{edit, edit + "; save edit", "make -s", "make -s " + string(rune('a'+random.IntN(3))) + ".o"}
				if choice := random.IntN(len(scripts) + 3); choice < len(scripts) {
					t.Log(sides[i].Name, scripts[choice])
					sides[i].sh(scripts[choice])
					continue
				}
				source, target := main, sides[1+random.IntN(2)]
				if random.IntN(2) == 0 {
					source, target = target, source
				}
				request := api.MergeRequest{Into: target.Name, Combine: true}
				for _, conflict := range source.merge(request).Conflicts {
					if strings.HasSuffix(conflict.Key, ".o") || strings.HasSuffix(conflict.Key, "/app") {
						request.Choices = append(request.Choices, api.Choice{Conflict: conflict.ID, Take: []branch.Side{branch.Ours, branch.Theirs}[random.IntN(2)]})
					}
				}
				t.Log(source.Name, "into", target.Name, request.Choices, request.Choices == nil || source.merge(request).Landed)
				trial := target.fork()
				trial.requireFreshBuild()
				require.Equal(t, trial.sh(`git diff --name-only HEAD`), trial.sh(`rm .git/index; git reset -q; git diff --name-only HEAD`), "the index hides a change")
			}
		})
	}
}
