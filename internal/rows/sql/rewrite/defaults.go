package rewrite

import (
	"maps"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// A branch has the default settings of its cut, whatever main has set since, while a backend would take those of
// the moment at which it connects. So all backends log in with one baseline, the defaults of the first branch
// to be opened, and a session sets those in which its own branch differs. Custom settings are always the session's.

// ConnConfig returns the settings with which to log in as the branch role, once Open has succeeded.
func (r *Rewriter) ConnConfig() *pgconn.Config {
	config := r.runtime.ConnConfig()
	maps.Copy(config.RuntimeParams, r.baselineOr(nil))
	return config
}

// baselineOr returns the baseline, which it makes of these defaults if there is none yet.
func (r *Rewriter) baselineOr(defaults map[string]string) map[string]string {
	r.setBaseline.Do(func() {
		r.baseline = maps.Clone(defaults)
		maps.DeleteFunc(r.baseline, func(name, _ string) bool { return strings.Contains(name, ".") })
	})
	return r.baseline
}

// KeepsDefaults reports whether the branch is out of reach of the server's configuration. One from a cut of release 0.2.0 is not.
func (b *Branch) KeepsDefaults() bool { return len(b.defaults) > 0 }

// AddDefaults adds to a login's settings those that the branch has and its backends lack.
func (b *Branch) AddDefaults(login map[string]string) {
	b.mayReplicate = login[BranchReplicationRole] != ""
	baseline := b.rewriter.baselineOr(b.defaults)
	for name, value := range b.defaults {
		_, given := login[name]
		if usual, pinned := baseline[name]; !given && (!pinned || usual != value) {
			login[name] = value
		}
	}
}
