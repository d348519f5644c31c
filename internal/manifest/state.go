// Package manifest is the one log that orders forks, merges, discards and
// reclaim. Its rules are a deterministic state machine, State; Manifest runs
// them over a Raft group that every node follows.
package manifest

import (
	"time"

	"github.com/tidwall/btree"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/branch/ancestry"
	"github.com/tinedb/tine/internal/consensus"
)

// State is the manifest's contents. Apply changes the stored records and their
// copy in memory together; everything else in State is derived from the records.
//
// The invariant that reclaim rests on: a branch's record stays while any child's
// record or any merge names it, a cut stays while any branch or merge holds it,
// and no cut is accepted that precedes the horizon. So whatever a reader can
// still ask for is either in a listed cut or later than the horizon.
type State struct {
	root
	branches btree.Map[branch.ID, *node]
	handles  btree.Map[branch.ID, *handle]
	names    map[string]*node
	expiring *btree.BTreeG[*node] // live branches with a TTL, soonest first
	heirs    map[branch.ID]*node
	unfenced map[branch.ID]*node
	retired  map[branch.ID]*node
	cuts     map[uint64]*heldCut // by marker
	merges   btree.Map[branch.MergeID, *Merge]
	recent   []Merge // ended, oldest first
	receipts receipts
	writers  ancestry.Writers
	hosts    btree.Map[branch.HostID, *Host]
	tokens   *tokens
	shelf    Shelf
	real     btree.Map[branch.ID, *node] // the live databases that are real

	kept      btree.Map[branch.MergeID, *Kept]
	keptUntil time.Duration // no Kept expires sooner
	borrowers map[branch.ID]*node

	onDiscard func(branch.ID) // may be nil

	// replaying is set while a command from before format 7 is applied. Its outcome may have been acknowledged, and other copies may have
	// applied it before the upgrade, so it must write just what it did then. See journal/logs-of-earlier-releases.md.
	replaying bool
	// before9 is the same for a command from before format 9.
	before9 bool
}

// root is the record that holds the manifest's counters.
type root struct {
	Format     int            `cbor:"1,keyasint"`
	Secret     string         `cbor:"2,keyasint"`
	Shards     int            `cbor:"3,keyasint"`
	NextBranch branch.ID      `cbor:"4,keyasint"`
	NextMerge  branch.MergeID `cbor:"5,keyasint"`
	// Clock is how long the manifest has had a leader. TTLs run on it, so that
	// no wall clock that jumps can discard a branch early.
	Clock   time.Duration  `cbor:"6,keyasint"`
	Horizon branch.Horizon `cbor:"7,keyasint"`
	Latest  branch.RowCut  `cbor:"8,keyasint"`           // the latest cut accepted
	Hold    branch.Hold    `cbor:"9,keyasint,omitempty"` // while it stands, no fork or merge begins

	LastHost   branch.HostID `cbor:"10,keyasint,omitempty"`
	LastOnMain branch.ID     `cbor:"11,keyasint,omitempty"` // as Host.Last, once there has been a row host
	Round      uint64        `cbor:"12,keyasint,omitempty"` // the turns that every host counts as having had

	LastToken TokenID `cbor:"30,keyasint,omitempty"`
	Epochs    []epoch `cbor:"60,keyasint,omitempty"` // one for each restore
	HadReal   bool    `cbor:"90,keyasint,omitempty"` // some branch could make real databases
}

// NewState returns the state of a cluster that has not been founded.
func NewState() *State {
	return &State{
		borrowers: map[branch.ID]*node{},

		names:    map[string]*node{},
		expiring: btree.NewBTreeGOptions(expiresSooner, btree.Options{NoLocks: true}),
		heirs:    map[branch.ID]*node{},
		unfenced: map[branch.ID]*node{},
		retired:  map[branch.ID]*node{},
		cuts:     map[uint64]*heldCut{},
		receipts: newReceipts(),
		writers:  ancestry.NewWriters(),
		tokens:   newTokens(),
	}
}

