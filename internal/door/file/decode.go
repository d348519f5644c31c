package filedoor

import (
	"sync"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A branch's calls in progress share sharedElements, unless they have only fewElements. One that is alone may have mostElements.
const fewElements, sharedElements, mostElements = 64, 1 << 18, 1 << 21

// decoder bounds what the lists in each branch's calls grow to.
type decoder struct {
	mu   sync.Mutex
	held map[branch.ID]int
}

// decode fills in a call's body, which takes room until leave is called.
func (d *decoder) decode(id branch.ID, encoded []byte, body any) (leave func(), err error) {
	count := codec.Elements(encoded)
	switch {
	case count <= fewElements:
		leave = func() {}
	case count > mostElements:
		return nil, branch.ErrLimit.Withf("the lists in a call may have %d elements in all", mostElements)
	case d.take(id, count):
		leave = func() { d.release(id, count) }
	default:
		return nil, branch.ErrBusy.Withf("the branch has too many large calls in progress; try again")
	}
	unmarshal := codec.UnmarshalUntrusted
	if _, writes := body.(*filewire.ApplyRequest); writes { // whose data becomes a blob before the call ends, and is not kept
		unmarshal = codec.BorrowUntrusted
	}
	if err := unmarshal(encoded, body); err != nil {
		leave()
		return nil, branch.ErrInvalid.Withf("malformed request: %v", err)
	}
	return leave, nil
}

func (d *decoder) take(id branch.ID, count int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if held := d.held[id]; held > 0 && held+count > sharedElements {
		return false
	}
	d.held[id] += count
	return true
}

func (d *decoder) release(id branch.ID, count int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.held[id] -= count
	if d.held[id] == 0 {
		delete(d.held, id)
	}
}
