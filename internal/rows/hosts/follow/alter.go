package follow

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// An alteration is what has become of main's schema since the host's.
type alteration struct {
	tables, unrecorded []int64
	layouts            []layout // of the tables that changed
	objects            []int64
	changedObjects     json.RawMessage
	furniture          json.RawMessage
	read               bool // some cut may be reading the host as it is
}

// layout is a row of layouts.sql.
type layout struct {
	ID   int64
	JSON json.RawMessage
}

func readLayouts(ctx context.Context, main *pgx.Conn, ids, sketched []int64) ([]layout, error) {
	result, _ := main.Query(ctx, script("main/layouts"), ids, sketched)
	layouts, err := pgx.CollectRows(result, pgx.RowToStructByPos[layout])
	if err != nil {
		return nil, err
	}
	// PostgreSQL spells a type by its latest name, whatever the snapshot. The host must not get that before the move that explains it.
	var moved bool
	if err := main.QueryRow(ctx, `SELECT tine.era() <> tine.recorded_era()`).Scan(&moved); err != nil || !moved {
		return layouts, err
	}
	return nil, errAgain
}

// alter gives the host the schema that main's open transaction sees. Each step
// commits by itself, can be repeated, and takes nothing from a cut that is kept.
func (t *turn) alter(ctx context.Context) error {
	thawing, cancel := context.WithTimeout(ctx, pulseTimeout)
	defer cancel()
	if err := t.thawed(thawing); err != nil {
		return fmt.Errorf("a change of main's schema waits for a backup to end, or for a quorum: %w", err)
	}
	a, err := t.describe(ctx)
	if err != nil {
		return err
	}
	t.hauls.cancel(func(id int64) bool {
		return !slices.Contains(a.tables, id) || slices.ContainsFunc(a.layouts, func(l layout) bool { return l.ID == id })
	})
	if t.described == nil {
		if err := t.copySettings(ctx, t.host); err != nil {
			return err
		}
	}
	// Descriptions go first. They make earlier forks refuse what furnishing is about to replace.
	if _, err := t.host.Exec(ctx, `SELECT tine.take_objects($1, $2)`, a.changedObjects, a.objects); err != nil {
		return err
	}
	err = t.reshape(ctx, a)
	if failedWith(err, sqlstate.DependentObjects) && !a.read {
		var dropped bool
		if err := t.host.QueryRow(ctx, `SELECT tine.drop_typed_copies()`).Scan(&dropped); err != nil || dropped {
			return errors.Join(err, errAgain)
		}
	}
	if err != nil {
		return fmt.Errorf("following a change of main's schema: %w", err)
	}
	fault.Point("follow-reshaped")
	return t.reload(ctx)
}

// describe shares the snapshot of main's open transaction, and confirms it before the host acts on it.
func (t *turn) describe(ctx context.Context) (*alteration, error) {
	var shared string
	if err := t.main.QueryRow(ctx, `SELECT pg_export_snapshot()`).Scan(&shared); err != nil {
		return nil, err
	}
	a := new(alteration)
	return a, using(ctx, t.Follower.main, func(main *pgx.Conn) error {
		var changed []int64
		if _, err := main.Exec(ctx, fmt.Sprintf(`%s; SET TRANSACTION SNAPSHOT '%s'; %s`, beginSQL(), shared, unplanned)); err != nil {
			return err
		}
		err := main.QueryRow(ctx, script("main/changes"), text(t.described), text(t.opened)).
			Scan(&a.tables, &changed, &a.unrecorded, &a.objects, &a.changedObjects, &a.read)
		if err != nil {
			return err
		}
		if err := main.QueryRow(ctx, script("main/furniture")).Scan(&a.furniture); err != nil {
			return err
		}
		changed = append(changed, t.tables.sketches()...)
		var locked []int64
		if t.following() {
			if locked, err = findLocked(ctx, main, nil, changed); err != nil {
				return err
			}
		}
		if a.layouts, err = readLayouts(ctx, main, changed, locked); err != nil {
			return err
		}
		return confirm(ctx, main)
	})
}

func (t *turn) reshape(ctx context.Context, a *alteration) error {
	for _, table := range t.tables.all {
		if !slices.Contains(a.tables, table.ID) {
			if _, err := t.host.Exec(ctx, `SELECT tine.drop_copy($1)`, table.ID); err != nil {
				return err
			}
		}
	}
	for progress, problem := true, (*string)(nil); progress; {
		if err := t.host.QueryRow(ctx, `SELECT * FROM tine.furnish($1)`, a.furniture).Scan(&progress, &problem); err != nil {
			return err
		}
		if !progress && problem != nil {
			return &pgconn.PgError{Severity: "ERROR", Code: sqlstate.DependentObjects, Message: *problem}
		}
	}
	for _, l := range a.layouts {
		if _, err := t.host.Exec(ctx, `SELECT tine.reshape_or_defer($1, $2, $3)`, l.JSON, slices.Contains(a.unrecorded, l.ID), t.following()); err != nil {
			return err
		}
	}
	return nil
}
