package answers

// Drafts of several branches are stored as one transaction, in two trips. The first takes each branch's lock, and puts its rows
// straight into the side tables. The door then makes sure that it is still each one's sole writer, and the second commits.
// PostgreSQL judges no row again: it only refuses a second open version of a key.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/rows/sqlfile"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

const (
	// MaxStores is how many calls of Store may run at once.
	MaxStores = 3
	// maxAttempts bounds those of one call. Each failure leaves a draft behind.
	maxAttempts = 3
	// sampleBytes is what one charge stands for. See tine_run.account.
	sampleBytes = 256 << 10

	showSQL    = "SELECT * FROM tine.show_commit()"
	accountSQL = "SELECT tine_run.account($1, $2, $3)"
)

var admitSQL, useSQL = sqlfile.Render(queries, "admit", nil), sqlfile.Render(queries, "use", nil)

// ErrUnreplicated is the Failure of a draft whose commit has gone on without a standby, or a witness.
var ErrUnreplicated = errors.New("the commit was not confirmed")

// A Fate is what Store has done with a draft.
type Fate uint8

// An Unstored draft has surely not been committed, and a Doubtful one may have been.
const (
	Unstored Fate = iota
	Stored
	Doubtful
)

// A Verdict is a Fate, and the error that led to it if there was one.
type Verdict struct {
	Fate    Fate
	Failure error
}

// An order is one statement of a trip.
type order struct {
	sql  string
	args [][]byte
	of   *Draft // which fails if it does
	tag  string // that it must end with, if that is in doubt
	into []any  // takes its row
}

// Store commits as many of the drafts as it can, and gives each its Verdict.
func (c *Cache) Store(ctx context.Context, drafts []*Draft) {
	var committed []*Draft
	var on rowstore.Timeline
	var foreseen *rowstore.Foreseen
	waited, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	err := c.borrow(waited, func(conn *pgxpool.Conn) error {
		pg := conn.Conn().PgConn()
		on = c.store.Timeline()
		deadline, _ := waited.Deadline()
		if err := pg.Conn().SetDeadline(deadline); err != nil {
			return err
		}
		var commit rowstore.Commit
		var last []order
		if c.store.NeedsWitness() && !fault.Slow("foresight") {
			last = []order{{sql: showSQL, into: []any{&commit.Server, &commit.Xid}}}
		}
		staged, err := stage(waited, pg, slices.Clone(drafts), last)
		if err != nil || len(staged) == 0 {
			return errors.Join(err, pg.Conn().SetDeadline(time.Time{}))
		}
		fault.Point("sql.commit")
		_ = pg.Conn().SetDeadline(time.Time{}) // a commit waits for its standby for as long as anybody waits for it
		stop := context.AfterFunc(ctx, func() { _ = pg.Conn().Close() })
		defer stop()
		if commit.Xid != 0 {
			foreseen = c.store.Foresee(commit)
		}
		committed = staged
		for _, d := range committed {
			d.Fate = Doubtful
		}
		_, err = run(ctx, pg, []order{{sql: "COMMIT", tag: "COMMIT"}})
		return err
	})
	verdict := Verdict{Stored, nil}
	switch {
	case committed == nil:
	case sqlstate.Of(err) == codeIdleTooLong:
		verdict.Fate = Unstored
	case err != nil:
		verdict = Verdict{Doubtful, err}
	default:
		if err := c.store.WitnessForeseen(ctx, on, foreseen); err != nil {
			verdict = Verdict{Doubtful, errors.Join(ErrUnreplicated, err)}
		}
	}
	for _, d := range committed {
		d.Verdict = verdict
	}
}

// codeIdleTooLong ends a transaction whose door has stalled between its trips. See poolSettings.
const codeIdleTooLong = "25P03"

// stage returns the drafts that the connection's open transaction has. If there are none, it has no transaction. last follows their orders.
func stage(ctx context.Context, pg *pgconn.PgConn, drafts []*Draft, last []order) ([]*Draft, error) {
	for _, sql := range []string{"COMMIT", "ROLLBACK"} { // now, or the driver would take the transaction to be open for good
		if _, err := prepare(ctx, pg, sql); err != nil {
			return nil, err
		}
	}
	for attempt := 0; attempt < maxAttempts && len(drafts) > 0; attempt++ {
		refused, err := run(ctx, pg, append(ordersFor(drafts), last...))
		failure, failed := errors.AsType[*pgconn.PgError](err)
		if err != nil && (!failed || failure.SeverityUnlocalized != "ERROR") {
			return nil, err
		}
		if err == nil {
			fault.Point("sql.drafts-staged")
			refused = append(refused, displaced(drafts)...)
		}
		if err == nil && len(refused) == 0 {
			return drafts, nil
		}
		if _, err := run(ctx, pg, []order{{sql: "ROLLBACK"}}); err != nil || len(refused) == 0 {
			return nil, err
		}
		drafts = slices.DeleteFunc(drafts, func(d *Draft) bool {
			goes := slices.Contains(refused, d.branch.lineage().Branch)
			if goes {
				d.Failure = err
				d.branch.putOff()
			}
			return goes
		})
	}
	return nil, nil
}

func (b *Branch) putOff() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.draftAfter = time.Now().Add(fault.Wait("undrafted", draftAgainAfter))
}

