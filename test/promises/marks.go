package main

// The writes and reads of moves.go. Each write leaves marks that no other does, and is sent once, so a branch's state is a set of marks.
// A mark is a number after the letter of its place:
//
//	r  a row              t  a row of an open transaction    s  a hundred rows        k  a row with no key
//	u  an updated row     d  a deleted row                   x  a row of another database
//	o  an object          n  a new file's name               f  its contents          p  a byte of an old file    e  an erased file
//	i  a row, and  j  an object, that a merge brings         m  a row, and  w  an object, of main's

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
)

const (
	rowPlaces, objectPlaces, filePlaces = "rtskudim", "ojw", "nfpe"
	slots, erasable                     = 100, 12

	marksSchema = `
CREATE TABLE @mark (tree text, mark text, part int DEFAULT 1, PRIMARY KEY (tree, mark, part));
CREATE TABLE @keyless (tree text, mark text);
CREATE TABLE @slot (tree text, mark text, n int DEFAULT 0, PRIMARY KEY (tree, mark))`

	// A mark that is doubled or in part comes back with its count, and so matches no write.
	rowMarks = `
SELECT mark || CASE WHEN n = CASE WHEN mark LIKE 's%%' THEN 100 ELSE 1 END THEN '' ELSE ' times ' || n END FROM (
  SELECT mark, count(*) n FROM @mark WHERE tree = $1 GROUP BY 1 UNION ALL
  SELECT mark, count(*) FROM @keyless WHERE tree = $1 GROUP BY 1 UNION ALL
  SELECT mark, n FROM @slot WHERE tree = $1 AND n <> 0 AND mark <> 'clash' UNION ALL
  SELECT 'd' || i, 1 FROM generate_series(0, %d) i WHERE NOT EXISTS (SELECT FROM @slot WHERE tree = $1 AND mark = 'd' || i)) marks`
)

func markNumber(mark string) int { i, _ := strconv.Atoi(mark[1:]); return i }

// body is mostly small enough to be a young blob.
func (t *tree) body(mark string) []byte {
	if markNumber(mark)%24 == 23 {
		return noise(t.Name+mark, 300_000)
	}
	return noise(t.Name+mark, 1+markNumber(mark)*371%6000)
}

// next returns a new mark, or nothing once the place is used up.
func (t *tree) next(place byte) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := t.used[place]
	if limit, has := map[byte]int{'u': slots, 'd': slots, 'p': slots, 'e': erasable}[place]; has && i == limit {
		return ""
	}
	t.used[place]++
	return sf("%c%d", place, i)
}

func (t *tree) insert(mark string) string {
	return in("INSERT INTO @mark VALUES ('%s', '%s')", t.Name, mark)
}

func (t *tree) path(name string) string { return filepath.Join(t.mount.dir, t.Name, name) }

// mark makes one write in a place, through a client that tries once.
func (t *tree) mark(c *branch, place byte) {
	mark := t.next(place)
	if mark == "" {
		return
	}
	marks, where := []string{mark}, sf("WHERE tree = '%s' AND mark = '%s'", t.Name, mark)
	file := func(f func() error) error { return timed("file", t.Name, f) }
	var err error
	ev := M{"s": now()}
	switch place {
	case 'r', 'm':
		err = c.exec(t.insert(mark))
	case 't':
		marks = append(marks, t.next('t'))
		err = c.sql(func(ctx Ctx, conn *pgx.Conn) error {
			return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) (err error) {
				for i := 0; i < 2 && err == nil; i++ {
					_, err = tx.Exec(ctx, t.insert(marks[i]))
					nap(100)
				}
				return err
			})
		})
	case 's':
		err = c.exec(in("INSERT INTO @mark SELECT '%s', '%s', generate_series(1, 100)", t.Name, mark))
	case 'k':
		err = c.exec(in("INSERT INTO @keyless VALUES ('%s', '%s')", t.Name, mark))
	case 'u':
		err = c.exec(in("UPDATE @slot SET n = n + 1 %s", where))
	case 'd':
		err = c.exec(in("DELETE FROM @slot %s", where))
	case 'x':
		err = c.exec(sf("INSERT INTO mark VALUES ('%s')", mark))
	case 'o', 'w':
		err = c.put(t.Name+"/"+mark, t.body(mark))
	case 'f':
		marks = append(marks, "n"+mark[1:])
		err = file(func() error {
			if t.mounted == "runs" {
				return t.command(t.body(mark), "tee", t.Name+"/"+mark)
			}
			return os.WriteFile(t.path(mark), t.body(mark), 0o644)
		})
	case 'e':
		err = file(func() error { return os.Remove(t.path(mark)) })
	case 'p':
		err = file(func() (err error) {
			f, finish := t.held, (*os.File).Sync
			if rand.IntN(4) > 0 {
				if f, err = os.OpenFile(t.path("bytes"), os.O_WRONLY, 0); err != nil {
					return err
				}
				finish = (*os.File).Close
			}
			ev["held open"] = f == t.held
			_, err = f.WriteAt([]byte("+"), int64(markNumber(mark)*t.stride))
			return errors.Join(err, finish(f))
		})
	}
	ev["marks"] = marks
	t.note("writes", ev, err)
}

