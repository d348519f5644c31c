package api

import (
	"context"
	"time"
)

// Tokens is the part of the control API that makes tokens with fewer rights than the admin's.
type Tokens interface {
	CreateToken(context.Context, TokenRequest) (TokenReply, error)
	// RevokeToken takes effect on every node before it returns. The credentials that the token has fetched stay valid.
	RevokeToken(context.Context, TokenRequest) error
	Tokens(context.Context) (TokensReply, error)
}

// Rights lists what a token can be allowed. Each is the name of a call.
func Rights() []string {
	return []string{"fork", "open", "renew", "accept-loss", "discard", "diff", "log", "merge", "revert", "reset", "rebase", "status"}
}

// TokenRequest describes a new token, or names one to revoke.
type TokenRequest struct {
	RequestID string   `json:"request_id,omitempty"`
	Name      string   `json:"name,omitempty"`  // default: generated
	Can       []string `json:"can,omitempty"`   // some of Rights
	Under     string   `json:"under,omitempty"` // it reaches only this branch and its descendants; default main
	Limits
	Scope // of all the credentials and diffs that it is given
}

// Limits bound what a token can make. A zero field sets no bound.
type Limits struct {
	// MaxBranches is how many of the forks and snapshots that it has made can be live at once.
	MaxBranches int `json:"max_branches,omitempty"`
	// MaxTTLSeconds is how long it can keep a branch, from when that was made. It is also its forks' default time to live.
	MaxTTLSeconds float64 `json:"max_ttl_seconds,omitempty"`
	// MaxBytes is what the MaxBytes of its forks can add up to. One counts for as long as it or any descendant is live.
	MaxBytes int64 `json:"max_bytes,omitempty"`
}

// Token describes a token, without its secret.
type Token struct {
	Name    string    `json:"name"`
	Can     []string  `json:"can"`
	Under   string    `json:"under"`
	Created time.Time `json:"created"`
	Limits
	Scope
	Branches      int   `json:"branches"`       // that count against MaxBranches now
	ReservedBytes int64 `json:"reserved_bytes"` // of MaxBytes
}

// TokenReply is a new token. Its secret is shown only here.
type TokenReply struct {
	Token
	Secret string `json:"token"`
}

// TokensReply lists the tokens, oldest first.
type TokensReply struct {
	Tokens []Token `json:"tokens"`
}
