package main

// One fork after another gets a local mount, reads a tree of a thousand files, changes some and unmounts. So most get the last one's mount,
// warm, and each must find just its own files there. A mount is kept only in the machine's first PID namespace, so outside.py starts this.

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

const treeFiles, busyFiles = 1100, 40

// A lodger is a branch, and what it must have: each file's mode and contents, by its path.
type lodger struct {
	*branch
	files map[string]string
}

func treePath(i int) string { return sf("%s/%d/%d", run, i%10, i) }

func (l *lodger) fork() *lodger {
	child, _, _ := fork(l.Name, run+"-w"+nonce())
	return &lodger{child, maps.Clone(l.files)}
}

// enter reports whether the mount is a warm one. A mount's top is numbered after all the files that it has known.
func (l *lodger) enter() bool {
	dir := filepath.Join(*mounts, l.Name)
	must(try("mount", l.Name, 0, 0, func(Ctx) error { _, err := cli("mount", "--local", l.Name, dir); return err }))
	l.dir = dir
	table, err := os.ReadFile("/proc/self/mountinfo")
	must(err)
	top, _ := strconv.Atoi(string(regexp.MustCompile(` /(\d*) ` + regexp.QuoteMeta(dir) + " ").FindSubmatch(table)[1]))
	return top > treeFiles
}

func (l *lodger) leave() {
	dir := l.dir
	defer func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) }() // if a fault has made close fail
	defer l.close()
	must(try("sync", l.Name, 0, 0, func(Ctx) error { _, err := cli("sync", dir); return err }))
}

func (l *lodger) save(path, text string) {
	must(l.write(path, []byte(text)))
	must(l.file(path, func(p string) error { return os.Chmod(p, 0o644) }))
	l.files[path] = "644 " + text
}

// edit mostly keeps to a few names, and to one size, so that only the contents tell two users' files apart.
func (l *lodger) edit() {
	path, other := treePath(rand.IntN(busyFiles)), treePath(treeFiles+rand.IntN(busyFiles))
	old, has := l.files[path]
	switch kind := rand.IntN(6); {
	case kind == 0:
		l.save(other, nonce())
	case kind == 1 && has:
		must(l.file(path, func(p string) error { return absentOK(os.Remove(p)) }))
		delete(l.files, path)
	case kind == 2 && has:
		must(l.file(path, func(p string) error { return absentOK(os.Rename(p, filepath.Join(l.dir, other))) }))
		l.files[other] = old
		delete(l.files, path)
	case kind == 3 && has:
		must(l.file(path, func(p string) error { return os.Chmod(p, 0o600) }))
		l.files[path] = "600" + old[3:]
	default:
		l.save(path, nonce())
	}
}

// scan asks for each name that any user may have, since the kernel keeps absences too, and then for each that is listed.
func (l *lodger) scan(what string) {
	s, got, listed := now(), []string{}, []string{}
	for i := range treeFiles + busyFiles {
		if data := l.read(treePath(i)); data != nil {
			var info fs.FileInfo
			must(l.file(treePath(i), func(p string) (err error) { info, err = os.Stat(p); return err }))
			got = append(got, sf("%s %o %s", treePath(i), info.Mode().Perm(), data))
		}
	}
	l.names("") // only a mount whose root has been listed is kept
	for _, dir := range l.names(run) {
		for _, name := range l.names(run + "/" + dir) {
			listed = append(listed, run+"/"+dir+"/"+name)
		}
	}
	var want []string
	for path, has := range l.files {
		want = append(want, path+" "+has, path)
	}
	emit(M{"k": "warm answer", "what": what, "on": l.Name, "s": s, "got": digest(append(got, listed...)), "want": digest(want)})
}

// digest keeps the record short: the lines about files that are never changed become one.
func digest(lines []string) (kept []string) {
	slices.Sort(lines)
	var rest []string
	for _, line := range lines {
		path, _, _ := strings.Cut(line, " ")
		if i, _ := strconv.Atoi(filepath.Base(path)); busyFiles <= i && i < treeFiles {
			rest = append(rest, line)
		} else {
			kept = append(kept, line)
		}
	}
	return append(kept, sum([]byte(strings.Join(rest, "\n"))))
}

func warm() {
	first := (&lodger{open("main"), map[string]string{}}).fork()
	first.enter()
	for i := range treeFiles {
		first.save(treePath(i), nonce())
	}
	first.leave()
	loop("warm", func() {
		parent := first
		for range 1 + rand.IntN(3) {
			l := parent.fork()
			defer l.discard()
			func() {
				what := map[bool]string{true: "a warm mount", false: "a cold mount"}[l.enter()]
				defer l.leave()
				l.scan(what)
				for range 1 + rand.IntN(12) {
					l.edit()
				}
				l.scan("a mount after its edits")
			}()
			parent = l
			nap(3000)
		}
	})
	await()
}
