package rowstore

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/conns"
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
	plain, err := conns.Connect(ctx, s.Config())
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
	elsewhere, err := s.defaultsElsewhere(ctx)
	if err != nil {
		return err
	}
	if len(elsewhere) > 0 {
		encoded, _ := json.Marshal(elsewhere)
		defaults[elsewhereKey] = string(encoded)
	}
	_, err = s.cuts.Exec(ctx, `SELECT tine.note_defaults($1, $2, $3)`, defaults, stamp, noted)
	return err
}

// elsewhereKey holds, among a cut's defaults, the JSON of defaultsElsewhere.
const elsewhereKey = "tine.elsewhere"

// defaultsElsewhere returns what the settings that this database has of its own are in a new one, with nil for those that are missing there.
// Only a session in another database shows that. If the role may have none, they are PostgreSQL's own defaults.
func (s *Store) defaultsElsewhere(ctx context.Context) (map[string]*string, error) {
	own, err := ask.One[map[string]*string](ctx, s.cuts, script("own_defaults"))
	if err != nil || len(own) == 0 {
		return nil, err
	}
	config := s.Config().Copy()
	config.Database = "postgres"
	if s.Database() == config.Database {
		config.Database = "template1"
	}
	other, err := conns.Connect(ctx, config)
	if _, refused := errors.AsType[*pgconn.PgError](err); refused && !conns.Full(err) {
		return own, nil
	} else if err != nil {
		return nil, err
	}
	defer other.Close(ctx)
	return ask.One[map[string]*string](ctx, other, `SELECT pg_catalog.jsonb_object_agg(name, pg_catalog.current_setting(name, true))
		FROM pg_catalog.unnest($1::pg_catalog.text[]) name`, slices.DeleteFunc(slices.Collect(maps.Keys(own)), func(name string) bool {
		return !strings.Contains(name, ".") && !slices.Contains(setting.Inherited(), name)
	}))
}

// Defaults returns main's settings as of a branch's cut of it, by their names in lower case. A cut from before format 3 has none.
func (s *Store) Defaults(ctx context.Context, view *branch.View) (map[string]string, error) {
	catalog, err := s.knownCatalogAt(ctx, lineage.Layers{lineage.Of(view, nil).Main()})
	if err != nil || len(catalog.Defaults) == 0 {
		return nil, classify("reading the database's settings", err)
	}
	defaults := maps.Clone(catalog.Defaults[0])
	var elsewhere map[string]*string
	if encoded := defaults[elsewhereKey]; encoded != "" && inEmptyDatabase(view) {
		err = json.Unmarshal([]byte(encoded), &elsewhere)
	}
	delete(defaults, elsewhereKey)
	delete(defaults, "force_parallel_mode") // which 0.4.0 kept, and PostgreSQL 16 renamed
	for name, value := range elsewhere {
		if _, kept := defaults[name]; kept && value != nil {
			defaults[name] = *value
		} else {
			delete(defaults, name)
		}
	}
	return defaults, err
}

// inEmptyDatabase reports whether a view is of a database that was made with no template, or descends from one.
func inEmptyDatabase(view *branch.View) bool {
	for view.Database != nil && !view.Database.Empty {
		view = view.Parent
	}
	return view.Database != nil
}
