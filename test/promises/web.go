package main

// A web is a few branches that one client writes, forks, merges in every direction and reverts, one call at a time.
// The judge replays it. Its state is cells, whose names begin with a letter for their kind:
//
//	r  a row                                   o  an object
//	g  a row of a table with a trigger         f  a file or directory, by its path
//	t  a row that the trigger wrote, in a      s  a table or a column
//	   table with no key                       x  a row of the branch's other database
//	u  a row of a table that main truncates    k  the row that keeps a transaction from being repeated
//
// A row, file or object holds parts, joined by "|" in the record: its columns, or lines that are apart.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	random "math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	columns   = "(id bigint PRIMARY KEY, grp bigint NOT NULL, a text, b text, c text)"
	webSchema = `
CREATE TABLE @r ` + columns + `; CREATE INDEX ON @r (grp);
CREATE TABLE @g ` + columns + `;
CREATE TABLE @u ` + columns + `;
CREATE TABLE @t (web bigint, v text); CREATE INDEX ON @t (web);
CREATE FUNCTION @trail() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO @t VALUES (NEW.id / 100, NEW.a || NEW.b || NEW.c); RETURN NEW; END$$;
CREATE TRIGGER trail AFTER INSERT OR UPDATE ON @g FOR EACH ROW EXECUTE FUNCTION @trail()`
	rowsOfAWeb  = 8
	flatFiles   = 6  // of a partial web, which has no directories
	keepSeconds = 40 // for which a merge can be reverted
	filler      = 99 // the cell of u that stands for 30,000 rows
)

var webCount atomic.Int64

type member struct {
	*branch
	parent          *member
	snapshot, roams bool
	state           map[string]string // as last read
	doors           [3]*pgx.Conn
	asked           [3]float64 // when each last began a query that it answered
	merges          []uint64   // that can be reverted
	latest          uint64     // in its log
}

type webOf struct {
	id      int64
	kinds   string // of cells
	hasMain bool
	partial bool // some of its merges leave things out, and none is reverted
	members []*member
	unsure  map[string]bool // cells that a failed call may yet write, and that are therefore not written again
	names   int
}

func (w *webOf) dir() string          { return sf("%s/web/%d/", run, w.id) }
func (w *webOf) table() string        { return in("@s%d", w.id) }
func (w *webOf) has(kind string) bool { return strings.Contains(w.kinds, kind) }

func (w *webOf) emit(kind string, m *member, ev M) {
	ev["k"], ev["web"], ev["on"] = "web "+kind, w.id, m.Name
	if w.partial {
		ev["k"] = "part " + kind
	}
	ev["e"] = now()
	if ev["s"] == nil {
		ev["s"] = ev["e"]
	}
	emit(ev)
}

func text(value string) []byte { return []byte(strings.ReplaceAll(value, "|", "\n-\n-\n") + "\n") }

func valueOf(data []byte) string {
	if len(data) > 100 || !bytes.HasSuffix(data, []byte("\n")) {
		return sf("DAMAGED: %d bytes", len(data))
	}
	return strings.ReplaceAll(string(data[:len(data)-1]), "\n-\n-\n", "|")
}

// The file "big" is noise, with each part written over a stretch of it that crosses pages.
const stretch = 70_000

func (w *webOf) bigSize() int       { return []int{1<<20 + 300_000, 3 << 20, 9<<20 + 1}[w.id%3] }
func (w *webOf) bigAt(part int) int { return []int{100, w.bigSize() / 2, w.bigSize() - stretch}[part] }

func noise(seed string, size int) []byte {
	data := make([]byte, size)
	_, _ = random.NewChaCha8(sha256.Sum256([]byte(seed))).Read(data)
	return data
}

// scatter writes again, as they are, so many scraps of a file's contents past an offset. A node gathers many such edits into a patch.
func scatter(f *os.File, contents []byte, from, scraps int) (err error) {
	for i := 0; i < scraps && err == nil && from+20 < len(contents); i++ {
		at := from + rand.IntN(len(contents)-from-20)
		_, err = f.WriteAt(contents[at:][:20], int64(at))
	}
	return err
}

func bigPart(token string) []byte { return append([]byte(token), noise(token, stretch-len(token))...) }

