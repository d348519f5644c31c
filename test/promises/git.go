package main

// Two forks of one git repository commit, collect garbage and take each other's work by combine. Each commit adds a file named as its message.

import (
	"os"
	"os/exec"
	"strings"
)

func (b *branch) git(script string) (string, error) {
	var said []byte
	err := timed("git", b.Name, func() (err error) {
		cmd := exec.Command("sh", "-ec", script)
		cmd.Dir = b.dir + "/" + run
		cmd.Env = append(os.Environ(), "GIT_CONFIG_NOSYSTEM=1")
		said, err = cmd.CombinedOutput()
		return err
	})
	return string(said), err
}

func repository() {
	id := nonce()
	note := func(kind string, b *branch, ev M) {
		ev["k"], ev["repository"], ev["on"], ev["s"] = "git "+kind, id, b.Name, now()
		emit(ev)
	}
	change := func(b *branch, script string) {
		if said, err := b.git(script); err != nil {
			panic(sf("%s: %v: %s", script, err, said))
		}
	}
	commit := func(b *branch) {
		token := nonce()
		change(b, sf("echo %s >%[1]s; git add %[1]s; git commit -qm %[1]s", token))
		note("commit", b, M{"token": token})
	}
	look := func(b *branch) {
		ev := M{}
		for what, script := range map[string]string{
			"commits": "git log --no-merges --format=%s", "files": "cat *", "tree": "git ls-tree --name-only HEAD",
			"complaints": "git fsck --full --no-dangling --no-progress; git status --porcelain",
		} {
			said, err := b.git(script)
			if err != nil {
				said += " " + err.Error()
			}
			ev[what] = strings.Fields(said)
		}
		note("read", b, ev)
	}
	first, _, _ := fork("main", run+"-git"+id)
	defer first.discard()
	defer first.mount().close()
	must(first.file(run, func(p string) error { return os.MkdirAll(p, 0o755) }))
	change(first, "git init -q --template= -b main; git config user.name a; git config user.email a@localhost; git config maintenance.auto false")
	commit(first)
	second, _, _ := fork(first.Name, first.Name+"-fork")
	defer second.discard()
	defer second.mount().close()
	note("merge", second, M{"from": first.Name, "landed": true})
	for i := 0; i < 16 && working(); i++ {
		first, second = second, first
		switch rand.IntN(6) {
		case 0:
			change(first, "git gc -q --prune=now")
		case 1, 2:
			var reply outcome
			must(control("merge", M{"branch": second.Name, "into": first.Name, "combine": true, "request_id": nonce()}, &reply, false))
			note("merge", first, M{"from": second.Name, "landed": reply.Landed, "conflicts": reply.Conflicts})
			look(first)
		default:
			commit(first)
		}
		nap(600)
	}
	look(first)
	look(second)
}

func repositories() {
	loop("repository", repository)
	await()
}
