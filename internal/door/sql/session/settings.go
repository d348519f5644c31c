package session

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"unique"

	"github.com/tinedb/tine/internal/rows/setting"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// doorSettings belong to the door's connection, which outlives the client. Changing them has no effect, even on main.
var doorSettings = []string{"synchronous_commit", "idle_session_timeout", "client_connection_check_interval"}

// settings are a session's departures from a fresh backend. They never change.
type settings struct {
	values            map[string]string // by lower-case name
	encoded           string            // for applySettingsSQL; "" if there are none
	digest            [sha256.Size]byte // of encoded
	custom            []string          // the names of the custom ones, sorted
	parsing           string            // those that can change what a statement means
	isolation         string            // the default level, if it is not the server's
	hidesWarnings     bool
	readsOnly         bool // by default
	timesTransactions bool // the server must see them, to end them
}

func newSettings(values map[string]string) *settings {
	for _, name := range doorSettings {
		delete(values, name)
	}
	delete(values, rewrite.DefinedSettings)
	custom := slices.DeleteFunc(slices.Sorted(maps.Keys(values)), func(name string) bool { return !strings.Contains(name, ".") })
	parsing := maps.Clone(values)
	maps.DeleteFunc(parsing, func(name, _ string) bool {
		return name == "application_name" || strings.HasSuffix(name, "_timeout") || strings.Contains(name, ".")
	})
	isSet := func(name string) bool { return values[name] != "" && values[name] != "0" }
	encoded := encodeJSON(values)
	return &settings{
		values: values, custom: custom, encoded: encoded, digest: sha256.Sum256([]byte(encoded)), parsing: encodeJSON(parsing), isolation: values["default_transaction_isolation"],
		hidesWarnings:     isSet("client_min_messages"),
		readsOnly:         isSet("default_transaction_read_only") && values["default_transaction_read_only"] != "off",
		timesTransactions: isSet("idle_in_transaction_session_timeout") || isSet("transaction_timeout"),
	}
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

// startupSettings reads the parameters of a startup message. branch is nil on main.
func startupSettings(parameters map[string]string, branch *rewrite.Branch) (*settings, error) {
	values, err := parseOptions(parameters["options"])
	if err != nil {
		return nil, err
	}
	for name, value := range parameters {
		if name != "user" && name != "database" && name != "options" {
			values[strings.ToLower(name)] = value
		}
	}
	delete(values, "connect_timeout") // it is in the clients' URLs, and some drivers pass on what they do not know
	if _, asked := values["replication"]; asked {
		return nil, sqlstate.Hinted(sqlstate.Errorf(sqlstate.Unsupported, "replication connections are not supported"), "Connect to PostgreSQL itself.")
	}
	if branch != nil {
		err = limitSettings(values)
		delete(values, rewrite.UnsetSettings)
		branch.AddDefaults(values)
	}
	return newSettings(values), err
}

// limitSettings holds a login's settings to what a branch may have.
func limitSettings(values map[string]string) error {
	if role, ok := values[rewrite.ReplicationRole]; ok {
		delete(values, rewrite.ReplicationRole)
		values[rewrite.BranchReplicationRole] = role
	}
	for name, value := range values {
		rule, err := setting.RuleOf(name)
		switch {
		case err != nil:
			return err
		case rule == setting.Held:
			delete(values, name)
			continue
		}
		values[name], err = rule.Limit(name, value)
		if err != nil {
			return err
		}
	}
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
