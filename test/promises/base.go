package main

// The base workload: engineers, readers and merging rollouts on one busy main, and chains of forks.

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"maps"
	random "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	lanes, width, accounts              = 8, 40, 5000
	engineers, workers, chains, readers = 3, 4, 1, 3
	stores                              = "rfos" // rows, files, objects and the schema
	inner                               = "a/b"  // what each renamed directory holds
)

var (
	counters sync.Map // the next mark of each writer
	etags    sync.Map
)

const schema = `
CREATE TABLE @acct (id int PRIMARY KEY, balance int NOT NULL CHECK (balance >= 0));
CREATE TABLE @mark (stream text, i int, transfers int NOT NULL, PRIMARY KEY (stream, i));
CREATE TABLE @xfer (id bigserial PRIMARY KEY, stream text, i int, src int REFERENCES @acct, dst int REFERENCES @acct, amount int, FOREIGN KEY (stream, i) REFERENCES @mark);
CREATE INDEX ON @xfer (stream, i);
CREATE TABLE @audit (acct int, delta int);
CREATE TABLE @coin (face int);
CREATE TABLE @team (id int PRIMARY KEY);
CREATE TABLE @member (id text PRIMARY KEY, team int NOT NULL REFERENCES @team, handle int UNIQUE);
CREATE TABLE @item (lane int, k int, token text, file text, object text, PRIMARY KEY (lane, k));
CREATE TABLE @cell (chain text, k text, v text, PRIMARY KEY (chain, k));
CREATE FUNCTION @note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO @audit VALUES (NEW.id, NEW.balance - OLD.balance); RETURN NEW; END$$;
CREATE TRIGGER note AFTER UPDATE ON @acct FOR EACH ROW EXECUTE FUNCTION @note();
INSERT INTO @acct SELECT g, 100000 FROM generate_series(0, %d) g;
INSERT INTO @coin SELECT g / 4 FROM generate_series(0, 1999) g;
INSERT INTO @team SELECT generate_series(0, 39)`

// Each column is zero in every state that whole transactions and whole merges can reach.
const invariants = `SELECT json_build_object(
 'total', (SELECT sum(balance - 100000) FROM @acct),
 'ledger', (SELECT count(*) FROM (SELECT 1 FROM (SELECT id, 100000 - balance d FROM @acct UNION ALL SELECT src, -amount FROM @xfer UNION ALL SELECT dst, amount FROM @xfer) u GROUP BY id HAVING sum(d) <> 0) x),
 'trigger sums', (SELECT count(*) FROM (SELECT 1 FROM (SELECT id, 100000 - balance d FROM @acct UNION ALL SELECT acct, delta FROM @audit) u GROUP BY id HAVING sum(d) <> 0) x),
 'trigger rows', (SELECT count(*) FROM @audit) - 2 * (SELECT count(*) FROM @xfer),
 'transfers', (SELECT count(*) FROM @xfer) - (SELECT coalesce(sum(transfers), 0) FROM @mark),
 'keyless', (SELECT count(*) - 2000 FROM @coin),
 'orphans', (SELECT count(*) FROM @member m WHERE NOT EXISTS (SELECT 1 FROM @team t WHERE t.id = m.team)),
 'unique', (SELECT count(*) - count(DISTINCT handle + 0) FROM @member))::text`

