package kernel

import "sync"

// A largeBuffer has room for any request or reply.
type largeBuffer [MaxTransfer + headroom]byte

var (
	// A sync.Pool keeps a buffer for each processor, and loses them all to the collector or when processors are added.
	// So the few that a calm process needs are kept here.
	keptLarge  = make(chan *largeBuffer, 8)
	otherLarge = sync.Pool{New: func() any {
		// If the kernel has to fault a page in for a process that is being killed, it fails the request, which then cannot be sent again.
		// So requests are read into memory that has been touched.
		buffer := new(largeBuffer)
		for i := 0; i < len(buffer); i += headroom {
			buffer[i] = 1
		}
		return buffer
	}}
)

func takeLarge() *largeBuffer {
	select {
	case buffer := <-keptLarge:
		return buffer
	default:
		return otherLarge.Get().(*largeBuffer)
	}
}

func (b *largeBuffer) release() {
	select {
	case keptLarge <- b:
	default:
		otherLarge.Put(b)
	}
}