func (w *webOf) big(value string) []byte {
	data := noise(sf("%d", w.id), w.bigSize())
	for i, token := range strings.Split(value, "|") {
		copy(data[w.bigAt(i):], bigPart(token))
	}
	return data
}

func (w *webOf) bigValue(data []byte) string {
	if len(data) != w.bigSize() {
		return sf("DAMAGED: %d bytes", len(data))
	}
	value := sf("%s|%s|%s", data[w.bigAt(0):][:10], data[w.bigAt(1):][:10], data[w.bigAt(2):][:10])
	if strings.Count(value, "|") != 2 || !bytes.Equal(data, w.big(value)) {
		return sf("DAMAGED: %q", value)
	}
	return value
}

// set records a write. One that fails is repeated, and its earlier attempts may take effect at any later time.
func (w *webOf) set(m *member, cells map[string]string, f func(again bool) error) {
	m.tries = 1
	defer func() { m.tries = 0 }()
	s := now()
	for start, again := time.Now(), false; ; again = true {
		err := f(again)
		if err == nil {
			w.emit("set", m, M{"s": s, "cells": cells, "unsure": again})
			for k, v := range cells {
				m.state[k], w.unsure[k] = v, again || w.unsure[k]
				if v == "" {
					delete(m.state, k)
				}
			}
			return
		} else if time.Since(start) > patience {
			must(err)
		}
		nap(300)
	}
}

// surely records a write that is not repeated, or repeats itself safely. If it fails, the web ends.
func (w *webOf) surely(m *member, cells map[string]string, f func() error) {
	w.set(m, cells, func(bool) error { m.tries = 0; must(f()); return nil })
}

// commit records a transaction.
func (w *webOf) commit(m *member, cells map[string]string, statements ...string) {
	id := sf("%d-%s", w.id, nonce())
	cells["k"+id] = "1"
	w.surely(m, cells, func() error { return m.onceAs(id, statements...) })
}

// edited returns a value with one part changed, and that part.
func edited(old string) (string, int) {
	parts := strings.Split(old, "|")
	if old == "" {
		parts = []string{nonce(), nonce(), nonce()}
	}
	i := rand.IntN(3)
	parts[len(parts)-3+i] = nonce()
	return strings.Join(parts, "|"), i
}

func (w *webOf) writeRow(m *member, kind string, n int) {
	key, id, table, b := sf("%s%d", kind, n), w.id*100+int64(n), in("@%s", kind), m.branch
	if w.unsure[key] {
		return
	}
	if kind == "x" {
		table, b = "x", m.database("side")
		b.tries = 1
		defer b.close()
	} else if m.roams && rand.IntN(3) == 0 && m.conn != nil { // the next write goes through another node
		m.conn.Close(background)
		m.conn = nil
	}
	old := m.state[key]
	value, part := edited(old)
	group := sf("%d", w.id*100+rand.Int64N(3))
	var q, repeatable string
	switch parts := strings.Split(value, "|"); {
	case old == "":
		q = sf("INSERT INTO %s VALUES (%d, %s, '%s')", table, id, group, strings.Join(parts, "', '"))
		value, repeatable = group+"|"+value, " ON CONFLICT DO NOTHING"
	case rand.IntN(5) == 0:
		q, value = sf("DELETE FROM %s WHERE id = %d", table, id), ""
	case kind == "r" && rand.IntN(4) == 0 && !strings.HasPrefix(old, group):
		q, value = sf("UPDATE %s SET grp = %s WHERE id = %d", table, group, id), group+old[strings.Index(old, "|"):]
	default:
		q = sf("UPDATE %s SET %c = '%s' WHERE id = %d", table, 'a'+part, parts[1+part], id)
		repeatable = sf(" AND %c <> '%s'", 'a'+part, parts[1+part])
		if kind == "g" { // or a late attempt would fire the trigger again
			q, repeatable = q+repeatable, ""
		}
	}
	cells := map[string]string{key: value}
	if kind == "g" && value != "" {
		cells["t"+strings.Join(strings.Split(value, "|")[1:], "")] = "1"
	}
	if kind != "x" && rand.IntN(5) == 0 {
		w.commit(m, cells, q)
		return
	}
	w.set(m, cells, func(again bool) error {
		if again {
			return b.exec(q + repeatable)
		}
		return b.exec(q)
	})
}

