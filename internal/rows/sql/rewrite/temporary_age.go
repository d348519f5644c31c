package rewrite

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/temporary"
)

// A temporary view or trigger is translated once, and PostgreSQL keeps the result. That stays right
// only while what it was translated for stays as it was, so the session refuses to use it after that.

// tempUser names a temporary view, or a trigger of a temporary table.
type tempUser struct{ relation, trigger string }

// noteTempUser records the schema of a view or trigger that is being translated.
func (t *Translation) noteTempUser(user tempUser) {
	if !t.ties.copies && !t.result.readsTable && !t.uses.code {
		return
	}
	if t.Routine { // whichever session runs it will have to note that
		t.space.tempUsers.Store(user, true)
		t.sought.noteUse(user.relation, "CREATE")
		return
	}
	if t.session.Describing {
		return
	}
	if t.branch.tempUsers == nil {
		t.branch.tempUsers = map[tempUser]*schema.Catalog{}
	}
	t.branch.tempUsers[user], t.ties.session = t.Catalog, true
}

// expectTempUsers notes those that the code which is about to run may make. The next statement forgets any whose relation has not appeared.
func (b *Branch) expectTempUsers() {
	b.space.tempUsers.Range(func(key, _ any) bool {
		if b.tempUsers == nil {
			b.tempUsers = map[tempUser]*schema.Catalog{}
		}
		if user := key.(tempUser); b.tempUsers[user] == nil {
			b.tempUsers[user] = b.catalog
		}
		return true
	})
}

// noteOutdated lists the relations whose view or trigger is outdated, for tine_run.same_temporary. The token carries them to the functions' copies.
func (b *Branch) noteOutdated(statement *Statement, temp []string) {
	maps.DeleteFunc(b.tempUsers, func(user tempUser, _ *schema.Catalog) bool {
		return !slices.Contains(temp, user.relation) && !slices.Contains(statement.CreatesTemp, user.relation)
	})
	if statement.RunsCode {
		defer b.expectTempUsers()
	}
	var names []string
	for user, made := range b.tempUsers {
		if made != b.catalog && !temporary.Extends(b.catalog, made, user.trigger != "") {
			names = append(names, user.relation)
		}
	}
	outdated := ""
	if names != nil {
		slices.Sort(names)
		outdated = string(must(json.Marshal(names)))
	}
	if outdated != b.outdated {
		b.outdated = outdated
		b.sign()
	}
}
