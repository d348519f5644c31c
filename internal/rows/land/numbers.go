package land

import (
	"fmt"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
)

// checkNumbers refuses a merge whose two sides have each given one number to another object, as PostgreSQL can once its OIDs have
// wrapped around. It would take the two for one.
func (ck *checker) checkNumbers() {
	if ck.plan.Undo != nil {
		return
	}
	withMain := ck.target.IsMainNow() || ck.plan.Source.Branch == branch.Main
	mayBeOne := ck.agreement.doubts.Unfit || !withMain && ck.agreement.doubts.Apart != nil
	for _, pair := range ddl.Clashes(ck.agreed, ck.ours, ck.found, mayBeOne) {
		ck.refuse("", pair[0], fmt.Sprintf("it has the same OID as the target's %s, since PostgreSQL's have wrapped around; make one of the two again, and drop the old one", pair[1]))
	}
}
