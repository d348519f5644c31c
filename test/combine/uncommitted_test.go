package combine_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

const (
	// Each directory gets contents of its own, or a merge would see renames from one to another.
	small = `git init -qb trunk --template=; mkdir sub; n=$(cksum <<<"$PWD" | cut -c2-7); seq 1$n $((1$n + 29)) >code; echo $n >sub/x; printf '\0%s' $n >bin
		ln -s code link; printf 'out/\n*.o\n.env\n' >.gitignore; save first; `
	draft = `sed -i '20a precious' code; `
	// work prints a working tree's files, index and stashes, but for what winners and later commits add.
	work = `{ find . -name .git -prune -o -type f -printf '%p %m ' -exec cksum {} ';' -o -type l -printf '%p %l\n' | sort
		for w in . w; do test ! -e $w/.git || (cd $w; git ls-files -s; git stash list --format=%H); done
		cat .git/*/autostash 2>/dev/null || :; } | grep -v 'won\|later'`
	inDatabase = `python3 -c "import sqlite3, sys; sqlite3.connect('app.db').executescript(sys.argv[1])" `
)

type verdict int

const (
	conflicts verdict = iota // and theirs leaves main's work as it was
	lands                    // as the source has it
	stays                    // as main has it, with no conflict
)

// Each shape has a repository of its own, so that one merge judges them all.
type shape struct {
	name, engineer, winner string
	want                   verdict
}

var everyShape = flag.Bool("every-shape", false, "try each shape of uncommitted work beside a busy main and an idle one, and not beside one of them")

