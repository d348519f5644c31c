package schema

import "slices"

// A Switch says when PostgreSQL's trigger on one table fires, where that is not what its owner implies. A trigger of a
// partitioned table has a copy on each partition. A foreign key is four triggers, two at each end, and copies of those.
type Switch struct {
	Event     string `json:"event,omitempty"`    // which of a foreign key's triggers
	Partition Name   `json:"partition,omitzero"` // zero for a table that is not one
	Enabled   string `json:"enabled"`            // as in Trigger
}

// The events of a foreign key.
const (
	ChildInsert  = "insert"
	ChildUpdate  = "update"
	ParentDelete = "parent delete"
	ParentUpdate = "parent update"
)

// Switches has at most one Switch for an event and a partition.
type Switches []Switch

// Get returns when one trigger fires, or usual if no Switch says.
func (all Switches) Get(event string, partition Name, usual string) string {
	for _, s := range all {
		if s.Event == event && s.Partition == partition {
			return s.Enabled
		}
	}
	return usual
}

// With returns a copy that holds next, unless that is only what is usual.
func (all Switches) With(next Switch, usual string) Switches {
	all = slices.DeleteFunc(slices.Clone(all), func(s Switch) bool { return s.Event == next.Event && s.Partition == next.Partition })
	if next.Enabled != usual {
		all = append(all, next)
	}
	if len(all) == 0 {
		return nil
	}
	return all
}
