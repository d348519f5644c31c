package filewire

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
)

// Credentials open a handle, and a call goes to whichever branch has it. A client that keeps anything of the branch pins its calls
// to it instead. They fail with ErrMoved after a reset or rebase, so nothing that it began before can land after.

// PassCall is for a client whose call has failed so. It is pinned to the old branch.
const PassCall rpc.Method[Request[Owner], PassReply] = "file/1/pass"

// PassReply describes the branch that has the handle now.
type PassReply struct {
	Branch OpenReply   `cbor:"1,keyasint"`
	Move   branch.Move `cbor:"2,keyasint"`
	// Relocated says that only relocations have come between, which change no file. Move says Rebase for those.
	Relocated bool `cbor:"6,keyasint,omitempty"`

	// The rest is for an owner.
	Taken   *TakeReply `cbor:"3,keyasint,omitempty"`
	Changed []string   `cbor:"4,keyasint,omitempty"` // the directories whose listings may differ between the two branches
	All     bool       `cbor:"5,keyasint,omitempty"` // in place of Changed, if that would be long
}

const pinMark = "@"

// Pinned returns the session with its calls pinned to a branch, or to none if that is zero.
func (s Session) Pinned(id branch.ID) Session {
	s.Pin = new(atomic.Uint64)
	s.Pin.Store(uint64(id))
	return s
}

// user returns a request's User, which carries the pin.
func (s Session) user() string {
	if s.Pin == nil || s.Pin.Load() == 0 {
		return s.User
	}
	return s.User + pinMark + branch.ID(s.Pin.Load()).User()
}

// SplitUser returns a request's user, and the branch to which it is pinned, or zero.
func SplitUser(text string) (user string, pin branch.ID) {
	user, rest, _ := strings.Cut(text, pinMark)
	if id, ok := branch.ParseUser(rest); ok {
		return user, id
	}
	return text, 0
}

// applyOnHandle pins a commit for a session that is not. Only the old branch could tell that an attempt whose
// reply was lost had been applied, so a repeat in the new one could append twice, or bring back what a reset has undone.
func (s Session) applyOnHandle(ctx context.Context, handle branch.ID, request ApplyRequest) (*ApplyReply, error) {
	for {
		pinned := s.Pinned(max(handle, branch.ID(s.latest.Load())))
		reply, err := pinned.Apply(ctx, request)
		if !errors.Is(err, branch.ErrMoved) {
			return reply, err
		}
		next, failure := Call(ctx, pinned, PassCall, 0)
		if failure != nil { // or it is the request's stored contents that are another branch's
			return nil, err
		}
		s.latest.Store(uint64(next.Branch.Branch))
	}
}

// Is reports whether two versions are of one file.
func (f *File) Is(other *File) bool {
	return other != nil && f.Inode == other.Inode && f.Mode.Type() == other.Mode.Type() && f.Target == other.Target
}

// Outlasts reports whether what a move has left at a file's path is still that file. A snapshot's directory
// stands for any other of its path, so that programs can go on working in it. A file never changes its number.
func (f *File) Outlasts(now *File) bool {
	return f.Is(now) || now != nil && f.Mode.IsDir() && now.Mode.IsDir()
}

// IsDatabaseLog reports whether a path is that of an SQLite journal or log. Once a move has removed one, it must not be read: SQLite would
// copy its pages into a database that they no longer belong to. Any other removed file stays readable, since a program may be running from it.
func IsDatabaseLog(path string) bool {
	return strings.HasSuffix(path, "-journal") || strings.HasSuffix(path, "-wal")
}

// MovedHolder is the name in which a move has the followers of the old branch follow the new, until they have caught up there.
func MovedHolder(holder uint64, to branch.ID) uint64 { return max(holder+uint64(to), 1) }