// bank makes n transfers, moves a keyless row and changes a team, in one transaction that is applied at most once.
func (b *branch) bank(stream string, i, n int) (accts []int, err error) {
	accts = rand.Perm(accounts)[:2*n]
	slices.Sort(accts)
	team, handle, face := rand.IntN(40), rand.IntN(60), rand.IntN(500)
	extra := pick([]string{
		in("INSERT INTO @member SELECT '%s', id, %d FROM @team WHERE id = %d FOR KEY SHARE ON CONFLICT DO NOTHING", nonce(), handle, team),
		in("INSERT INTO @member SELECT '%s', id, %d FROM @team WHERE id = %d FOR KEY SHARE ON CONFLICT DO NOTHING", nonce(), handle, team),
		in("DELETE FROM @member WHERE handle = %d", handle),
		in("SELECT 1 FROM @team WHERE id = %d FOR UPDATE; DELETE FROM @member WHERE team = %[1]d; DELETE FROM @team WHERE id = %[1]d", team),
		in("INSERT INTO @team VALUES (%d), (%d) ON CONFLICT DO NOTHING", team/2, 20+team/2),
		in("WITH d AS (DELETE FROM @coin WHERE ctid = (SELECT ctid FROM @coin WHERE face = %d LIMIT 1) RETURNING 1) INSERT INTO @coin SELECT %d FROM d", face, rand.IntN(500)),
	})
	return accts, b.sql(func(ctx Ctx, c *pgx.Conn) error {
		return pgx.BeginFunc(ctx, c, func(tx pgx.Tx) error {
			tag, err := tx.Exec(ctx, in("INSERT INTO @mark VALUES ($1, $2, $3) ON CONFLICT DO NOTHING"), stream, i, n)
			if err != nil || tag.RowsAffected() == 0 {
				return err
			}
			batch := &pgx.Batch{}
			for p := range slices.Chunk(accts, 2) {
				amount := 1 + rand.IntN(3)
				batch.Queue(in("UPDATE @acct SET balance = balance - $2 WHERE id = $1"), p[0], amount)
				batch.Queue(in("UPDATE @acct SET balance = balance + $2 WHERE id = $1"), p[1], amount)
				batch.Queue(in("INSERT INTO @xfer (stream, i, src, dst, amount) VALUES ($1, $2, $3, $4, $5)"), stream, i, p[0], p[1], amount)
			}
			if err = tx.SendBatch(ctx, batch).Close(); err == nil {
				_, err = tx.Exec(ctx, extra)
			}
			return err
		})
	})
}

// keys records the numbers that one acknowledged transaction drew from main's sequence.
func (b *branch) keys(stream string, i int) {
	emit(M{"k": "keys", "on": b.Name, "s": now(), "got": b.query(in("SELECT id::text FROM @xfer WHERE stream = $1 AND i = $2"), stream, i)})
}

// appender adds one line to a file in main that another mount also appends to. It never repeats a call.
func (b *branch) appender() {
	line, s := nonce(), now()
	err := b.file(run+"/log", func(p string) error {
		f, err := os.OpenFile(p, os.O_WRONLY|os.O_APPEND, 0)
		if err == nil {
			_, err = f.WriteString(line + "\n")
			err = errors.Join(err, f.Close())
		}
		return err
	})
	emit(M{"k": "append", "text": line, "s": s, "e": now(), "ok": err == nil})
	nap(300)
}

func (b *branch) audit() {
	s := now()
	emit(M{"k": "audit", "on": b.Name, "s": s, "got": json.RawMessage(b.query(in(invariants))[0]), "e": now()})
}

// A mark is a row, file or object that is written once: number i of one writer's stream, in pages of 64.
func markPath(stream string, i int) string { return sf("%s/mark/%s/%d/%d", run, stream, i/64, i) }

func (b *branch) marks(store, stream string, page int) M {
	var got []string
	switch dir := filepath.Dir(markPath(stream, page*64)); store {
	case "r":
		got = b.query(in("SELECT i::text FROM @mark WHERE stream = $1 AND i >= $2 AND i < $3"), stream, page*64, page*64+64)
	case "s":
		got = b.query("SELECT split_part(tablename, '_', 4) FROM pg_tables WHERE schemaname = $1 AND tablename LIKE $2", run, sf(`m\_%s\_%d\_%%`, stream, page))
	case "f":
		got = b.names(dir)
	case "o":
		got = slices.Collect(maps.Keys(b.list(dir + "/")))
	}
	return M{"store": store, "stream": stream, "page": page, "got": strings.Join(got, " ")}
}

