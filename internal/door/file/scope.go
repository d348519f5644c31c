package filedoor

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io/fs"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Credentials that are limited to a path see that directory as the root. Each path in a request has it put in front, and each in a
// reply has it taken off or is left out. So no client can name anything else, and none needs to know that it is limited.
//
// The door allows, and does not deny: limited credentials can make only the calls that are listed here.

// confined is a scope, with the means to translate calls.
type confined struct {
	branch.Scope
	sealer *sealer
}

// confinement is how one call is served to limited credentials.
type confinement struct {
	writes bool
	enter  func(c confined, body any) error
	leave  func(c confined, body, reply any) error
}

var confinements = map[string]confinement{}

// allow lists a call. enter is nil if its request has no paths, and leave if its reply has none.
func allow[Body, Reply any](method rpc.Method[filewire.Request[Body], Reply], writes bool, enter func(confined, *Body) error, leave func(confined, *Body, *Reply) error) {
	confinements[string(method)] = confinement{
		writes: writes,
		enter: func(c confined, body any) error {
			if enter == nil {
				return nil
			}
			return enter(c, body.(*Body))
		},
		leave: func(c confined, body, reply any) error {
			if leave == nil {
				return nil
			}
			return leave(c, body.(*Body), reply.(*Reply))
		},
	}
}

func init() {
	const reads, writes = false, true
	allow(filewire.OpenCall, reads, nil, confined.opened)
	allow(filewire.LineageCall, reads, nil, confined.noLineage)
	allow(filewire.AcquireCall, reads, nil, confined.acquired)
	allow(filewire.StatCall, reads, confined.stat, confined.statted)
	allow(filewire.ListCall, reads, confined.list, confined.listed)
	allow(filewire.SurveyCall, reads, confined.survey, confined.surveyed)
	allow(filewire.ChangesCall, reads, nil, confined.changed)
	allow(filewire.TrackCall, reads, confined.track, confined.tracked)
	allow(filewire.PassCall, reads, nil, confined.passed)
	allow(filewire.ApplyCall, writes, confined.apply, confined.applied)
	allow(filewire.TakeCall, writes, nil, confined.taken)
	allow(filewire.DisownCall, writes, confined.disown, nil)
	// Contents go by seals, which come only with the files that a caller is shown.
	allow(filewire.ReadCall, reads, nil, nil)
	allow(filewire.GatherCall, reads, nil, nil)
	allow(filewire.RunsCall, reads, nil, nil)
	allow(filewire.StoreCall, writes, nil, nil)
	allow(filewire.PackCall, writes, nil, nil)
	// Postmarks, complaints, leases, locks and ownership name no path.
	allow(filewire.SettleCall, reads, nil, nil)
	allow(filewire.ComplainCall, reads, nil, nil)
	allow(filewire.ProbeCall, reads, nil, nil)
	allow(filewire.WatchCall, reads, nil, nil)
	allow(filewire.ReleaseCall, reads, nil, nil)
	allow(filewire.RenewCall, reads, nil, nil)
	allow(filewire.FollowCall, reads, nil, nil)
	allow(filewire.UnfollowCall, reads, nil, nil)
	allow(filewire.ClaimCall, reads, nil, nil)
	allow(filewire.AnnounceCall, writes, nil, nil)
	allow(filewire.RoomCall, writes, nil, nil)
	allow(filewire.AttendCall, writes, nil, nil)
	allow(filewire.AnswerCall, writes, nil, nil)
	allow(filewire.EvictCall, writes, nil, nil)
}

// within makes a call on behalf of credentials with a scope. It changes body before the call, and the reply after.
func within[Reply any](c confined, method string, body any, call func() (*Reply, error)) (*Reply, error) {
	if c.Scope == (branch.Scope{}) {
		return call()
	}
	rule, allowed := confinements[method]
	switch {
	case !allowed:
		return nil, branch.ErrUnsupported.Withf("limited credentials cannot make the call %s", method)
	case rule.writes && c.ReadOnly:
		return nil, branch.ErrReadOnlyScope
	case c.Path == "":
		return call()
	}
	if err := rule.enter(c, body); err != nil {
		return nil, err
	}
	reply, err := call()
	if err == nil {
		err = rule.leave(c, body, reply)
	}
	if err != nil {
		return nil, err
	}
	return reply, nil
}

// whole returns a caller's path as the branch names it. The tree refuses any that has "..".
func (c confined) whole(path string) string {
	if path == "" {
		return c.Path
	}
	return filewire.Join(c.Path, path)
}

// show leaves a file only the hard links that the caller sees.
func (c confined) show(file *filewire.File) {
	if file != nil {
		file.Links = c.Links(file.Links)
	}
}

// showAt is show for what is at one of the branch's paths, which may be the caller's root.
func (c confined) showAt(path string, file *filewire.File) error {
	switch {
	case path != c.Path:
		c.show(file)
	case file == nil || !file.Mode.IsDir():
		return tree.NoRoot(c.Path)
	default:
		file.Name, file.Inode = "", filewire.RootInode
	}
	return nil
}

// opened gives the subtree a Base of its own, since a machine's mounts share listings by that. It is
// a MAC, so that nobody can find a path whose Base is that of another.
func (c confined) opened(_ *filewire.None, reply *filewire.OpenReply) error {
	if parent := &reply.Base.Parent; *parent != 0 {
		seal := c.sealer.appendSeal(nil, blob.Extent{Length: -1, Blob: blob.ID(fmt.Sprint(*parent, " ", c.Path))})
		*parent = branch.ID(binary.BigEndian.Uint64(seal) | 1<<63)
	}
	return nil
}

