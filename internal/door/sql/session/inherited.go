package session

// A backend logs in with the database's settings of that moment, and RESET goes back to those. A session's
// defaults are its login's, and in a branch those of its cut. This file makes up the difference.

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// keepLogin gives a session of main, for good, the values that it started with, where a backend started with others.
func (s *state) keepLogin(other *pool.Login) {
	if s.login == nil || s.login == other {
		return
	}
	for name := range other.Beyond(s.login) {
		if _, set := s.settings.values[name]; !set && !slices.Contains(s.strange, name) {
			s.strange = append(s.strange, name)
		}
	}
	for _, name := range slices.Concat(s.login.Given, other.Given) {
		if _, own := s.startup.values[name]; own || s.login.Values[name] == other.Values[name] {
			continue
		}
		s.startup = s.startup.with(name, s.login.Values[name])
		if _, set := s.settings.values[name]; !set {
			s.setSettings(s.settings.with(name, s.login.Values[name]))
		}
	}
}

// checkStrange ends a session that might find a custom setting which it should lack. No backend can forget one.
func (s *state) checkStrange(st *statement) {
	if len(s.strange) == 0 {
		return
	}
	if st.Kind == sqltext.Set {
		s.strange = slices.DeleteFunc(s.strange, func(name string) bool { return slices.Contains(st.Settings, name) })
	}
	runs := st.Kind != sqltext.Set && !st.Kind.Controls()
	if runs { // the session's own snapshot may be older than the code that it will run
		s.pipe.home.functions.lookAtSchema(s.pipe.home)
	}
	read := s.mayRead(st)
	if text := sqltext.Uncommented(st.Text); onlyDeclares.MatchString(text) {
		s.declared = slices.Concat(s.declared, s.declaredReads(st, text))
	} else if runs {
		read = slices.Concat(read, s.declared)
	}
	for _, name := range s.strange {
		if slices.Contains(read, "") || slices.Contains(read, name) {
			s.pipe.end(errStrangeSetting(name))
		}
	}
}

// onlyDeclares matches a statement that keeps code for later, and runs none of it.
var onlyDeclares = lazy.Compile(`(?i)^CREATE\s+(OR\s+REPLACE\s+)?(FUNCTION|PROCEDURE|VIEW|POLICY|TRIGGER)\s`)

// declaredReads returns the settings that the code which such a statement keeps may read.
func (s *state) declaredReads(st *statement, text string) []string {
	t := s.tracesFor(st)
	read := sqltext.Reads(text)
	if effect, _ := sqltext.Code(executesFunction.ReplaceAllString(text, "")); (effect|s.reached(st))&sqltext.RunsText != 0 {
		read = append(read, "")
	}
	return slices.Concat(read, t.readsOf(quotes.ReplaceAllString(text, " "), false))
}

var executesFunction = lazy.Compile(`(?i)\bEXECUTE\s+(FUNCTION|PROCEDURE)\b`)

// quotes matches those that would hide a body's names.
var quotes = lazy.Compile(`'|\$\w*\$`)

var isBlock = lazy.Compile(`(?i)^DO\b`)

// mayRead returns the settings that a statement of main may read, as sqltext.Reads lists them.
func (s *state) mayRead(st *statement) []string {
	t, text := s.tracesFor(st), sqltext.Uncommented(st.Text)
	switch {
	case onlyDeclares.MatchString(text):
		return t.read[byDDL]
	case (st.Effect|s.reached(st))&sqltext.RunsText != 0:
		return []string{""}
	case st.Kind == sqltext.Execute, isBlock.MatchString(text): // what they name is out of sight
		return slices.Concat(sqltext.Reads(text), t.allReads())
	case st.Kind == sqltext.Other && st.Has(sqltext.Writes):
		return slices.Concat(sqltext.Reads(text), t.read[anywhere], t.read[byDDL], t.readsOf(text, true))
	}
	return slices.Concat(sqltext.Reads(text), t.read[anywhere], t.readsOf(text, false))
}

func (s *settings) with(name, value string) *settings {
	values := map[string]string{}
	maps.Copy(values, s.values)
	values[name] = value
	return newSettings(values)
}

