package session

import "github.com/tinedb/tine/internal/branch"

// ForbidWrites is called before Start, for a client of a branch whose credentials are read-only.
func (s *Session) ForbidWrites() { s.planner.readOnly = true }

// allowed returns the view for which the session's statements are translated and signed. A read-only session's is
// marked as a snapshot's is, so it meets the same two walls. Nothing but the rewriter may have it, since the branch still changes.
func (pl *planner) allowed(view *branch.View) *branch.View {
	if pl.readOnly {
		view = new(*view)
		view.ReadOnly = true
	}
	return view
}
