package main

// A checkout is edited and synced, while another client writes its branch, and the branch is reset and rebased. Syncs are killed, and what
// they had sent may arrive much later. checkouts.py judges the record.
//
// A name always has one kind: d0 is a directory, f0 a file and l0 a symbolic link.

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

type checkout struct {
	*branch
	root      string
	stateDir  string
	state     []string          // the flag, if that is kept apart
	variables string            // all that the sandbox is given, as a script
	has       map[string]string // the directory, as last listed
	former    map[string][]byte // by path, what the last edit replaced
	mapped    []byte            // of a file, kept across syncs
	shown     map[string]string // the branch, as last read
	snapshots []*branch
	link      *slowLink
}

// contentsOf describes each path under a directory.
func contentsOf(root string) (map[string]string, error) {
	got := map[string]string{}
	return got, filepath.Walk(root, func(p string, info fs.FileInfo, err error) error {
		if err != nil || p == root {
			return err
		}
		switch name := p[len(root)+1:]; {
		case name == ".tine":
			return fs.SkipDir
		case info.IsDir():
			got[name] = "dir"
		case info.Mode().IsRegular():
			var data []byte
			data, err = os.ReadFile(p)
			got[name] = describeFile(info.Mode(), data)
		default:
			got[name], err = os.Readlink(p)
		}
		return err
	})
}

func describeFile(mode fs.FileMode, data []byte) string {
	return sf("%o %d %.6x", mode.Perm(), len(data), sha256.Sum256(data))
}

func someDirectory() string { return pick([]string{"d0", "d1", "d2", "d0/d0", "d1/d0"}) }

func someName(kind string) string {
	return path.Join(pick([]string{"", someDirectory(), someDirectory()}), sf("%s%d", kind, rand.IntN(3)))
}

// someContents often have the size of what they replace.
func someContents() []byte { return noise(nonce(), pick([]int{0, 40, 40, 40, 40, 40, 5000, 300_000})) }

func (c *checkout) emit(kind string, ev M) {
	ev["k"], ev["on"], ev["e"] = "checkout "+kind, c.Name, now()
	if ev["s"] == nil {
		ev["s"] = ev["e"]
	}
	emit(ev)
}

func (c *checkout) at(name string) string { return filepath.Join(c.root, name) }

// place returns where a name is, once its directory exists.
func (c *checkout) place(name string) string {
	must(os.MkdirAll(filepath.Dir(c.at(name)), 0o755))
	return c.at(name)
}

func ofKind(paths map[string]string, kind string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(paths)), func(p string) bool { return !strings.HasPrefix(path.Base(p), kind) })
}

func (c *checkout) unmap() {
	if c.mapped != nil {
		must(syscall.Munmap(c.mapped))
		c.mapped = nil
	}
}

