package manifest

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/codec"
)

func TestAForksLabelsAreRememberedOnce(t *testing.T) {
	s, labels := newScript(t), map[string]string{"key": strings.Repeat("x", 250)}
	command := Command{Request: NewRequest("id", "call"), Fork: &Fork{Cut: s.cut("main"), Count: 100, Labels: labels}}
	first := s.apply(command)
	require.Equal(t, labels, first.Branches[99].Labels)
	require.Equal(t, first, s.apply(command))
	require.Less(t, len(codec.Marshal(newRemembered([8]byte{}, first))), 100*100)
}