func (w *webOf) some(m *member, test func(k, v string) bool) (keys []string) {
	for k, v := range m.state {
		if test(k, v) && !w.unsure[k] {
			keys = append(keys, k)
		}
	}
	slices.Sort(keys)
	return keys
}

func (w *webOf) writeFile(m *member) {
	real := func(key string) string { return filepath.Join(m.dir, w.dir(), key[2:]) }
	apply := func(cells map[string]string, f func() error) {
		w.surely(m, cells, func() error { return timed("file", m.Name, f) })
	}
	dirs := w.some(m, func(k, v string) bool { return v == "dir" })
	files := w.some(m, func(k, v string) bool { return k[0] == 'f' && v != "dir" && k != "f/big" })
	switch choice := rand.IntN(12); {
	case choice < 3 && m.state["f/big"] != "":
		value, part := edited(m.state["f/big"])
		apply(map[string]string{"f/big": value}, func() error {
			f, err := os.OpenFile(real("f/big"), os.O_WRONLY, 0)
			if err != nil {
				return err
			}
			_, err = f.WriteAt(bigPart(strings.Split(value, "|")[part]), int64(w.bigAt(part)))
			return errors.Join(err, scatter(f, w.big(value), 0, 150), f.Close())
		})
	case choice == 3 && len(dirs) > 0: // a directory is renamed or removed, with all that is below it
		from, to, cells := pick(dirs), "f/"+nonce()[:6], map[string]string{}
		remove := rand.IntN(3) == 0
		for k, v := range m.state {
			if k == from || strings.HasPrefix(k, from+"/") {
				cells[k] = ""
				if !remove {
					cells[to+k[len(from):]] = v
				}
			}
		}
		apply(cells, func() error {
			if remove {
				return os.RemoveAll(real(from))
			}
			return os.Rename(real(from), real(to))
		})
	case choice == 4 && len(files) > 0:
		key := pick(files)
		apply(map[string]string{key: ""}, func() error { return os.Remove(real(key)) })
	default:
		key := sf("f/d%d/%s%d", rand.IntN(2), pick([]string{"", "a/", "a/b/"}), rand.IntN(2))
		if choice > 7 && len(files) > 0 {
			key = pick(files)
		} else if w.partial {
			key = sf("f/%d", rand.IntN(flatFiles))
		}
		value, _ := edited(m.state[key])
		cells := map[string]string{key: value}
		for dir := path.Dir(key); dir != "f" && m.state[dir] == ""; dir = path.Dir(dir) {
			cells[dir] = "dir"
		}
		apply(cells, func() error {
			if p := real(key); choice%2 == 0 {
				return errors.Join(os.MkdirAll(filepath.Dir(p), 0o755), os.WriteFile(p+".new", text(value), 0o644), os.Rename(p+".new", p))
			}
			return errors.Join(os.MkdirAll(filepath.Dir(real(key)), 0o755), os.WriteFile(real(key), text(value), 0o644))
		})
	}
}

func (w *webOf) writeObject(m *member, key string) {
	if value, _ := edited(m.state[key]); w.unsure[key] {
		return
	} else if m.state[key] != "" && rand.IntN(5) == 0 {
		w.set(m, map[string]string{key: ""}, func(bool) error { return m.remove(w.dir() + key) })
	} else {
		w.set(m, map[string]string{key: value}, func(bool) error { return m.put(w.dir()+key, text(value)) })
	}
}

// writeSchema adds a column or a table under a name that is used once, or drops one.
func (w *webOf) writeSchema(m *member) {
	key, value := "s"+pick([]string{"c", "t"})+nonce(), nonce()
	if made := w.some(m, func(k, _ string) bool { return k[0] == 's' }); len(made) > 0 && rand.IntN(3) == 0 {
		key, value = pick(made), ""
	}
	statements := map[string][]string{
		"c+": {sf("ALTER TABLE %s ADD COLUMN %s text DEFAULT '%s'", w.table(), key, value)},
		"c":  {sf("ALTER TABLE %s DROP COLUMN %s", w.table(), key)},
		"t+": {sf("CREATE TABLE %s_%s (id int PRIMARY KEY, v text)", w.table(), key), sf("INSERT INTO %s_%s VALUES (1, '%s')", w.table(), key, value)},
		"t":  {sf("DROP TABLE %s_%s", w.table(), key)},
	}[key[1:2]+strings.Repeat("+", min(len(value), 1))]
	w.commit(m, map[string]string{key: value}, statements...)
}

