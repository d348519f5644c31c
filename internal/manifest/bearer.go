package manifest

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// Bearer is a token in use for one call. The zero Bearer is the admin.
//
// A command carries its bearer, and is judged as it is applied. So no name can pass to
// another branch, and no token can be revoked, between the judgement and the deed.
type Bearer struct {
	Token TokenID `cbor:"1,keyasint"`
	Call  string  `cbor:"2,keyasint"`
	// Scope is the token's, as read when the call began, since the token may be revoked before the reply is made.
	Scope branch.Scope `cbor:"-"`
}

type bearerKey struct{}

// WithBearer returns a context whose commands are the bearer's.
func WithBearer(ctx context.Context, b Bearer) context.Context {
	return context.WithValue(ctx, bearerKey{}, b)
}

// BearerOf returns whose call ctx belongs to.
func BearerOf(ctx context.Context) Bearer {
	b, _ := ctx.Value(bearerKey{}).(Bearer)
	return b
}

// sign marks a command as the bearer's. Each token has request ids of its own,
// or it could repeat another's call and be handed the credentials in its outcome.
func (b Bearer) sign(c Command) Command {
	if b.Token == 0 {
		return c
	}
	c.Bearer, c.Request = &b, b.own(c.Request)
	if c.Fork != nil && c.Fork.Rebase != nil {
		c.Fork = new(*c.Fork)
		c.Fork.Rebase = new(*c.Fork.Rebase)
		c.Fork.Rebase.Request = b.own(c.Fork.Rebase.Request)
	}
	return c
}

func (b Bearer) own(request *Request) *Request {
	if request == nil {
		return nil
	}
	own := sha256.Sum256(binary.BigEndian.AppendUint64(request.ID[:], uint64(b.Token)))
	return &Request{ID: [16]byte(own[:]), Digest: request.Digest, AsGiven: request.AsGiven}
}

// ErrRevoked refuses a token that no longer exists.
var ErrRevoked = branch.ErrDenied.Withf("this token has been revoked, or the branches that it was for are gone")

// Actor returns the name under which a bearer's merges are logged.
func (s *State) Actor(b Bearer) string {
	if b.Token == 0 {
		return "admin"
	}
	t, _ := s.tokens.byID.Get(b.Token)
	return t.Name
}

// MayCall refuses a call that the token could make on no branch. Any token can list the
// branches that it reaches, and one that can fork can open and renew the forks that it made, and accept their losses.
func (s *State) MayCall(b Bearer) *branch.Error {
	t, ok := s.tokens.byID.Get(b.Token)
	switch {
	case !ok:
		return ErrRevoked
	case b.Call == "list", slices.Contains(t.Can, b.Call), ownersCall(b.Call) && slices.Contains(t.Can, "fork"):
		return nil
	}
	return branch.ErrDenied.Withf("token %q cannot %s; it can only %v", t.Name, b.Call, t.Can)
}

func ownersCall(call string) bool { return call == "open" || call == "renew" || call == "accept-loss" }

// MayReach refuses a call on any branch that is not the bearer's to make it on.
func (s *State) MayReach(b Bearer, ids ...branch.ID) *branch.Error {
	if b.Token == 0 {
		return nil
	}
	if err := s.MayCall(b); err != nil {
		return err
	}
	t, _ := s.tokens.byID.Get(b.Token)
	for _, id := range ids {
		n := s.node(id)
		switch {
		case n == nil: // the call itself finds that it is gone
		case !s.isUnder(n, t.Under):
			return branch.ErrDenied.Withf("token %q reaches only %q and its descendants", t.Name, s.NameOf(t.Under))
		case b.Call == "open" && id == branch.Main:
			return branch.ErrDenied.Withf("main's credentials can change anything, so only the admin token opens it")
		case ownersCall(b.Call) && n.Maker != t.ID && !slices.Contains(t.Can, b.Call):
			return branch.ErrDenied.Withf("token %q can %s only the branches that it forked", t.Name, b.Call)
		}
	}
	return nil
}

// authorize judges the commands that a call begins with. Those that follow from them need no leave.
func (s *State) authorize(c *Command) *branch.Error {
	if c.Bearer == nil {
		return nil
	}
	var ids []branch.ID
	switch {
	case c.Fork != nil:
		ids = []branch.ID{c.Fork.Cut.Branch}
		c.Fork.maker = c.Bearer.Token
		if c.Fork.Reset != nil {
			ids = append(ids, s.idsOf([]string{c.Fork.Reset.Name})...)
			return cmp.Or(s.MayReach(*c.Bearer, ids...), s.mayReset(c.Bearer.Token, c.Fork.Reset.Name))
		}
		if c.Fork.Rebase != nil {
			ids = append(ids, s.idsOf([]string{c.Fork.Rebase.Name})...)
		}
	case c.Renew != nil:
		return cmp.Or(s.MayReach(*c.Bearer, s.idsOf(c.Renew.Names)...), s.checkRenewal(c.Bearer.Token, c.Renew))
	case c.AcceptLoss != nil:
		ids = s.idsOf(c.AcceptLoss)
	case c.Discard != nil:
		ids = s.idsOf(c.Discard)
	case c.Intend != nil && c.Bearer.Call == "diff" && (s.StemsFrom(c.Intend.Cut.Branch, c.Intend.Target) || s.diffsFormerAncestor(c.Intend)):
		// It shows only what the branches below the target wrote, and what that replaced. Any of them may have removed a secret.
		ids = []branch.ID{c.Intend.Cut.Branch}
		for n, target := s.node(ids[0]), s.node(c.Intend.Target).origin(); n.origin() != target && n.ID != branch.Main; n = n.parent {
			ids = append(ids, n.ID)
		}
	case c.Intend != nil:
		ids = []branch.ID{c.Intend.Cut.Branch, c.Intend.Target}
	default:
		return nil
	}
	if err := s.MayReach(*c.Bearer, ids...); err != nil || c.Intend == nil {
		return err
	}
	return s.checkVeils(*c.Bearer, c.Intend)
}

// mayReset keeps a token with a scope from undoing what it may not write, in a branch that is not its own.
func (s *State) mayReset(id TokenID, name string) *branch.Error {
	t, _ := s.tokens.byID.Get(id)
	if n := s.names[name]; n != nil && n.Maker != id && t.Scope != (branch.Scope{}) {
		return branch.ErrDenied.Withf("token %q is limited by --path, --prefix or --read-only, and a reset changes the whole branch; it can reset only the branches that it forked", t.Name)
	}
	return nil
}

func (s *State) idsOf(names []string) (ids []branch.ID) {
	for _, name := range names {
		if n := s.names[name]; n != nil {
			ids = append(ids, n.ID)
		}
	}
	return ids
}
