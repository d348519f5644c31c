package sqldoor

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
)

// state is what a client has built up in its session.
//
// A backend in the pool holds nothing of any client's but settings, which the
// next client replaces. That holds because a transaction that may have changed
// the session is followed by a capture, which asks the backend. Settings are
// copied, to be replayed elsewhere. Anything else (temporary tables, held
// cursors, advisory locks, listeners, PREPARE) pins the backend to the client
// until a later capture finds it gone.
type state struct {
	startup, settings *settings
	custom            []string // custom settings that the client may have changed
	scope             rewrite.Scope
	backslashes       bool

	touched      bool // a capture is due
	opaque       bool // and user code ran, which may have changed custom settings
	unsettled    bool // the backend's settings may differ from settings, for this transaction
	scopeStale   bool
	scopeHasTemp bool
	pinned       bool
	stuck        bool // pinned for good
	listening    bool
	boundAhead   bool // see bindAhead
	adopting     bool

	channels    map[string]string // the client's name for each of the branch's channels
	sqlPrepared map[string]*sqlPrepared
	drawnOn     *backend          // where it last wrote
	drawn       map[string]string // in a branch, the values of currval; see tine_run.drawn
}

// sqlPrepared is a PREPARE in a branch, as the client and the backend each saw it.
type sqlPrepared struct{ text, rewritten string }

// noteState records what a statement that has just been queued may do to the session.
func (s *session) noteState(c *call) {
	st, b := c.statement, s.backend
	if s.branch == nil && c.plan.Writes {
		b.soiledBy = s // by a trigger
	}
	s.opaque = s.opaque || c.plan.Opaque
	s.stuck = s.stuck || st.Has(sqltext.Pins)
	s.touched = s.touched || s.opaque || s.pinned && st.Kind != sqltext.Query || st.Has(sqltext.SetsSession|sqltext.Pins)
	if st.Has(sqltext.SetsLocal) || s.unsettled && st.Kind.Controls() {
		s.unsettled, s.scopeStale = true, true
	}
	if c.plan.Opaque || st.Has(sqltext.SetsLocal) {
		s.bound = ""
	}
	for _, name := range st.Settings {
		if !slices.Contains(s.custom, name) {
			s.custom = append(s.custom, name)
		}
	}
	if len(c.plan.CreatesTemp) > 0 {
		s.touched, s.unsettled, s.scopeStale = true, true, true
	}
	s.scopeHasTemp = s.scopeHasTemp || len(c.plan.CreatesTemp) > 0 || st.Kind == sqltext.Other && st.Has(sqltext.SetsSession)
	if len(s.scope.Temp) > 0 && st.Kind == sqltext.Other {
		s.scopeStale = true
	}
	if st.Has(sqltext.ForgetsDrawn) {
		s.drawn = nil
	}
	if st.Kind == sqltext.Prepare || st.Kind == sqltext.Deallocate || st.Kind == sqltext.DiscardAll {
		s.notePrepared(c)
	}
}

func (s *session) notePrepared(c *call) {
	st := c.statement
	s.touched = s.touched || c.plan.Tag == ""
	if s.drain(); s.failed {
		return
	}
	switch {
	case st.Kind == sqltext.Prepare && s.branch == nil:
	case st.Kind == sqltext.Prepare:
		if s.sqlPrepared == nil {
			s.sqlPrepared = map[string]*sqlPrepared{}
		}
		s.sqlPrepared[st.Name] = &sqlPrepared{st.Text, c.plan.SQL}
	case st.Name != "":
		delete(s.statements, st.Name)
		delete(s.sqlPrepared, st.Name)
	default:
		maps.DeleteFunc(s.statements, func(name string, _ *statement) bool { return name != "" })
		s.sqlPrepared = nil
		if c.plan.Tag == "" {
			clear(s.backend.prepared)
			s.backend.evicted = nil
		}
		if st.Kind == sqltext.DiscardAll {
			s.drawnOn = nil
		}
	}
}

