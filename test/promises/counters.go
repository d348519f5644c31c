package main

// Clients on several nodes and mounts add one to the same counters, each kept apart by another kind of lock, while their branch is rebased
// and moved between row hosts. Every addition is sent once. counters.py judges the numbers that they got.

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/jackc/pgx/v5"
)

// rowGuards has, for each counter in a row, the first statement of a transaction that reads it and then writes it. In these, # is its table.
var rowGuards = map[string]string{
	"table_lock":      "LOCK TABLE # IN EXCLUSIVE MODE",
	"row_lock":        "SELECT FROM # FOR UPDATE",
	"advisory_lock":   "SELECT pg_advisory_xact_lock(1)",
	"repeatable_read": "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
}

// sqliteCounter adds one for each line that it reads, and prints the number or the error. It keeps the database open until there is one.
const sqliteCounter = `
import sqlite3, sys
db = None
for _ in sys.stdin:
    try:
        if not db:
            db = sqlite3.connect(sys.argv[1], timeout=5, isolation_level=None)
            db.execute('PRAGMA journal_mode = ' + sys.argv[2])
        db.execute('BEGIN IMMEDIATE')
        db.execute('CREATE TABLE IF NOT EXISTS t (n INTEGER PRIMARY KEY, filler)')
        (n,), = db.execute('SELECT count(*) + 1 FROM t')
        db.execute('INSERT INTO t VALUES (?, randomblob(700))', [n])
        db.execute('COMMIT')
        print(n, flush=True)
    except sqlite3.Error as e:
        db = db and db.close()
        print(e, flush=True)`

type tally struct {
	*branch
	users  crowd
	adders map[string]func() (int, error) // one client of each counter
	ends   []func()
}

func (t *tally) add(counter string, adder func() (int, error)) error {
	var n int
	ev := M{"k": "added", "on": t.Name, "counter": counter, "s": now()}
	err := timed("addition", t.Name, func() (err error) { n, err = adder(); return err })
	ev["e"], ev["got"] = now(), n
	if err != nil {
		failed(ev, err)
	}
	emit(ev)
	return err
}

func (t *tally) employ(counter string, adder func() (int, error)) {
	t.adders[counter] = adder
	t.users.repeat(600, func() { _ = t.add(counter, adder) })
}

// dismiss ends the sessions and programs. A client that is used again connects anew.
func (t *tally) dismiss() {
	for _, end := range t.ends {
		end()
	}
}

func (t *tally) client() *branch {
	c := hasty(t.branch, t.Doors.Database)
	t.ends = append(t.ends, c.close)
	return c
}

func (c *branch) addToRow(counter string) (int, error) {
	var n int
	table := in("@%s", counter)
	err := c.sql(func(ctx Ctx, conn *pgx.Conn) error {
		return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
			_, err := tx.Exec(ctx, strings.ReplaceAll(rowGuards[counter], "#", table))
			if err == nil {
				err = tx.QueryRow(ctx, "SELECT n + 1 FROM "+table+" WHERE id = 1").Scan(&n)
			}
			nap(50)
			if err == nil {
				_, err = tx.Exec(ctx, "UPDATE "+table+" SET n = $1 WHERE id = 1", n)
			}
			return err
		})
	})
	return n, err
}

func (c *branch) draw(table string) (int, error) {
	var n int
	err := c.sql(func(ctx Ctx, conn *pgx.Conn) error {
		return conn.QueryRow(ctx, in("INSERT INTO @%s DEFAULT VALUES RETURNING n", table)).Scan(&n)
	})
	return n, err
}

func (c *branch) addToObject() (int, error) {
	var n int
	key := run + "/counter"
	err := c.s3(func(ctx Ctx, client *s3.Client, bucket *string) error {
		old, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: &key})
		if err != nil {
			return err
		}
		defer old.Body.Close()
		if _, err = fmt.Fscan(old.Body, &n); err == nil {
			nap(50)
			_, err = client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: &key, IfMatch: old.ETag, Body: strings.NewReader(sf("%d\n", n+1))})
		}
		return err
	})
	return n + 1, err
}

