package session

import "github.com/tinedb/tine/internal/branch"

// ForbidWrites is called before Start, for a client of a branch whose credentials are read-only.
func (s *Session) ForbidWrites() { s.pipe.watches = true }

// allowed returns the view for which the session's statements are translated and signed. A read-only session's is
// marked as a snapshot's is, so it meets the same two walls. Nothing but the rewriter may have it, since the branch still changes.
func (pl *planner) allowed(view *branch.View) *branch.View {
	if pl.pipe.watches {
		view = new(*view)
		view.ReadOnly = true
	}
	return view
}

// maySignal holds read-only credentials to their own session.
func (p *pipe) maySignal(pid uint32) bool { return !p.watches || pid == p.id }

// shield fits a census to the asker's credentials. Read-only ones cannot open a real database, and so do not see its statements.
func (p *pipe) shield(sessions []Activity) {
	for i := range sessions {
		a := &sessions[i]
		a.Protected = !p.maySignal(a.PID)
		if p.watches && a.Real {
			a.Query = "<insufficient privilege>"
		}
	}
}
