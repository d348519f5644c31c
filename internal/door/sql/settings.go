package sqldoor

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"maps"
	"strings"
	"sync"
	"time"
	"unique"

	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// settings are a session's departures from a fresh backend. They never change.
type settings struct {
	values        map[string]string // by lower-case name
	encoded       string            // for applySettingsSQL; "" if there are none
	parsing       string            // those that can change what a statement means
	hidesWarnings bool
}

func newSettings(values map[string]string) *settings {
	delete(values, "synchronous_commit")
	parsing := maps.Clone(values)
	maps.DeleteFunc(parsing, func(name, _ string) bool {
		return name == "application_name" || strings.HasSuffix(name, "_timeout") || strings.Contains(name, ".")
	})
	_, hides := values["client_min_messages"]
	return &settings{values, encodeJSON(values), encodeJSON(parsing), hides}
}

// searchPath is for rewrite.Scope, where empty text means the default.
func (s *settings) searchPath() string {
	if path, set := s.values["search_path"]; set {
		return cmp.Or(path, " ")
	}
	return ""
}

// encodeJSON gives hexadecimal UTF-8, which means the same in every client encoding.
func encodeJSON[T map[string]string | []string](value T) string {
	if len(value) == 0 {
		return ""
	}
	text, _ := json.Marshal(value)
	return unique.Make(hex.EncodeToString(text)).Value()
}

// startSettings takes the settings from a startup message.
func (s *session) startSettings(parameters map[string]string) error {
	values, err := parseOptions(parameters["options"])
	if err != nil {
		return err
	}
	for name, value := range parameters {
		if name != "user" && name != "database" && name != "options" {
			values[strings.ToLower(name)] = value
		}
	}
	for name := range values {
		switch {
		case name == "replication":
			return sqlstate.Hinted(sqlstate.Errorf(sqlstate.Unsupported, "replication connections are not supported"), "Connect to PostgreSQL itself.")
		case s.branch != nil && (name == "role" || name == "session_authorization" || strings.HasPrefix(name, "tine.")):
			return sqlstate.Errorf(sqlstate.Denied, "permission denied to set parameter %q in a branch", name)
		}
	}
	if role, ok := values[rewrite.ReplicationRole]; ok && s.branch != nil {
		delete(values, rewrite.ReplicationRole)
		values[rewrite.BranchReplicationRole] = role
	}
	s.startup = newSettings(values)
	s.settings, s.scope.SearchPath = s.startup, s.startup.searchPath()
	return nil
}

// parseOptions reads the "-c name=value" and "--name=value" of PGOPTIONS.
func parseOptions(options string) (map[string]string, error) {
	values := map[string]string{}
	words := strings.Fields(strings.NewReplacer(`\\`, `\`, `\ `, "\x00").Replace(options))
	for i := 0; i < len(words); i++ {
		word := words[i]
		if word == "-c" && i+1 < len(words) {
			i++
			word += words[i]
		}
		name, value, ok := strings.Cut(strings.ReplaceAll(word, "\x00", " "), "=")
		if !ok || !strings.HasPrefix(name, "-c") && !strings.HasPrefix(name, "--") {
			return nil, sqlstate.Hinted(sqlstate.Errorf(sqlstate.Syntax, "invalid command-line argument for server process: %s", word), "Use -c name=value.")
		}
		values[strings.ToLower(strings.ReplaceAll(name[2:], "-", "_"))] = value
	}
	return values, nil
}

const (
	greetingLife = 10 * time.Second
	maxGreetings = 1024
)

// greetings remembers what the server reports under given startup settings, so
// that most logins never reach it.
type greetings struct {
	mu    sync.Mutex
	known map[greetingKey]*greeting
	since instant
}

type greeting struct {
	status    map[string]string
	isolation string
}

type greetingKey struct {
	pool     *pool
	settings string
}

func (g *greetings) get(key greetingKey) *greeting {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.known == nil || len(g.known) > maxGreetings || g.since.age() > greetingLife {
		g.known, g.since = map[greetingKey]*greeting{}, now()
	}
	return g.known[key]
}

func (g *greetings) put(key greetingKey, known *greeting) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.known[key] = known
}

// greet checks the startup settings, and reports the server's parameters.
func (s *session) greet() error {
	key := greetingKey{s.tenant.pool, s.startup.encoded}
	known := s.door.greetings.get(key)
	if known == nil {
		if !s.acquire() {
			return s.reason()
		}
		known = &greeting{maps.Clone(s.backend.status), s.backend.isolation}
		s.release(true)
		s.door.greetings.put(key, known)
	}
	s.serial.server = known.isolation
	for name, value := range known.status {
		s.tell(name, value)
	}
	return s.ended
}

func (s *session) onParameterStatus(body []byte) {
	fields := wire.Fields{Rest: body}
	name, value := string(fields.String()), string(fields.String())
	s.backend.status[name] = value
	if !s.adopting {
		s.tell(name, value)
	}
}

// tell reports a parameter to the client. The rewriter reads a branch's SQL as
// standard UTF-8, so the server must too.
func (s *session) tell(name, value string) {
	s.client.Begin('S').String(name).String(value).End()
	if name == "standard_conforming_strings" {
		s.backslashes = value == "off"
	}
	if s.branch != nil && (s.backslashes || name == "client_encoding" && value != "UTF8" && value != "SQL_ASCII") {
		s.end(sqlstate.Hinted(sqlstate.Errorf(sqlstate.Unsupported, "%s = %s is not supported in a branch", name, value),
			"Keep client_encoding at UTF8 and standard_conforming_strings on."))
	}
}