// truncate empties main's table, and half the time fills it with enough rows that the next TRUNCATE copies none.
func (w *webOf) truncate(main *member) {
	cells, statements := map[string]string{}, []string{in("TRUNCATE @u")}
	for k := range main.state {
		if k[0] == 'u' {
			cells[k] = ""
		}
	}
	if token := nonce(); rand.IntN(2) == 0 {
		cells[sf("u%d", filler)] = "30000 of " + token
		statements = append(statements, in("INSERT INTO @u SELECT -g, 0, '%s', md5(g::text), md5(g::text) FROM generate_series(1, 30000) g", token))
	}
	w.commit(main, cells, statements...)
	w.emit("truncate", main, M{})
}

func (w *webOf) write(m *member) {
	switch kind := string(pick([]byte(w.kinds))); kind {
	case "r", "g", "u", "x":
		w.writeRow(m, kind, rand.IntN(rowsOfAWeb))
	case "t":
		if rows := w.some(m, func(k, _ string) bool { return k[0] == 't' }); len(rows) > 0 {
			key := pick(rows)
			w.set(m, map[string]string{key: ""}, func(bool) error { return m.exec(in("DELETE FROM @t WHERE web = %d AND v = '%s'", w.id, key[1:])) })
		}
	case "o":
		w.writeObject(m, sf("o%d", rand.IntN(4)))
	case "f":
		w.writeFile(m)
	case "s":
		w.writeSchema(m)
	}
}

// read reads every cell. Rows come with a count, so that one that is there twice shows.
func (w *webOf) read(m *member) {
	got, s := map[string]string{}, now()
	collect := func(b *branch, q string) {
		for _, row := range b.query(q) {
			k, v, _ := strings.Cut(row, "=")
			got[k] += v
		}
	}
	rows := func(kind, table, where string) string {
		return sf("SELECT '%s' || id %% 100 || '=' || concat_ws('|', grp, a, b, c) FROM %s WHERE %s", kind, table, where)
	}
	collect(m.branch, in("SELECT 'k' || id || '=1' FROM @once WHERE id LIKE '%d-%%'", w.id))
	for _, kind := range strings.Split("rguxtsof", "") {
		switch {
		case !w.has(kind):
		case kind == "r" || kind == "g":
			collect(m.branch, rows(kind, in("@%s", kind), sf("id BETWEEN %d AND %d", w.id*100, w.id*100+99)))
		case kind == "u":
			collect(m.branch, rows(kind, in("@u"), "id >= 0")+in(" UNION ALL SELECT 'u%d=' || count(*) || ' of ' || a FROM @u WHERE id < 0 GROUP BY a", filler))
		case kind == "x":
			side := m.database("side")
			defer side.close()
			collect(side, rows(kind, "x", "true"))
		case kind == "t":
			collect(m.branch, in("SELECT 't' || v || '=' || count(*) FROM @t WHERE web = %d GROUP BY v", w.id))
		case kind == "s":
			collect(m.branch, sf("SELECT key || '=' || coalesce(value, 'NULL') FROM %s s, jsonb_each_text(to_jsonb(s)) WHERE key <> 'id' /* %s */", w.table(), nonce()))
			for _, key := range m.query("SELECT split_part(tablename, '_', 2) FROM pg_tables WHERE schemaname = $1 AND tablename LIKE $2", run, sf(`s%d\_%%`, w.id)) {
				collect(m.branch, sf("SELECT '%s=' || coalesce(string_agg(v, ' '), 'EMPTY') FROM %s_%[1]s /* %[3]s */", key, w.table(), nonce()))
			}
		case kind == "o":
			m.s3At.Add(1)
			for k := range m.list(w.dir()) {
				got[k] = valueOf(m.get(w.dir() + k))
			}
		case kind == "f":
			must(m.file(w.dir(), func(root string) error {
				maps.DeleteFunc(got, func(k, _ string) bool { return k[0] == 'f' })
				return filepath.WalkDir(root, func(p string, entry fs.DirEntry, err error) error {
					if err != nil || p == root {
						return err
					}
					key := "f" + p[len(root):]
					got[key] = "dir"
					if !entry.IsDir() {
						var data []byte
						if data, err = os.ReadFile(p); key == "f/big" {
							got[key] = w.bigValue(data)
						} else {
							got[key] = valueOf(data)
						}
					}
					return err
				})
			}))
		}
	}
	w.emit("read", m, M{"s": s, "got": got, "host": m.Host})
	m.state = maps.Clone(got)
	if strings.Contains(sf("%v", got), "DAMAGED") {
		panic("contents are damaged")
	}
}