// noLineage withholds the hashes of changed directories, by which a guess at a hidden name could be checked.
func (confined) noLineage(_ *filewire.LineageRequest, reply *filewire.LineageReply) error {
	*reply = filewire.LineageReply{}
	return nil
}

// withhold is noLineage for the directories that a branch has changed itself. That there are none tells nothing of any name.
func withhold(touched **filewire.Touched) {
	if *touched != nil && len((*touched).Dirs) > 0 {
		*touched = nil
	}
}

func (confined) acquired(_ *filewire.LeaseRequest, reply *filewire.AcquireReply) error {
	withhold(&reply.Touched)
	return nil
}

func (c confined) stat(request *filewire.StatRequest) error {
	request.Path = c.whole(request.Path)
	return nil
}

func (c confined) statted(request *filewire.StatRequest, reply *filewire.StatReply) error {
	return c.showAt(request.Path, reply.File)
}

func (c confined) list(request *filewire.ListRequest) error {
	request.Dir = c.whole(request.Dir)
	return nil
}

func (c confined) listed(_ *filewire.ListRequest, reply *filewire.ListReply) error {
	for _, file := range reply.Files {
		c.show(file)
	}
	return nil
}

func (c confined) survey(request *filewire.SurveyRequest) error {
	request.Dir = c.whole(request.Dir)
	return nil
}

func (c confined) surveyed(_ *filewire.SurveyRequest, reply *filewire.SurveyReply) error {
	for _, file := range reply.Files {
		c.show(file)
	}
	return nil
}

func (c confined) changed(_ *filewire.ChangesRequest, reply *filewire.ChangesReply) error {
	if witness, ok := c.Relative(reply.Witness); ok {
		reply.Witness, reply.Paths = witness, c.Shown(reply.Paths)
	} else {
		*reply = filewire.ChangesReply{Head: reply.Head}
	}
	return nil
}

func (c confined) track(request *filewire.TrackRequest) error {
	for i := range request.Files {
		request.Files[i].Path = c.whole(request.Files[i].Path)
		if file := request.Files[i].File; file != nil {
			for j, link := range file.Links {
				file.Links[j] = c.whole(link)
			}
		}
	}
	return nil
}

// tracked reports a file that has been moved out of sight as removed.
func (c confined) tracked(_ *filewire.TrackRequest, reply *[]filewire.Tracked) error {
	for i, found := range *reply {
		(*reply)[i] = filewire.Tracked{}
		if found.File == nil {
			continue
		}
		if paths := c.Shown(append([]string{found.Path}, found.File.Links...)); len(paths) > 0 && paths[0] != "" {
			found.Path = paths[0]
			_, found.File.Name = filewire.Split(found.Path)
			c.show(found.File)
			(*reply)[i] = found
		}
	}
	return nil
}

func (c confined) passed(_ *filewire.Owner, reply *filewire.PassReply) error {
	reply.Changed = c.Shown(reply.Changed)
	return cmp.Or(c.taken(nil, reply.Taken), c.opened(nil, &reply.Branch))
}

// taken never fails, since the mount owns the branch by now, and a move waits for it to follow.
func (c confined) taken(_ *filewire.TakeRequest, reply *filewire.TakeReply) error {
	if reply == nil {
		return nil
	}
	withhold(&reply.Touched)
	if c.showAt(c.Path, reply.Root) != nil {
		reply.Root, reply.Rootless = &filewire.File{Mode: fs.ModeDir | 0o555, Inode: filewire.RootInode}, true
	}
	return nil
}

func (c confined) disown(leaving *filewire.Owner) error {
	if *leaving == 0 {
		return branch.ErrDenied.Withf("credentials that are limited to %q (--path) cannot release the branch, whose mount may have changes elsewhere", c.Path)
	}
	return nil
}

func (c confined) apply(request *filewire.ApplyRequest) error {
	for i := range request.Ops {
		op := &request.Ops[i]
		if err := tree.Check(op); err != nil { // which keeps the caller's root from being removed or moved
			return err
		}
		if makesReserved(op) {
			return tree.ErrReserved
		}
		if op.Path == "" && op.Inode == filewire.RootInode {
			op.Inode = 0
		}
		for _, path := range op.Paths() {
			*path = c.whole(*path)
		}
	}
	for i := range request.Absent {
		request.Absent[i] = c.whole(request.Absent[i])
	}
	for i := range request.Expect {
		request.Expect[i].Path = c.whole(request.Expect[i].Path)
	}
	return nil
}

// makesReserved reports whether an op may give the caller's root the reserved name. To the branch that is an ordinary one, so the root may
// have it already. It can then be changed or removed like any other: a local mount accepts that, and could send nothing after a refusal.
func makesReserved(op *filewire.Op) bool {
	if op.Verb == filewire.Create {
		return op.Path == blob.Reserved || op.Parents && filewire.Within(op.Path, blob.Reserved)
	}
	return (op.Verb == filewire.Rename || op.Verb == filewire.Link) && op.To == blob.Reserved
}

func (c confined) applied(_ *filewire.ApplyRequest, reply *filewire.ApplyReply) error {
	var seen []filewire.Change
	for _, change := range reply.Changes {
		if relative, ok := c.Relative(change.Path); ok && c.showAt(change.Path, change.File) == nil {
			seen = append(seen, filewire.Change{Path: relative, File: change.File})
		}
	}
	reply.Changes, reply.Moved = seen, c.Shown(reply.Moved)
	return nil
}