func counter(stream string) *atomic.Int64 {
	c, _ := counters.LoadOrStore(stream, new(atomic.Int64))
	return c.(*atomic.Int64)
}

// A lane is rewritten whole by each rollout that takes it. Its token fixes every byte: a file names
// its object's hash, and a row names both. One token in eight has a large file and a multipart object.
func content(store, token string, k int) []byte {
	head := sf("%s %s %d ", token, store, k)
	if store == "f" {
		head += sum(content("o", token, k))
	}
	seed := sha256.Sum256([]byte(head))
	data := make([]byte, 200+int(seed[0])*12)
	if k == 0 && sha256.Sum256([]byte(token))[0] < 32 {
		data = make([]byte, 9<<20+int(seed[0])<<13)
	}
	_, _ = random.NewChaCha8(seed).Read(data)
	copy(data, head)
	return data
}

func sum(data []byte) string { return sf("%x", sha256.Sum256(data))[:16] }

func tokenOf(store string, k int, data []byte) string {
	token, _, _ := bytes.Cut(data[:min(len(data), 40)], []byte(" "))
	if !bytes.Equal(data, content(store, string(token), k)) {
		return sf("DAMAGED %s %d: %d bytes, want %d: %q", store, k, len(data), len(content(store, string(token), k)), data[:min(len(data), 40)])
	}
	return string(token)
}

func (b *branch) writeLane(lane int, old, token string) {
	dir := sf("%s/lane/%d/", run, lane)
	steps := []func(){
		func() {
			var rows []string
			for k := range width {
				rows = append(rows, sf("(%d, %d, '%s', '%s', '%s')", lane, k, token, sum(content("f", token, k)), sum(content("o", token, k))))
			}
			must(b.exec(in("INSERT INTO @item VALUES %s ON CONFLICT (lane, k) DO UPDATE SET token = excluded.token, file = excluded.file, object = excluded.object", strings.Join(rows, ","))))
		},
		func() {
			par(width, 4, func(k int) {
				data := content("o", token, k)
				etags.Store(sf("%x", md5.Sum(data)), token)
				must(b.put(sf("%s%d", dir, k), data))
			})
		},
		func() {
			par(width, 4, func(k int) { // odd files are edited in place, even ones replaced
				path := sf("%sflat/%d", dir, k)
				if k%2 == 1 {
					must(b.write(path, content("f", token, k)))
					return
				}
				must(b.file(path, func(p string) error {
					return errors.Join(os.MkdirAll(filepath.Dir(p), 0o755), os.WriteFile(p+".new", content("f", token, k), 0o644), os.Rename(p+".new", p))
				}))
			})
			for k := 1; old == "" && k <= 10; k++ {
				must(b.write(sf("%smoved/%s/%s/%d", dir, token, inner, k), content("f", "fixed", k)))
			}
			must(b.file(dir+"moved", func(p string) error {
				if _, err := os.Stat(p + "/" + token); err == nil {
					return nil
				}
				return os.Rename(p+"/"+old, p+"/"+token)
			}))
		},
	}
	par(3, 3, func(i int) { steps[i]() })
}

// look returns the tokens that one read shows: of all rows, a listing, the directory's name, or file or object k.
func (b *branch) look(lane int, how string, k int) (got []string) {
	dir := sf("%s/lane/%d/", run, lane)
	switch how {
	case "rows":
		rows := b.query(in("SELECT concat_ws(' ', token, file, object) FROM @item WHERE lane = $1 ORDER BY k"), lane)
		for k, row := range rows {
			t := strings.Fields(row)[0]
			if len(rows) != width || k > 0 && row != sf("%s %s %s", t, sum(content("f", t, k)), sum(content("o", t, k))) {
				t = sf("DAMAGED row %d of %d: %s", k, len(rows), row)
			}
			got = append(got, t)
		}
	case "listing":
		page := b.list(dir)
		for k := 1; k < width; k++ {
			t, _ := etags.Load(page[sf("%d", k)])
			got = append(got, sf("%v", t))
		}
	case "dir":
		got = b.names(dir + "moved")
	case "object":
		got = []string{tokenOf("o", k, b.get(sf("%s%d", dir, k)))}
	case "file":
		got = []string{tokenOf("f", k, b.read(sf("%sflat/%d", dir, k)))}
	}
	slices.Sort(got)
	return slices.Compact(got)
}