func (t *tree) command(input []byte, args ...string) error {
	cmd := exec.Command("tine", append([]string{"run", "--local", "--at", "", t.Name, "--"}, args...)...)
	var stderr bytes.Buffer
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &stderr
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("tine run: %w: %s", err, stderr.String())
	}
	return nil
}

// objectMarks and fileMarks say what contents show. A new file may be caught with only the start of its own.
func (t *tree) objectMarks(mark string, data []byte) []string {
	switch {
	case data == nil:
		return nil
	case bytes.Equal(data, t.body(mark)):
		return []string{mark}
	}
	return []string{mark + " damaged"}
}

func (t *tree) fileMarks(mark string, data []byte) []string {
	switch whole := t.body(mark); {
	case data == nil:
		return nil
	case len(data) < len(whole) && bytes.HasPrefix(whole, data):
		return []string{"n" + mark[1:]}
	}
	return append(t.objectMarks(mark, data), "n"+mark[1:])
}

func (t *tree) byteMarks(data []byte) (got []string) {
	if len(data) != slots*t.stride {
		return []string{sf("p has %d bytes", len(data))}
	}
	for at, c := range data {
		if c == '+' && at%t.stride == 0 {
			got = append(got, sf("p%d", at/t.stride))
		} else if c != '-' {
			return []string{sf("p damaged at %d", at)}
		}
	}
	return got
}

func nameMarks(names []string) (got []string) {
	for i := range erasable {
		if mark := sf("e%d", i); !slices.Contains(names, mark) {
			got = append(got, mark)
		}
	}
	for _, name := range names {
		if name[0] == 'f' {
			got = append(got, "n"+name[1:])
		}
	}
	return got
}

// look reads the live branch: a whole place, or one mark of it, which a cache is likelier to answer.
// A read through a mount takes several calls, and so is not of one instant.
func (t *tree) look(c *branch, place byte) {
	t.mu.Lock()
	mark := sf("%c%d", place, min(rand.IntN(t.used[place]+2), slots-1))
	t.mu.Unlock()
	ev, one, dir := M{"s": now(), "instant": !strings.ContainsRune(filePlaces, rune(place))}, rand.IntN(2) == 0, pick([]string{t.mount.dir, t.dir})
	var got []string
	err := guard(func() {
		switch {
		case place == 'u' && one:
			ev["marks"] = []string{mark}
			var n int
			must(c.sql(func(ctx Ctx, conn *pgx.Conn) error {
				return conn.QueryRow(ctx, in("SELECT n FROM @slot WHERE tree = $1 AND mark = $2"), t.Name, mark).Scan(&n)
			}))
			got = slices.Repeat([]string{mark}, n)
		case place == 'u':
			ev["places"] = rowPlaces
			got = c.query(in(rowMarks, slots-1), t.Name)
		case place == 'x':
			ev["places"] = "x"
			got = c.query("SELECT mark FROM mark")
		case place == 'o' && one:
			ev["marks"] = []string{mark}
			got = t.objectMarks(mark, c.get(t.Name+"/"+mark))
		case place == 'o':
			ev["places"] = objectPlaces
			for name := range c.list(t.Name + "/") {
				got = append(got, name)
			}
		default:
			ev["own mount"] = dir == t.mount.dir
			must(timed("file", t.Name, func() (err error) {
				got, err = t.lookAtFiles(filepath.Join(dir, t.Name), mark, one, ev)
				return err
			}))
		}
	})
	ev["got"] = got
	t.note("reads", ev, err)
}

func (t *tree) lookAtFiles(dir, mark string, one bool, ev M) ([]string, error) {
	switch {
	case mark[0] == 'p' && one:
		ev["places"], ev["own mount"], ev["held open"] = "p", true, true
		data := make([]byte, slots*t.stride)
		_, err := t.held.ReadAt(data, 0)
		return t.byteMarks(data), err
	case mark[0] == 'p':
		ev["places"] = "p"
		data, err := os.ReadFile(dir + "/bytes")
		return t.byteMarks(data), err
	case one:
		ev["marks"] = []string{mark, "n" + mark[1:]}
		data, err := os.ReadFile(dir + "/" + mark)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
		return t.fileMarks(mark, data), err
	}
	ev["places"] = "ne"
	entries, err := os.ReadDir(dir)
	var names []string
	for _, e := range entries {
		names = append(names, e.Name())
	}
	return nameMarks(names), err
}

// marksOf reads all of a branch that nobody writes.
func (t *tree) marksOf(b *branch, places string) []string {
	defer b.mount().close()
	got := b.query(in(rowMarks, slots-1), t.Name)
	if strings.Contains(places, "x") {
		side := b.database("side")
		defer side.close()
		got = append(got, side.query("SELECT mark FROM mark")...)
	}
	for mark := range b.list(t.Name + "/") {
		got = append(got, t.objectMarks(mark, b.get(t.Name+"/"+mark))...)
	}
	for _, mark := range nameMarks(b.names(t.Name)) {
		if file := "f" + mark[1:]; mark[0] == 'n' {
			got = append(got, t.fileMarks(file, b.read(t.Name+"/"+file))...)
		} else {
			got = append(got, mark)
		}
	}
	got = append(got, t.byteMarks(b.read(t.Name+"/bytes"))...)
	return slices.DeleteFunc(got, func(mark string) bool { return !strings.Contains(places, mark[:1]) })
}