// disown marks as unset, for good, the custom settings that a backend was given and the branch was not.
func (s *state) disown(inherited []string) {
	if s.pipe.branch == nil || len(inherited) == 0 {
		return
	}
	unset := strings.Fields(s.startup.values[rewrite.UnsetSettings])
	before := len(unset)
	for _, name := range inherited {
		if _, own := s.startup.values[name]; !own && strings.Contains(name, ".") && !slices.Contains(unset, name) {
			unset = append(unset, name)
		}
	}
	if len(unset) == before {
		return
	}
	names := strings.Join(unset, " ")
	s.startup = s.startup.with(rewrite.UnsetSettings, names)
	s.setSettings(s.settings.with(rewrite.UnsetSettings, names))
}

// unset queues what blanks some settings, which are named with spaces between.
func (s *state) unset(names string) {
	if names != "" {
		s.pipe.own(rewrite.UnsetSQL, names)
	}
}

var resets = lazy.Compile(`(?is)^\s*(?:RESET\s+(.+?)|SET\s+(?:SESSION\s+)?(.+?)\s*(?:=|\sTO\s|\s)\s*DEFAULT)[\s;]*$`)

var mayReset = lazy.Compile(`(?i)\b(reset|null|default)\b`)

// noteReset leaves to the next capture a reset inside a block, or by set_config.
func (s *state) noteReset(st *statement) {
	for _, name := range st.Settings {
		if s.startup.values[name] != "" && st.Kind != sqltext.Set && !slices.Contains(s.reset, name) && mayReset.MatchString(st.Text) {
			s.reset = append(s.reset, name)
		}
	}
}

var plainName = lazy.Compile(`^[a-z_0-9.]{1,63}$`)

// asSet spells a setting as a SET, which takes no snapshot and so may precede SET TRANSACTION. It returns "" where that
// might store another text than applySettingsSQL: SET quotes the items of some lists.
func (s *state) asSet(name, value string) string {
	if !plainName.MatchString(name) || value == "" && strings.Contains(name, ".") || name == "temp_tablespaces" || strings.HasSuffix(name, "_libraries") {
		return ""
	}
	items := []string{schema.Literal(value)}
	if name == "search_path" {
		items = strings.Split(value, ", ")
		for i, item := range items {
			bare := strings.Trim(item, `"`)
			if bare == "" || !utf8.ValidString(bare) || syntax.DeparseExpression(syntax.Column(bare)) != item {
				return ""
			}
			items[i] = schema.Literal(bare)
		}
	}
	var text strings.Builder // in ASCII, which reads the same in every client encoding
	for _, r := range strings.Join(items, ", ") {
		switch {
		case r < utf8.RuneSelf:
			text.WriteRune(r)
		case r == utf8.RuneError || s.pipe.encodings.server != "UTF8":
			return ""
		default:
			fmt.Fprintf(&text, `\U%08X`, r)
		}
	}
	return `SET "` + name + `" = ` + text.String()
}

// followReset gives the session its own defaults, after a statement that may have asked for them.
func (s *state) followReset(text string) {
	p := s.pipe
	match := resets.FindStringSubmatch(sqltext.Uncommented(text))
	if match == nil || p.status == aborted || p.failed() {
		return
	}
	name := strings.NewReplacer(`"`, "", " ", "").Replace(strings.ToLower(match[1] + match[2]))
	values := maps.Clone(s.startup.values)
	unset := strings.Fields(values[rewrite.UnsetSettings])
	if name != "all" {
		maps.DeleteFunc(values, func(other, _ string) bool { return other != name })
		unset = slices.DeleteFunc(unset, func(other string) bool { return other != name })
	}
	if name == "all" {
		s.tellDefined()
	}
	s.unset(strings.Join(unset, " "))
	var sets []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		sets = append(sets, s.asSet(name, values[name]))
	}
	if slices.Contains(sets, "") {
		p.own(applySettingsSQL, encodeJSON(values))
		return
	}
	for _, sql := range sets {
		p.own(sql)
	}
}