// wholeLane reads all of a lane, in a random order of stores, on a branch that nobody else writes.
func (b *branch) wholeLane(lane int) M {
	got, mu := map[string][]string{}, sync.Mutex{}
	for _, i := range rand.Perm(5) {
		how := []string{"rows", "listing", "dir", "object", "file"}[i]
		par(map[bool]int{true: width, false: 1}[i > 2], 4, func(k int) {
			tokens := b.look(lane, how, k)
			mu.Lock()
			defer mu.Unlock()
			got[how] = slices.Compact(slices.Sorted(slices.Values(append(got[how], tokens...))))
		})
	}
	for k := 1; k <= 10 && len(got["dir"]) == 1; k++ {
		if t := tokenOf("f", k, b.read(sf("%s/lane/%d/moved/%s/%s/%d", run, lane, got["dir"][0], inner, k))); t != "fixed" {
			got["dir"] = append(got["dir"], t)
		}
	}
	if names := b.names(sf("%s/lane/%d/flat", run, lane)); len(names) != width {
		got["file"] = append(got["file"], sf("DAMAGED: %d names", len(names)))
	}
	return M{"lane": lane, "got": got}
}

// inherited waits up to idle ms, and then reads a new fork's lane and the marks that were being written when it was cut.
func (b *branch) inherited(lane int, stream string, s, e float64, idle int) M {
	marks, pages := []M{}, map[string]int{}
	for _, w := range []string{"e0", sf("e%d", rand.IntN(engineers)), sf("w%d", rand.IntN(workers)), stream} {
		pages[w] = max(int(counter(w).Load())-3, 0) / 64
	}
	nap(idle)
	b.mount()
	for w, page := range pages {
		for _, at := range rand.Perm(len(stores)) {
			marks = append(marks, b.marks(stores[at:at+1], w, page))
		}
	}
	seen := b.wholeLane(lane)
	emit(M{"k": "see", "on": b.Name, "host": b.Host, "s": s, "e": e, "marks": marks, "lanes": []M{seen}})
	return seen
}

// An idle fork is first opened long after it was made, when main has moved on and reclaim has run.
func idle() {
	b, s, e := forkAs("main", run+"-i"+nonce(), rand.IntN(3) == 0)
	defer b.discard()
	defer b.close()
	b.inherited(rand.IntN(lanes), "w0", s, e, 30000)
	b.audit()
}

// dryRun must get an answer. By docs/schema-changes.md, one with schema changes cannot tell while main's locks are taken, so that one is asked again.
func (b *branch) dryRun(changesSchema bool) {
	req := M{"branch": b.Name, "into": "main", "dry_run": true}
	if !changesSchema {
		must(control("merge", req, nil, false))
		return
	}
	must(try("control", "merge", 0, 0, func(Ctx) error {
		err := refusable("merge", req, nil, false)
		if refused(err) && strings.Contains(err.Error(), "a dry run cannot tell") {
			return errors.New("a dry run cannot tell yet")
		}
		return err
	}))
}

