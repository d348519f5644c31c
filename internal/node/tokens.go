package node

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
)

// CreateToken implements api.Tokens.
func (n *node) CreateToken(ctx context.Context, r api.TokenRequest) (reply api.TokenReply, err error) {
	if err := checkToken(r); err != nil {
		return reply, err
	}
	ctx, cancel := n.host.WithTimeout(ctx, callTimeout)
	defer cancel()
	request := manifest.NewRequest(r.RequestID, r)
	var outcome manifest.Outcome
	under, err := n.manifest.Lookup(ctx, cmp.Or(r.Under, branch.MainName))
	if err == nil {
		token := manifest.Token{Name: r.Name, Can: slices.Compact(slices.Sorted(slices.Values(r.Can))), Under: under.Handle(), Created: time.Now().UnixMilli()}
		token.Limits = manifest.Limits{Branches: r.MaxBranches, TTL: life(r.MaxTTLSeconds).TTL, Bytes: r.MaxBytes}
		token.Tethers, token.Scope = token.Under != branch.Main, r.Scope
		outcome, err = n.manifest.Do(ctx, manifest.Command{Request: request, CreateToken: &token})
	} else {
		outcome, err = n.manifest.Earlier(ctx, request, err)
	}
	if err != nil {
		return reply, err
	}
	n.manifest.Read(func(s *manifest.State) {
		reply = api.TokenReply{Token: describeToken(s, *outcome.Token), Secret: s.TokenSecret(outcome.Token.ID)}
	})
	return reply, nil
}

// scopedRights are those whose calls keep to a token's scope.
var scopedRights = []string{"list", "fork", "open", "renew", "accept-loss", "discard", "diff", "log", "reset"}

func checkToken(r api.TokenRequest) error {
	rights := strings.Join(api.Rights(), ", ")
	switch {
	case r.Name == "admin" || r.Name != "" && !validName(r.Name):
		return branch.ErrInvalid.Withf("%.220q cannot name a token: use up to 200 letters, digits and _ . / : @ + = -, other than admin", r.Name)
	case len(r.Can) == 0:
		return branch.ErrInvalid.Withf("say what the token can do: any of %s", rights)
	case r.MaxBranches < 0:
		return branch.ErrInvalid.Withf("a limit on branches must be at least 1, or zero for none")
	}
	for _, right := range r.Can {
		if right != "list" && !slices.Contains(api.Rights(), right) {
			return branch.ErrInvalid.Withf("%.40q is not a right; the rights are %s", right, rights)
		}
		if r.Scope != (api.Scope{}) && !slices.Contains(scopedRights, right) {
			return branch.ErrInvalid.Withf("a token with --path, --prefix or --read-only cannot have the right %s, which shows or changes whole branches; use another token for that", right)
		}
		if r.MaxBytes != 0 && (right == "open" || right == "merge" || right == "revert") {
			return branch.ErrInvalid.Withf("a token with --max-bytes cannot %s, since that writes to branches for which it has reserved nothing; use another token for that", right)
		}
	}
	return cmp.Or(checkTTL(r.MaxTTLSeconds), checkMaxBytes(r.MaxBytes), r.Check())
}

// RevokeToken implements api.Tokens.
func (n *node) RevokeToken(ctx context.Context, r api.TokenRequest) error {
	if r.Name == "" {
		return branch.ErrInvalid.Withf("name the token to revoke")
	}
	ctx, cancel := n.host.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := n.manifest.Do(ctx, manifest.Command{Request: manifest.NewRequest(r.RequestID, r), RevokeToken: r.Name})
	return err
}

// Tokens implements api.Tokens.
func (n *node) Tokens(ctx context.Context) (api.TokensReply, error) {
	reply := api.TokensReply{Tokens: []api.Token{}}
	err := n.readManifest(ctx, func(s *manifest.State) error {
		for _, token := range s.Tokens() {
			reply.Tokens = append(reply.Tokens, describeToken(s, token))
		}
		return nil
	})
	return reply, err
}

func describeToken(s *manifest.State, t manifest.Token) api.Token {
	spent := s.Spent(t.ID)
	return api.Token{
		Name: t.Name, Can: t.Can, Under: s.NameOf(t.Under), Created: time.UnixMilli(t.Created).UTC(),
		Limits:   api.Limits{MaxBranches: t.Limits.Branches, MaxTTLSeconds: t.Limits.TTL.Seconds(), MaxBytes: t.Limits.Bytes},
		Branches: spent.Branches, ReservedBytes: spent.Bytes, Scope: t.Scope,
	}
}

// admitToken implements control.Admitter.
func (n *node) admitToken(ctx context.Context, secret, call string) (_ context.Context, issued bool, err error) {
	bearer := manifest.Bearer{Call: call}
	n.manifest.Read(func(s *manifest.State) { bearer.Token, issued = s.Issued(secret) })
	if !issued {
		return ctx, false, nil
	}
	err = n.readManifest(ctx, func(s *manifest.State) error {
		token, _ := s.TokenBySecret(secret)
		bearer.Scope = token.Scope
		return refusal(s.MayCall(bearer))
	})
	return manifest.WithBearer(ctx, bearer), true, err
}

// mayReach refuses the caller a branch that its token does not reach.
func mayReach(ctx context.Context, s *manifest.State, id branch.ID) error {
	return refusal(s.MayReach(manifest.BearerOf(ctx), id))
}

func refusal(err *branch.Error) error {
	if err == nil {
		return nil
	}
	return err
}
