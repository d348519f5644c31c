package main

// A branch is reset, rebased and moved between row hosts again and again, while it is written, read, forked and merged in both directions. moves.py judges it.

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A tree is that branch, with all that is cut from it.
type tree struct {
	*branch
	mounted string // how files are written: default, local, or runs, which are several `tine run --local` at once
	side    string // its other database: none, forked or real
	places  string
	stride  int // between the marks of the old file
	mount   *mountProcess
	held    *os.File // the old file, open throughout
	idle    *branch  // a session that must outlive each move

	mu     sync.Mutex
	used   map[byte]int
	record map[string][]M
	copies []*treeCopy // that are still to be read
}

// A treeCopy is a snapshot, a child or a merge's target. It is read late, to show that moves have not changed it.
type treeCopy struct {
	*branch
	ev M
}

func (t *tree) note(list string, ev M, err error) {
	if ev["e"] == nil {
		ev["e"] = now()
	}
	if err != nil {
		failed(ev, err)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.record[list] = append(t.record[list], ev)
}

// hasty returns a new client of a branch's database, which tries each call once.
func hasty(b *branch, database string) *branch {
	c := b.database(database)
	c.tries = 1
	c.sqlAt.Store(rand.Int64N(3))
	c.s3At.Store(rand.Int64N(3))
	return c
}

// ask makes a call until its outcome is known, and notes it in the list of calls.
func (t *tree) ask(name string, req M, reply any) (ev M, ok bool) {
	req["request_id"] = nonce()
	ev = M{"call": name, "s": now(), "to": req["to"]}
	err := refusable(name, req, reply, rand.IntN(3) == 0)
	if !refused(err) {
		must(err)
	}
	ok = err == nil
	if o, merges := reply.(*outcome); merges && ok {
		ok, ev["conflicts"] = o.Landed, o.Conflicts
	}
	ev["ok"] = ok
	t.note("calls", ev, err)
	return ev, ok
}

func (t *tree) fork(req M) (b *branch, ev M) {
	var reply struct {
		Branches []*branch
		Doors    json.RawMessage
	}
	req["name"], req["ttl_seconds"] = run+"-m"+nonce(), 7200
	ev, ok := t.ask("fork", req, &reply)
	if !ok {
		return nil, ev
	}
	must(json.Unmarshal(reply.Doors, &reply.Branches[0].Doors))
	return reply.Branches[0], ev
}

func (t *tree) mustFork(req M) *branch {
	b, ev := t.fork(req)
	if b == nil {
		panic(ev["err"])
	}
	return b
}

func (t *tree) keep(b *branch, kind, places string, call M) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.copies = append(t.copies, &treeCopy{b, M{"copy": b.Name, "kind": kind, "places": places, "instant": true, "s": call["s"], "e": call["e"]}})
}

func (t *tree) cut(kind string) {
	req := M{"from": t.Name, "snapshot": kind == "snapshot"}
	if kind == "child" && len(hosts) > 0 {
		req["host"] = pick(hosts)
	}
	if b, ev := t.fork(req); b != nil {
		t.keep(b, kind, t.places, ev)
	}
}

// mergeInto reads the branch by merging it. The target has its own share of main's marks, and gets no other database.
func (t *tree) mergeInto(target *branch) {
	req := M{"branch": t.Name}
	if target.Name != "main" { // which must have stayed the default
		req["into"] = target.Name
	}
	ev, ok := t.ask("merge", req, &outcome{})
	t.keep(target, map[bool]string{true: "merge", false: "refused merge"}[ok], strings.NewReplacer("m", "", "w", "", "x", "").Replace(t.places), ev)
}

// mergeFrom writes the branch by merging a fork of its start into it.
func (t *tree) mergeFrom(start *branch) {
	source, row, object := t.mustFork(M{"from": start.Name}), t.next('i'), t.next('j')
	defer source.discard()
	defer source.close()
	must(source.exec(t.insert(row) + " ON CONFLICT DO NOTHING"))
	must(source.put(t.Name+"/"+object, t.body(object)))
	ev, ok := t.ask("merge", M{"branch": source.Name, "into": t.Name}, &outcome{})
	t.note("writes", M{"marks": []string{row, object}, "s": ev["s"], "e": ev["e"], "refused": !ok}, nil)
}