// displaced returns the branches that somebody else may have written since their drafts began.
func displaced(drafts []*Draft) (branches []string) {
	var asking sync.WaitGroup
	alone := make([]bool, len(drafts))
	for i, d := range drafts {
		c := d.branch.cache
		if writer, promised := c.writers.PromisedRowWriter(d.branch.access.View.Branch); promised {
			alone[i] = writer == c.writer
		} else {
			asking.Go(func() { alone[i] = d.branch.alone() })
		}
	}
	asking.Wait()
	for i, d := range drafts {
		if (!alone[i] || !d.isEnlisted()) && !fault.Planted("unconfirmed-drafts") {
			branches = append(branches, d.branch.lineage().Branch)
		}
	}
	return branches
}

func ordersFor(drafts []*Draft) []order {
	admitted := make([][]byte, 3)
	orders := append(make([]order, 0, 2+2*len(drafts)), order{sql: "BEGIN"}, order{sql: admitSQL, args: admitted})
	for _, d := range drafts {
		id := []byte(d.branch.lineage().Branch)
		for _, e := range d.edits {
			for i, n := range [...]int64{int64(d.branch.access.View.Branch), e.table.ID, d.Discards} {
				admitted[i] = strconv.AppendInt(append(admitted[i], ','), n, 10)
			}
			orders = e.orders(orders, d, id)
		}
		for _, use := range d.uses {
			orders = append(orders, order{sql: useSQL, args: [][]byte{id, numeral(int64(use.Sequence)), numeral(use.Key)}, of: d})
		}
	}
	for i, list := range admitted {
		list[0] = '{'
		admitted[i] = append(list, '}')
	}
	return orders
}

func numeral(n int64) []byte { return strconv.AppendInt(nil, n, 10) }

func (e *edit) orders(orders []order, d *Draft, branch []byte) []order {
	args := append(make([][]byte, 0, 1+len(e.table.Held)), branch)
	for rest := e.row; len(rest) > 0; {
		var value []byte
		value, _, rest = rest.next()
		args = append(args, value)
	}
	key, sql := args[:1+len(e.table.Key)], e.table.storeQueries()
	if e.closes {
		orders = append(orders, order{sql: sql.close, args: key, of: d, tag: "UPDATE 1"})
	}
	if e.deleted {
		orders = append(orders, order{sql: sql.bury, args: key, of: d})
	} else {
		orders = append(orders, order{sql: sql.add, args: args, of: d})
	}
	const overhead = 160 // of a version and its index entries
	if size := overhead + len(e.row); rand.IntN(sampleBytes) < size {
		orders = append(orders, order{sql: accountSQL, args: [][]byte{branch, numeral(int64(size)), numeral(d.MaxBytes)}, of: d})
	}
	return orders
}

type storeQueries struct{ close, add, bury string }

func (t *Table) storeQueries() *storeQueries {
	if known := t.stores.Load(); known != nil {
		return known
	}
	render := func(name string) string { return sqlfile.Render(queries, name, rowQuery{Table: t}) }
	t.stores.Store(&storeQueries{render("close"), render("add"), render("bury")})
	return t.stores.Load()
}

// run makes one trip. It returns the branches that admitSQL has refused, and those whose orders have failed.
func run(ctx context.Context, pg *pgconn.PgConn, orders []order) (refused []string, failure error) {
	blame := func(o order) {
		if o.of != nil {
			refused = append(refused, o.of.branch.lineage().Branch)
		}
	}
	names := make([]string, len(orders))
	for i, o := range orders {
		names[i], failure = prepare(ctx, pg, o.sql)
		if failure != nil {
			blame(o)
			return refused, failure
		}
	}
	wire := pg.Frontend()
	for i, o := range orders {
		wire.SendBind(&pgproto3.Bind{PreparedStatement: names[i], Parameters: o.args})
		wire.SendExecute(&pgproto3.Execute{})
	}
	wire.SendSync(&pgproto3.Sync{})
	if err := wire.Flush(); err != nil {
		return nil, err
	}
	for {
		message, err := wire.Receive()
		if err != nil {
			return nil, err
		}
		switch m := message.(type) {
		case *pgproto3.DataRow:
			if orders[0].sql == admitSQL {
				refused = append(refused, string(m.Values[0]))
			}
			for i, target := range orders[0].into {
				if _, err := fmt.Sscan(string(m.Values[i]), target); err != nil {
					return nil, err
				}
			}
		case *pgproto3.CommandComplete:
			if o := orders[0]; o.tag != "" && o.tag != string(m.CommandTag) {
				blame(o)
				if o.of == nil {
					failure = fmt.Errorf("the server answered %s with %s", o.tag, m.CommandTag)
				}
			}
			orders = orders[1:]
		case *pgproto3.NoticeResponse:
			if m.Routine == "SyncRepWaitForLSN" {
				failure = ErrUnreplicated
			}
		case *pgproto3.ErrorResponse:
			failure = pgconn.ErrorResponseToPgError(m)
			if m.SeverityUnlocalized != "ERROR" || len(orders) == 0 {
				return nil, failure
			}
			blame(orders[0])
		case *pgproto3.ReadyForQuery:
			return refused, failure
		}
	}
}
