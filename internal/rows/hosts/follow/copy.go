package follow

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/jackc/pgx/v5"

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
	if table.Materialized { // which cannot be locked before the snapshot is taken, so a refresh may have come between
		if _, err := t.main.Exec(ctx, `SELECT tine.check_open(1)`); err != nil {
			return err
		}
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
	_, err = t.host.Exec(ctx, fmt.Sprintf(`%s; UPDATE tine.copies SET snapshot = '%s', announced = %t WHERE id = %d; COMMIT`,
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
	return errors.Join(<-read, err)
}