// settle reads a copy, and discards it.
func (t *tree) settle(c *treeCopy) {
	b := c.branch
	if b.Name != "main" {
		defer b.discard()
	}
	switch {
	case c.ev["kind"] == "refused merge":
		defer b.mount().close()
		c.ev["got"] = slices.Concat(b.names(t.Name), b.query(in("SELECT mark FROM @mark WHERE tree = $1 AND mark NOT LIKE 'm%%'"), t.Name))
		for name := range b.list(t.Name + "/o") {
			c.ev["got"] = append(c.ev["got"].([]string), "o"+name)
		}
		t.note("untouched", c.ev, nil)
		return
	case c.ev["kind"] == "snapshot" && t.side == "real": // its real databases cannot be opened
		b = t.mustFork(M{"from": b.Name})
		defer b.discard()
	}
	c.ev["got"] = t.marksOf(b, c.ev["places"].(string))
	t.note("reads", c.ev, nil)
}

// visitIdle asks the idle session for all that it must keep, or starts another if that one was lost.
func (t *tree) visitIdle() {
	if t.idle.conn != nil {
		ev := M{"s": now(), "door": t.idle.conn.PgConn().Conn().RemoteAddr().String()}
		t.note("idle", ev, guard(func() { ev["got"] = t.idle.query("EXECUTE kept") }))
		return
	}
	key, s := rand.Int32(), now()
	err := t.idle.exec(sf(`SET app.kept = 'setting'; CREATE TEMP TABLE kept (v text); INSERT INTO kept VALUES ('table'); SELECT pg_advisory_lock(%d);
PREPARE kept AS SELECT concat_ws(' ', current_setting('app.kept'), v, pg_advisory_unlock(%[1]d), pg_try_advisory_lock(%[1]d)) FROM kept`, key))
	t.note("idle", M{"s": s, "new": true}, err)
}

// straddle leaves a file unclosed, and for a reset a transaction open, across a move. Neither may land after a reset.
func (t *tree) straddle(reset bool) (finish func(moved bool)) {
	var ends []func(bool)
	begin := func(marks []string, start, end func() error) {
		ev := M{"marks": marks, "s": now()}
		err := start()
		written := now()
		ends = append(ends, func(moved bool) {
			if reset && moved && err == nil {
				ev["dropped after"] = written
			}
			t.note("writes", ev, errors.Join(err, end()))
		})
	}
	if t.mounted != "runs" && rand.IntN(2) == 0 {
		var f *os.File
		mark := t.next('f')
		begin([]string{mark, "n" + mark[1:]}, func() (err error) {
			if f, err = os.Create(t.path(mark)); err == nil {
				_, err = f.Write(t.body(mark))
			}
			return err
		}, func() error { return f.Close() })
	}
	if reset && rand.IntN(2) == 0 {
		c, mark := hasty(t.branch, t.Doors.Database), t.next('t')
		begin([]string{mark}, func() error { return c.exec("BEGIN; " + t.insert(mark)) }, func() error { defer c.close(); return c.exec("COMMIT") })
	}
	return func(moved bool) {
		for _, end := range ends {
			end(moved)
		}
	}
}

// move resets or rebases the branch, and may repeat the request once more has been written.
func (t *tree) move(name string, req M) M {
	req["branch"] = t.Name
	var reply any
	if name == "rebase" {
		reply = &outcome{}
	}
	// By then the move has hung. The mount says where, and lets its callers go.
	defer time.AfterFunc(90*time.Second, func() { _ = t.mount.Process.Signal(syscall.SIGQUIT) }).Stop()
	finish := t.straddle(name == "reset")
	ev, ok := t.ask(name, req, reply)
	finish(ok)
	t.visitIdle()
	if why, _ := ev["err"].(string); strings.Contains(why, "--drop-left-out") && req["drop_left_out"] == nil {
		return t.move(name, M{"drop_left_out": true}) // which must drop no mark
	}
	if ok && rand.IntN(3) == 0 {
		nap(500)
		must(control(name, req, nil, false))
	}
	return ev
}

