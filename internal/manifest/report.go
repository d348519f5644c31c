package manifest

import (
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

const (
	recentBytes = 64 << 10
)

// Bounded returns the report as it may go into the log.
func (r Report) Bounded() Report {
	return r.within(len(r.Conflicts)+len(r.Joined), branch.ReportBytes)
}

// brief returns the report as every node keeps it in memory.
func (r Report) brief() Report { return r.within(recentConflicts, recentBytes) }

func (r Report) within(most, bytes int) Report {
	r.Conflicts = slices.Clone(r.Conflicts[:min(len(r.Conflicts), most)])
	room := bytes
	for i := range r.Conflicts {
		room = r.Conflicts[i].Fit(room)
	}
	listed := 0
	for room = bytes; listed < min(len(r.Joined), most) && room > 0; listed++ {
		room -= len(r.Joined[listed].Key) + len(r.Joined[listed].Detail)
	}
	r.Joined = slices.Clone(r.Joined[:listed])
	return r
}