// ask puts a query that a node may answer by itself to one node, and takes silence for an answer.
func (w *webOf) ask(m *member) {
	door, first := rand.IntN(len(m.doors)), w.id*100
	form, n := pick([]string{"key", "group", "page", "join", "peers"}), rand.Int64N(rowsOfAWeb)
	if form == "group" {
		n %= 3
	}
	q := in("%s", map[string]string{
		"key":   "SELECT id, grp, a, b, c FROM @r WHERE id = $1",
		"group": "SELECT id, grp, a, b, c FROM @r WHERE grp = $1 ORDER BY id",
		"page":  sf("SELECT id, grp, a, b, c FROM @r WHERE id >= $1 AND id < %d ORDER BY id LIMIT 3", first+100),
		"join":  "SELECT y.id, y.grp, y.a, y.b, y.c FROM @r x JOIN @r y ON y.id = x.grp WHERE x.id = $1",
		"peers": "SELECT y.id, y.grp, y.a, y.b, y.c FROM @r x JOIN @r y ON y.grp = x.grp WHERE x.id = $1 ORDER BY y.id",
	}[form])
	got, s := map[string]string{}, now()
	err := try("sql", m.Name, 1, 1500*time.Millisecond, func(ctx Ctx) (err error) {
		if m.doors[door] == nil {
			m.asked[door] = s
			if m.doors[door], err = m.connect(ctx, door); err != nil {
				return err
			}
		}
		var id, group int64
		var a, b, c string
		mode := pick([]pgx.QueryExecMode{pgx.QueryExecModeSimpleProtocol, pgx.QueryExecModeExec, pgx.QueryExecModeCacheStatement})
		rows, _ := m.doors[door].Query(ctx, q, mode, first+n)
		_, err = pgx.ForEachRow(rows, []any{&id, &group, &a, &b, &c}, func() error {
			got[sf("r%d", id-first)] += sf("%d|%s|%s|%s", group, a, b, c)
			return nil
		})
		if err != nil {
			m.doors[door].PgConn().Conn().Close()
			m.doors[door] = nil
			return sessionError{err, m.asked[door]}
		}
		m.asked[door] = s
		return nil
	})
	if err == nil {
		w.emit("ask", m, M{"s": s, "form": form, "n": n, "door": m.Doors.SQL[door%len(m.Doors.SQL)], "got": got})
	}
}

func (w *webOf) fork(parent *member) *member {
	w.names++
	m := &member{parent: parent, roams: rand.IntN(3) == 0, snapshot: len(w.members) > 2 && rand.IntN(6) == 0, state: maps.Clone(parent.state)}
	m.branch, _, _ = forkAs(parent.Name, sf("%s-w%d-%d", run, w.id, w.names), m.snapshot)
	w.members = append(w.members, m)
	w.emit("fork", m, M{"from": parent.Name, "host": m.Host, "snapshot": m.snapshot})
	if w.has("f") {
		m.mount()
	}
	return m
}

func (w *webOf) drop(m *member) {
	for _, c := range m.doors {
		if c != nil {
			c.PgConn().Conn().Close()
		}
	}
	if m.Name == "main" {
		m.dir = "" // which is not the web's own
	}
	w.members = slices.DeleteFunc(w.members, func(other *member) bool { return other == m })
	m.close()
	if m.Name != "main" {
		m.discard()
		w.emit("drop", m, M{})
	}
}

var definition = regexp.MustCompile(`s[ct][0-9a-f]{10}`)