// relocate moves the branch, and sometimes a child or a snapshot, to another row host.
func (t *tree) relocate() {
	var opened struct{ Host string }
	must(control("open", M{"branch": t.Name}, &opened, false))
	names := []string{t.Name}
	t.mu.Lock()
	if len(t.copies) > 0 && rand.IntN(2) == 0 {
		names = append(names, pick(t.copies).Name)
	}
	t.mu.Unlock()
	finish := t.straddle(false)
	var reply struct{ Stay map[string]string }
	ev := M{"call": "relocation", "s": now(), "from": opened.Host}
	must(control("evacuate-host", M{"name": opened.Host, "branches": names, "end_reverts": true}, &reply, false))
	ev["e"] = now()
	must(control("open", M{"branch": t.Name}, &opened, false))
	why, stays := reply.Stay[t.Name]
	ev["ok"], ev["to"] = !stays, opened.Host
	if stays {
		ev["err"] = why
	}
	t.note("calls", ev, nil)
	finish(!stays)
	t.visitIdle()
}

// reset goes to any snapshot, and sometimes discards that from under the branch.
func (t *tree) reset() {
	t.mu.Lock()
	snapshots := slices.DeleteFunc(slices.Clone(t.copies), func(c *treeCopy) bool { return c.ev["kind"] != "snapshot" })
	t.mu.Unlock()
	if len(snapshots) == 0 {
		return
	}
	to := pick(snapshots)
	t.move("reset", M{"to": to.Name})
	if rand.IntN(5) == 0 {
		t.mu.Lock()
		t.copies = slices.DeleteFunc(t.copies, func(c *treeCopy) bool { return c == to })
		t.mu.Unlock()
		t.settle(to)
	}
}

// crowd repeats steps until it is stopped.
type crowd struct {
	sync.WaitGroup
	stopped atomic.Bool
	failure atomic.Pointer[error]
}

func (c *crowd) repeat(pause int, step func()) {
	c.Go(func() {
		for nap(pause); !c.stopped.Load(); nap(pause) {
			if err := guard(step); err != nil {
				c.failure.Store(&err)
				return
			}
		}
	})
}

func (c *crowd) stop() {
	c.stopped.Store(true)
	c.Wait()
	if err := c.failure.Swap(nil); err != nil {
		panic(*err)
	}
}

// occupy starts the writers and readers, and returns how to stop them.
func (t *tree) occupy(main *branch) (stop func()) {
	var users crowd
	var clients []*branch
	use := func(b *branch, database, places string, pause int, step func(*branch, byte)) {
		c := hasty(b, database)
		clients = append(clients, c)
		users.repeat(pause, func() {
			if places == "x" && t.side == "real" && rand.IntN(4) == 0 { // a fork meets both logins and sessions that stay
				defer c.close()
			}
			step(c, pick([]byte(places)))
		})
	}
	files := []string{"fffe", "p"}
	if t.mounted == "runs" {
		files = []string{"f", "f", "f"}
	}
	for _, places := range append(files, "rrkuuds", "tu", "o") {
		use(t.branch, t.Doors.Database, places, 250, t.mark)
	}
	for _, places := range []string{"u", "o", "fp"} {
		use(t.branch, t.Doors.Database, places, 150, t.look)
	}
	use(main, main.Doors.Database, "mw", 800, t.mark)
	if t.side != "none" {
		use(t.branch, "side", "x", 400, t.mark)
		use(t.branch, "side", "x", 400, t.look)
	}
	return func() {
		defer func() {
			for _, c := range clients {
				c.close()
			}
		}()
		users.stop()
	}
}

// identity is what no move may change.
func (t *tree) identity() string {
	var reply struct {
		ID           uint64
		Host         string
		Labels       M
		Credentials  M
		RealDatabase bool `json:"real_databases"`
	}
	must(control("open", M{"branch": t.Name}, &reply, false))
	same := reply.Credentials["user"] == t.Credentials.User && reply.Credentials["secret"] == t.Credentials.Secret
	return sf("%d %s %v %v %v", reply.ID, reply.Host, reply.Labels, reply.RealDatabase, same)
}

