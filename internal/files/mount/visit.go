package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Visit is one command's use of a branch's tree.
//
// A branch has one local mount at most, so visits share it, with each other and with whoever made it by Mount.
// Each other visit has a mount of its own, which keeps apart the writes that each must answer for.
type Visit struct {
	handed // the mount's
	server *net.UnixAddr
}

// Enter begins a visit. It takes what Mount does, but for a directory. If this process dies, the mount process ends the visit.
func Enter(ctx context.Context, program string, env []string, r Request) (_ *Visit, err error) {
	r.Temporary = true
	v := &Visit{}
	all, err := processesOf(program, env, r)
	if err != nil {
		return nil, err
	}
	// What follows would join as well, and has the better explanation of a failure. But it makes a mount in vain, and asks only as far as the first process with room.
	asking, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	for i := 0; r.Local && i < maxProcesses; i++ {
		v.server = all.socket(i)
		if answer, err := v.say(asking, message{handed{Request: r}, joinVerb}); err == nil && answer.Joined != nil {
			return v.joined(answer.Joined)
		}
	}
	dir, err := filepath.Abs(filepath.Join(os.TempDir(), fmt.Sprintf("tine-run-%x", filewire.NewSecret()>>16)))
	if err != nil {
		return nil, err
	}
	r.Dir = dir
	own := message{handed{Request: r, Key: filewire.NewSecret()}, expectVerb}
	if answer, err := all.call(ctx, 0, own, noDevice); answer == nil {
		return nil, err
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, err
	}
	fault.Point("visit.made")
	own.Verb = mountVerb
	if r.Local {
		own.Verb = joinVerb
	}
	var answer *reply
	answer, v.server, err = all.handOver(ctx, &own)
	if err == nil && answer.Joined == nil {
		v.handed = own.handed
		return v, nil
	}
	defer os.Remove(dir)
	if err != nil {
		return nil, err
	}
	if err := detach(own.Dir); err != nil {
		return nil, err
	}
	return v.joined(answer.Joined)
}

func (v *Visit) joined(mount *handed) (*Visit, error) {
	v.handed = *mount
	if !v.there() {
		return nil, branch.ErrOwned.Withf("the local mount at %s owns the branch's files, and cannot be seen from this mount namespace; unmount it first", v.Dir)
	}
	return v, nil
}

// there reports whether the directory still leads to the mount.
func (v *Visit) there() bool { return kernel.DeviceAt(unix.AT_FDCWD, v.Dir) == v.Device }

// Leave returns once the branch has all that was written, and fails if the mount has ever dropped a write.
// The last to leave a temporary mount gives the branch up, and unmounts it.
func (v *Visit) Leave() (err error) {
	if !v.there() {
		if v.Temporary {
			_ = os.Remove(v.Dir) // if it is empty
		}
		return fmt.Errorf("%s was unmounted while the command ran, so its later writes may be lost", v.Dir)
	}
	if v.Local {
		err = ask(v.Dir, kernel.AskSent) // first, since the mount may end as soon as this tenant has parted
		if v.part() || !v.Temporary {
			return err
		}
	}
	if !errors.Is(err, branch.ErrUnavailable) { // in which case the mount process goes on trying
		err = cmp.Or(ask(v.Dir, kernel.AskLeave), err)
	}
	if detach(v.Dir) == nil { // or else the mount process does, when this one has ended
		fault.Point("visit.unmounted")
		_ = os.Remove(v.Dir)
	}
	return err
}

// part reports whether others still use the mount. Nobody can, if its process has died.
func (v *Visit) part() (stays bool) {
	answer, err := v.say(context.Background(), message{v.handed, partVerb})
	if err != nil { // if it lives, it will notice this process's end
		return !errors.Is(err, unix.ECONNREFUSED)
	}
	return answer.Stays
}

// say is exchange with a process that is running, or is being succeeded.
func (v *Visit) say(ctx context.Context, r message) (*reply, error) {
	for pause := time.Millisecond; ; pause = min(2*pause, maxPause) {
		if answer, err := exchange(ctx, v.server, r, noDevice); !passing(err) || !retry.Sleep(ctx, pause) {
			return answer, err
		}
	}
}