func rollout(stream string) {
	i := int(counter(stream).Add(1)) - 1
	b, s, e := fork("main", sf("%s-%s-%d", run, stream, i))
	defer b.discard()
	defer b.close()
	lane := rand.IntN(lanes)
	seen := b.inherited(lane, stream, s, e, 0)
	ev := M{"k": "put", "on": b.Name, "stream": stream, "i": i, "stores": "rfo", "forked": s}
	if old := seen["got"].(map[string][]string)["rows"][0]; rand.IntN(3) > 0 {
		token := sf("%d.%s", lane, nonce())
		b.writeLane(lane, old, token)
		ev["lane"], ev["base"], ev["token"] = lane, old, token
		emit(M{"k": "own", "on": b.Name, "s": now(), "want": token, "got": b.wholeLane(lane)["got"]})
	}
	accts, err := b.bank(stream, i, 1+rand.IntN(6))
	must(errors.Join(err, b.write(markPath(stream, i), []byte("x")), b.put(markPath(stream, i), []byte("x"))))
	ev["accts"] = accts
	if rand.IntN(10) == 0 {
		must(b.exec(in("CREATE TABLE IF NOT EXISTS @m_%s_%d_%d (id int PRIMARY KEY)", stream, i/64, i)))
		ev["stores"] = "rfos"
	}
	b.keys(stream, i)
	if rand.IntN(3) == 0 {
		b.audit()
	}
	if rand.IntN(8) > 0 {
		counter("merging").Store(int64(lane)) // draws the readers
		b.merge("main", ev)
	} else if token, ok := ev["token"]; ok { // a dry run leaves no trace; reads race the discard, and must stop once it has returned
		b.dryRun(ev["stores"] == "rfos")
		b.tries = 1
		var gone atomic.Bool
		go func() { _ = guard(func() { nap(100); b.discard(); gone.Store(true) }) }()
		for n, until := 0, time.Now().Add(patience); n < 3 && time.Now().Before(until); nap(10) {
			how, after := []string{"rows", "object", "listing", "file"}[rand.IntN(4)], gone.Load()
			_ = guard(func() {
				emit(M{"k": "own", "on": b.Name, "s": now(), "want": token, "got": M{how: b.look(lane, how, 1+rand.IntN(width-1))}, "discarded": after && how != "file"})
			})
			if after {
				n++
			}
		}
		emit(M{"k": "raced", "on": b.Name})
	}
}

// An engineer writes marks on main, each once and in a random store. The first hardly rests.
func engineer(b *branch, stream string) {
	i := int(counter(stream).Add(1)) - 1
	ev := M{"k": "put", "stream": stream, "i": i, "stores": pick([]string{"r", "f", "o"}), "s": now(), "out": "maybe"}
	var err error
	switch ev["stores"] {
	case "r":
		if stream == "e0" {
			err = b.exec(in("INSERT INTO @mark VALUES ('e0', %d, 0)", i))
		} else {
			if ev["accts"], err = b.bank(stream, i, 1); err == nil {
				defer b.keys(stream, i)
			}
		}
	case "f":
		err = b.write(markPath(stream, i), []byte("x"))
	case "o":
		err = b.put(markPath(stream, i), []byte("x"))
	}
	if err == nil {
		ev["e"], ev["out"] = now(), "yes"
	}
	emit(ev)
	if stream != "e0" || err != nil {
		nap(120)
	}
	nap(20)
}

// A reader of live main visits the stores in a random order. Each read has its own instant.
func reader(b *branch) {
	lane, w := rand.IntN(lanes), pick([]string{sf("w%d", rand.IntN(workers)), sf("e%d", rand.IntN(engineers))})
	if rand.IntN(3) > 0 {
		lane = int(counter("merging").Load())
	}
	for _, at := range rand.Perm(len(stores) + 5) {
		ev := M{"k": "see", "on": "main", "s": now()}
		if at < len(stores) {
			ev["marks"] = []M{b.marks(stores[at:at+1], w, max(int(counter(w).Load())-2, 0)/64)}
		} else { // only replaced files, since a plain disk too can tear a read of one that is edited in place
			how := []string{"rows", "listing", "dir", "object", "file"}[at-len(stores)]
			ev["lanes"] = []M{{"lane": lane, "got": M{how: b.look(lane, how, 2*rand.IntN(width/2))}}}
		}
		ev["e"] = now()
		emit(ev)
	}
	if rand.IntN(40) == 0 {
		b.audit()
	}
	nap(40)
}

