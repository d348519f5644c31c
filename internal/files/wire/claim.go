package filewire

import "time"

// ClaimTerm is how long a claim that is not renewed keeps others out. No promise
// rests on it: a mount's writes name its claims, and fail if one has been taken.
const ClaimTerm = 10 * time.Second

// Claim is one mount's right to grant locks on a file: any locks, or beside other mounts, shared ones.
type Claim struct {
	_     struct{} `cbor:",toarray"`
	Inode uint64
	Owner uint64 // random, and new each time
}

// ClaimVerb says what to do with a claim.
type ClaimVerb byte

// The verbs.
const (
	TakeClaim  ClaimVerb = iota + 1
	RenewClaim           // which may also change whether it is shared
	DropClaim
	ProbeClaim // as TakeClaim, but changing nothing
)

// ClaimRequest may be repeated.
type ClaimRequest struct {
	Verb   ClaimVerb `cbor:"1,keyasint"`
	Claim  Claim     `cbor:"2,keyasint"`
	Shared bool      `cbor:"3,keyasint,omitempty"`
}

// ClaimOutcome says what was in a request's way. Unless that is nothing, it changed nothing.
type ClaimOutcome byte

// The outcomes.
const (
	ClaimFree   ClaimOutcome = iota + 1
	ClaimTaken               // another mount has an exclusive claim
	ClaimShared              // others have shared ones
	ClaimLost                // the claim to renew is no longer the owner's
)