// store changes a file through a mapping. Only the first store to a page gives the file a new time.
func (c *checkout) store() {
	if c.mapped == nil {
		f, err := os.Create(c.at("mapped"))
		must(err)
		defer f.Close()
		must(f.Truncate(40))
		c.mapped, err = syscall.Mmap(int(f.Fd()), 0, 40, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
		must(err)
	}
	copy(c.mapped, nonce())
}

func (c *checkout) editFile(name string) {
	old, err := os.ReadFile(c.at(name))
	must(err)
	c.former[name] = old
	switch rand.IntN(6) {
	case 0:
		must(os.Remove(c.at(name)))
	case 1:
		must(os.Rename(c.at(name), c.place(someName("f"))))
	case 2:
		must(os.Chmod(c.at(name), pick([]fs.FileMode{0o600, 0o644, 0o755})))
	case 3:
		must(errors.Join(os.WriteFile(c.at("new"), someContents(), 0o644), os.Rename(c.at("new"), c.at(name))))
	case 4: // as by cp -p
		info, err := os.Stat(c.at(name))
		must(err)
		must(errors.Join(os.WriteFile(c.at(name), noise(nonce(), len(old)), 0o644), os.Chtimes(c.at(name), info.ModTime(), info.ModTime())))
	default:
		must(os.WriteFile(c.at(name), someContents(), 0o644))
	}
}

func (c *checkout) edit() {
	files, dirs := ofKind(c.has, "f"), ofKind(c.has, "d")
	switch choice := rand.IntN(16); {
	case choice < 6 && len(files) > 0:
		c.editFile(pick(files))
	case choice < 8 && len(c.former) > 0:
		name := pick(slices.Sorted(maps.Keys(c.former)))
		must(os.WriteFile(c.place(name), c.former[name], 0o644))
	case choice == 8 && len(dirs) > 0:
		if from, to := pick(dirs), someDirectory(); c.has[to] == "" && !strings.HasPrefix(to, from) {
			must(os.Rename(c.at(from), c.place(to)))
		} else {
			must(os.RemoveAll(c.at(from)))
		}
	case choice == 9:
		must(os.MkdirAll(c.at(someDirectory()), 0o755))
	case choice == 10:
		link := c.place(someName("l"))
		must(errors.Join(absentOK(os.Remove(link)), os.Symlink("to "+nonce(), link)))
	case choice == 11:
		c.store()
	default:
		must(os.WriteFile(c.place(someName("f")), someContents(), 0o644))
	}
	c.survey()
}

func (c *checkout) survey() {
	var err error
	c.has, err = contentsOf(c.root)
	must(err)
}

// intrude has another client write or remove a file of the branch's. It repeats the request under one id, so that takes effect once.
func (c *checkout) intrude(method, name string) {
	id, at, ev := nonce(), rand.IntN(3), M{"s": now(), "path": name, "value": ""}
	var data []byte
	if method == http.MethodPut {
		data = noise(nonce(), 40)
		ev["value"] = describeFile(0o644, data)
	}
	must(try("file door", c.Name, 0, 6*time.Second, func(ctx Ctx) error {
		at++
		r, _ := http.NewRequestWithContext(ctx, method, sf("https://%s/.tine/file?mode=644&path=%s/%s", c.Doors.S3[at%len(c.Doors.S3)], c.Name, name), bytes.NewReader(data))
		r.SetBasicAuth(c.Credentials.User, c.Credentials.Secret)
		r.Header.Set("Tine-Request-Id", id)
		res, err := web.Do(r)
		if err != nil {
			return err
		}
		defer res.Body.Close()
		said, err := io.ReadAll(res.Body)
		ev["absent"] = res.StatusCode == http.StatusNotFound
		if res.StatusCode >= 300 && ev["absent"] == false {
			return fmt.Errorf("file: %d %s", res.StatusCode, said)
		}
		return err
	}))
	c.emit("intrusion", ev)
}

// look reads the branch at one instant, by a snapshot, to which it may later be reset.
func (c *checkout) look() {
	snapshot, s, _ := forkAs(c.Name, c.Name+"-"+nonce(), true)
	c.snapshots = append(c.snapshots, snapshot)
	defer snapshot.mount().close()
	must(snapshot.file(c.Name, func(p string) (err error) { c.shown, err = contentsOf(p); return err }))
	c.emit("read", M{"s": s, "snapshot": snapshot.Name, "got": c.shown})
	if len(c.snapshots) > 5 {
		i := rand.IntN(5)
		c.snapshots[i].discard()
		c.emit("drop", M{"snapshot": c.snapshots[i].Name})
		c.snapshots = slices.Delete(c.snapshots, i, i+1)
	}
}

func (c *checkout) reset() {
	to, s := pick(c.snapshots).Name, now()
	must(control("reset", M{"branch": c.Name, "to": to, "request_id": nonce()}, nil, rand.IntN(4) == 0))
	c.emit("reset", M{"s": s, "snapshot": to})
}

// rebase changes nothing in the checkout's directory, which main lacks. The flag is for others' merges that main reverts.
func (c *checkout) rebase() {
	var reply outcome
	s := now()
	must(control("rebase", M{"branch": c.Name, "drop_left_out": true, "request_id": nonce()}, &reply, rand.IntN(4) == 0))
	c.emit("rebase", M{"s": s, "conflicts": reply.Conflicts})
}

// command runs tine as a sandbox would, with no token.
func (c *checkout) command(args ...string) *exec.Cmd {
	script := "unset TINE_TOKEN TINE_URL\n" + c.variables + "\nexec tine \"$@\""
	return exec.Command("sh", slices.Concat([]string{"-c", script, "sh"}, args, c.state)...)
}

// sync runs one, with the flag that forces it if any, and meanwhile does something to it or to the branch. It returns the complaint, if there is one.
func (c *checkout) sync(force string, linked bool, meanwhile func(p *os.Process, ended <-chan struct{})) string {
	var said bytes.Buffer
	cmd, ended, s := c.command(append([]string{"sync", c.root}, strings.Fields(force)...)...), make(chan struct{}), now()
	cmd.Stderr = &said
	if linked {
		cmd.Env = append(os.Environ(), "HTTPS_PROXY="+c.link.URL)
	}
	c.emit("sync", M{"directory": c.has, "force": force})
	_ = timed("sync", c.Name, func() (err error) {
		must(cmd.Start())
		go func() { err = cmd.Wait(); close(ended) }()
		meanwhile(cmd.Process, ended)
		<-ended
		return err
	})
	c.survey()
	c.emit("synced", M{"s": s, "directory": c.has, "status": cmd.ProcessState.ExitCode(), "said": said.String()})
	return said.String()
}

func undisturbed(*os.Process, <-chan struct{}) {}

// settle syncs, and mostly does as a refusal advises.
func (c *checkout) settle() {
	said := c.sync("", false, undisturbed)
	if said == "" || rand.IntN(4) == 0 {
		return
	}
	c.look()
	if strings.Contains(said, "--reapply") {
		said = c.sync("--reapply", false, undisturbed)
		c.look()
	}
	if strings.Contains(said, "--overwrite") {
		said = c.sync("--overwrite", false, undisturbed)
	}
	if strings.Contains(said, "put the directory back") {
		for _, dir := range ofKind(c.shown, "d") {
			must(os.MkdirAll(c.at(dir), 0o755))
		}
		c.survey()
		c.sync("--overwrite", false, undisturbed)
	}
}

func (c *checkout) step() {
	for range rand.IntN(4) {
		c.edit()
	}
	force := pick([]string{"--overwrite", "--reapply", "--reapply", "", ""})
	switch choice := rand.IntN(16); {
	case choice < 4:
		c.settle()
	case choice < 6:
		c.sync(force, false, func(p *os.Process, _ <-chan struct{}) { nap(1 << (4 + rand.IntN(5))); _ = p.Kill() })
	case choice < 9:
		// A sync notes its commit in its state, and then sends it.
		noted, _ := contentsOf(c.stateDir)
		stalled := c.link.stall(func() bool { state, _ := contentsOf(c.stateDir); return !maps.Equal(state, noted) })
		c.sync(force, true, func(p *os.Process, ended <-chan struct{}) {
			select {
			case <-stalled:
				nap(50)
				_ = p.Kill()
			case <-ended:
			}
		})
		if rand.IntN(3) == 0 { // so only the reply is lost
			c.link.deliver()
		}
	case choice < 11:
		c.sync(force, false, func(*os.Process, <-chan struct{}) {
			nap(1 << (4 + rand.IntN(4)))
			pick([]func(){c.look, c.look, c.reset, c.rebase})()
		})
	case choice < 13:
		pick([]func(){c.reset, c.reset, c.rebase})()
	case choice == 13:
		c.link.deliver()
	case rand.IntN(3) == 0 && len(ofKind(c.shown, "f")) > 0:
		c.intrude(http.MethodDelete, pick(ofKind(c.shown, "f")))
	default:
		c.intrude(http.MethodPut, someName("f"))
	}
	c.look()
}

func checkOut() {
	c := &checkout{former: map[string][]byte{}}
	c.branch, _, _ = fork("main", run+"-c"+nonce())
	defer c.discard()
	defer func() {
		for _, snapshot := range c.snapshots {
			snapshot.discard()
		}
	}()
	c.link = newSlowLink(c.Doors.S3)
	defer c.link.close()
	// A sync trusts files' times on some disks, and never in memory.
	home, err := os.MkdirTemp(pick([]string{*mounts, filepath.Dir(*mounts)}), "checkout")
	must(err)
	defer os.RemoveAll(home)
	defer c.unmap()
	c.root, c.stateDir = home+"/work", home+"/work/.tine"
	if rand.IntN(2) == 0 {
		c.stateDir = home + "/state"
		c.state = []string{"--state", c.stateDir}
	}
	for range 6 {
		c.intrude(http.MethodPut, someName("f"))
	}
	must(try("checkout", c.Name, 0, 0, func(Ctx) error {
		variables, err := cli("env", c.Name, "--doors", "direct")
		c.variables = string(variables)
		if err != nil {
			return err
		}
		must(errors.Join(os.RemoveAll(c.root), os.RemoveAll(c.stateDir)))
		if said, err := c.command("checkout", c.Name, c.root, "--path", c.Name).CombinedOutput(); err != nil {
			return fmt.Errorf("tine checkout: %w: %s", err, said)
		}
		return nil
	}))
	c.survey()
	c.emit("made", M{"directory": c.has})
	c.look()
	for i := 0; i < 40 && working(); i++ {
		c.step()
		nap(200)
	}
	c.settle()
	c.link.deliver()
	nap(1000)
	c.look()
}

func checkouts() {
	attemptLimit = 16 * time.Second // as for moves
	for range 3 {
		loop("checkout", checkOut)
	}
	await()
}
