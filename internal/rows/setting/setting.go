// Package setting says which of PostgreSQL's settings a branch may change, and how far.
//
// Branches share main's server, so a setting that nobody has listed here is refused.
// Every way to change one consults this list: SET, set_config, a function's SET clause
// and the options of a login.
package setting

import (
	_ "embed"
	"slices"
	"strconv"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A Rule is Free, Held, or else the most that the setting may be, as SHOW spells it.
type Rule string

// The rules that are not a number.
const (
	Free Rule = "free"
	Held Rule = "held" // a change is accepted, and has no effect
)

const invalidValue = "22023"

//go:embed settings.txt
var list string

// Rules has every built-in setting that a branch may name, in lower case.
var Rules = parse(list)

func parse(list string) map[string]Rule {
	rules := map[string]Rule{}
	for line := range strings.Lines(list) {
		words := strings.Fields(line)
		if len(words) == 0 || words[0] == "#" {
			continue
		}
		for _, name := range words[1:] {
			rules[name] = Rule(words[0])
		}
	}
	return rules
}

// unkept are set by the door or the client for each connection, or for each transaction, or name a place on one server,
// or are unknown to the versions that pg_upgrade may take a cut to.
var unkept = strings.Fields(`application_name client_encoding standard_conforming_strings synchronous_commit plan_cache_mode enable_seqscan
	transaction_deferrable transaction_isolation transaction_read_only default_tablespace force_parallel_mode`)

// Inherited lists the built-in settings that a branch has as main had them at its cut.
func Inherited() (names []string) {
	for name, rule := range Rules {
		if rule != Held && !slices.Contains(unkept, name) {
			names = append(names, name)
		}
	}
	return names
}

// RuleOf refuses a setting that a branch may not change. A name with a dot is an
// application's own, or an extension's, whose rights the server checks.
func RuleOf(name string) (Rule, error) {
	lower := strings.ToLower(name)
	if rule, known := Rules[lower]; known {
		return rule, nil
	}
	if strings.Contains(lower, ".") && !strings.HasPrefix(lower, "tine.") {
		return Free, nil
	}
	return "", sqlstate.Errorf(sqlstate.Denied, `permission denied to set parameter "%s" in a branch`, name)
}

// Limit returns the value that a branch gets when it asks for one. The rule must not be Held.
func (r Rule) Limit(name, value string) (string, error) {
	if r == Free {
		return value, nil
	}
	most, _ := amount(string(r))
	asked, ok := amount(value)
	switch {
	case !ok:
		return "", sqlstate.Errorf(invalidValue, `invalid value for parameter "%s": "%s"`, name, value)
	case asked > most:
		return string(r), nil
	default:
		return value, nil
	}
}

var (
	quantity = lazy.Compile(`^\s*([-+.0-9eE]+)\s*([kMGT]?B)?\s*$`)
	// Each capped setting is a plain number, or an amount of memory whose own unit is kB.
	units = map[string]float64{"": 1, "B": 1.0 / 1024, "kB": 1, "MB": 1 << 10, "GB": 1 << 20, "TB": 1 << 30}
)

func amount(value string) (float64, bool) {
	parts := quantity.FindStringSubmatch(value)
	if parts == nil {
		return 0, false
	}
	number, err := strconv.ParseFloat(parts[1], 64)
	return number * units[parts[2]], err == nil
}