// cell names what a conflict is about: a cell, "*" after a kind for any of that kind, or "?" for nothing of this web's.
func (w *webOf) cell(c conflict) string {
	table := strings.TrimPrefix(c.Table, run+".")
	var key struct{ ID json.Number }
	_ = json.Unmarshal([]byte(c.Key), &key)
	id, err := strconv.ParseInt(key.ID.String(), 10, 64)
	switch rest, ours := strings.CutPrefix(c.Key, w.dir()); {
	case c.Store == "files" && ours:
		return "f/" + rest
	case c.Store == "objects" && ours:
		return rest
	case c.Store == "rows" && strings.Contains("rgu", table) && err == nil && id/100 == w.id:
		return sf("%s%d", table, id%100)
	case table == "once" && strings.Contains(c.Key, sf(`"%d-`, w.id)):
		return "k" + strings.Split(c.Key, `"`)[3]
	case table == "t" || table == "u":
		return table + "*"
	case strings.Contains(c.Table+" "+c.Key, sf("s%d", w.id)):
		return cmp.Or(definition.FindString(c.Table+" "+c.Key), "sc*")
	}
	return "?"
}

var renameConflict = regexp.MustCompile(`^the source (?:removed it|renamed it to "(.*)"), and the target (?:removed it|(?:renamed it )?to "(.*)")$`)

// newNames returns the cell at which each side has a file, or "" for none, if the conflict is over a rename. Its choice is about those cells.
func (w *webOf) newNames(c conflict) M {
	found := renameConflict.FindStringSubmatch(c.Detail)
	if found == nil {
		return nil
	}
	return M{"ours": strings.Replace(found[1], w.dir(), "f/", 1), "theirs": strings.Replace(found[2], w.dir(), "f/", 1)}
}

// land makes a merge or a revert, and half the time settles its conflicts by choices.
func (w *webOf) land(call string, target *member, req, ev M) {
	req["labels"], req["keep_seconds"] = M{"web": sf("%s %d", run, w.id)}, keepSeconds
	req["dry_run"], ev["dry"] = false, false
	if rand.IntN(10) == 0 {
		req["dry_run"], ev["dry"] = true, true
	}
	for range 2 {
		var reply, again outcome
		req["request_id"], ev["s"] = nonce(), now()
		err := refusable(call, req, &reply, rand.IntN(3) == 0)
		if refused(err) {
			ev["declined"] = err.Error()
		} else if err != nil {
			panic(err)
		} else if req["dry_run"] == false && rand.IntN(4) == 0 && refusable(call, req, &again, false) == nil {
			emit(M{"k": "repeat", "on": target.Name, "s": now(), "first": reply.String(), "again": again.String()})
		}
		conflicts, choices, chosen, renamed := []M{}, []M{}, map[string]string{}, M{}
		for _, c := range reply.Conflicts {
			key, side := w.cell(c), pick([]string{"ours", "theirs"})
			if chosen[key] != "" { // the record has one choice for all the conflicts at a path
				side = chosen[key]
			}
			conflicts = append(conflicts, M{"cell": key, "kind": c.Kind, "said": sf("%s %s %s %s", c.Store, c.Table, c.Key, c.Detail)})
			if c.Kind == "both_changed" && !strings.ContainsAny(key, "*?") && key[0] != 'u' && key[0] != 's' {
				choices, chosen[key] = append(choices, M{"conflict": c.ID, "take": side}), side
				if names := w.newNames(c); names != nil {
					renamed[key] = names
				}
			}
		}
		wouldLand := err == nil && req["dry_run"] == true && len(conflicts) == 0
		ev["landed"], ev["id"], ev["conflicts"] = reply.Landed || wouldLand, reply.ID, conflicts[:min(len(conflicts), 60)]
		w.emit(call, target, maps.Clone(ev))
		if reply.Landed && req["dry_run"] == false {
			// A merge is reverted once. Its revert can be reverted in turn.
			target.merges = append(slices.DeleteFunc(target.merges, func(id uint64) bool { return req["merge"] == id }), reply.ID)
			target.latest = reply.ID
		}
		if len(choices) == 0 || len(choices) < len(conflicts) || req["choices"] != nil || rand.IntN(4) == 0 {
			break
		}
		req["choices"], ev["choices"], ev["renamed"] = choices, chosen, renamed
		if !w.partial && rand.IntN(4) == 0 {
			w.void(target, chosen, ev)
		}
	}
	w.read(target)
}

