package client

import (
	"context"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Released says what became of the local mount that owned a branch.
type Released struct {
	From   string `json:"from"`   // its machine and directory; empty if there was none
	Synced bool   `json:"synced"` // it stopped taking changes, and sent all that it had
}

// Release takes the branch back from its local mount, which then fails every call. Unless
// that mount answers within two seconds, whatever it had not acknowledged is lost, and the branch gets a Loss.
func (f *Files) Release(ctx context.Context) (Released, error) {
	return released(filewire.Call(ctx, f.session, filewire.DisownCall, 0))
}

// ReleaseIfSilent is Release, but only from a mount that says nothing for 20 seconds. Otherwise From is empty.
func (f *Files) ReleaseIfSilent(ctx context.Context) (Released, error) {
	return released(filewire.Call(ctx, f.session, filewire.EvictCall, filewire.None{}))
}

func released(reply *filewire.DisownReply, err error) (Released, error) {
	if err != nil {
		return Released{}, err
	}
	return Released{From: reply.Where, Synced: reply.Synced}, nil
}