var shapes = []shape{
	{"reset", draft, `git reset -q --hard`, conflicts},
	{"checkout", draft + `git gc -q`, `git checkout -q -- .`, conflicts},
	{"restore", draft + `git add code`, `git restore -SW .`, conflicts},
	{"stash", draft, `git stash -q; git stash drop -q`, conflicts},
	{"stash-untracked", `echo notes >notes`, `git stash -qu; git stash clear`, conflicts},
	{"clean", `mkdir -p new/deep; echo notes >new/deep/notes; touch empty`, `git clean -qfd`, conflicts},
	{"directory", `echo notes >sub/notes; git rm -q --cached sub/x; git commit -qm untrack`, `rm -r sub`, conflicts},
	{"switch", `git branch other;` + draft, `git switch -qf other`, conflicts},
	{"rewritten", draft, `sed -i s/precious/better/ code`, conflicts},
	{"edited-beside", `sed -i '5d; 20a precious' code`, `git reset -q --hard; sed -i '5d; 21s/^/x/' code`, conflicts},
	{"deleted-line", `sed -i 5d code`, `git reset -q --hard; put 25 other`, conflicts},
	{"line-ends", `sed -i 's/$/\r/' code`, `git reset -q --hard; put 25 other`, conflicts},
	{"staged-only", draft + `git add code; sed -i /precious/d code`, `git reset -q`, conflicts},
	{"staged-new", `echo new >new; git add new`, `git reset -q --hard`, conflicts},
	{"deleted", `rm code; git rm -q sub/x`, `git reset -q --hard`, conflicts},
	{"renamed", `git mv code text`, `git reset -q --hard`, conflicts},
	{"mode", `chmod +x code`, `git reset -q --hard`, conflicts},
	{"binary", `printf '\0b' >bin`, `git reset -q --hard`, conflicts},
	{"link", `ln -sf bin link; ln -s code new`, `git reset -q --hard; git clean -qf`, conflicts},
	{"stashes", draft + `git stash -q; put 1 more; git stash -q; git gc -q`, `git stash drop -q 1; git gc -q --prune=now`, conflicts},
	{"no-repository", draft + `git stash -q`, `rm -rf .git`, conflicts},
	{"cloned-again", `put 1 aside; git stash -q;` + draft + `git add code`, `git clone -q --no-local --template= . c; rm -rf .git; mv c/.git .; rm -r c; git reset -q --hard`, conflicts},
	{"nested", `mkdir w; cd w;` + small, `git clean -qffd`, conflicts},
	{"in-nested", `mkdir w; cd w;` + small + draft, `git -C w reset -q --hard`, conflicts},
	{"in-submodule", submodule + draft + `git add code; sed -i /precious/d code`, `git -C w reset -q`, conflicts},
	{"submodule-moved", submodule + draft + `save draft; git -C .. add w`, `git reset -q --hard; git submodule -q update`, conflicts},
	{"in-linked", `git worktree add -q w; echo gitdir: ../.git/worktrees/w >w/.git; echo w >>.gitignore; cd w;` + draft + `git add code`, `git -C w reset -q --hard`, conflicts},
	{"split-index", draft + `git add code; git update-index --split-index`, `git reset -q --hard`, conflicts},
	{"sha256", `rm -rf .git; git init -q --template= --object-format=sha256; save first;` + draft + `git add code`, `git reset -q --hard`, conflicts},
	{"settings", `echo secret >.env`, `git clean -qfx; echo example >.env`, conflicts},
	{"secrets", `echo secrets.yml >>.gitignore; echo real >secrets.yml`, `git clean -qfx; echo example >secrets.yml`, conflicts},
	{"local-data", `echo data.d >>.gitignore; mkdir data.d; echo real >data.d/users`, `echo sample >data.d/users`, conflicts},
	{"database-made-again", `echo app.db >>.gitignore;` + inDatabase + `'CREATE TABLE t (a)'`, `git clean -qfx;` + inDatabase + `'CREATE TABLE u (a)'`, conflicts},
	{"repository-in-a-build", `mkdir out; cd out;` + small + `echo real >.env`, `echo example >out/.env`, conflicts},
	{"last-line-end", `printf last >>code; save bare; echo >>code`, `git reset -q --hard; put 25 other`, conflicts},
	{"autostash", `put 1 one; save two;` + draft + `git rebase -q --autostash -x false HEAD~ &>/dev/null || :`, `git rebase --abort &>/dev/null; git reset -q --hard`, conflicts},
	{"database-begun-again", inDatabase + `'CREATE TABLE t (a)'`, `: >app.db;` + inDatabase + `'CREATE TABLE u (a)'`, conflicts},
	{"database-copied-over", inDatabase + `'CREATE TABLE t (a)'; cp app.db seed;` + inDatabase + `'INSERT INTO t VALUES (1)'`, `cp seed app.db`, conflicts},
	{"database-gone", inDatabase + `'CREATE TABLE t (a)'`, `git clean -qf`, conflicts},

	{"ignored", `mkdir -p out/lib; echo a | tee .env a.o out/lib/a`, `git clean -qfdx`, stays},
	{"data-written-again", `echo data >>.gitignore; mkdir data; echo real >data/users`, `git clean -qfdx; mkdir data; echo >data/won`, stays},
	{"kept-in-a-build", `mkdir -p out/runs; echo real | tee out/notes out/runs/1.log`, `rm -r out; mkdir out; echo >out/won`, stays},
	{"kept-among-packages", `echo node_modules >>.gitignore; mkdir -p node_modules/p; echo real | tee node_modules/{notes,p/package.json}`,
		`rm -r node_modules; mkdir -p node_modules/won; echo >node_modules/won/package.json`, stays},
	{"caches-cleaned", `mkdir __pycache__; printf '\0a' >__pycache__/a.pyc`, `git clean -qfd`, stays},

	{"untouched", draft + `echo notes >notes`, `echo y >sub/x`, lands},
	{"on-top", draft + `printf notes >notes; sed -i 5d code`, `sed -i '/precious/a more' code; put 1 one; printf '\nmore\n' >>notes`, lands},
	{"committed", draft + `echo notes >notes; git rm -q sub/x; chmod +x bin`, `put 1 one; git add -A`, lands},
	{"popped", draft + `git add code`, `git stash -q; put 1 one; git add code; git stash -q; git stash pop -q 1; git stash clear`, lands},
	{"moved", draft + `echo notes >sub/notes; echo a >sub/a.o`, `git mv code text; put 1 one text; git mv sub dir`, lands},
	{"moved-repository", `mkdir a; cd a;` + small + `put 1 aside; git stash -q;` + draft + `git add code`, `mv a w`, lands},
	{"rebuilt", `mkdir -p out/old; echo a | tee a.o out/a out/old/a.o`, `rm -r a.o out; mkdir out; echo b | tee a.o out/a out/b.o`, lands},
	{"packages", `echo node_modules >>.gitignore; mkdir -p node_modules/p/lib; echo a | tee node_modules/p/{package.json,lib/old.js}`,
		`rm -r node_modules; mkdir -p node_modules/p; echo b | tee node_modules/p/{package.json,lib.js}`, lands},
	{"tests-ran", `mkdir sub/__pycache__; printf '\0a' | tee .coverage sub/__pycache__/{a,old}.pyc`, `rm -r .coverage sub/__p*; mkdir sub/__pycache__; printf '\0b' | tee .coverage sub/__pycache__/a.pyc`, lands},
	{"programs", `printf 'app\ntool\npy\n' >>.gitignore; echo 'app: code' >Makefile; cp /bin/true tool; mkdir -p py/p.dist-info; echo a | tee app py/{pyvenv.cfg,old}
		printf 'old,,\np.dist-info/RECORD,,\n' >py/p.dist-info/RECORD`,
		`cp /bin/false tool; rm -r py/old py/p.dist-info; echo b | tee app py/{pyvenv.cfg,new}`, lands},
	{"database", inDatabase + `'CREATE TABLE t (a)'`, inDatabase + `'INSERT INTO t VALUES (1)'`, lands},
	{"converted", `echo 'code eol=crlf' >.gitattributes; save crlf; rm code; git checkout -q code; sed -i '20s/^/precious/' code`, `sed -i '3s/^/more/' code`, lands},
	{"clean-sha256", `rm -rf .git; git init -q --template= --object-format=sha256; save first`, `put 1 one; git add code`, lands},
}

