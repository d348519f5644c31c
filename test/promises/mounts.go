package main

// Episodes in which a mount's own process is paused or killed. Each recorder runs one at a time.

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// A ladder is one writer who takes numbered steps, each in one place, while its branch is forked and merged.
// Whatever shows the branch must show its first so many steps. The places are:
//
//	r  a row     x  a row of another database    o  an object
//	f  a file    p  a page of one large file     n  a new name for the directory above the files
type ladder struct {
	*branch
	places, top string
	mount       *mountProcess
}

const ladderPages, pageSize = 700, 4096

var blank = sync.OnceValue(func() []byte { return noise("blank", ladderPages*pageSize) })

func rung(i int) []byte {
	if i%16 == 0 {
		return noise(sf("%d", i), 1<<20+i*5000)
	}
	return noise(sf("%d", i), 1+i*37%9000)
}

func (l *ladder) step(i int, side *branch) M {
	place, root := string(pick([]byte(l.places))), filepath.Join(l.mount.dir, l.Name)
	step := M{"place": place, "s": now()}
	finish := func(f *os.File, data []byte, at int, err error) error {
		if err != nil {
			f.Close()
			return err
		}
		if _, err = f.WriteAt(data, int64(at)); err == nil && rand.IntN(12) == 0 {
			err = f.Sync()
			step["synced"] = err == nil
		}
		return errors.Join(err, f.Close())
	}
	var err error
	switch name := sf("%s/a/%d/%d", l.top, i%3, i); place {
	case "r":
		err = l.exec(in("INSERT INTO @rung VALUES (%d) ON CONFLICT DO NOTHING", i))
	case "x":
		err = side.exec(sf("INSERT INTO rung VALUES (%d) ON CONFLICT DO NOTHING", i))
	case "o":
		err = l.put(sf("%s/%d", l.Name, i), nil)
	case "f":
		err = timed("file", l.Name, func() error {
			f, err := os.Create(filepath.Join(root, name))
			return finish(f, rung(i), 0, err)
		})
		if err == nil && l.dir != "" && rand.IntN(12) == 0 { // another mount reads it
			if data, err := os.ReadFile(filepath.Join(l.dir, l.Name, name)); err == nil || errors.Is(err, fs.ErrNotExist) {
				step["seen"] = bytes.Equal(data, rung(i))
			}
		}
	case "p":
		err = timed("file", l.Name, func() error {
			f, err := os.OpenFile(root+"/pages", os.O_WRONLY, 0)
			if err == nil {
				err = scatter(f, blank(), (i+1)*pageSize, 20)
			}
			return finish(f, noise(sf("%d", i), pageSize), i*pageSize, err)
		})
	case "n":
		if err = timed("file", l.Name, func() error { return os.Rename(root+"/"+l.top, sf("%s/%d", root, i)) }); err == nil {
			l.top = sf("%d", i)
		}
	}
	step["e"] = now()
	if err != nil {
		step["err"] = err.Error()
	}
	return step
}

// climbed reads which steps a branch shows. A file that has only the start of its contents is "partial".
func (l *ladder) climbed(b *branch, places string) M {
	got := map[string][]int{}
	add := func(place string, names ...string) {
		for _, name := range names {
			i, err := strconv.Atoi(name)
			must(err)
			got[place] = append(got[place], i)
		}
	}
	defer b.mount().close()
	add("r", b.query(in("SELECT i::text FROM @rung"))...)
	if strings.Contains(places, "x") {
		side := b.database("side")
		defer side.close()
		add("x", side.query("SELECT i::text FROM rung")...)
	}
	for name := range b.list(l.Name + "/") {
		add("o", name)
	}
	for _, top := range b.names(l.Name) {
		if top == "pages" {
			continue
		}
		add("n", top)
		for sub := range 3 {
			for _, name := range b.names(sf("%s/%s/a/%d", l.Name, top, sub)) {
				i, _ := strconv.Atoi(name)
				switch data := b.read(sf("%s/%s/a/%d/%s", l.Name, top, sub, name)); {
				case bytes.Equal(data, rung(i)):
					add("f", name)
				case bytes.HasPrefix(rung(i), data):
					add("partial", name)
				default:
					add("damaged", name)
				}
			}
		}
	}
	pages, blank := b.read(l.Name+"/pages"), blank()
	for i := range ladderPages {
		switch at := i * pageSize; {
		case len(pages) == len(blank) && bytes.Equal(pages[at:][:pageSize], blank[at:][:pageSize]):
		case len(pages) == len(blank) && bytes.Equal(pages[at:][:pageSize], noise(sf("%d", i), pageSize)):
			add("p", sf("%d", i))
		default:
			add("damaged", sf("%d", i))
		}
	}
	for _, steps := range got {
		slices.Sort(steps)
	}
	return M{"got": got, "places": places, "on": b.Name}
}

