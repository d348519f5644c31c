package rewrite

import (
	"context"
	"maps"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/rows/sql/control"
)

// A branch has the default settings of its cut, whatever main has set since, while a backend would take those of
// the moment at which it connects. So all backends log in with one baseline, the defaults as they were when the first branch
// was opened, and a session sets those in which its own branch differs. Custom settings are always the session's.

// UnsetSettings lists the custom settings that backends have from the database, and a branch's cut has not.
// UnsetSQL blanks such settings. current_setting and SHOW take one that is blank for missing, unless DefinedSettings lists it.
const (
	DefinedSettings = "tine_session.defined"
	UnsetSettings   = "tine_session.unset"
	UnsetSQL        = "SELECT tine_run.unset($1)"
)

// ConnConfig returns the settings with which to log in as the branch role, given the Baseline.
func (r *Rewriter) ConnConfig() *pgconn.Config { return r.runtime.ConnConfig() }

// Baseline returns the settings that each backend must be given at login, once Open has succeeded.
func (r *Rewriter) Baseline() map[string]string {
	if baseline := r.baseline.Load(); baseline != nil {
		return *baseline
	}
	return nil
}

// settleBaseline makes the baseline, if there is none yet.
func (r *Rewriter) settleBaseline(ctx context.Context) error {
	if r.baseline.Load() != nil {
		return nil
	}
	if err := r.settling.Acquire(ctx, 1); err != nil { // or each of a cold door's sessions would log in for it
		return err
	}
	defer r.settling.Release(1)
	if r.baseline.Load() != nil {
		return nil
	}
	baseline, err := r.store.KeptDefaults(ctx)
	if err != nil {
		return err
	}
	maps.DeleteFunc(baseline, func(name, _ string) bool { return control.IsCustom(name) })
	r.baseline.Store(&baseline)
	return nil
}

// KeepsDefaults reports whether the branch is out of reach of the server's configuration. One from a cut of release 0.2.0 is not.
func (b *Branch) KeepsDefaults() bool { return len(b.defaults) > 0 }

// Default returns a setting as the branch's cut has it.
func (b *Branch) Default(name string) string { return b.defaults[name] }

// AddDefaults adds to a login's settings those that the branch has and its backends lack.
func (b *Branch) AddDefaults(login map[string]string) {
	b.mayReplicate = login[BranchReplicationRole] != ""
	baseline := b.rewriter.Baseline()
	for name, value := range b.defaults {
		_, given := login[name]
		if usual, pinned := baseline[name]; !given && (!pinned || usual != value) {
			login[name] = value
		}
	}
}
