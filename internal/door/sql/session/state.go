package session

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/answers"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
)

// state is what a client has built up in its session.
//
// A backend in the pool holds nothing of any client's but settings, which the
// next client replaces. That holds because a transaction that may have changed
// the session is followed by a capture, which asks the backend. Settings are
// copied, to be replayed elsewhere. Channels, and a branch's advisory locks, go to the
// keeper. Anything else (temporary tables, held cursors, PREPARE) pins the backend
// to the client until a later capture finds it gone.
type state struct {
	pipe    *pipe
	listens listens
	locks   locks
	draws   draws

	startup, settings *settings
	custom            []string // custom settings that the client may have changed
	scope             rewrite.Scope
	printing          answers.Style // see style
	styled            *settings     // from which that was made

	touched      bool // a capture is due
	opaque       bool // and user code ran, which may have changed custom settings
	unsettled    bool // the backend's settings may differ from settings, for this transaction
	scopeStale   bool
	scopeHasTemp bool
	pinned       bool
	stuck        bool // pinned for good
	boundAhead   bool // see transaction.bindAhead
}

func (s *state) start(p *pipe, account *pool.Account) {
	s.pipe, s.draws.pipe, p.draws = p, p, &s.draws
	s.listens.pipe, s.listens.account = p, account
	p.relayed = s.listens.isRelayed
	s.locks.pipe, s.locks.account = p, account
}

func (s *state) setSettings(to *settings) {
	s.settings, s.scope.SearchPath, s.pipe.lease.Settings = to, to.searchPath(), to.encoded
}

// portable reports whether all of the session is in the door.
func (s *state) portable() bool {
	return !s.pinned && !s.touched && !s.pipe.locked && len(s.locks.shed) == 0
}

// note records what a statement that has just been queued may do to the session.
func (s *state) note(c *call) {
	p, st := s.pipe, c.statement
	if p.branch == nil && c.plan.Writes {
		p.backend.SoiledBy = p // by a trigger
	}
	s.opaque = s.opaque || c.plan.Opaque
	s.stuck = s.stuck || st.Has(sqltext.Pins)
	s.touched = s.touched || s.opaque || s.pinned && st.Kind != sqltext.Query || st.Has(sqltext.SetsSession|sqltext.Pins)
	if st.Has(sqltext.SetsLocal) || s.unsettled && st.Kind.Controls() {
		s.unsettled, s.scopeStale = true, true
	}
	if st.Has(sqltext.SetsSession) {
		s.followReset(st.Text)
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
}

// mayHaveTemp reports whether a branch's session may have temporary tables.
func (s *state) mayHaveTemp() bool { return s.pipe.branch != nil && (s.scopeHasTemp || s.opaque) }

// refreshScope learns how names resolve after a statement that may have changed it.
func (s *state) refreshScope() {
	p := s.pipe
	if !s.scopeStale || p.status == aborted {
		return
	}
	s.scopeStale = false
	// SHOW takes no snapshot, so SET TRANSACTION may still follow.
	if rows := p.query("SHOW search_path"); rows != nil {
		s.scope.SearchPath = cmp.Or(rows[0][0], " ")
	}
	if s.scopeHasTemp {
		s.scope.Temp = nil
		for _, row := range p.query(temporarySQL) {
			s.scope.Temp = append(s.scope.Temp, row[0])
		}
	}
}

// adopt gives a backend from the pool this session's settings and locks, and nobody else's state.
func (s *state) adopt() {
	p, b := s.pipe, s.pipe.backend
	s.disown(b.Inherited)
	soiled := b.SoiledBy != nil && b.SoiledBy != p
	if soiled || b.Settings != s.settings.encoded {
		p.adopting = true
		p.own("RESET ALL")
		if soiled {
			for _, sql := range []string{"CLOSE ALL", "UNLISTEN *", "DISCARD TEMP", "SELECT pg_catalog.pg_advisory_unlock_all()"} {
				p.own(sql)
			}
		}
		s.applySettings()
		b.SoiledBy, p.adopting = nil, false
	}
	s.locks.retake()
}

func (s *state) applySettings() {
	s.unset(s.startup.values[rewrite.UnsetSettings])
	if s.settings.encoded != "" {
		s.pipe.own(applySettingsSQL, s.settings.encoded)
	}
	s.pipe.insist()
	s.pipe.backend.Settings = s.settings.encoded
}

// settle runs between transactions, and gives the backend up unless the session needs it.
func (s *state) settle() {
	p := s.pipe
	fit := true
	switch {
	case s.touched:
		p.backend.AllowCancel(nil)
		fit = s.unbind()
		fit = s.capture() && fit
	case s.unsettled:
		s.unsettled, s.scopeStale, s.scope.SearchPath = false, false, s.settings.searchPath()
	}
	switch {
	case p.ended():
	case s.pinned && p.lease.Term == pool.Brief:
		p.home.pool.Prolong(&p.lease, true)
	case !s.pinned && !p.locked:
		p.release(fit)
	}
}

// unbind reports whether the backend is left with no branch's context.
func (s *state) unbind() bool {
	if s.boundAhead {
		s.pipe.own(rewrite.BindSessionSQL, "")
		s.boundAhead = !s.pipe.finish()
		s.pipe.recover()
	}
	return !s.boundAhead
}

// captured is the result of captureSQL.
type captured struct {
	Settings  map[string]string
	Temporary []string
	Channels  []string // in hexadecimal
	Locked    bool
	Holding   bool // any other state that pins
	Prepared  []string
}

// capture reads the session's state back, and reports whether the backend is
// fit for other clients once unpinned. If it fails (under the client's own
// statement_timeout, say) the backend stays pinned, and it is tried again later.
func (s *state) capture() bool {
	p, b := s.pipe, s.pipe.backend
	custom := slices.Concat(s.custom, []string{rewrite.BranchReplicationRole}, slices.Collect(maps.Keys(s.settings.values)))
	custom = slices.DeleteFunc(custom, func(name string) bool { return !strings.Contains(name, ".") })
	rows := p.query(captureSQL, encodeJSON(append(custom, "")), strconv.FormatBool(s.opaque), sqltext.CustomSettingPattern,
		p.home.pool.User(), strconv.FormatBool(p.locked || p.branch == nil))
	var found captured
	if rows == nil || decodeJSON(rows[0][0], &found) != nil {
		s.pinned = true
		p.recover()
		return false
	}

	values := map[string]string{}
	maps.Copy(values, s.startup.values)
	maps.Copy(values, found.Settings)
	b.Settings, b.SoiledBy = encodeJSON(found.Settings), p
	s.scope = rewrite.Scope{Temp: found.Temporary}
	s.setSettings(newSettings(values))
	s.scopeHasTemp = len(found.Temporary) > 0
	p.temporary.Store(s.scopeHasTemp)
	// Main's locks stay where they are, since its other clients know nothing of shadows.
	p.locked = found.Locked && p.branch != nil
	s.pinned = s.stuck || found.Holding || found.Locked && p.branch == nil
	s.touched, s.opaque, s.unsettled, s.scopeStale, s.custom = false, false, false, false, nil
	if b.Settings != s.settings.encoded {
		for _, name := range doorSettings {
			p.own("RESET " + name)
		}
		s.applySettings() // the client's RESET went back to the backend's value, not to that of its own login
	}
	s.listens.takeOver(found.Channels)
	return b.AreAmong(found.Prepared)
}

func decodeJSON(encoded string, into any) error {
	text, err := hex.DecodeString(encoded)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}