// cut forks the ladder's branch twice in one call, or merges it into a fork of where it started. It returns how to read the result.
func (l *ladder) cut(start string) (read func() []M) {
	var copies struct {
		Branches []*branch
		Doors    json.RawMessage
	}
	places, name := l.places, l.Name+"-"+nonce()
	var s float64
	var err error
	if rand.IntN(3) == 0 {
		target, _, _ := fork(start, name)
		var reply outcome
		s = now()
		if err = refusable("merge", M{"branch": l.Name, "into": name, "request_id": nonce()}, &reply, false); err == nil && !reply.Landed {
			emit(M{"k": "ladder conflict", "on": l.Name, "s": s, "got": reply.Conflicts})
			return func() []M { target.discard(); return nil }
		}
		copies.Branches, places = []*branch{target}, strings.ReplaceAll(places, "x", "")
	} else {
		s = now()
		if err = refusable("fork", M{"from": l.Name, "name": name, "count": 1 + rand.IntN(2), "request_id": nonce()}, &copies, false); err == nil {
			for _, b := range copies.Branches {
				must(json.Unmarshal(copies.Doors, &b.Doors))
			}
		}
	}
	e := now()
	if refused(err) {
		emit(M{"k": "ladder refusal", "on": l.Name, "s": s, "err": err.Error()})
		return func() []M { return nil }
	}
	must(err)
	return func() (cuts []M) {
		for _, b := range copies.Branches {
			defer b.discard()
			cut := l.climbed(b, places)
			cut["s"], cut["e"] = s, e
			cuts = append(cuts, cut)
		}
		return cuts
	}
}

