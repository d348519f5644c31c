package sandbox_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

// sandboxed runs tine with only the branch's credentials, through a gateway. Each call is given to that, with the means to pass it on.
func sandboxed(t *testing.T, dir string, b client.Branch, arguments string, gate func(call string, w http.ResponseWriter, pass func(http.ResponseWriter))) cluster.Result {
	door := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: b.Doors.S3[0]})
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		gate(r.URL.Path[strings.LastIndex(r.URL.Path, "/")+1:], w, func(w http.ResponseWriter) { door.ServeHTTP(w, r) })
	}))
	defer gateway.Close()
	return cluster.Run(t, script(t, dir, b, fmt.Sprintf(`eval "$(tine env $B --doors direct)"; TINE_TOKEN= TINE_S3_DOORS=%s tine %s`, gateway.Listener.Addr(), arguments)))
}

func TestACheckoutHasOneSideOfEveryMerge(t *testing.T) {
	dir, b := publicDir(t), shared.Fork(t, "main")
	land := func(n int32) error {
		return script(t, dir, b, fmt.Sprintf(`tine fork $B-%[1]d --from $B --ttl 1m
			tine run $B-%[1]d -- sh -ec 'rm -rf only*; mkdir -p a/b only%[1]d; for d in . a a/b only%[1]d; do echo %[1]d >$d/number; done'
			tine merge $B-%[1]d --into $B`, n)).Run()
	}
	require.NoError(t, land(0))
	var landed atomic.Int32
	one, failed := make(chan struct{}, 1), false
	result := sandboxed(t, dir, b, "checkout $B work", func(call string, w http.ResponseWriter, pass func(http.ResponseWriter)) {
		one <- struct{}{}
		defer func() { <-one }()
		assert.NoError(t, land(landed.Add(1))) // before every call
		if call == "read" && !failed {         // as if that version had been reclaimed
			failed = true
			w.WriteHeader(http.StatusGone)
			return
		}
		pass(w)
	})
	require.Zero(t, result.Status, result.Stderr)
	require.Greater(t, landed.Load(), int32(3))
	require.Regexp(t, `^ +5 \d+\n$`, output(t, script(t, dir, b, `cd work; { cat number a/number a/b/number only*/number; ls -d only* | cut -c5-; } | uniq -c`)))
}

func TestACheckoutThatTakesSeveralRepliesIsOfOneInstant(t *testing.T) {
	dir, b := publicDir(t), shared.Fork(t, "main")
	output(t, script(t, dir, b, `tine checkout $B first; cd first
		python3 -c 'import os; [os.symlink("x" * 4000, str(n)) for n in range(4500)]'; tine sync --in-parts .`))
	var surveys atomic.Int32
	result := sandboxed(t, dir, b, "checkout $B work", func(call string, w http.ResponseWriter, pass func(http.ResponseWriter)) {
		if call == "survey" && surveys.Add(1) == 2 {
			assert.NoError(t, script(t, dir, b, "cd first; mkdir dir; mv ? ?? dir; tine sync .").Run())
		}
		pass(w)
	})
	require.Zero(t, result.Status, result.Stderr)
	require.EqualValues(t, 2, surveys.Load())
	output(t, script(t, dir, b, describe+"diff <(cd first; describe) <(cd work; describe) >/dev/null"))
}

func TestASyncAfterAMoveIsRefusedAndItsAdviceLosesNothing(t *testing.T) {
	for name, move := range map[string]string{"reset": "tine reset $B --to $B-start", "rebase": "tine rebase $B"} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, "refused\nrefused\n[\"both\"]\nrefused\nsynced unsynced theirs joined\nlater\n", inFork(t, `
				refused() { tine run $B -- bash -c describe >branch; (cd work; describe) >directory
					! tine sync work "$@" 2>error; tine run $B -- bash -c describe | cmp - branch; (cd work; describe) | cmp - directory; }
				plainly() { refused; grep -q 'reset or rebased.*--reapply' error && echo refused; }
				tine run $B -- sh -c 'for f in a b c both; do echo base >$f; done'; tine checkout $B work; tine snapshot $B-start --from $B --ttl 1m >/dev/null
				echo synced >work/a; tine sync work >/dev/null; `+move+` >/dev/null
				plainly
				echo unsynced >work/b; echo ours >work/both; tine run $B -- sh -c 'echo theirs | tee c >both'
				plainly
				refused --reapply; grep -o '\[.*\]' error
				plainly
				echo joined >work/both; tine sync --overwrite work >/dev/null; tine run $B -- cat a b c both | xargs
				echo later >work/a; tine sync work >/dev/null; tine run $B -- cat a`))
		})
	}
}

