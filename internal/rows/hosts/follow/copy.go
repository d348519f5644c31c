package follow

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
)

// complete copies the tables that need it and builds the indexes that are missing.
//
// Each table is copied in a snapshot of its own, later than the last pull. That
// harms no cut, since rows and their history show every earlier cut as well.
func (t *turn) complete(ctx context.Context) error {
	if _, err := t.host.Exec(ctx, `SELECT tine.clear_stages()`); err != nil {
		return err
	}
	for _, table := range t.tables.all {
		var err error
		if table.copied == nil {
			err = t.copyOrRefuse(ctx, table.ID)
		} else if !table.indexed {
			_, err = t.host.Exec(ctx, `SELECT tine.build_indexes($1, $2)`, table.ID, largeTable)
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

// copyOrRefuse gives up a table whose values the host cannot read, so that it can follow the others.
func (t *turn) copyOrRefuse(ctx context.Context, id int64) error {
	var altered bool
	err := t.copy(ctx, id, &altered)
	unreadable, ok := errors.AsType[*unreadableError](err)
	if !ok || altered { // the next pull may bring what they need, such as an enum's label
		return err
	}
	slog.Warn("a row host refuses a table that it cannot copy", "host", t.id, "side tables", id, "error", unreadable)
	if _, err := t.host.Exec(ctx, `ROLLBACK`); err != nil {
		return err
	}
	_, err = t.host.Exec(ctx, `SELECT tine.refuse_copy($1, $2)`, id, unreadable.Message)
	return errors.Join(err, errAgain)
}

// An unreadableError says that the text of one of main's values means nothing on the host, as a role's name may not.
type unreadableError struct{ *pgconn.PgError }

// asUnreadable marks such an error of a statement that gave the host rows.
func asUnreadable(err error) error {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	// Undefined objects, functions, tables and schemas; invalid text; and a domain's NOT NULL.
	if ok && slices.Contains([]string{"42704", "42883", "42725", "42P01", "3F000", "22P02", "23502"}, refusal.Code) {
		return &unreadableError{refusal}
	}
	return err
}

// copy replaces a table's rows and history in one transaction, so that its readers notice nothing.
// It sets altered if the rows are of a later schema than the host has.
func (t *turn) copy(ctx context.Context, id int64, altered *bool) error {
	var snapshot, floor *branch.Snapshot
	var announced bool
	if err := t.main.QueryRow(ctx, `SELECT tine.announce_writes($1)`, id).Scan(&announced); err != nil {
		return err
	}
	if _, err := t.main.Exec(ctx, beginSQL(id)+"; "+unplanned); err != nil {
		return err
	}
	err := t.main.QueryRow(ctx, `SELECT pg_current_snapshot()::text, floor::text,
		EXISTS (SELECT FROM tine.changes WHERE NOT pg_visible_in_snapshot(xid, $2::text::pg_snapshot))
		FROM tine.followers WHERE host = $1`, t.id, text(t.described)).Scan(into(&snapshot), into(&floor), altered)
	if err != nil {
		return err
	}
	layouts, err := readLayouts(ctx, t.main, []int64{id})
	if err != nil {
		return err
	}
	var table table
	if len(layouts) == 0 || floor == nil {
		return errAgain
	} else if err := json.Unmarshal(layouts[0].JSON, &table); err != nil {
		return err
	}
	if _, err := t.host.Exec(ctx, `SELECT tine.reshape($1, true)`, layouts[0].JSON); err != nil {
		return err
	}
	stage, err := t.stageFor(ctx, &table)
	if err != nil {
		return err
	}

	if _, err := t.host.Exec(ctx, `BEGIN; `+unplanned); err != nil {
		return err
	}
	pourSides := func(ctx context.Context) error { return t.pourSides(ctx, &table) }
	if stage != nil {
		err = stage.fill(ctx, pourSides)
	} else if err = t.replace(ctx, fmt.Sprint("tine_main.t", id), render("copy live", &table)); err == nil {
		err = pourSides(ctx)
	}
	if err != nil {
		return err
	}
	// Attaching a partition waits for no reader, and a plan made since would have taken its rows. Nor can a
	// materialized view be locked before the snapshot is taken, so a refresh may have come between.
	var same bool
	err = t.main.QueryRow(ctx, `SELECT leaves @> tine.leaves(relation) AND tine.sees_rewrites() FROM tine.tables WHERE id = $1`, id).Scan(&same)
	if err != nil {
		return err
	} else if !same {
		return errAgain
	}
	if err := confirm(ctx, t.main); err != nil {
		return err
	}
	fault.Point("follow-copied")
	if stage != nil {
		if err := stage.finish(ctx); err != nil {
			return err
		}
	}
	if _, err := t.host.Exec(ctx, render("vet copy", &table)); err != nil {
		return asUnreadable(err)
	}
	_, err = t.host.Exec(ctx, fmt.Sprintf(`%s; SELECT tine.accept_copy(%[4]d); UPDATE tine.copies SET snapshot = '%[2]s', announced = %[3]t WHERE id = %[4]d; COMMIT`,
		render("finish copy", &table), snapshot, announced, id))
	return err
}

// pourSides replaces a table's history and origins.
func (t *turn) pourSides(ctx context.Context, table *table) error {
	sides := []string{fmt.Sprint("tine_rows.h", table.ID)}
	if len(table.Key) > 0 {
		sides = append(sides, fmt.Sprint("tine_rows.o", table.ID))
	}
	for _, side := range sides {
		if err := t.replace(ctx, side, "COPY "+side+" TO STDOUT"); err != nil {
			return err
		}
	}
	return nil
}

// replace gives one of the host's tables the rows of a COPY on main, in place of its own.
func (t *turn) replace(ctx context.Context, table, from string) error {
	if _, err := t.host.Exec(ctx, "DELETE FROM "+table); err != nil {
		return err
	}
	return pour(ctx, t.main, t.host, from, table)
}

// pour runs a COPY on main into a table on the host.
func pour(ctx context.Context, main, host *pgx.Conn, from, to string) error {
	reader, writer := io.Pipe()
	read := make(chan error)
	go func() {
		buffer := bufio.NewWriterSize(writer, 1<<16)
		_, err := main.PgConn().CopyTo(ctx, buffer, from)
		err = errors.Join(err, buffer.Flush())
		writer.CloseWithError(err)
		read <- err
	}()
	_, err := host.PgConn().CopyFrom(ctx, reader, "COPY "+to+" FROM STDIN")
	reader.CloseWithError(err)
	return errors.Join(<-read, asUnreadable(err))
}
