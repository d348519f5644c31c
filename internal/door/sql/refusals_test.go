package sqldoor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/realdb"
	"github.com/tinedb/tine/internal/rows/setting"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

func TestRefusalsAreToldFromAClientsOwnErrors(t *testing.T) {
	outlasted := func(v realdb.Vitals) error {
		_, err := Limits{}.WithDefaults().Outlasted(v)
		return err
	}
	const long = 1000 * time.Hour
	_, forbidden := setting.RuleOf("log_statement")
	for want, errs := range map[api.RefusalKind][]error{
		api.RefusalUnsupported: {forbidden, sqlstate.Errorf(sqlstate.Unsupported, "DO in language plperl is not supported in a branch")},
		api.RefusalLimit: {
			outlasted(realdb.Vitals{Running: long}), outlasted(realdb.Vitals{Idle: long}), outlasted(realdb.Vitals{Open: long}),
			branch.ErrLimit, bind.ErrTooComplex, syntax.ErrTooDeep,
			sqlstate.Errorf(sequenceLimit, `nextval: this branch has used its share of sequence "s"`),
		},
		api.RefusalFailure: {
			pool.ErrBusy, session.ErrLost, errShutdown, branch.ErrUnavailable, branch.ErrInternal,
			sqlstate.Errorf(sqlstate.Serialization, "no keys have come from main"),
			sqlstate.Errorf(sqlstate.Serialization, "could not serialize access due to a concurrent change of the schema"),
		},
		api.RefusalDoubtful: {
			sqlstate.Errorf("40P01", "deadlock detected"),
			sqlstate.Errorf(sqlstate.LockNotAvailable, "canceling statement due to lock timeout"),
			sqlstate.Errorf(sqlstate.Canceled, "canceling statement due to statement timeout"),
			sqlstate.Errorf("54000", `index row size 2712 exceeds btree version 4 maximum 2704 for index "t_pkey"`),
			sqlstate.Errorf(sqlstate.Denied, "permission denied for table t"),
			sqlstate.Errorf(sqlstate.Serialization, "could not serialize access due to read/write dependencies among transactions"),
		},
		"": {
			sqlstate.Errorf(sequenceLimit, `nextval: reached maximum value of sequence "s" (9)`),
			sqlstate.Errorf(sqlstate.Unsupported, "cached plan must not change result type"),
			sqlstate.Errorf(sqlstate.Unsupported, "cannot use subquery in check constraint"),
			sqlstate.Errorf(sqlstate.Canceled, "canceling statement due to user request"),
			sqlstate.Errorf(sqlstate.Serialization, "could not serialize access due to concurrent update"),
		},
	} {
		for _, failure := range errs {
			message, err := session.Response(failure).Encode(nil)
			require.NoError(t, err)
			kind, _ := classify(codeAndMessage(message[wire.HeaderSize:]))
			require.Equal(t, want, kind, failure)
		}
	}
}
