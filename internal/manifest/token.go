package manifest

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/btree"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// MaxTokens bounds the tokens of a cluster.
const MaxTokens = 100_000

const tokenPrefix = "tine_token_"

// TokenID numbers a token. Numbers are never reused, because a token's secret is derived from its own.
type TokenID uint64

// Token is the record of a token with fewer rights than the admin's. It goes
// when it is revoked, or when the handle that it is under is forgotten.
type Token struct {
	ID      TokenID   `cbor:"1,keyasint"`
	Name    string    `cbor:"2,keyasint"`
	Can     []string  `cbor:"3,keyasint"`
	Under   branch.ID `cbor:"4,keyasint"`
	Created int64     `cbor:"5,keyasint"` // Unix milliseconds

	Limits Limits `cbor:"6,keyasint,omitzero"`
	// Tethers says that its forks go with Under. Main is never discarded, and the tokens of earlier releases keep their old rule.
	Tethers bool `cbor:"7,keyasint,omitempty"`
	// Scope limits the credentials that it is given, and what it is told of files and objects.
	Scope branch.Scope `cbor:"8,keyasint,omitzero"`
}

type tokens struct {
	byID   btree.Map[TokenID, Token]
	byName map[string]TokenID
	under  map[branch.ID][]TokenID

	// These follow from the branches' records, and so outlast the tokens.
	spent    map[TokenID]Spent
	tethered map[branch.ID]map[branch.ID]bool // live branches, by their Bounds.Root
}

func newTokens() *tokens {
	return &tokens{
		byName: map[string]TokenID{}, under: map[branch.ID][]TokenID{},
		spent: map[TokenID]Spent{}, tethered: map[branch.ID]map[branch.ID]bool{},
	}
}

func (ts *tokens) link(t Token) {
	ts.byID.Set(t.ID, t)
	ts.byName[t.Name] = t.ID
	ts.under[t.Under] = append(ts.under[t.Under], t.ID)
}

func (ts *tokens) remove(w consensus.Writer, id TokenID) {
	t, _ := ts.byID.Delete(id)
	delete(ts.byName, t.Name)
	ts.under[t.Under] = slices.DeleteFunc(ts.under[t.Under], func(other TokenID) bool { return other == id })
	if len(ts.under[t.Under]) == 0 {
		delete(ts.under, t.Under)
	}
	w.Delete(key(tokenRecord, uint64(id)))
}

// WithoutTokens strips a page of a backup that is being restored, since nothing says which tokens were revoked after it was made.
func WithoutTokens(page *consensus.Page) *consensus.Page {
	if page.Group == GroupID {
		page.Omit(key(tokenRecord))
	}
	return page
}

func (ts *tokens) forgetUnder(w consensus.Writer, gone branch.ID) {
	for _, id := range slices.Clone(ts.under[gone]) {
		ts.remove(w, id)
	}
}

func (s *State) createToken(w consensus.Writer, t Token) Outcome {
	switch {
	case s.handleOf(t.Under).holder == nil:
		return Outcome{Err: branch.ErrDiscarded}
	case s.tokens.byName[t.Name] != 0:
		return Outcome{Err: branch.ErrExists.Withf("a token named %q already exists; revoke it or choose another name", t.Name)}
	case s.tokens.byID.Len() >= MaxTokens:
		return Outcome{Err: branch.ErrLimit.Withf("a cluster holds at most %d tokens; revoke some", MaxTokens)}
	}
	given := t.Name
	for t.ID == 0 || s.tokens.byName[t.Name] != 0 { // a user may have taken a generated name
		s.LastToken++
		t.ID = s.LastToken
		if given == "" {
			t.Name = fmt.Sprint("t", t.ID)
		}
	}
	s.Format = format
	s.tokens.link(t)
	put(w, key(tokenRecord, uint64(t.ID)), t)
	return Outcome{Token: &t}
}

func (s *State) revokeToken(w consensus.Writer, name string) Outcome {
	id := s.tokens.byName[name]
	if bySecret, ok := s.TokenBySecret(name); ok {
		id = bySecret.ID
	}
	if id == 0 {
		return Outcome{Err: branch.ErrNotFound.Withf("no token has that name; see 'tine token list'")}
	}
	s.tokens.remove(w, id)
	return Outcome{}
}

// Tokens returns every token, oldest first.
func (s *State) Tokens() []Token { return s.tokens.byID.Values() }

// TokenSecret returns what a token's bearer presents. It is derived, not stored.
func (s *State) TokenSecret(id TokenID) string {
	mac := hmac.New(sha256.New, s.signingKey(func(e epoch) bool { return e.Token <= id }))
	fmt.Fprint(mac, "token ", id)
	return fmt.Sprintf("%s%d_%x", tokenPrefix, id, mac.Sum(nil)[:20])
}

// Issued reports whether this cluster made a secret, even if its token has been revoked or is newer than this copy.
func (s *State) Issued(secret string) (TokenID, bool) {
	number, _, _ := strings.Cut(strings.TrimPrefix(secret, tokenPrefix), "_")
	id, err := strconv.ParseUint(number, 10, 64)
	return TokenID(id), err == nil && hmac.Equal([]byte(secret), []byte(s.TokenSecret(TokenID(id))))
}

// TokenBySecret returns the token that has a secret, unless it has been revoked.
func (s *State) TokenBySecret(secret string) (Token, bool) {
	id, ok := s.Issued(secret)
	if !ok {
		return Token{}, false
	}
	return s.tokens.byID.Get(id)
}
