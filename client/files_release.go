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
// that mount answers within two seconds, whatever it had not acknowledged is lost.
func (f *Files) Release(ctx context.Context) (Released, error) {
	reply, err := filewire.Call(ctx, f.session, filewire.DisownCall, 0)
	if err != nil {
		return Released{}, err
	}
	return Released{From: reply.Where, Synced: reply.Synced}, nil
}
