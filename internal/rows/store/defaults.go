package rowstore

import (
	"context"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/setting"
)

// shaping are the settings that change how values are read and written.
var shaping = strings.Fields(`array_nulls bytea_output datestyle default_text_search_config default_transaction_isolation extra_float_digits intervalstyle
	lc_monetary lc_numeric lc_time quote_all_identifiers search_path timezone timezone_abbreviations transform_null_equals xmlbinary xmloption`)

// CurrentDefaults returns the settings that shape answers, such as the time zone, and the custom ones.
func (s *Store) CurrentDefaults(ctx context.Context) (map[string]string, error) {
	return s.readDefaults(ctx, shaping)
}

// KeptDefaults returns, as they are now, all the settings that a cut keeps.
func (s *Store) KeptDefaults(ctx context.Context) (map[string]string, error) {
	return s.readDefaults(ctx, setting.Inherited())
}

// readDefaults connects, since only a new session with no settings of its own shows them.
func (s *Store) readDefaults(ctx context.Context, names []string) (map[string]string, error) {
	plain, err := pgx.ConnectConfig(ctx, s.Config())
	if err != nil {
		return nil, err
	}
	defer plain.Close(ctx)
	return ask.One[map[string]string](ctx, plain, script("defaults"), names)
}

// noteDefaults gives the current defaults to later cuts. See install/defaults.sql.
func (s *Store) noteDefaults(ctx context.Context) error {
	var stamp string
	var noted time.Time
	if err := s.cuts.QueryRow(ctx, `SELECT tine.defaults_stamp(), now()`).Scan(&stamp, &noted); err != nil {
		return err
	}
	defaults, err := s.KeptDefaults(ctx)
	if err != nil {
		return err
	}
	_, err = s.cuts.Exec(ctx, `SELECT tine.note_defaults($1, $2, $3)`, defaults, stamp, noted)
	return err
}

// Defaults returns main's settings as of a branch's cut of it, by their names in lower case. A cut from before format 3 has none.
func (s *Store) Defaults(ctx context.Context, view *branch.View) (map[string]string, error) {
	catalog, err := s.knownCatalogAt(ctx, lineage.Layers{lineage.Of(view, nil).Main()})
	if err != nil || len(catalog.Defaults) == 0 {
		return nil, classify("reading the database's settings", err)
	}
	return catalog.Defaults[0], nil
}
