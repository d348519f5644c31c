package land

import (
	"fmt"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
)

// checkNumbers refuses a merge whose two sides have each given one number to another object, as PostgreSQL can once its OIDs have
// wrapped around. It would take the two for one.
func (st *staging) checkNumbers() {
	if st.plan.Undo != nil {
		return
	}
	withMain := st.target.IsMainNow() || st.plan.Source.Branch == branch.Main
	mayBeOne := st.agreement.doubts.Unfit || !withMain && st.agreement.doubts.Apart != nil
	for _, pair := range ddl.Clashes(st.agreed, st.ours, st.found, mayBeOne) {
		st.refuse("", pair[0], fmt.Sprintf("it has the same OID as the target's %s, since PostgreSQL's have wrapped around; make one of the two again, and drop the old one", pair[1]))
	}
}
