package pool

// A rollout may keep a transaction open while its model thinks, and its backend then uses memory and nothing else. So a pool of
// branches lends extra backends to lasting leases, for as long as the server has connections to spare. After that they queue.
// No holder is ever ended to make room.

import (
	"context"

	"github.com/tinedb/tine/internal/door/sql/clock"
)

const (
	// A share is lent extras only while it has fewer than fewLasting, so that no small number of branches can take them all.
	fewLasting = 8
	// Besides Pool.Spares, extras leave this part of the server free, for the brief leases of every node.
	briefPart = 0.2
	// Other nodes go by the same count of free connections, so a pool claims only one in extraStride of them at a time.
	extraStride = 4
)

// wantsExtras reports whether one would let a waiting lease in.
func (p *Pool) wantsExtras() bool {
	for turn := p.waiting[Lasting].Front(); turn != nil; turn = turn.Next() {
		if s := turn.Value.(*Share); s.lasting < fewLasting && !p.admitsLasting(s) && p.fitsServer(s.lasting, p.lasting) {
			return true
		}
	}
	return false
}

// seekExtras asks the server for room, unless it has just had none.
func (p *Pool) seekExtras() {
	if !p.Grows || p.seeking || p.refusedAt != 0 && p.refusedAt.Age() < redialPause || !p.wantsExtras() {
		return
	}
	p.seeking = true
	backends := int(p.backends.Load()) // first, so that one which logs in meanwhile is not taken for free room as well
	go func() {
		ctx, cancel := context.WithTimeout(p.keeper.ctx, askTimeout)
		defer cancel()
		room, err := p.keeper.room(ctx, p.Spares, briefPart)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.seeking = false
		free := int(room) + backends - len(p.leases)
		if err != nil || free <= 0 {
			p.refusedAt = clock.Now()
			return
		}
		p.extras += min((free+extraStride-1)/extraStride, p.waiting[Lasting].Len())
		p.dispatch()
	}()
}

// forgoExtras gives up the claim to those that are out of use, since the server may no longer have room for them.
func (p *Pool) forgoExtras() {
	p.extras = min(p.extras, max(0, p.lasting+fewLasting-p.mostLasting()))
}