// Command is one entry of the log. At most one of its operations is set; with
// none, it only asks for the Request's outcome. Every command may be repeated.
type Command struct {
	Request *Request `cbor:"1,keyasint,omitempty"`
	Bearer  *Bearer  `cbor:"30,keyasint,omitempty"` // nil for the admin, and for the cluster itself
	Meant   Meant    `cbor:"131,keyasint,omitempty"`
	Format  int      `cbor:"132,keyasint,omitempty"` // of its proposer, by whose rules it is applied; zero before 7

	Found   *Found          `cbor:"2,keyasint,omitempty"`
	Tick    *Tick           `cbor:"3,keyasint,omitempty"`
	Fork    *Fork           `cbor:"4,keyasint,omitempty"`
	Renew   *Renew          `cbor:"5,keyasint,omitempty"`
	Discard []string        `cbor:"6,keyasint,omitempty"`
	Fenced  []branch.ID     `cbor:"7,keyasint,omitempty"`
	Forget  []branch.ID     `cbor:"8,keyasint,omitempty"`
	Horizon *branch.Horizon `cbor:"9,keyasint,omitempty"`
	Intend  *Merge          `cbor:"10,keyasint,omitempty"`
	Decide  *Decide         `cbor:"11,keyasint,omitempty"`
	Finish  branch.MergeID  `cbor:"12,keyasint,omitempty"`
	Hold    branch.Hold     `cbor:"13,keyasint,omitempty"`

	Revealed branch.Version   `cbor:"17,keyasint,omitempty"`  // is part of Finish; see branch.Undo
	Stepped  []branch.Version `cbor:"170,keyasint,omitempty"` // likewise

	AddHost    *Host       `cbor:"14,keyasint,omitempty"`
	HostHealth *HostHealth `cbor:"15,keyasint,omitempty"`
	MoveHost   *MoveHost   `cbor:"16,keyasint,omitempty"`
	HostSeated *HostSeated `cbor:"150,keyasint,omitempty"`

	CreateDatabase *CreateDatabase `cbor:"20,keyasint,omitempty"`
	DropDatabase   branch.ID       `cbor:"21,keyasint,omitempty"`
	Inherit        *Inherit        `cbor:"22,keyasint,omitempty"` // is part of Fork
	Shipped        *Shipped        `cbor:"23,keyasint,omitempty"`

	Marker *branch.RowCut `cbor:"41,keyasint,omitempty"` // which its server must have from now on; only in the logs of earlier releases

	Books *MoveBooks `cbor:"140,keyasint,omitempty"`

	Skip     *Skip          `cbor:"60,keyasint,omitempty"`
	Withdraw branch.MergeID `cbor:"61,keyasint,omitempty"`
	Refusal  *branch.Error  `cbor:"62,keyasint,omitempty"` // the Request's outcome, unless it has one or is under way

	Lose       *Lose    `cbor:"70,keyasint,omitempty"`
	AcceptLoss []string `cbor:"71,keyasint,omitempty"`
	Silence    *Silence `cbor:"72,keyasint,omitempty"`

	Succeed    branch.ID `cbor:"80,keyasint,omitempty"` // an heir
	Abandon    *Abandon  `cbor:"81,keyasint,omitempty"`
	StopRebase branch.ID `cbor:"82,keyasint,omitempty"` // see Rebase.Stopped

	Carry   *Carry      `cbor:"83,keyasint,omitempty"`
	Archive []branch.ID `cbor:"84,keyasint,omitempty"`

	CreateToken *Token `cbor:"31,keyasint,omitempty"`
	RevokeToken string `cbor:"32,keyasint,omitempty"` // its name or its secret

	Descendants bool `cbor:"100,keyasint,omitempty"` // is part of Discard
}

// Outcome is a command's result.
type Outcome struct {
	Err      *branch.Error   `cbor:"1,keyasint,omitempty"`
	Branches []Branch        `cbor:"2,keyasint,omitempty"`  // of Fork
	Merge    *Merge          `cbor:"3,keyasint,omitempty"`  // of Intend and Decide
	Hosts    []branch.HostID `cbor:"4,keyasint,omitempty"`  // of Discard: the row hosts that have yet to fence a branch of those names
	Token    *Token          `cbor:"30,keyasint,omitempty"` // of CreateToken
}

// Found creates main. Only the first has any effect.
type Found struct {
	Secret  string `cbor:"1,keyasint"`
	Shards  int    `cbor:"2,keyasint"`
	Created int64  `cbor:"3,keyasint"` // Unix milliseconds
}

