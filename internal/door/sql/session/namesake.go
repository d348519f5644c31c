package session

import (
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

var namesakes = []string{"tine", "tine_rows", "tine_run", "tine_main"}

// checkUserPath refuses a text that puts "$user" in a search path of main's, if that would be one of Tine's schemas.
// Only an earlier release attached under such a login: see check_names.sql in package rowstore. This catches mistakes, and is no wall.
// Main's clients have all of the login's rights.
func (p *pipe) checkUserPath(text string) error {
	login := p.home.pool.User()
	if p.branch != nil || !slices.Contains(namesakes, login) || !strings.Contains(text, "$user") || !strings.Contains(strings.ToLower(text), "search_path") {
		return nil
	}
	return sqlstate.Hinted(sqlstate.Errorf(sqlstate.Denied, `permission denied for a schema in search_path: "$user" is Tine's own schema %s`, login),
		`Leave "$user" out, or rename the role that Tine logs in as.`)
}
