package follow

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
)

// complete copies the tables that need it and builds the indexes that are missing.
//
// Each table is copied in a snapshot of its own, later than the last pull. That
// harms no cut, since rows and their history show every earlier cut as well.
func (t *turn) complete(ctx context.Context) error {
	for _, table := range t.tables.all {
		var err error
		if table.copied == nil {
			err = t.copy(ctx, table.ID)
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

// copy replaces a table's rows and history in one transaction, so that its readers notice nothing.
func (t *turn) copy(ctx context.Context, id int64) error {
	var snapshot, floor *branch.Snapshot
	var announced bool
	if err := t.main.QueryRow(ctx, `SELECT tine.announce_writes($1)`, id).Scan(&announced); err != nil {
		return err
	}
	if _, err := t.main.Exec(ctx, beginSQL(id)+"; "+unplanned); err != nil {
		return err
	}
	err := t.main.QueryRow(ctx, `SELECT pg_current_snapshot()::text, floor::text FROM tine.followers WHERE host = $1`, t.id).Scan(into(&snapshot), into(&floor))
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

	live, history := fmt.Sprint("tine_main.t", id), fmt.Sprint("tine_rows.h", id)
	if _, err := t.host.Exec(ctx, fmt.Sprintf(`BEGIN; %s; DELETE FROM %s; DELETE FROM %s`, unplanned, live, history)); err != nil {
		return err
	}
	if err := t.pour(ctx, render("copy live", &table), live); err != nil {
		return err
	}
	if err := t.pour(ctx, "COPY "+history+" TO STDOUT", history); err != nil {
		return err
	}
	if origins := fmt.Sprint("tine_rows.o", id); len(table.Key) > 0 {
		if _, err := t.host.Exec(ctx, "DELETE FROM "+origins); err != nil {
			return err
		}
		if err := t.pour(ctx, "COPY "+origins+" TO STDOUT", origins); err != nil {
			return err
		}
	}
	if table.Materialized { // which cannot be locked before the snapshot is taken, so a refresh may have come between
		if _, err := t.main.Exec(ctx, `SELECT tine.check_open(1)`); err != nil {
			return err
		}
	}
	if err := confirm(ctx, t.main); err != nil {
		return err
	}
	fault.Point("follow-copied")
	_, err = t.host.Exec(ctx, fmt.Sprintf(`%s; UPDATE tine.copies SET snapshot = '%s', announced = %t WHERE id = %d; COMMIT`,
		render("finish copy", &table), snapshot, announced, id))
	return err
}

// pour runs a COPY on main into a table on the host.
func (t *turn) pour(ctx context.Context, from, to string) error {
	reader, writer := io.Pipe()
	read := make(chan error)
	go func() {
		buffer := bufio.NewWriterSize(writer, 1<<16)
		_, err := t.main.PgConn().CopyTo(ctx, buffer, from)
		err = errors.Join(err, buffer.Flush())
		writer.CloseWithError(err)
		read <- err
	}()
	_, err := t.host.PgConn().CopyFrom(ctx, reader, "COPY "+to+" FROM STDIN")
	reader.CloseWithError(err)
	return errors.Join(<-read, err)
}
