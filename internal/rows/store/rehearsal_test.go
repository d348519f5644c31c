package rowstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

func TestADryRunThatAltersNothingHasNoLimit(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE boxes (id int PRIMARY KEY)`)
	w.lander.Rehearsal = 0
	a := w.fork(main)
	dry := func() *branch.Merge {
		plan := w.plan(a, main)
		plan.ID = 0
		return plan
	}
	w.alter(a, `CREATE VIEW crates AS SELECT * FROM boxes`)
	w.alter(a, `DROP VIEW crates`)
	w.put(a, "boxes", "7")
	require.Equal(t, branch.Staging{Changes: 1}, w.run(dry()))

	w.alter(a, `ALTER TABLE boxes ADD CHECK (id > 0)`)
	_, err := w.Stage(t.Context(), dry())
	require.ErrorIs(t, err, branch.ErrUnsupported)
	require.Regexp(t, `^a dry run cannot tell .* not at all$`, err.Error())
}