const submodule = `mkdir w; (cd w;` + small + `); git submodule -q add ./w w; git submodule -q absorbgitdirs 2>&-; save outer; cd w; `

// in runs a script in each shape's directory, and returns what each printed.
func (d *desk) in(shapes []shape, script func(i int) string) []string {
	var all strings.Builder
	for i, s := range shapes {
		fmt.Fprintf(&all, "(mkdir -p %s; cd %[1]s; trap 'echo in %[1]s >&2' ERR; %s\n); echo @@\n", s.name, script(i))
	}
	return strings.Split(d.sh(all.String()), "@@\n")
}

func TestNoMergeRemovesWhatMainHasNotCommitted(t *testing.T) {
	for _, busy := range []bool{false, true} {
		t.Run(fmt.Sprint("main commits=", busy), func(t *testing.T) {
			t.Parallel()
			main, state := onMain(t), func(int) string { return work }
			shapes := slices.DeleteFunc(slices.Clone(shapes), func(s shape) bool { return !*everyShape && busy == (slices.Index(shapes, s)%2 == 0) })
			main.in(shapes, func(i int) string { return small + shapes[i].engineer })
			winner := main.fork()
			winner.in(shapes, func(i int) string { return shapes[i].winner + "\n echo >won" })
			before, offered := main.in(shapes, state), winner.in(shapes, state)
			if busy { // as far as it can be joined
				main.in(shapes, func(i int) string {
					if name := shapes[i].name; strings.Contains(name, "sha256") || name == "split-index" || name == "no-repository" || name == "switch" || name == "autostash" {
						return ":"
					}
					return `echo >later; git add later; git commit -qm later later`
				})
			}

			request := api.MergeRequest{Combine: busy, DryRun: true}
			found := map[string][]string{}
			for _, conflict := range winner.merge(request).Conflicts {
				name := strings.Split(conflict.Key, "/")[1]
				found[name] = append(found[name], conflict.Key+": "+conflict.Detail)
			}
			request.DryRun = false
			winner.settle(request, branch.Theirs)
			after := main.in(shapes, state)
			main.in(shapes, func(int) string { return `test -e won; git fsck --no-dangling --no-progress 2>&1` })
			for i, s := range shapes {
				t.Run(s.name, func(t *testing.T) {
					require.NotEqual(t, before[i], offered[i], "the winner has done nothing")
					require.Equal(t, s.want == conflicts, found[s.name] != nil, "%s", found[s.name])
					require.Equal(t, map[verdict][]string{conflicts: before, stays: before, lands: offered}[s.want][i], after[i], "%s", found[s.name])
				})
			}
		})
	}
}

// requireLoss requires that a merge has one conflict, over what the target has not committed.
func (d *desk) requireLoss(request api.MergeRequest, what string) api.Conflict {
	d.t.Helper()
	request.Into = "main"
	found := d.merge(request).Conflicts
	require.Len(d.t, found, 1, "%s", found)
	require.Contains(d.t, found[0].Detail, "has not committed: "+what)
	return found[0]
}

