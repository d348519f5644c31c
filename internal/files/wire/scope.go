package filewire

import "github.com/tinedb/tine/internal/branch"

// Scope returns what the doors limit the session to.
func (s Session) Scope() branch.Scope {
	login, _ := branch.ParseLogin(s.User) // a user that is malformed opens nothing
	return login.Scope
}

// MaxPath is what the session's root leaves of the limit on a path's length.
func (s Session) MaxPath() int { return MaxPath - len(Join(s.Scope().Path, "")) }