// plant forks the branch, once main has rows for it to change.
func (t *tree) plant(main *branch) {
	name := run + "-m" + nonce()
	must(main.once(in("INSERT INTO @slot SELECT '%s', place || i FROM unnest('{u,d}'::text[]) place, generate_series(0, %d) i UNION ALL SELECT '%[1]s', 'clash'", name, slots-1)))
	req := M{"name": name, "request_id": nonce(), "ttl_seconds": 7200, "labels": M{"tree": name}, "real_databases": t.side == "real"}
	if len(hosts) > 0 {
		req["host"] = pick(hosts)
	}
	must(control("fork", req, nil, false))
	emit(M{"k": "planted", "on": name})
	t.branch = open(name)
}

func grow() {
	t := &tree{mounted: pick([]string{"default", "default", "local", "local", "runs"}), side: pick([]string{"none", "forked", "real"}[:min(2+len(hosts), 3)]),
		places: rowPlaces + objectPlaces + filePlaces, stride: pick([]int{10, 5000}), used: map[byte]int{}, record: map[string][]M{}}
	main := open("main")
	defer main.close()
	t.plant(main)
	defer t.discard()
	defer t.branch.mount().close()
	must(t.write(t.Name+"/bytes", bytes.Repeat([]byte("-"), slots*t.stride)))
	par(erasable, 4, func(i int) { must(t.write(sf("%s/e%d", t.Name, i), nil)) })
	start := t.mustFork(M{"from": t.Name, "snapshot": true})
	defer start.discard()
	if t.side != "none" {
		t.places += "x"
		t.createDatabase("mark (mark text)")
	}
	t.mount = t.ownMount(map[string][]string{"local": {"--local"}}[t.mounted]...)
	unmount := sync.OnceFunc(func() { t.held.Close(); t.mount.close() })
	defer unmount()
	must(t.file("", func(string) (err error) { t.held, err = os.OpenFile(t.path("bytes"), os.O_RDWR, 0); return err }))
	t.idle = hasty(t.branch, t.Doors.Database)
	defer t.idle.close()
	t.visitIdle()

	ev := M{"k": "tree", "on": t.Name, "s": now(), "mounted": t.mounted, "side": t.side, "identity": t.identity()}
	stop := t.occupy(main)
	defer stop()
	var copiers crowd
	defer copiers.stop()
	copiers.repeat(3000, func() { t.cut(pick([]string{"snapshot", "child"})) })
	copiers.repeat(4000, func() { target, _, _ := fork("main", run+"-m"+nonce()); t.mergeInto(target) })
	copiers.repeat(2000, func() { t.mergeFrom(start) })
	for i := 0; i < 8 && working(); i++ {
		nap(500)
		if i == 0 || rand.IntN(4) == 0 {
			t.cut("snapshot")
		}
		nap(500)
		if rand.IntN(3) == 0 {
			t.move("rebase", M{})
		} else {
			t.reset()
		}
		if len(hosts) > 1 && rand.IntN(2) == 0 {
			t.relocate()
		}
	}
	copiers.stop()
	switch rand.IntN(3) {
	case 0:
		t.mergeInto(open("main"))
		t.move("rebase", M{})
	case 1:
		for n, b := range []*branch{main, t.branch} {
			must(b.exec(in("UPDATE @slot SET n = %d WHERE tree = '%s' AND mark = 'clash'", n+1, t.Name)))
		}
		t.move("rebase", M{})["clashes"] = true
	}
	nap(500)
	stop()
	unmount()
	t.close()
	last := M{"s": now(), "places": t.places, "kind": "last"}
	last["got"] = t.marksOf(t.branch, t.places)
	t.note("reads", last, nil)
	par(len(t.copies), 3, func(i int) { t.settle(t.copies[i]) })

	var log struct{ Merges []struct{ Move string } }
	must(control("log", M{"branch": t.Name, "limit": 1000}, &log, false))
	ev["log"], ev["last identity"] = log.Merges, t.identity()
	for _, list := range []string{"writes", "reads", "calls", "idle", "untouched"} {
		ev[list] = append([]M{}, t.record[list]...)
	}
	emit(ev)
}

func moves() {
	attemptLimit = 16 * time.Second // a rebase waits for a transaction, and then for a mount
	must(open("main").once(in(marksSchema)))
	loop("moves", grow)
	loop("moves", grow)
	await()
}