func climb() {
	b, _, _ := fork("main", run+"-l"+nonce())
	defer b.discard()
	defer b.close()
	l, local := &ladder{branch: b, places: pick([]string{"rofffp", "rxofffp", "fffffpppr", "rofffffppn", "rxxof"}), top: "-1"}, rand.IntN(4) > 0
	side := b.database("side")
	defer side.close()
	if strings.Contains(l.places, "x") {
		b.createDatabase("rung (i int PRIMARY KEY)")
	}
	b.mount()
	for sub := range 3 {
		must(b.file(sf("%s/-1/a/%d", b.Name, sub), func(p string) error { return os.MkdirAll(p, 0o755) }))
	}
	must(b.write(b.Name+"/pages", blank()))
	start, _, _ := forkAs(b.Name, b.Name+"-start", true)
	defer start.discard()
	ending, hunted := "unmount", func() []M { return nil }
	if rand.IntN(3) == 0 {
		l.mount = b.huntedMount(sf("--local=%t", local))
		hunted = l.mount.hunt()
	} else if local {
		l.mount, ending = b.ownMount("--local"), pick([]string{"unmount", "kill", "kill", "pause", "pause and release", "release"})
		emit(M{"k": "guard", "what": "another mount writes an owned branch", "s": now(), "allowed": os.WriteFile(b.dir+"/guard", []byte("x"), 0o644) == nil})
	} else {
		l.mount = b.ownMount()
	}
	unmount := sync.OnceFunc(l.mount.close)
	defer unmount()
	defer hunted()

	var steps []M
	var stop atomic.Bool
	var writer sync.WaitGroup
	defer writer.Wait()
	defer func() { _ = l.mount.Process.Signal(syscall.SIGCONT) }()
	defer stop.Store(true)
	writer.Go(func() {
		for i := 0; i < ladderPages && !stop.Load(); i++ {
			steps = append(steps, l.step(i, side))
			if steps[i]["err"] != nil {
				return
			}
			nap(25)
		}
	})
	var reads []func() []M
	for range 1 + rand.IntN(4) {
		nap(600)
		reads = append(reads, l.cut(start.Name))
	}
	nap(1500)

	ev := M{"k": "ladder", "on": b.Name, "local": local, "ending": ending, "kills": hunted(), "s": now()}
	release := func() {
		var said struct{ Synced bool }
		ev["releasing"] = now()
		must(try("release", b.Name, 0, 0, func(Ctx) error {
			data, err := cli("release", b.Name, "--json")
			_ = json.Unmarshal(data, &said)
			return err
		}))
		ev["released"], ev["synced"] = now(), said.Synced
	}
	// A program that is started while the writer has a file open would wait for a paused mount.
	pause := func() { stop.Store(true); writer.Wait(); _ = l.mount.Process.Signal(syscall.SIGSTOP) }
	switch ending {
	case "kill":
		l.mount.kill()
		if rand.IntN(3) == 0 {
			reads = append(reads, l.cut(start.Name))
		}
		release()
	case "pause":
		pause()
		time.AfterFunc(time.Duration(rand.IntN(9000))*time.Millisecond, func() { _ = l.mount.Process.Signal(syscall.SIGCONT) })
		reads = append(reads, l.cut(start.Name))
	case "pause and release":
		pause()
		release()
	case "release":
		release()
	}
	stop.Store(true)
	writer.Wait()
	_ = l.mount.Process.Signal(syscall.SIGCONT)
	if ev["released"] == nil {
		if err := timed("sync", b.Name, func() error { _, err := cli("sync", l.mount.dir); return err }); err != nil {
			ev["failed"] = err.Error()
			release()
		}
	} else if f, err := os.Create(l.mount.dir + "/guard"); err == nil {
		emit(M{"k": "guard", "what": "a released mount acknowledges a write", "s": now(), "allowed": f.Sync() == nil})
		f.Close()
	}
	unmount()
	b.close()
	cuts := []M{}
	for _, read := range reads {
		cuts = append(cuts, read()...)
	}
	ev["steps"], ev["cuts"], ev["last"] = steps, cuts, l.climbed(b, l.places)
	defer emit(ev)
	if local {
		ev["loss"] = acceptLoss(b.Name, start.Name)
	}
}

func ladders() {
	attemptLimit = 10 * time.Second // a silent owner is waited for, for seven
	must(open("main").once(in("CREATE TABLE @rung (i int PRIMARY KEY)")))
	loop("ladder", climb)
	await()
}

func entry(token string, size int) []byte {
	return []byte(sf("<%s %d %s>\n", token, size, strings.Repeat(token, size/len(token))))
}

// pause stops a process, and has another wake it, since this one may be waiting for it.
func pause(p *os.Process, seconds float64) *exec.Cmd {
	waker := exec.Command("sh", "-c", sf("sleep %.2f; kill -CONT %d", seconds, p.Pid))
	must(waker.Start())
	_ = p.Signal(syscall.SIGSTOP)
	return waker
}