func TestNoSyncAfterAResetBringsBackWhatAnotherHasRemoved(t *testing.T) {
	require.Equal(t, "[\"f\"]\n", inFork(t, `
		tine run $B -- sh -c 'echo first >f'; tine snapshot $B-start --from $B --ttl 1m >/dev/null; tine checkout $B work
		{ rm work/f; tine sync work; echo again >work/f; tine sync work; tine reset $B --to $B-start; } >/dev/null; tine run $B -- rm f
		tine sync work 2>/dev/null || tine sync --reapply work 2>&1 | grep -o '\[.*\]'; tine run $B -- test ! -e f`))
}

func TestASyncThatLandedJustBeforeARebaseSucceeds(t *testing.T) {
	dir, b := publicDir(t), shared.Fork(t, "main")
	output(t, script(t, dir, b, "tine checkout $B work; echo ours >work/f"))
	var lost atomic.Bool
	result := sandboxed(t, dir, b, "sync work", func(call string, w http.ResponseWriter, pass func(http.ResponseWriter)) {
		if call != "apply" || lost.Swap(true) {
			pass(w)
			return
		}
		pass(httptest.NewRecorder())
		assert.NoError(t, script(t, dir, b, "tine rebase $B").Run())
		w.WriteHeader(http.StatusBadGateway)
	})
	require.Zero(t, result.Status, result.Stderr)
	require.True(t, lost.Load())
	require.Equal(t, "ours\n", committed(t, b, "f"))
	require.Contains(t, output(t, script(t, dir, b, "! tine sync work 2>&1")), "--reapply")
}

func TestASyncGoesOnBesideReadersOfADatabase(t *testing.T) {
	const read, write = `"select count(*) from t"`, `"insert into t values(1)"`
	const running = `".dbconfig no_ckpt_on_close on" ` // so that the log and its index stay
	for name, c := range map[string]struct{ theirs, ours, want string }{
		"they read":             {running + read, write, "synced 1"},
		"they read, and we run": {running + read, running + write, "synced 1"},
		"both read":             {running + read, running + read, "synced 0"},
		"we read":               {running + write, running + read, "synced 1"},
		"both write":            {running + write, write + " " + write, "refused 1"},
		"both write, and run":   {running + write, running + write + " " + write, "refused 1"},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, c.want+"\n", inFork(t, `
				{ tine run $B -- sqlite3 app.db 'pragma journal_mode=wal; create table t(n)'; tine checkout $B work
				tine run $B -- sqlite3 app.db `+c.theirs+`; sqlite3 work/app.db `+c.ours+`; echo >work/other
				how=refused; tine sync work 2>&1 && tine sync work && tine run $B -- test -e other && how=synced; } >/dev/null
				echo $how $(tine run $B -- sqlite3 app.db `+read+`)`))
		})
	}
}

func TestAGitIndexThatWasOnlyRefreshedGivesWay(t *testing.T) {
	require.Equal(t, "?? ours\n?? ours\n[\".git/index\"]\n", inFork(t, `
		export GIT_{AUTHOR,COMMITTER}_{NAME,EMAIL}=t
		commit() { tine run $B -- sh -ec "echo >$1; git add $1; git commit -qm $1"; }
		tine run $B -- git init -q --template=; commit first; tine checkout $B work
		cp work/.git/index was; git -C work status >/dev/null; if cmp -s was work/.git/index; then exit 1; fi
		commit second; tine rebase $B >/dev/null; echo >work/ours
		for flag in --reapply ""; do tine sync work $flag >/dev/null; tine run $B -- git status --short; done
		git -C work add ours; tine sync work 2>&1 | grep -o '\[.*\]'`))
}

func TestACheckoutWithCredentialsForOnePath(t *testing.T) {
	require.Equal(t, "f\n1\nours\n", inFork(t, `
		tine run $B -- sh -c 'mkdir -p app/d; echo >app/d/f; echo >secret; ln secret app/d/link'
		(eval "$(tine env $B --doors direct --path app)"; export TINE_TOKEN=
			tine checkout $B work --path d; rm work/link; ls work; echo ours >work/f; tine sync work >/dev/null)
		tine run $B -- sh -c 'stat -c %h secret; cat app/d/f'`))
}