// Apply runs one command.
func (s *State) Apply(w consensus.Writer, c *Command) Outcome {
	if outcome, ok := recall(w, c.Request); ok {
		return outcome
	}
	s.replaying, s.before9 = c.Format == 0, c.Format < 9
	outcome := s.run(w, c)
	s.replaying, s.before9 = false, false
	if c.Intend == nil && outcome.Merge == nil && (outcome.Err == nil || !outcome.Err.Is(branch.ErrBusy)) {
		s.remember(w, c.Request, outcome)
	}
	put(w, key(rootRecord), s.root)
	return outcome
}

func (s *State) run(w consensus.Writer, c *Command) Outcome {
	if err := s.checkMeant(c); err != nil {
		return Outcome{Err: err}
	}
	if err := s.authorize(c); err != nil {
		return Outcome{Err: err}
	}
	switch {
	case c.Found != nil:
		s.found(w, c.Found)
	case c.Skip != nil:
		s.skip(c.Skip)
	case c.Books != nil:
		s.moveBooks(w, c.Books)
	case c.Tick != nil:
		s.tick(w, c.Tick)
	case c.Fork != nil:
		return s.forkWithDatabases(w, c.Fork, c.Inherit)
	case c.Succeed != 0:
		s.succeed(w, c.Succeed)
	case c.Carry != nil:
		return s.carry(w, c.Carry)
	case c.Archive != nil:
		s.archive(w, c.Archive)
	case c.Abandon != nil:
		s.abandon(w, c.Abandon)
	case c.StopRebase != 0:
		s.amendRebase(w, c.StopRebase, func(r *Rebase) { r.Stopped = true })
	case c.Renew != nil:
		return s.renew(w, c.Renew)
	case c.Lose != nil:
		return s.lose(w, c.Lose)
	case c.Silence != nil:
		s.noteSilence(w, c.Silence)
	case c.AcceptLoss != nil:
		return s.acceptLoss(w, c.AcceptLoss)
	case c.Discard != nil && c.Descendants:
		return s.discardNames(w, s.withDescendants(c.Discard))
	case c.Discard != nil:
		return s.discardNames(w, c.Discard)
	case c.Fenced != nil:
		s.fenced(w, c.Fenced)
	case c.Forget != nil:
		s.forget(w, c.Forget)
	case c.Horizon != nil:
		s.advance(w, c.Horizon)
	case c.Marker != nil:
		s.noteMarker(w, *c.Marker)
	case c.Intend != nil:
		return s.intend(w, c.Intend, c.Request)
	case c.Decide != nil:
		return s.decide(w, c.Decide)
	case c.Withdraw != 0:
		return s.withdraw(w, c.Withdraw)
	case c.Finish != 0:
		s.finish(w, c.Finish, c.Revealed, c.Stepped...)
	case c.Hold != 0:
		s.Hold = max(s.Hold, c.Hold)
	case c.CreateDatabase != nil:
		return s.createDatabase(w, c.CreateDatabase)
	case c.Shipped != nil:
		return s.shipped(w, c.Shipped)
	case c.DropDatabase != 0:
		return s.dropDatabase(w, c.DropDatabase)
	case c.CreateToken != nil:
		return s.createToken(w, *c.CreateToken)
	case c.RevokeToken != "":
		return s.revokeToken(w, c.RevokeToken)
	case c.AddHost != nil:
		return s.addHost(w, c.AddHost)
	case c.HostHealth != nil:
		s.noteHealth(w, c.HostHealth)
	case c.HostSeated != nil:
		s.noteSeat(w, c.HostSeated)
	case c.MoveHost != nil:
		return s.moveHost(w, c.MoveHost)
	case c.Refusal != nil:
		return s.refuse(c.Request, c.Refusal)
	default:
		return s.underWay(c.Request)
	}
	return Outcome{}
}

func (s *State) found(w consensus.Writer, f *Found) {
	if s.Format != 0 {
		return
	}
	s.root = root{Format: format, Secret: f.Secret, Shards: f.Shards, NextBranch: branch.Main + 1, NextMerge: 1}
	s.link(Branch{ID: branch.Main, Name: branch.MainName, Shard: branch.MainShard, Created: f.Created}).save(w)
}
