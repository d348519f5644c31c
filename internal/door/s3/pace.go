package s3

import (
	"io"
	"time"

	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/door/pace"
	"github.com/tinedb/tine/internal/index"
)

// smallRead is fetched before it is paid for.
const smallRead = 64 << 10

func (c *call) spend(cost time.Duration) error {
	return c.config.Pacer.Spend(c.ctx, c.view.Branch, cost)
}

// meter pays ahead for a stream of bytes, a blob's worth at a time. So a branch's
// transfers take turns, where smaller steps would have them all end at once.
type meter struct {
	*call
	price  time.Duration
	unpaid int64 // negative if the length is not known
	paid   int64 // and not yet used
}

func (m *meter) topUp() error {
	step := min(m.unpaid, blob.MaxSize)
	if step <= 0 {
		step = smallRead
	}
	m.paid, m.unpaid = m.paid+step, m.unpaid-step
	return m.spend(time.Duration(step) * m.price)
}

func (m *meter) use(n int) (err error) {
	for m.paid -= int64(n); m.paid < 0 && err == nil; {
		err = m.topUp()
	}
	return err
}

type meteredReader struct {
	meter
	from io.Reader
}

func (c *call) storing(from io.Reader, size int64) io.Reader {
	return &meteredReader{meter{call: c, price: pace.Stored, unpaid: size}, from}
}

func (r *meteredReader) Read(p []byte) (int, error) {
	n, err := r.from.Read(p)
	r.used.Count(0, n, 0)
	if busy := r.use(n); busy != nil {
		return 0, busy
	}
	return n, err
}

type meteredWriter struct {
	meter
	to io.Writer
}

// read is Bucket.Read at the branch's pace.
func (c *call) read(to io.Writer, record index.Record, span s3wire.Range) error {
	w := &meteredWriter{meter{call: c, price: pace.Sent, unpaid: span.Length}, to}
	if span.Length > smallRead {
		if err := w.topUp(); err != nil {
			return err
		}
	}
	return c.bucket.Read(c.ctx, c.view, w, record, span)
}

func (w *meteredWriter) Write(p []byte) (int, error) {
	if err := w.use(len(p)); err != nil {
		return 0, err
	}
	w.used.Count(0, 0, len(p))
	return w.to.Write(p)
}
