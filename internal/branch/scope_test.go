package branch

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCredentialsOnlyNarrow(t *testing.T) {
	user, secret, secrets := ID(7).User(), "whole", map[string]bool{"whole": true}
	for _, step := range [][2]Scope{
		{{Path: "a b/é", Prefix: "p/"}, {Path: "a b/é", Prefix: "p/"}},
		{{Path: "c", ReadOnly: true}, {Path: "a b/é/c", Prefix: "p/", ReadOnly: true}},
		{{Prefix: "p/q"}, {Path: "a b/é/c", Prefix: "p/q", ReadOnly: true}},
		{{Prefix: "p"}, {Path: "a b/é/c", Prefix: "p/q", ReadOnly: true}},
	} {
		var err error
		user, secret, err = step[0].Limit(user, secret)
		require.NoError(t, err)
		login, err := ParseLogin(user)
		require.NoError(t, err)
		require.Equal(t, ID(7), login.Handle)
		require.Equal(t, step[1], login.Scope)
		require.Equal(t, secret, login.Secret("whole"))
		require.NotContains(t, secrets, secret)
		secrets[secret] = true
	}
	_, _, err := Scope{Prefix: "other"}.Limit(user, secret)
	require.ErrorIs(t, err, ErrDenied)
}

func TestAScopeHasOneForm(t *testing.T) {
	for _, path := range []string{".", "..", "../a", "a/..", "/a", "a/", "a//b", "\xff", strings.Repeat("a", 501)} {
		_, _, err := Scope{Path: path}.Limit("tine7", "secret")
		require.ErrorIs(t, err, ErrInvalid, path)
		_, err = ParseLogin("tine7_" + Scope{Path: "a"}.encode() + "_" + Scope{Path: path}.encode())
		require.ErrorIs(t, err, ErrDenied, path)
	}
	for _, user := range []string{"tine7_", "tine7_zz", "_" + Scope{Path: "a"}.encode(), "tine7_" + Scope{}.encode()} {
		_, err := ParseLogin(user)
		require.ErrorIs(t, err, ErrDenied, user)
	}
	_, shown := Scope{Path: "task"}.Relative("task2/file")
	require.False(t, shown)
}
