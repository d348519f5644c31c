package session

// A backend logs in with the database's settings of that moment, and RESET goes back to those. A session's
// defaults are its login's, and in a branch those of its cut. This file makes up the difference.

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/sql/rewrite"
)

// disown marks as unset, for good, the custom settings that a backend was given and the branch was not.
func (s *state) disown(inherited []string) {
	if s.pipe.branch == nil || len(inherited) == 0 {
		return
	}
	unset := strings.Fields(s.startup.values[rewrite.UnsetSettings])
	before := len(unset)
	for _, name := range inherited {
		if _, own := s.startup.values[name]; !own && !slices.Contains(unset, name) {
			unset = append(unset, name)
		}
	}
	if len(unset) == before {
		return
	}
	with := func(old *settings) *settings {
		values := map[string]string{}
		maps.Copy(values, old.values)
		values[rewrite.UnsetSettings] = strings.Join(unset, " ")
		return newSettings(values)
	}
	s.startup = with(s.startup)
	s.setSettings(with(s.settings))
}

// unset queues what blanks some settings, which are named with spaces between.
func (s *state) unset(names string) {
	if names != "" {
		s.pipe.own(rewrite.UnsetSQL, names)
	}
}

var resets = regexp.MustCompile(`(?is)^\s*(?:RESET\s+(.+?)|SET\s+(?:SESSION\s+)?(.+?)\s*(?:=|\sTO\s|\s)\s*DEFAULT)[\s;]*$`)

// followReset gives the rest of a transaction the session's own defaults, after a statement that may have asked for them.
func (s *state) followReset(text string) {
	p := s.pipe
	if len(s.startup.values) == 0 || p.status != open || p.failed() {
		return
	}
	match := resets.FindStringSubmatch(text)
	if match == nil {
		return
	}
	name := strings.NewReplacer(`"`, "", " ", "").Replace(strings.ToLower(match[1] + match[2]))
	values := maps.Clone(s.startup.values)
	unset := strings.Fields(values[rewrite.UnsetSettings])
	if name != "all" {
		maps.DeleteFunc(values, func(other, _ string) bool { return other != name })
		unset = slices.DeleteFunc(unset, func(other string) bool { return other != name })
	}
	s.unset(strings.Join(unset, " "))
	if len(values) > 0 {
		p.own(applySettingsSQL, encodeJSON(values))
	}
}
