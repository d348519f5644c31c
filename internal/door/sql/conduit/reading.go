package conduit

// The server reads a statement's literals when it is prepared, by the settings and the clock of that moment, and keeps no record of those.
// So a session stays on its backend while it has a statement that may have been read otherwise than it would be now.

import (
	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/realdb"
)

const errReread = obstacle("a prepared statement with a literal that may now be read otherwise, as after SET TIME ZONE")

var (
	// isReported matches a ParameterStatus for a setting by which literals are read. One comes only for the net change before a ReadyForQuery.
	isReported   = lazy.Compile(`^(?:TimeZone|DateStyle|IntervalStyle|standard_conforming_strings|client_encoding)\x00`)
	setsReported = lazy.Compile(`(?i)\b(?:(?:re)?set\s+(?:session\s+|local\s+)?"?|set_config\s*\(\s*'+)(?:time\s*zone|datestyle|intervalstyle|standard_conforming_strings)\b`)
	// unreported matches the names of the others.
	unreported = lazy.Compile(`(?i)` + realdb.UnreportedSettings)
	// hasLiteral errs towards true.
	hasLiteral = lazy.Compile(`(?i)'|\$\D|[^\x00-\x7f]|=\s*null|null\s*=`)
)

// reading is what the door knows of the settings by which a session's literals are read.
type reading struct {
	changed   bool // at some time
	unsettled bool // in this transaction, whose end may undo that
	parsed    bool // the client has prepared a literal by name
	since     bool // and they have changed since
	unknown   bool // it may have changed one that is not reported
}

// noteReading takes a statement that may change settings.
func (t *traces) noteReading(code string) {
	t.reading.unknown = t.reading.unknown || unreported.MatchString(code)
	if setsReported.MatchString(code) {
		t.reading.unsettled = true
		t.changeReading()
	}
}

func (t *traces) changeReading() {
	t.reading.changed, t.reading.since = true, t.reading.parsed
	if hasLiteral.MatchString(t.unnamed.text) {
		t.unnamed = prepared{}
	}
}

// noteParse takes a statement that has a name.
func (r *reading) noteParse(text string) {
	if (!r.parsed || r.unsettled) && hasLiteral.MatchString(text) {
		r.parsed, r.since = true, r.since || r.unsettled
	}
}

// catchUpReading needs the turn.
func (s *Session) catchUpReading() {
	if s.restated.Load() && s.restated.Swap(false) {
		s.traces.changeReading()
	}
	if s.traces.reading.unsettled && s.quiet() {
		s.traces.reading.unsettled = false
	}
}

// check returns errReread unless each statement with a name would be read as it was. A function may have run any PREPARE, at any time.
func (r *reading) check(statements []prepared, unknown bool) error {
	parsed := false
	for _, p := range statements {
		if p.name == "" || !hasLiteral.MatchString(p.text) {
			continue
		}
		parsed = true
		if unknown || r.since || p.bySQL && r.changed || sqltext.AnyLiteral(p.text, sqltext.NamesTheClock) {
			return errReread
		}
	}
	r.parsed, r.since = parsed, false
	return nil
}
