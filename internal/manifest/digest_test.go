package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheOrderOfACallsListsIsNotPartOfIt(t *testing.T) {
	type call struct{ Names []string }
	reversed := call{[]string{"b", "a"}}
	require.Equal(t, NewRequest("id", call{[]string{"a", "b"}}).Digest, NewRequest("id", reversed).Digest)
	require.Equal(t, []string{"b", "a"}, reversed.Names)
	require.NotEqual(t, NewRequest("id", call{[]string{"a", "c"}}).Digest, NewRequest("id", reversed).Digest)
}
