package rowstore

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
)

// CurrentDefaults returns the settings that shape answers, such as the time zone. Only a new session with none of its own shows them.
func (s *Store) CurrentDefaults(ctx context.Context) (map[string]string, error) {
	plain, err := pgx.ConnectConfig(ctx, s.Config())
	if err != nil {
		return nil, err
	}
	defer plain.Close(ctx)
	return one[map[string]string](ctx, plain, script("defaults"))
}

// noteDefaults gives the current defaults to later cuts. See install/defaults.sql.
func (s *Store) noteDefaults(ctx context.Context) error {
	var stamp string
	var noted time.Time
	if err := s.cuts.QueryRow(ctx, `SELECT tine.defaults_stamp(), now()`).Scan(&stamp, &noted); err != nil {
		return err
	}
	defaults, err := s.CurrentDefaults(ctx)
	if err != nil {
		return err
	}
	_, err = s.cuts.Exec(ctx, `SELECT tine.note_defaults($1, $2, $3)`, defaults, stamp, noted)
	return err
}

// Defaults returns main's settings as of a branch's cut of it, by their names in lower case. A cut from before format 3 has none.
func (s *Store) Defaults(ctx context.Context, view *branch.View) (map[string]string, error) {
	catalog, err := s.catalogAt(ctx, lineage{lineageOf(view, nil).Main()})
	if err != nil || len(catalog.Defaults) == 0 {
		return nil, classify("reading the database's settings", err)
	}
	return catalog.Defaults[0], nil
}
