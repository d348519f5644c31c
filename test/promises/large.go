package main

// A fork adds a unique index to a table of main's that is large enough for the merge to build it ahead. Meanwhile main tries duplicates,
// updates enough rows at once that row hosts fall behind with the table, and is forked. large.py judges the record.

import (
	"errors"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const largeRows, updatedRows = 40_000, 6_000

// rejects reports whether a unique index refused the statements.
func (b *branch) rejects(statements string) (rejected bool) {
	must(b.sql(func(ctx Ctx, c *pgx.Conn) error {
		_, err := c.Exec(ctx, statements)
		e, _ := errors.AsType[*pgconn.PgError](err)
		rejected = e != nil && e.Code == "23505"
		if rejected {
			_, err = c.Exec(ctx, "ROLLBACK")
		}
		return err
	}))
	return rejected
}

func (b *branch) addedIndexes() []string {
	return b.query(in("SELECT relname::text FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = '@large'::regclass AND NOT indisprimary /* %s */", nonce()))
}

// inspect forks main, and returns what that has of the table.
func inspect() M {
	b, s, e := fork("main", run+"-i"+nonce())
	defer b.discard()
	defer b.close()
	return M{"s": s, "e": e, "on": b.Name, "indexes": b.addedIndexes(),
		"rounds": b.query(in("SELECT count(*) || ' of ' || round FROM @large WHERE id BETWEEN 1 AND %d GROUP BY round", updatedRows))}
}

func addIndex() {
	main, updater, trier := open("main"), open("main"), open("main")
	defer main.close()
	defer updater.close()
	defer trier.close()
	must(main.once(in("DROP INDEX IF EXISTS @codes"), in("DELETE FROM @large WHERE id < 0")))
	must(main.once(in("UPDATE @large SET round = 0 WHERE round > 0")))
	b, _, _ := fork("main", run+"-i"+nonce())
	defer b.discard()
	defer b.close()
	must(b.once(in("CREATE UNIQUE INDEX codes ON @large (code)")))

	var users crowd
	defer users.stop()
	updates, tries, forks := []M{}, []M{}, []M{}
	users.repeat(4000, func() {
		s := now()
		must(updater.once(in("UPDATE @large SET round = round + 1 WHERE id BETWEEN 1 AND %d", updatedRows)))
		updates = append(updates, M{"s": s, "e": now()})
	})
	users.repeat(100, func() {
		tries = append(tries, M{"s": now(), "rejected": trier.rejects(in("BEGIN; INSERT INTO @large VALUES (-1, 1); ROLLBACK")), "e": now()})
	})
	users.repeat(600, func() { forks = append(forks, inspect()) })

	merge, duplicated := M{"k": "index merge"}, false
	nap(2000)
	par(2, 2, func(i int) {
		if i == 0 {
			b.merge("main", merge)
			return
		}
		nap(500)
		if rand.IntN(3) == 0 {
			duplicated = !main.rejects(in("INSERT INTO @large VALUES (-2, 2) ON CONFLICT (id) DO NOTHING"))
		}
	})
	nap(2000)
	users.stop()
	left := main.addedIndexes()
	for until := time.Now().Add(time.Minute); len(left) > map[any]int{"yes": 1}[merge["out"]] && time.Now().Before(until); nap(2000) {
		left = main.addedIndexes()
	}
	emit(M{"k": "large", "on": b.Name, "s": merge["s"], "merge": merge, "duplicated": duplicated, "updates": updates, "tries": tries, "forks": forks, "left": left})
}

func large() {
	main := open("main")
	must(main.once(in("CREATE TABLE @large (id int PRIMARY KEY, code int, round int DEFAULT 0, filler text)"),
		in("INSERT INTO @large SELECT g, g, 0, repeat(md5(g::text), 3) FROM generate_series(1, %d) g", largeRows)))
	main.close()
	loop("index", func() { addIndex(); nap(8000) })
	await()
}
