package mount

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMountOutlivesItsMakerThoughTheAnnouncementEndedLate(t *testing.T) {
	maker := exec.Command("true")
	require.NoError(t, maker.Run())
	ls := &lodgings{expected: map[uint64]*expectation{}, byKey: map[uint64]*lodging{}}
	visit := terms{handed: handed{Request: Request{Dir: t.TempDir()}, Key: 1}}
	ls.expect(&visit.handed, maker.Process.Pid)
	ls.arrive(visit.Key)
	ls.remove(&lodging{terms: visit})
	ls.byKey[visit.Key] = &lodging{terms: visit}
	ls.sweep(census{})
	require.Contains(t, ls.expected, visit.Key, "it was unmounted under its other tenants")
}