// refreshScope learns how names resolve after a statement that may have changed it.
func (s *session) refreshScope() {
	if !s.scopeStale || s.status == aborted {
		return
	}
	s.scopeStale = false
	// SHOW takes no snapshot, so SET TRANSACTION may still follow.
	if rows := s.query("SHOW search_path"); rows != nil {
		s.scope.SearchPath = cmp.Or(rows[0][0], " ")
	}
	if s.scopeHasTemp {
		s.scope.Temp = nil
		for _, row := range s.query(temporarySQL) {
			s.scope.Temp = append(s.scope.Temp, row[0])
		}
	}
}

// adopt gives a backend from the pool this session's settings, and nobody else's state.
func (s *session) adopt() {
	b := s.backend
	soiled := b.soiledBy != nil && b.soiledBy != s
	if !soiled && b.settings == s.settings.encoded {
		return
	}
	s.adopting = true
	s.own("RESET ALL")
	if soiled {
		for _, sql := range []string{"CLOSE ALL", "UNLISTEN *", "DISCARD TEMP", "SELECT pg_catalog.pg_advisory_unlock_all()"} {
			s.own(sql)
		}
	}
	if s.settings.encoded != "" {
		s.own(applySettingsSQL, s.settings.encoded)
	}
	if s.finish() {
		b.settings, b.soiledBy = s.settings.encoded, nil
	} else {
		s.end(s.reason())
	}
	s.adopting = false
}

// reason is why the session has failed.
func (s *session) reason() error {
	if s.ended != nil {
		return s.ended
	}
	return pgconn.ErrorResponseToPgError(s.failure)
}

// captured is the result of captureSQL.
type captured struct {
	Settings  map[string]string
	Temporary []string
	Listening bool
	Holding   bool // any other state that pins
	Prepared  []string
}

// capture reads the session's state back, and reports whether the backend is
// fit for other clients once unpinned. If it fails (under the client's own
// statement_timeout, say) the backend stays pinned, and it is tried again later.
func (s *session) capture() bool {
	b := s.backend
	custom := slices.Concat(s.custom, []string{rewrite.BranchReplicationRole}, slices.Collect(maps.Keys(s.settings.values)))
	custom = slices.DeleteFunc(custom, func(name string) bool { return !strings.Contains(name, ".") })
	var rows [][]string
	s.ownInto(&rows, captureSQL, encodeJSON(append(custom, "")), strconv.FormatBool(s.opaque), sqltext.CustomSettingPattern, s.tenant.pool.config.User)
	var found captured
	if !s.finish() || decodeJSON(rows[0][0], &found) != nil {
		s.pinned, s.failed, s.failure = true, s.ended != nil, nil
		return false
	}

	values := map[string]string{}
	maps.Copy(values, s.startup.values)
	maps.Copy(values, found.Settings)
	b.settings, b.soiledBy = encodeJSON(found.Settings), s
	s.settings = newSettings(values)
	s.scope = rewrite.Scope{SearchPath: s.settings.searchPath(), Temp: found.Temporary}
	s.scopeHasTemp, s.listening = len(found.Temporary) > 0, found.Listening
	s.pinned = s.stuck || found.Holding || found.Listening
	s.touched, s.opaque, s.unsettled, s.scopeStale, s.custom = false, false, false, false, nil
	if b.settings != s.settings.encoded { // RESET goes back to the startup value
		s.own("RESET synchronous_commit")
		if s.settings.encoded != "" {
			s.own(applySettingsSQL, s.settings.encoded)
		}
		if b.settings = s.settings.encoded; !s.finish() {
			s.end(s.reason())
		}
	}
	return b.holdsExactly(found.Prepared)
}

// holdsExactly reports whether SQL has left the door's prepared statements alone.
func (b *backend) holdsExactly(names []string) bool {
	slices.Sort(names)
	for _, p := range b.prepared {
		if _, ok := slices.BinarySearch(names, p.name); !ok {
			return false
		}
	}
	return true
}

func decodeJSON(encoded string, into any) error {
	text, err := hex.DecodeString(encoded)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}