// A chain has cells of its own. Their names start with r, f or o for the store.
func (b *branch) change(chain string, state map[string]string) map[string]string {
	state = maps.Clone(state)
	apply := func(cells map[string]string, f func() error) {
		b.tries = 1
		defer func() { b.tries = 0 }()
		for start := time.Now(); ; nap(300) {
			err := f()
			emit(M{"k": "set", "on": b.Name, "cells": cells, "ok": err == nil})
			if err == nil {
				maps.Copy(state, cells)
				return
			} else if time.Since(start) > patience {
				must(err)
			}
		}
	}
	value := func() string { return pick([]string{"", nonce(), nonce(), nonce()}) }
	dir, rows, q := sf("%s/chain/%s/", run, chain), map[string]string{}, ""
	for _, k := range rand.Perm(30)[:5] {
		k, v := sf("r%d", k), value()
		rows[k] = v
		if v == "" {
			q += in("DELETE FROM @cell WHERE chain = '%s' AND k = '%s';", chain, k)
		} else {
			q += in("INSERT INTO @cell VALUES ('%s', '%s', '%s') ON CONFLICT (chain, k) DO UPDATE SET v = excluded.v;", chain, k, v)
		}
	}
	apply(rows, func() error { return b.exec(q) })
	for range 3 {
		k, v := sf("o%d", rand.IntN(12)), value()
		apply(map[string]string{k: v}, func() error {
			if v == "" {
				return b.remove(dir + k)
			}
			return b.put(dir+k, []byte(v))
		})
		k, v = sf("f%d/%d", rand.IntN(4), rand.IntN(4)), value()
		apply(map[string]string{k: v}, func() error {
			if v == "" {
				return b.file(dir+k, func(p string) error { return absentOK(os.Remove(p)) })
			}
			return b.write(dir+k, []byte(v))
		})
	}
	from, to, moved := sf("f%d", rand.IntN(4)), "f"+nonce(), map[string]string{}
	for k, v := range state {
		if rest, ok := strings.CutPrefix(k, from+"/"); ok && v != "" {
			moved[k], moved[to+"/"+rest] = "", v
		}
	}
	if len(moved) > 0 && rand.IntN(3) == 0 {
		apply(moved, func() error {
			return b.file(dir, func(p string) error { return absentOK(os.Rename(p+"/"+from, p+"/"+to)) })
		})
	}
	return state
}

func (b *branch) cells(chain, as string) {
	got, dir, s := map[string]string{}, sf("%s/chain/%s/", run, chain), now()
	for _, row := range b.query(in("SELECT k || ' ' || v FROM @cell WHERE chain = $1"), chain) {
		k, v, _ := strings.Cut(row, " ")
		got[k] += v
	}
	for k := range b.list(dir) {
		got[k] = string(b.get(dir + k))
	}
	for _, d := range b.names(dir) {
		for _, f := range b.names(dir + d) {
			got[d+"/"+f] = string(b.read(dir + d + "/" + f))
		}
	}
	emit(M{"k": "cells", "on": as, "via": b.Name, "host": b.Host, "s": s, "got": got})
}

var kept sync.Map // branches, and chains in main, to read again at the end

