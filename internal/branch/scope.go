package branch

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
	"encoding/hex"
	"io/fs"
	"path"
	"strings"
	"unicode/utf8"
)

// Scope is the part of a branch that credentials open. The zero Scope is all of it.
//
// Limited credentials are stored nowhere. Their user is that of wider ones with a Scope appended, and their secret is a MAC of that
// Scope under the wider secret. So whoever holds credentials can narrow them, nobody can widen them, and any door can check them.
type Scope struct {
	Path     string `json:"path,omitempty"`      // the directory that they see as the tree's root
	Prefix   string `json:"prefix,omitempty"`    // with which the keys of their objects start
	ReadOnly bool   `json:"read_only,omitempty"` // in all three stores
}

const (
	scopeMark = "_"
	maxLogin  = 2000
)

// scopeEncoding keeps a user's name fit for a URL, a header and a shell.
var scopeEncoding = base32.NewEncoding("0123456789abcdefghijklmnopqrstuv").WithPadding(base32.NoPadding)

// Check refuses a Scope that is not in its one form.
func (s Scope) Check() error {
	const longest = 500
	switch {
	case len(s.Path) > longest || len(s.Prefix) > longest:
		return ErrInvalid.Withf("the path or prefix of credentials may have at most %d bytes", longest)
	case s.Path != "" && !fs.ValidPath(s.Path) || s.Path == "." || strings.Contains(s.Path, "\x00"):
		return ErrInvalid.Withf(`%q is not a directory of the tree: write it from the root as "a/b", in UTF-8, with no "." or ".."`, s.Path)
	case !utf8.ValidString(s.Prefix) || strings.Contains(s.Prefix, "\x00"):
		return ErrInvalid.Withf("a prefix must be UTF-8, with no NUL")
	}
	return nil
}

// narrow returns what is left of s within inner, whose Path starts at that of s.
func (s Scope) narrow(inner Scope) (Scope, error) {
	if !strings.HasPrefix(inner.Prefix, s.Prefix) && !strings.HasPrefix(s.Prefix, inner.Prefix) {
		return s, ErrDenied.Withf("the credentials are limited to keys that start with %q (--prefix), and %q does not", s.Prefix, inner.Prefix)
	}
	return Scope{path.Join(s.Path, inner.Path), max(s.Prefix, inner.Prefix), s.ReadOnly || inner.ReadOnly}, inner.Check()
}

// Relative returns a path of the whole tree as the scope shows it, if it does.
func (s Scope) Relative(whole string) (_ string, shown bool) {
	switch s.Path {
	case "":
		return whole, true
	case whole:
		return "", true
	}
	return strings.CutPrefix(whole, s.Path+"/")
}

// Shown returns those of the whole tree's paths that the scope shows, as it does.
func (s Scope) Shown(paths []string) (shown []string) {
	for _, whole := range paths {
		if relative, ok := s.Relative(whole); ok {
			shown = append(shown, relative)
		}
	}
	return shown
}

// Links is Shown for a file's hard links, of which one with a single name has none.
func (s Scope) Links(links []string) []string {
	if shown := s.Shown(links); len(shown) > 1 {
		return shown
	}
	return nil
}

func (s Scope) encode() string {
	mode := "w"
	if s.ReadOnly {
		mode = "r"
	}
	return scopeEncoding.EncodeToString([]byte(mode + s.Path + "\x00" + s.Prefix))
}

func decodeScope(text string) (s Scope, ok bool) {
	raw, err := scopeEncoding.DecodeString(text)
	if err != nil || len(raw) == 0 {
		return s, false
	}
	s.ReadOnly = raw[0] == 'r'
	s.Path, s.Prefix, _ = strings.Cut(string(raw[1:]), "\x00")
	return s, s != Scope{} && s.encode() == text
}

// Limit returns credentials that open no more of a branch than both the given ones and s do.
func (s Scope) Limit(user, secret string) (limitedUser, limitedSecret string, _ error) {
	if s == (Scope{}) {
		return user, secret, nil
	}
	if err := s.Check(); err != nil {
		return "", "", err
	}
	user += scopeMark + s.encode()
	if _, err := ParseLogin(user); err != nil {
		return "", "", err
	}
	return user, narrowSecret(secret, s.encode()), nil
}

func narrowSecret(secret, scope string) string {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte("tine scope " + scope))
	return hex.EncodeToString(mac.Sum(nil)[:20])
}

// Login is what a user's name says, limited or not.
type Login struct {
	Handle ID
	Scope  Scope
	steps  []string // by which it was narrowed
}

// ParseLogin reads a name that came from ID.User, and then from Scope.Limit any number of times.
func ParseLogin(user string) (l Login, err error) {
	whole, rest, limited := strings.Cut(user, scopeMark)
	handle, ok := ParseUser(whole)
	switch {
	case !ok:
		return l, ErrDenied
	case len(user) > maxLogin:
		return l, ErrDenied.Withf("the credentials' paths and prefixes are too long together")
	case limited:
		l.steps = strings.Split(rest, scopeMark)
	}
	for _, step := range l.steps {
		inner, ok := decodeScope(step)
		if !ok {
			return Login{}, ErrDenied
		}
		if l.Scope, err = l.Scope.narrow(inner); err != nil {
			return Login{}, ErrDenied.Withf("%v", err)
		}
	}
	l.Handle = handle
	return l, nil
}

// ParseRole is ParseUser for a name in a statement. That may be a limited user's, which PostgreSQL has cut short.
func ParseRole(name string) (ID, bool) {
	whole, _, _ := strings.Cut(name, scopeMark)
	return ParseUser(whole)
}

// Secret returns the login's, given the one that opens all of its handle.
func (l Login) Secret(whole string) string {
	for _, step := range l.steps {
		whole = narrowSecret(whole, step)
	}
	return whole
}

// ErrReadOnlyScope refuses a write with credentials whose Scope is ReadOnly.
var ErrReadOnlyScope = ErrReadOnly.Withf("these credentials cannot write (--read-only)")
