package sharedfs

import (
	"context"
	"time"

	filecache "github.com/tinedb/tine/internal/files/cache"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

const (
	renewClaimAfter = filewire.ClaimTerm / 4
	// claimLinger keeps a claim past the last unlock, for a database's next transaction.
	claimLinger = 20 * time.Millisecond
)

// claimed reports whether the mount may grant locks on the file.
func (m *FS) claimed(l *locks) bool {
	_, has := m.claims[l]
	return m.cache.Branch.ReadOnly || l.node.retired != nil || has && time.Since(l.renewed) < filewire.ClaimTerm/2
}

// claim takes or renews the claim, and reports whether another mount's is in the way.
func (m *FS) claim(l *locks, shared bool) (taken bool, err error) {
	defer l.occupy()()
	// Two mounts that create one lock file must agree on its inode.
	// And those who come to share a claim must see what was written under it, to whichever file.
	sharing := shared && !l.shared && m.claimed(l)
	if sharing {
		m.flushAll()
		if err := m.announced(nil); err != nil {
			return false, err
		}
	}
	if sharing || m.unborn[l.node] {
		if err := m.flushWhole(l.node); err != nil {
			return false, err
		}
	}
	request := filewire.ClaimRequest{Verb: filewire.RenewClaim, Claim: m.claims[l], Shared: shared}
	if request.Claim.Owner == 0 {
		request.Verb, request.Claim = filewire.TakeClaim, filewire.Claim{Inode: l.node.file.Inode, Owner: filewire.NewSecret()}
	}
	l.shared = l.shared || shared // in case the reply is lost
	m.doubt(l, request.Claim)
	defer m.doubt(l, filewire.Claim{})
	sent := time.Now()
	outcome, err := filecache.Ask(m.ctx, m.cache, filewire.ClaimCall, request)
	switch {
	case err != nil:
		return false, err
	case *outcome == filewire.ClaimFree:
		m.claims[l], l.shared, l.renewed = request.Claim, shared, sent
		m.tendIn(l, renewClaimAfter)
		if l.node.retired != nil { // meanwhile
			m.tendIn(l, 0)
		}
	case *outcome != filewire.ClaimLost:
	case len(l.held) > 0:
		return false, filewire.ErrLockLost
	default:
		delete(m.claims, l)
	}
	return *outcome != filewire.ClaimFree, nil
}

func (m *FS) tendIn(l *locks, delay time.Duration) {
	if l.timer != nil {
		l.timer.Reset(delay)
		return
	}
	l.timer = time.AfterFunc(delay, func() { m.inBackground(func() { m.tend(l) }) })
}

// tend renews a claim while there are locks, and drops it after.
func (m *FS) tend(l *locks) {
	claim, has := m.claims[l]
	needed := len(l.held) > 0 && l.node.retired == nil // a retired file is this mount's alone
	switch due := renewClaimAfter - time.Since(l.renewed); {
	case !has:
	case l.busy:
		m.tendIn(l, claimLinger)
	case needed && due > 0 && l.shared == l.shareable():
		m.tendIn(l, due)
	case needed:
		m.tendIn(l, renewClaimAfter)
		_, _ = m.claim(l, l.shareable()) // if it is lost, writes say so
	default:
		defer l.occupy()()
		m.flushAll() // a lock may guard other files, as a database's does its journal
		m.status(m.announced(nil))
		m.cache.BeginAsking() // a commit under way names the claim
		delete(m.claims, l)
		m.cache.Wire.RUnlock()
		m.doubt(l, claim)
		m.Unlocked(func() { m.disclaim(claim) })
		m.doubt(l, filewire.Claim{})
	}
}

// disclaim saves other mounts from waiting for the claim to expire. A move takes claims along, so it goes to whichever branch has the handle.
func (m *FS) disclaim(claim filewire.Claim) {
	ctx, cancel := context.WithTimeout(context.Background(), filewire.ClaimTerm)
	defer cancel()
	_, _ = filewire.Call(ctx, m.cache.Session.Pinned(0), filewire.ClaimCall, filewire.ClaimRequest{Verb: filewire.DropClaim, Claim: claim})
}

// doubt names a claim that the next process must drop, if this one dies before it knows whether it has it.
func (m *FS) doubt(l *locks, claim filewire.Claim) {
	l.unsure = claim
	m.note(l.node)
}