func addToFile(path string) (n int, err error) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
		err = syscall.Flock(int(f.Fd()), syscall.LOCK_EX)
	}
	if err == nil {
		_, err = fmt.Fscan(bufio.NewReader(f), &n)
	}
	nap(50)
	if err == nil {
		_, err = f.WriteAt(fmt.Appendln(nil, n+1), 0)
	}
	return n + 1, err
}

func (t *tally) sqlite(path, mode string) func() (int, error) {
	cmd := exec.Command("python3", "-c", sqliteCounter, path, mode)
	cmd.Stderr = os.Stderr
	asks, _ := cmd.StdinPipe()
	stdout, _ := cmd.StdoutPipe()
	must(cmd.Start())
	t.ends = append(t.ends, func() { asks.Close(); _ = cmd.Wait() })
	answers := bufio.NewReader(stdout)
	return func() (int, error) {
		fmt.Fprintln(asks)
		said, err := answers.ReadString('\n')
		if n, notNumber := strconv.Atoi(strings.TrimSpace(said)); notNumber == nil {
			return n, nil
		} else if err != nil {
			said = "it died"
		}
		return 0, errors.New("sqlite: " + strings.TrimSpace(said))
	}
}

// move rebases the branch, or sends it to another row host.
func (t *tally) move() {
	name, req := "rebase", M{"branch": t.Name, "drop_left_out": true, "request_id": nonce()}
	if len(hosts) > 1 && rand.IntN(3) == 0 {
		name, req = "evacuate-host", M{"name": open(t.Name).Host, "branches": []string{t.Name}}
	}
	ev := M{"k": "counters moved", "on": t.Name, "call": name, "s": now()}
	if err := refusable(name, req, nil, name == "rebase" && rand.IntN(3) == 0); err != nil {
		failed(ev, err)
	}
	ev["e"] = now()
	emit(ev)
}

func count() {
	t := &tally{adders: map[string]func() (int, error){}}
	t.branch, _, _ = fork("main", run+"-n"+nonce())
	defer t.discard()
	defer t.close()
	must(t.once(in("CREATE TABLE @own_sequence (n serial)")))
	first, second := t.ownMount(), t.ownMount()
	defer first.close()
	defer second.close()
	defer t.dismiss()
	defer t.users.stop()

	mode := pick([]string{"delete", "wal"})
	for _, m := range []*mountProcess{first, second} {
		for counter := range rowGuards {
			c := t.client()
			t.employ(counter, func() (int, error) { return c.addToRow(counter) })
		}
		for _, table := range []string{"own_sequence", "mains_sequence"} {
			c := t.client()
			t.employ(table, func() (int, error) { return c.draw(table) })
		}
		t.employ("if_match", t.client().addToObject)
		t.employ("flock", func() (int, error) { return addToFile(filepath.Join(m.dir, run, "counter")) })
		t.employ("sqlite_"+mode, t.sqlite(filepath.Join(m.dir, run, "counter.db"), mode))
	}
	for i := 0; i < 10 && working(); i++ {
		nap(3000)
		t.move()
	}
	t.users.stop()
	t.dismiss() // in WAL mode, only one mount at a time can have a database open
	t.adders["sqlite_"+mode] = t.sqlite(filepath.Join(first.dir, run, "counter.db"), mode)
	for counter, adder := range t.adders { // the last shows whether any other was lost, and that no lock is left
		must(try("last addition", t.Name, 0, 0, func(Ctx) error { return t.add(counter, adder) }))
	}
}

func tallies() {
	attemptLimit = 16 * time.Second // as for moves
	main := open("main")
	statements := []string{in("CREATE TABLE @mains_sequence (n serial)")}
	for counter := range rowGuards {
		statements = append(statements, in("CREATE TABLE @%s (id int PRIMARY KEY, n int); INSERT INTO @%[1]s VALUES (1, 0)", counter))
	}
	must(main.once(statements...))
	must(main.put(run+"/counter", []byte("0\n")))
	must(main.mount().write(run+"/counter", []byte("0\n")))
	main.close()
	loop("counters", count)
	await()
}