// scribble has two mounts append entries of up to 3 MiB to one file, each with one call, while one of them is paused.
// Or a writer stalls in the middle of its call, as one does that is swapped out: the rest of its entry is mapped from a third mount, which is paused.
func scribble() {
	b, _, _ := fork("main", run+"-a"+nonce())
	defer b.discard()
	var mounts [3]*mountProcess
	for i := range mounts {
		mounts[i] = b.ownMount()
		defer mounts[i].close()
	}
	must(os.WriteFile(mounts[0].dir+"/entries", nil, 0o644))
	var mu sync.Mutex
	var sent []M
	add := func(m *mountProcess, token string, write func(*os.File) error) {
		ev := M{"text": token, "s": now()}
		err := timed("file", b.Name, func() error {
			f, err := os.OpenFile(m.dir+"/entries", os.O_WRONLY|os.O_APPEND, 0)
			if err != nil {
				return err
			}
			return errors.Join(write(f), f.Close())
		})
		ev["e"], ev["ok"] = now(), err == nil
		mu.Lock()
		defer mu.Unlock()
		sent = append(sent, ev)
	}
	stall, how := pick([]float64{0.3, 1, 3, 4, 7, 11}), pick([]string{"mount", "writer"})
	stalled := func() {}
	var waker *exec.Cmd
	if how == "writer" {
		source, _, _ := fork("main", b.Name+"-source")
		defer source.discard()
		token := nonce()
		data := entry(token, 3<<20)
		head, tail := data[:2<<20], data[2<<20:]
		must(source.mount().write("tail", tail))
		source.close()
		slow := source.ownMount()
		defer slow.close()
		f, err := os.Open(slow.dir + "/tail")
		must(err)
		mapped, err := syscall.Mmap(int(f.Fd()), 0, len(tail), syscall.PROT_READ, syscall.MAP_SHARED)
		must(errors.Join(err, f.Close()))
		defer func() { _ = syscall.Munmap(mapped) }()
		waker = pause(slow.Process, stall+0.3)
		stalled = func() {
			add(mounts[0], token, func(f *os.File) error {
				parts := []syscall.Iovec{{Base: &head[0], Len: uint64(len(head))}, {Base: &mapped[0], Len: uint64(len(mapped))}}
				if n, _, errno := syscall.Syscall(syscall.SYS_WRITEV, f.Fd(), uintptr(unsafe.Pointer(&parts[0])), 2); int(n) != len(data) {
					return errors.Join(errors.New("a short write"), errno)
				}
				return nil
			})
		}
	} else {
		waker = exec.Command("sh", "-c", sf("sleep 0.3; kill -STOP %d; sleep %.2f; kill -CONT %[1]d", mounts[0].Process.Pid, stall))
		must(waker.Start())
	}
	until := time.Now().Add(time.Duration((stall + 1.3) * float64(time.Second)))
	par(5, 5, func(writer int) {
		if writer == 4 {
			time.Sleep(300 * time.Millisecond)
			stalled()
			return
		}
		for n := 0; time.Now().Before(until); n++ {
			token, size := nonce(), pick([]int{20, 3000, 9000})
			if n < 30 && rand.IntN(4) == 0 {
				size = pick([]int{200_000, 1<<20 + 999, 3 << 20})
			}
			add(mounts[writer%2], token, func(f *os.File) error { _, err := f.Write(entry(token, size)); return err })
			nap(60 + n*4)
		}
	})
	_ = waker.Wait()
	b.dir = mounts[2].dir
	got := []string{}
	for piece := range bytes.SplitSeq(b.read("entries"), []byte("<")) {
		head := strings.Fields(string(piece[:min(len(piece), 30)]) + " ? 0")
		size, _ := strconv.Atoi(head[1])
		switch whole := entry(head[0], size)[1:]; {
		case len(piece) == 0:
		case bytes.Equal(piece, whole):
			got = append(got, head[0])
		case bytes.HasPrefix(piece, whole):
			got = append(got, head[0], "STRAY")
		default:
			got = append(got, "TORN "+head[0])
		}
	}
	emit(M{"k": "entries", "on": b.Name, "s": now(), "stalled": how, "seconds": stall, "sent": sent, "got": got})
}

func appends() {
	loop("appends", scribble)
	await()
}
