package follow

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/conns"
)

// complete copies the tables that need it and builds the indexes that are missing.
//
// Each table is copied in a snapshot of its own, later than the last pull. That
// harms no cut, since rows and their history show every earlier cut as well.
func (t *turn) complete(ctx context.Context) error {
	if _, err := t.host.Exec(ctx, `SELECT tine.clear_stages(NULL)`); err != nil {
		return err
	}
	var donor *Follower
	if !t.wasSteady { // or the others lack the same tables
		donor = t.findDonor(ctx)
	}
	for _, table := range t.tables.all {
		var err error
		if table.copied == nil && t.behind[table.ID] == nil {
			if donor != nil {
				err = t.seed(ctx, donor, table)
			}
			if donor == nil || errors.Is(err, errNoGift) {
				err = t.copy(ctx, table.ID)
			}
		} else if table.unindexed() && t.behind[table.ID] == nil {
			err = t.indexBriefly(ctx, table.ID)
		}
		if err != nil {
			return fmt.Errorf("copying side tables %d: %w", table.ID, err)
		}
	}
	if _, err := t.host.Exec(ctx, `BEGIN`); err != nil {
		return err
	}
	if err := t.reload(ctx); err != nil {
		return err
	}
	return t.commit(ctx)
}

// refuse gives up a table whose values the host cannot read, so that it can follow the others. guard is as in fill.
func (t *turn) refuse(ctx context.Context, id int64, why *unreadableError, guard string) error {
	// The next pull may bring what they need, such as an enum's label. PostgreSQL spells an object by its latest name,
	// whatever the copy's snapshot, so that is asked in a new one.
	var altered bool
	if err := using(ctx, t.Follower.main, func(main *pgx.Conn) error {
		return main.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tine.changes WHERE NOT pg_visible_in_snapshot(xid, $1::text::pg_snapshot))`, text(t.described)).Scan(&altered)
	}); err != nil || altered {
		return cmp.Or(err, error(why))
	}
	slog.Warn("a row host refuses a table that it cannot copy", "host", t.id, "side tables", id, "error", why)
	_, err := t.host.Exec(ctx, `ROLLBACK; BEGIN; `+guard)
	if err == nil {
		_, err = t.host.Exec(ctx, `SELECT tine.refuse_copy($1, $2)`, id, why.Message)
	}
	if err == nil {
		_, err = t.host.Exec(ctx, `COMMIT`)
	}
	return errors.Join(err, errAgain)
}

// An unreadableError says that the text of one of main's values means nothing on the host, as a role's name may not, or that a row is too large to carry.
type unreadableError struct{ *pgconn.PgError }

// asUnreadable marks such an error of a statement that gave the host rows.
func asUnreadable(err error) error {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	// Undefined objects, functions, tables and schemas; invalid text; and a domain's NOT NULL.
	if ok && slices.Contains([]string{"42704", "42883", "42725", "42P01", "3F000", "22P02", "23502"}, refusal.Code) {
		return &unreadableError{refusal}
	}
	return asTooLarge(err)
}

// asTooLarge marks the error of a server that cannot print a row, read it, or fit it in a page with its xmin.
func asTooLarge(err error) error {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	switch {
	case !ok:
		return err
	case refusal.Code == "54000" && !strings.HasPrefix(refusal.Routine, "GetNew"): // which is for a server near wraparound
	case refusal.Code == "XX000" && strings.HasPrefix(refusal.Message, "invalid memory alloc"):
	default:
		return err
	}
	return &unreadableError{refusal}
}

// A source is an open transaction that has locked a table, on main or on a donor.
type source struct {
	pool         *conns.Pool
	conn         *pgx.Conn
	begin, pages string // what began it, and the script that sizes the table

	snapshot  *branch.Snapshot // main's, as of which it shows the table
	announced bool             // as in tine.copies
	dated     bool             // each live row has its tine_xmin, as on a host
	// end commits it, and fails unless all that it has given holds.
	end func(context.Context) error
}

// A cargo is a table's live rows, or those in a range of its pages, as a source gives them.
type cargo struct {
	*table
	Dated      bool
	First, End int64
}

// openMain also reports whether main has altered the table since the schema that the host has.
func (t *turn) openMain(ctx context.Context, id int64) (_ *source, altered bool, _ error) {
	from := &source{pool: t.Follower.main, conn: t.main, begin: beginSQL(id), pages: "main/pages"}
	if err := t.main.QueryRow(ctx, `SELECT tine.announce_writes($1)`, id).Scan(&from.announced); err != nil {
		return nil, altered, err
	}
	if _, err := t.main.Exec(ctx, from.begin+"; "+unplanned); err != nil {
		return nil, altered, err
	}
	var floor *branch.Snapshot
	err := t.main.QueryRow(ctx, `WITH news AS (SELECT side FROM tine.changes WHERE NOT pg_visible_in_snapshot(xid, $2::text::pg_snapshot))
		SELECT pg_current_snapshot()::text, floor::text, EXISTS (SELECT FROM news WHERE side = $3) FROM tine.followers WHERE host = $1`,
		t.id, text(t.described), id).Scan(into(&from.snapshot), into(&floor), &altered)
	if err == nil && floor == nil {
		err = errAgain
	}
	from.end = func(ctx context.Context) error {
		// Attaching a partition waits for no reader, and a plan made since would have taken its rows. Nor can a
		// materialized view be locked before the snapshot is taken, so a refresh may have come between.
		var same bool
		err := t.main.QueryRow(ctx, `SELECT leaves @> tine.leaves(relation) AND tine.sees_rewrites() FROM tine.tables WHERE id = $1`, id).Scan(&same)
		if err != nil {
			return err
		} else if !same {
			return errAgain
		}
		return confirm(ctx, t.main)
	}
	return from, altered, err
}

// copy gives the host a table as main has it now, or refuses it.
func (t *turn) copy(ctx context.Context, id int64) error {
	from, _, err := t.openMain(ctx, id)
	if err != nil {
		return err
	}
	layouts, err := readLayouts(ctx, t.main, []int64{id}, nil)
	if err != nil {
		return err
	}
	var table table
	if len(layouts) == 0 {
		return errAgain
	} else if err := json.Unmarshal(layouts[0].JSON, &table); err != nil {
		return err
	}
	if _, err = t.host.Exec(ctx, `SELECT tine.reshape($1, true)`, layouts[0].JSON); err == nil {
		err = t.fill(ctx, from, &table, "")
	}
	if unreadable, ok := errors.AsType[*unreadableError](err); ok {
		return t.refuse(ctx, id, unreadable, "")
	}
	return err
}

// fill replaces a table's rows and history in one transaction, so that its readers notice nothing. That commits only if the statement guard succeeds.
func (t *turn) fill(ctx context.Context, from *source, table *table, guard string) error {
	stage, err := t.stageFor(ctx, from, table)
	if err != nil {
		return err
	}
	if _, err := t.host.Exec(ctx, `BEGIN; `+unplanned); err != nil {
		return err
	}
	pourSides := func(ctx context.Context) error { return t.pourSides(ctx, from, table) }
	if stage != nil {
		err = stage.fill(ctx, pourSides)
	} else if err = t.replace(ctx, from, fmt.Sprint("tine_main.t", table.ID), render("copy live", cargo{table: table, Dated: from.dated})); err == nil {
		err = pourSides(ctx)
	}
	if err == nil {
		err = from.end(ctx)
	}
	if err != nil {
		return err
	}
	fault.Point("follow-copied")
	if stage != nil {
		if err := stage.finish(ctx); err != nil {
			return err
		}
	}
	if _, err := t.host.Exec(ctx, render("vet copy", table)); err != nil {
		return asUnreadable(err)
	}
	_, err = t.host.Exec(ctx, fmt.Sprintf(`%s; %s SELECT tine.accept_copy(%[5]d); UPDATE tine.copies SET snapshot = '%[3]s', announced = %[4]t, indexed = true WHERE id = %[5]d; COMMIT`,
		render("finish copy", cargo{table: table, Dated: from.dated}), guard, from.snapshot, from.announced, table.ID))
	return err
}

// pourSides replaces a table's history and origins.
func (t *turn) pourSides(ctx context.Context, from *source, table *table) error {
	for _, side := range []string{fmt.Sprint("tine_rows.h", table.ID), fmt.Sprint("tine_rows.o", table.ID)} {
		if err := t.replace(ctx, from, side, "COPY "+side+" TO STDOUT"); err != nil {
			return err
		}
	}
	return nil
}

// replace gives one of the host's tables the rows of a COPY, in place of its own.
func (t *turn) replace(ctx context.Context, from *source, table, copySQL string) error {
	if _, err := t.host.Exec(ctx, "DELETE FROM "+table); err != nil {
		return err
	}
	return pour(ctx, from.conn, t.host, copySQL, table)
}

// pour runs a COPY on a source into a table on the host.
func pour(ctx context.Context, source, host *pgx.Conn, from, to string) error {
	reader, writer := io.Pipe()
	read := make(chan error)
	go func() {
		buffer := bufio.NewWriterSize(writer, 1<<16)
		_, err := source.PgConn().CopyTo(ctx, buffer, from)
		err = errors.Join(err, buffer.Flush())
		writer.CloseWithError(err)
		read <- err
	}()
	_, err := host.PgConn().CopyFrom(ctx, reader, "COPY "+to+" FROM STDIN")
	reader.CloseWithError(err)
	return errors.Join(asTooLarge(<-read), asUnreadable(err))
}
