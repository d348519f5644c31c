package policy

import (
	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

var (
	listsPrivileges = lazy.Compile(`(?i)\b(role_(table|column|routine|usage|udt)_grants|(table|column|routine|usage|udt)_privileges|(rel|pro|nsp|typ|att|defacl)acl)\b`)
	spellsGrant     = lazy.Compile(`(?i)\bREVOKE\s|['$]\s*GRANT\s+[%'$]`) // a GRANT of named privileges mostly just asks first whether they are there
)

// CheckListedGrants refuses a query or a body that spells a GRANT or a REVOKE for the privileges that the catalogs list. A branch's list none,
// so it would succeed and change nothing. This catches a mistake, and is no wall.
func CheckListedGrants(text string) {
	if spellsGrant.MatchString(text) && listsPrivileges.MatchString(text) {
		err := syntax.Unsupported("granting or revoking the privileges that the catalogs list")
		err.Hint = "A branch's catalogs show none. Name the roles, or run this on main."
		panic(err)
	}
}