func (w *webOf) step(asks, merges int) {
	m, other := pick(w.members), pick(w.members)
	switch choice := rand.IntN(12 + merges); {
	case choice < 8 && !m.snapshot:
		w.write(m)
	case choice == 8 && len(w.members) < 6, len(w.members) < 3:
		// The new fork may take a merge before anyone has connected to it, as a trial does.
		if child := w.fork(m); !child.snapshot && other != m && merges > 0 && rand.IntN(2) == 0 {
			w.land("merge", child, M{"branch": other.Name, "into": child.Name}, M{"from": other.Name, "combine": false})
		}
	case choice == 9 && m != w.members[0] && len(w.members) > 4:
		w.drop(m)
	case choice == 10 && w.has("u"):
		w.truncate(w.members[0])
		w.read(m)
	case choice < 12:
		w.read(m)
		if other != m && !w.hasMain {
			w.diff(m, other)
		}
	case m.snapshot:
	// A branch that reverted what it took from main would undo the other clients' writes.
	case rand.IntN(4) == 0 && len(m.merges) > 0 && !w.partial && (m.Name == "main" || !w.hasMain):
		id := m.merges[max(len(m.merges)-1-rand.IntN(2), 0)]
		w.land("revert", m, M{"merge": id}, M{"merge": id})
	case other != m:
		combine := rand.IntN(2) == 0
		req, ev := M{"branch": other.Name, "into": m.Name, "combine": combine}, M{"from": other.Name, "combine": combine}
		if w.partial {
			w.leaveOut(other, m, req, ev)
		} else {
			w.qualify(m, req, ev)
		}
		w.land("merge", m, req, ev)
	}
	for range asks {
		if rand.IntN(3) == 0 || !slices.Contains(w.members, m) {
			m = pick(w.members)
		}
		w.ask(m)
	}
}

// weave runs one web. Its first member is main, or a fork of main that is never merged back.
func weave(mainMount, kinds string, hasMain bool, asks, merges int) {
	w := &webOf{id: webCount.Add(1), kinds: kinds, hasMain: hasMain, partial: *work == "parts", unsure: map[string]bool{}}
	defer func() {
		for len(w.members) > 0 {
			w.drop(w.members[0])
		}
	}()
	root := &member{branch: open("main"), roams: true, state: map[string]string{}}
	root.dir = mainMount
	if hasMain {
		w.members = []*member{root}
	} else {
		root = w.fork(root)
	}
	if w.has("f") {
		must(root.file(w.dir(), func(p string) error { return os.MkdirAll(p, 0o755) }))
		if value, _ := edited(""); !w.partial && rand.IntN(3) == 0 {
			w.surely(root, map[string]string{"f/big": value}, func() error { return root.write(w.dir()+"big", w.big(value)) })
		}
	}
	if w.has("x") {
		root.createDatabase("x " + columns)
	}
	if w.has("s") {
		must(root.once(sf("CREATE TABLE %s (id int PRIMARY KEY)", w.table()), sf("INSERT INTO %s VALUES (1)", w.table())))
	}
	if w.has("u") {
		must(root.once(in("TRUNCATE @u")))
	}
	for range 3 * len(kinds) {
		w.write(root)
	}
	for i := 0; i < 80 && working(); i++ {
		w.step(asks, merges)
		nap(40)
	}
	for _, m := range w.members {
		w.read(m)
		w.emit("log", m, M{"got": logOf(m.Name, M{"web": sf("%s %d", run, w.id)})})
	}
}

