package rewrite

import (
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/temporary"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A temporary view or trigger is translated once, and PostgreSQL keeps the result. That stays right
// only while what it was translated for stays as it was, so the session refuses to use it after that.

// tempUser names a temporary view, or a trigger of a temporary table.
type tempUser struct{ relation, trigger string }

// noteTempUser records the schema of a view or trigger that is being translated.
func (t *Translation) noteTempUser(user tempUser) {
	if t.Routine || t.session.Describing || !t.ties.copies && !t.result.readsTable && !t.uses.code {
		return
	}
	if t.branch.tempUsers == nil {
		t.branch.tempUsers = map[tempUser]*schema.Catalog{}
	}
	t.branch.tempUsers[user], t.ties.session = t.Catalog, true
}

// checkTempUsers refuses a statement that may reach an outdated view or trigger.
func (b *Branch) checkTempUsers(sql string, statement *Statement, temp []string) error {
	maps.DeleteFunc(b.tempUsers, func(user tempUser, _ *schema.Catalog) bool {
		return !slices.Contains(temp, user.relation) && !slices.Contains(statement.CreatesTemp, user.relation)
	})
	for user, made := range b.tempUsers {
		writes := user.trigger != ""
		if made == b.catalog || writes && !statement.Writes || parse(sql).GetDropStmt() != nil || !namesRelation(sql, user.relation) || temporary.Extends(b.catalog, made, writes) {
			continue
		}
		return sqlstate.Hinted(unsupported("using a temporary view or trigger of %s after the schema has changed under it", user.relation), "Create it again.")
	}
	return nil
}

func namesRelation(sql, name string) bool {
	return strings.Contains(sql, schema.Quote(name)) || slices.Contains(words.FindAllString(strings.ToLower(sql), -1), name)
}
