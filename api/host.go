package api

import "context"

// RowHosts is the part of the control API that is about row hosts.
type RowHosts interface {
	// AddHost returns at once. The host takes branches when it has copied main.
	AddHost(context.Context, HostRequest) error
	// DrainHost gives a host no new branches, until ResumeHost.
	DrainHost(context.Context, HostRequest) error
	// EvacuateHost moves a host's live branches to the others.
	EvacuateHost(context.Context, EvacuateRequest) (EvacuateReply, error)
	ResumeHost(context.Context, HostRequest) error
	// RemoveHost returns once the host has left the cluster.
	RemoveHost(context.Context, HostRequest) error
	Hosts(context.Context) (HostsReply, error)
}

// HostRequest names a row host.
type HostRequest struct {
	RequestID string `json:"request_id,omitempty"` // of a removal
	Name      string `json:"name"`
	URL       string `json:"url,omitempty"` // to add it: a superuser's, of an empty database
	// NoStandby adds a host although it has no synchronous standby, so that its loss is that of its branches' rows.
	NoStandby bool `json:"no_standby,omitempty"`
	// Discard lets a removal discard the live branches on the host, and their descendants. It is refused if one of those has moved away.
	Discard bool `json:"discard,omitempty"`
	// Lost removes a host that will not answer again.
	Lost bool `json:"lost,omitempty"`
}

// EvacuateRequest names a row host that branches are to leave.
type EvacuateRequest struct {
	Name     string   `json:"name"`
	Branches []string `json:"branches,omitempty"` // default: all that it has
	// EndReverts gives up the reverts of merges into the branches that move.
	EndReverts bool `json:"end_reverts,omitempty"`
}

// EvacuateReply says what has become of them.
type EvacuateReply struct {
	Moved int               `json:"moved"`
	Stay  map[string]string `json:"stay"` // why, by name
}

// HostsReply lists the row hosts, oldest first.
type HostsReply struct {
	Hosts []HostStatus `json:"hosts"`
}

// HostStatus is one row host, as the answering node sees it.
type HostStatus struct {
	Name       string  `json:"name"`
	State      string  `json:"state"` // joining, active, draining, leaving, lost or severed
	Problem    string  `json:"problem,omitempty"`
	LagSeconds float64 `json:"lag_seconds"` // behind main
	Branches   int     `json:"branches"`    // live
	Held       Usage   `json:"held"`        // beyond its copy of main's current rows
	// NoStandby says that it commits without waiting for a standby, and so may have the only copy of its branches' rows.
	NoStandby bool `json:"no_standby,omitempty"`
	// Strained says that it is passed over for new branches, since it is behind main or has a lasting queue.
	Strained bool `json:"strained,omitempty"`
	// LodgesWith names the host to whose machine it has failed over. Its branches then move to the others, and it gets no new ones.
	LodgesWith string `json:"lodges_with,omitempty"`
}