func TestUncommittedWorkIsGuardedOnEveryWayToMain(t *testing.T) {
	main := onMain(t)
	main.sh(small + draft)
	prepared := main.fork()
	prepared.sh(`echo >prepared`)
	winner, trial := prepared.fork(), main.fork()
	winner.sh(`git checkout -q code; echo >won`)
	const line = "the change at line 21"

	winner.requireLoss(api.MergeRequest{Since: prepared.Name}, line)
	winner.requireLoss(api.MergeRequest{Exclude: []api.Exclusion{{Store: branch.Files, Name: main.area + "/.git"}, api.GitIgnored}}, line)
	require.Empty(t, winner.merge(api.MergeRequest{Into: "main", DryRun: true, Exclude: []api.Exclusion{{Store: branch.Files, Name: "**/code"}}}).Conflicts)
	winner.into(trial, "")
	trial.requireLoss(api.MergeRequest{}, line)
	main.sh(`echo >later`)
	winner.rebase(true)
	conflict := winner.requireLoss(api.MergeRequest{}, line)

	request := api.MergeRequest{Into: "main", KeepSeconds: new(60.0), Choices: []api.Choice{{Conflict: conflict.ID, Take: branch.Ours}}}
	merged := winner.merge(request)
	require.Equal(t, "0\n", main.sh(`grep -c precious code || :`))
	main.revert(merged)
	require.Equal(t, "1\n", main.sh(`grep -c precious code`))
}

// Winners need not commit, and what they leave is no engineer's work, even in a file that has some.
func TestWinnersRewriteWhatWinnersHaveLeftUncommitted(t *testing.T) {
	main := onMain(t)
	main.sh(small + draft)
	win := func(script string) *desk {
		winner := main.fork()
		winner.sh(script)
		return winner
	}
	sibling := win(`put 29 sibling; echo a >a.o`)
	win(`put 1 one; echo one >new; git rm -q sub/x; git add new; printf '\0b' >bin; echo a >b.o`).into(main, "")
	sibling.into(main, "")
	main.revert(win(`put 1 wrong`).merge(kept))
	win(`put 1 two; put 29 0; echo two >new; git add new; git checkout -q HEAD bin sub/x; git stash push -q new`).into(main, "")
	win(`git stash clear; git clean -qfx`).into(main, "")
	require.Equal(t, "M code two precious\n", main.sh(`(git status -s --ignored; git stash list; grep '[a-z]' code) | xargs`))

	win(`git checkout -q code`).requireLoss(api.MergeRequest{}, "the change at line 21")
	main.sh(`put 9 more`)
	win(`put 1 three`).requireLoss(api.MergeRequest{}, "the change at line 1")
}

func TestWinnersRewriteWhatAWinnerHasLeftInANewRepository(t *testing.T) {
	main := onMain(t)
	main.sh(`mkdir a; cd a;` + small + `seq 50 >notes`)
	for _, script := range []string{
		`for d in b a/c; do (mkdir $d; cd $d;` + small + `put 1 one; echo one >new); done; mv a/notes b`,
		`for d in b a/c; do put 1 two $d/code; echo two >$d/new; done`,
	} {
		winner := main.fork()
		winner.sh(script)
		require.Empty(t, winner.merge(api.MergeRequest{}).Conflicts)
	}
	winner := main.fork()
	winner.sh(`git -C b clean -qf`)
	require.Equal(t, main.area+"/b/notes", winner.requireLoss(api.MergeRequest{}, "the file").Key)
}

func TestAMergeNamesTheIgnoredFilesThatItKeeps(t *testing.T) {
	main := onMain(t)
	main.sh(small + `mkdir -p out/empty; echo a | tee .env out/a out/b`)
	winner := main.fork()
	winner.sh(`git clean -qfdx`)
	named := map[string]branch.Joining{}
	for _, joined := range winner.merge(api.MergeRequest{}).Joined {
		named[strings.TrimPrefix(joined.Key, main.area+"/")] = joined.Kind
	}
	require.Equal(t, map[string]branch.Joining{".env": branch.Kept, "out": branch.Kept}, named)
	require.Equal(t, []string{".env", "out/a", "out/b", "out/empty"}, slices.Sorted(strings.FieldsSeq(main.sh(`ls -d .env out/*`))))

	winner.sh(`mkdir out; echo b >out/a`)
	require.Empty(t, winner.merge(api.MergeRequest{}).Conflicts)
	require.Equal(t, "b\n", main.sh(`cat out/a`))
}
