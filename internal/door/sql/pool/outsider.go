package pool

import "context"

// Enrol has the server end a process that is in no pool if this node falls silent. started is its backend_start, in seconds.
func (k *Keeper) Enrol(ctx context.Context, pid uint32, started string) (strike func(), _ error) {
	b := &Backend{PID: pid, started: started, keeper: k}
	return b.strike, k.enrol(ctx, b)
}
