package filewire

import "time"

// ClaimTerm is how long a claim that is not renewed keeps others out. No promise
// rests on it: a mount's writes name its claims, and fail if one has been taken.
const ClaimTerm = 10 * time.Second

// Claim is one mount's sole right to grant locks on a file.
type Claim struct {
	_     struct{} `cbor:",toarray"`
	Inode uint64
	Owner uint64 // random, and new each time
}

// ClaimVerb says what to do with a claim, and what a true reply means.
type ClaimVerb byte

// The verbs.
const (
	TakeClaim  ClaimVerb = iota + 1 // it was free, and is now the owner's
	RenewClaim                      // it is still the owner's
	DropClaim
	ProbeClaim // it is free
)

// ClaimRequest may be repeated.
type ClaimRequest struct {
	Verb  ClaimVerb `cbor:"1,keyasint"`
	Claim Claim     `cbor:"2,keyasint"`
}
