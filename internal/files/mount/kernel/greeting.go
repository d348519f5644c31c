package kernel

import (
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// A mount's first request is INIT, the greeting. Until that is answered the kernel sends nothing else and takes no notice, not even
// the one by which an heir has it send requests again. So the greeting must outlive the process from the instant at which it is read.

// receive reads a request, with the lock held.
func (d *Device) receive(buf []byte) (n int, err error) {
	if d.init != nil {
		return d.read(buf)
	}
	slate := d.lock.Slate()
	err = d.control(func(fd int) (err error) {
		n, err = unix.Readv(fd, [][]byte{slate, buf[len(slate):]})
		return err
	})
	copy(buf, slate)
	return n, err
}

// greetAgain answers the greeting that the last process read, if it did. Go-fuse learns the protocol's version from that.
func (d *Device) greetAgain() {
	if slate := slices.Clone(d.lock.Slate()); d.init == nil && at[fuse.InHeader](slate).Opcode == opInit {
		d.keepReply(slate[:min(int(at[fuse.InHeader](slate).Length), len(slate))], nil)
	}
	if d.init == nil {
		return
	}
	reply := make([]byte, headroom)
	n := d.dispatch(slices.Clone(d.init), reply)
	amendInit(d.init, reply[outHeaderSize:])
	_ = d.write(reply[:n]) // it fails if the last process has answered
}

// Greet answers the request that mounting has queued, before which the kernel takes no notice. It returns the capabilities on offer.
func (d *Device) Greet() (offered uint64) {
	if d.init == nil {
		if init, _ := d.next(); init != nil {
			d.answer(init)
		}
	}
	if d.init == nil {
		return 0
	}
	return at[fuse.InitIn](append(d.init, make([]byte, headroom)...)).Flags64() // an old kernel's is short
}

// amendInit sets what go-fuse has no option for. It ties the size of a write to the number
// of pages. And to a shared mount READDIRPLUS is of use only with epochs, before which it gets a single page.
func amendInit(request, reply []byte) {
	const firstWithEpochs = 44
	out := at[fuse.InitOut](reply)
	out.MaxWrite = MaxPiece
	if at[fuse.InitIn](request).Minor < firstWithEpochs && out.Flags&fuse.CAP_READDIRPLUS_AUTO != 0 {
		out.Flags &^= fuse.CAP_READDIRPLUS | fuse.CAP_READDIRPLUS_AUTO
	}
}
