package main

// Many forks make sales through one node, in transactions so plain that it drafts them. A second clerk may join in, through any node.
// Other clerks come by the relay, and keep one session while nodes restart and are drained. Every sale is sent once. tills.py judges them.

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
)

const tillSchema = `
CREATE TABLE @drawer (id int PRIMARY KEY, sale text); INSERT INTO @drawer VALUES (1, '');
CREATE TABLE @total (id int PRIMARY KEY, n int NOT NULL CHECK (n >= 0)); INSERT INTO @total VALUES (1, 0);
CREATE TABLE @receipt (id bigserial PRIMARY KEY, n int NOT NULL, sale text)`

const shopHours = 5 * time.Second

var errVoid = errors.New("the sale is rolled back")

// sell adds one to the total, and writes a receipt. Only its first UPDATE, of another row, keeps other clerks out.
func sell(ctx Ctx, conn *pgx.Conn, ev M) error {
	var n, key int64
	err := pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, in("UPDATE @drawer SET sale = $1 WHERE id = 1"), ev["sale"])
		if err == nil {
			err = tx.QueryRow(ctx, in("SELECT n FROM @total WHERE id = 1")).Scan(&n)
		}
		nap(pick([]int{10, 10, 40, 40, 160})) // past 100 ms a draft takes its locks
		if err == nil {
			_, err = tx.Exec(ctx, in("UPDATE @total SET n = $1 WHERE id = 1"), n+1)
		}
		if err == nil {
			err = tx.QueryRow(ctx, in("INSERT INTO @receipt (n, sale) VALUES ($1, $2) RETURNING id"), n+1, ev["sale"]).Scan(&key)
		}
		if err == nil && rand.IntN(8) == 0 {
			return errVoid
		}
		return err
	})
	ev["got"], ev["key"], ev["void"] = n+1, key, errors.Is(err, errVoid)
	if errors.Is(err, errVoid) {
		return nil
	}
	return err
}

// sale records one attempt, and reports whether its session has lived.
func (b *branch) sale(ev M, f func(Ctx, *pgx.Conn, M) error) bool {
	ev["k"], ev["on"], ev["sale"], ev["s"] = "sale", b.Name, nonce(), now()
	err := b.sql(func(ctx Ctx, conn *pgx.Conn) error { return f(ctx, conn, ev) })
	if err != nil {
		failed(ev, err)
	}
	ev["e"] = now()
	emit(ev)
	return err == nil
}

// clerk tells of each sale that ends.
func (b *branch) clerk(door int, until time.Time, ended func()) {
	c := hasty(b, b.Doors.Database)
	defer c.close()
	c.sqlAt.Store(int64(door))
	c.lingers = 8 * time.Second // so that a node which wakes can go on with its draft
	for ; time.Now().Before(until); nap(120) {
		if !c.sale(M{}, sell) {
			nap(500)
		}
		ended()
	}
}

// staff has a second clerk join the first: in half of the forks at any time, and in all as soon as the first is held up, and may have a draft open.
func (b *branch) staff(door int, until time.Time) {
	const heldUp = 600 * time.Millisecond
	watch := time.NewTimer(heldUp)
	par(2, 2, func(second int) {
		if second == 0 {
			b.clerk(door, until, func() { watch.Reset(heldUp) })
			return
		}
		select {
		case <-watch.C:
			b.clerk(door+1, until, func() {})
		case <-time.After(min(2*time.Duration(rand.Int64N(int64(shopHours))), time.Until(until))):
			b.clerk(rand.IntN(3), until, func() {})
		}
	})
}

// cashUp reads a child, which no node's memory can answer for.
func (b *branch) cashUp() {
	child, s, _ := fork(b.Name, run+"-u"+nonce())
	defer child.discard()
	defer child.close()
	emit(M{"k": "cashed up", "on": b.Name, "s": s, "total": child.query(in("SELECT n::text FROM @total")),
		"receipts": child.query(in("SELECT concat_ws(' ', n, id, sale) FROM @receipt ORDER BY n"))})
}

func shop() {
	const forks = 14
	var reply struct {
		Branches []*branch
		Doors    json.RawMessage
	}
	req := M{"name": run + "-u" + nonce(), "count": forks, "request_id": nonce()}
	if len(hosts) > 0 {
		req["host"] = pick(hosts)
	}
	must(control("fork", req, &reply, false))
	door, until := rand.IntN(3), time.Now().Add(shopHours)
	par(forks, forks, func(i int) {
		b := reply.Branches[i]
		defer b.discard()
		must(json.Unmarshal(reply.Doors, &b.Doors))
		slices.Sort(b.Doors.SQL)
		b.staff(door, until)
		b.cashUp()
	})
	nap(3000)
}

// relayedSession ends at its first error. After each sale it asks for what a handover must keep.
func relayedSession(b *branch, url string, until time.Time) {
	c := hasty(b, b.Doors.Database)
	defer c.close()
	mark, pid := nonce(), 0
	c.answered = now()
	if try("sql", b.Name, 1, 8*time.Second, func(ctx Ctx) (err error) {
		if c.conn, err = pgx.Connect(ctx, url); err == nil {
			err = c.conn.QueryRow(ctx, "SELECT pg_backend_pid(), set_config('app.clerk', $1, false)", mark).Scan(&pid, nil)
		}
		return err
	}) != nil {
		return
	}
	var last any // key
	sellAndAsk := func(ctx Ctx, conn *pgx.Conn, ev M) (err error) {
		if last != nil {
			var has string
			err = conn.QueryRow(ctx, in("SELECT concat_ws(' ', pg_backend_pid(), current_setting('app.clerk', true), currval('@receipt_id_seq'))")).Scan(&has)
			if err != nil {
				return err
			}
			ev["has"], ev["had"] = has, sf("%d %s %d", pid, mark, last)
		}
		err = sell(ctx, conn, ev)
		last = ev["key"]
		return err
	}
	for time.Now().Before(until) && working() && c.sale(M{"session": mark}, sellAndAsk) {
		nap(800)
	}
}

func stall() {
	b, _, _ := fork("main", run+"-u"+nonce())
	defer b.discard()
	_, v := environment(b.Name)
	for until := time.Now().Add(30 * time.Second); time.Now().Before(until) && working(); nap(500) {
		relayedSession(b, v[4], until)
	}
	b.cashUp()
}

func tills() {
	main := open("main")
	must(main.once(in(tillSchema)))
	main.close()
	loop("shop", shop)
	for range 8 { // so that each node is likely to have one
		loop("relayed", stall)
	}
	await()
}