// throng has many forks write single rows through one node, which then shares their commits. They all merge at once.
func throng() {
	door := rand.IntN(3)
	var forks struct {
		Branches []*branch
		Doors    json.RawMessage
	}
	req := M{"name": run + "-t" + nonce(), "count": 16, "request_id": nonce()}
	if len(hosts) > 0 {
		req["host"] = pick(hosts)
	}
	must(control("fork", req, &forks, false))
	par(16, 16, func(i int) {
		w := &webOf{id: webCount.Add(1), kinds: "r", hasMain: true, unsure: map[string]bool{}}
		main, m := &member{branch: open("main")}, &member{branch: forks.Branches[i], state: map[string]string{}}
		defer w.drop(main)
		defer w.drop(m)
		must(json.Unmarshal(forks.Doors, &m.Doors))
		slices.Sort(m.Doors.SQL)
		m.sqlAt.Store(int64(door))
		w.emit("fork", m, M{"from": "main", "host": m.Host})
		for until := time.Now().Add(4 * time.Second); time.Now().Before(until); nap(150) {
			w.writeRow(m, "r", rand.IntN(rowsOfAWeb))
			if rand.IntN(4) == 0 {
				w.ask(m)
			}
		}
		w.read(m)
		w.land("merge", main, M{"branch": m.Name, "into": "main"}, M{"from": m.Name, "combine": false})
	})
	nap(12000)
}

// denied records whether a call that must be refused was allowed.
func denied(what string, f func(Ctx) error) {
	ctx, cancel := context.WithTimeout(background, 2*time.Second)
	defer cancel()
	s := now()
	emit(M{"k": "guard", "what": what, "s": s, "allowed": f(ctx) == nil})
}

func deniedWrites(what string, b *branch) {
	denied(what+" writes rows", func(ctx Ctx) error {
		c, err := b.connect(ctx, rand.IntN(3))
		if err == nil {
			defer c.Close(ctx)
			_, err = c.Exec(ctx, in("INSERT INTO @once VALUES ('%s')", nonce()))
		}
		return err
	})
	b.tries = 1
	denied(what+" writes objects", func(Ctx) error { return b.put(run+"/guard", []byte("x")) })
}

// guards makes calls that must be refused.
func guards() {
	b, _, _ := fork("main", run+"-g"+nonce())
	defer b.discard()
	snapshot, _, _ := forkAs(b.Name, b.Name+"-snapshot", true)
	defer snapshot.discard()
	defer snapshot.mount().close()
	var token struct{ Token string }
	must(control("create-token", M{"name": b.Name, "can": []string{"fork", "open", "log"}, "under": b.Name, "request_id": nonce()}, &token, false))
	everywhere := func(what, name string, req M) {
		for _, url := range urls {
			denied(what, func(ctx Ctx) error { return post(ctx, url, token.Token, name, req, nil) })
		}
	}
	emit(M{"k": "raced", "on": b.Name, "guard": true})
	emit(M{"k": "raced", "on": snapshot.Name, "guard": true})
	deniedWrites("a snapshot", snapshot)
	denied("a snapshot writes files", func(Ctx) error { return os.WriteFile(snapshot.dir+"/guard", nil, 0o644) })
	borrowed := b.database(b.Doors.Database)
	borrowed.Credentials.Secret = snapshot.Credentials.Secret
	deniedWrites("another branch's secret", borrowed)
	everywhere("a token opens main", "open", M{"branch": "main"})
	everywhere("a token forks what it is not under", "fork", M{"from": "main", "ttl_seconds": 1})
	everywhere("a token makes a call that it cannot", "diff", M{"branch": snapshot.Name})
	if err := refusable("revoke-token", M{"name": b.Name}, nil, false); !refused(err) {
		must(err)
	}
	everywhere("a revoked token is used", "log", M{"branch": b.Name})
	b.discard()
	deniedWrites("a discarded branch", b)
	nap(3000)
}

func webs() {
	main := open("main")
	must(main.once(in(webSchema)))
	m := main.ownMount()
	defer m.close()
	loop("web", func() { weave(m.dir, pick([]string{"rrfffo", "rggtffo", "rfo", "ggt", "ff"}), true, 1, 5) })
	for range 2 {
		loop("web", func() { weave(m.dir, pick([]string{"rrfffo", "rggtffo", "rxfo", "rggt", "rff"}), false, 1, 7) })
	}
	loop("web", func() { weave(m.dir, "r", true, 12, 1) })
	loop("web", func() { weave(m.dir, "r", rand.IntN(2) == 0, 12, 0) })
	loop("web", func() { weave(m.dir, "rssfo", rand.IntN(2) == 0, 1, 5) })
	loop("web", func() { weave(m.dir, "ruuo", true, 1, 3) })
	loop("throng", throng)
	loop("guards", guards)
	await()
}