// chain forks up to 30 deep across hosts. Inner branches are written again and discarded under their
// descendants. The leaf is merged into the root, and the root into main.
func chain(main *branch) {
	id := nonce()
	root, _, _ := fork("main", sf("%s-c%s-0", run, id))
	live := []*branch{root}
	defer func() {
		for _, b := range live {
			b.close()
			if _, keep := kept.Load(b); !keep {
				b.discard()
			}
		}
	}()
	b, state := root.mount(), root.change(id, map[string]string{})
	for d, depth := 1, pick([]int{4, 12, 30}); d <= depth && working(); d++ {
		child, _, _ := fork(b.Name, sf("%s-c%s-%d", run, id, d))
		emit(M{"k": "copy", "from": b.Name, "on": child.Name, "depth": d, "hosts": []string{b.Host, child.Host}})
		live = append(live, child)
		if b != root {
			if rand.IntN(2) == 0 {
				child.query(in("SELECT count(*)::text FROM @cell WHERE chain = $1"), id)
			}
			b.change(id, state)
			if d%2 == 0 { // a second child, whose host may hold an older copy of the parent
				late, _, _ := fork(b.Name, child.Name+"-late")
				emit(M{"k": "copy", "from": b.Name, "on": late.Name, "hosts": []string{b.Host, late.Host}})
				live = append(live, late)
				late.mount().cells(id, late.Name)
				late.close()
			}
			b.close()
			if rand.IntN(4) > 0 {
				b.discard()
			}
		}
		b = child.mount()
		b.cells(id, b.Name)
		state = b.change(id, state)
	}
	if b != root {
		b.merge(root.Name, M{"k": "copy", "from": b.Name, "on": root.Name})
		root.cells(id, root.Name)
		b.cells(id, b.Name)
		if rand.IntN(4) == 0 {
			kept.Store(b, id)
		}
	}
	if root.merge("main", M{"k": "copy", "from": root.Name, "on": "main/" + id}) {
		main.cells(id, "main/"+id)
		kept.Store(id, id)
	}
}

// everything reads all that the run put in main.
func (b *branch) everything(s, e float64) {
	var marks, all []M
	counters.Range(func(stream, n any) bool {
		for page := 0; stream != "merging" && page <= int(n.(*atomic.Int64).Load())/64; page++ {
			for _, store := range strings.Split(stores, "") {
				marks = append(marks, b.marks(store, stream.(string), page))
			}
		}
		return true
	})
	for lane := range lanes {
		all = append(all, b.wholeLane(lane))
	}
	emit(M{"k": "see", "on": b.Name, "s": s, "e": min(e, now()), "marks": marks, "lanes": all, "last": true})
	emit(M{"k": "appended", "on": b.Name, "s": now(), "got": strings.Split(string(b.read(run+"/log")), "\n")})
	b.audit()
	kept.Range(func(k, id any) bool {
		if k == id {
			b.cells(id.(string), "main/"+id.(string))
		}
		return true
	})
}

func base() {
	var dirs []string
	for range 3 {
		m := open("main").ownMount()
		defer m.close()
		dirs = append(dirs, m.dir)
	}
	onMain := func(mount, tries int) *branch { b := open("main"); b.dir, b.tries = dirs[mount], tries; return b }
	first := onMain(0, 0)
	must(first.once(in(schema, accounts-1)))
	for lane := range lanes {
		first.writeLane(lane, "", sf("%d.first", lane))
	}
	must(first.write(run+"/log", nil))
	for i := range engineers {
		b := onMain(0, 1)
		loop("", func() { engineer(b, sf("e%d", i)) })
	}
	for i := range 2 {
		loop("", onMain(i, 1).appender)
	}
	for i := range readers {
		b := onMain(1+i%2, 1)
		loop("", func() { reader(b) })
	}
	for i := range workers {
		loop("rollout", func() { rollout(sf("w%d", i)) })
		loop("rollout", idle)
	}
	for range chains {
		b := onMain(1, 0)
		loop("chain", func() { chain(b) })
	}
	await()
	attempt("ending", func() {
		onMain(2, 0).everything(now(), 1e9)
		for i := range 2 {
			b, s, e := fork("main", sf("%s-last-%d", run, i))
			b.mount().everything(s, e)
			b.close()
		}
		kept.Range(func(k, id any) bool {
			if b, ok := k.(*branch); ok {
				b.mount().cells(id.(string), b.Name)
				b.close()
			}
			return true
		})
		emit(M{"k": "log", "s": now(), "got": logOf("main", M{"run": run})})
	})
}
