package rowstore

import "github.com/tinedb/tine/internal/branch"

// MainLogin returns the name under which clients log in to main. It is that of the role which they then have, so
// that they find it in pg_roles and can give it objects, unless that name is a branch's.
func (s *Store) MainLogin() string {
	role := s.Config().User
	if _, taken := branch.ParseUser(role); taken {
		return branch.Main.User()
	}
	return role
}
