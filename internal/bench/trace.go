package bench

import (
	"encoding/json"
	"io"
	"sync"
	"time"

	"github.com/tinedb/tine/client"
)

// Trace takes a line of JSON for each rollout. Histograms say how slow the slowest were, and this says which they were and where.
type Trace struct {
	mu    sync.Mutex
	lines *json.Encoder
	err   error
}

// NewTrace returns one that writes to w.
func NewTrace(w io.Writer) *Trace { return &Trace{lines: json.NewEncoder(w)} }

// Err returns the first error in writing.
func (t *Trace) Err() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.err
}

// life is one line. A nil life notes nothing.
type life struct {
	Branch   string `json:"branch"`
	Host     string `json:"host,omitempty"`
	SQLDoor  string `json:"sql_door"`
	FileDoor string `json:"file_door"`

	Due   time.Time `json:"due"`
	Ready time.Time `json:"ready,omitzero"`
	Ended time.Time `json:"ended"`

	Opening []call             `json:"opening"`   // the steps from Due to Ready
	Waited  map[string]float64 `json:"waited_ms"` // after that, for each kind of call
	Slowest call               `json:"slowest,omitzero"`
	Slow    []call             `json:"slow,omitempty"` // every step or call that took slowCall or more

	stepped time.Time // when the last of Opening ended
}

const slowCall = 500 * time.Millisecond

type call struct {
	Name string    `json:"name"`
	MS   float64   `json:"ms"`
	End  time.Time `json:"end,omitzero"`
}

// begin starts the life of a branch that has just been forked.
func (t *Trace) begin(b client.Branch, due time.Time) *life {
	if t == nil {
		return nil
	}
	l := &life{Branch: b.Name, Host: b.Host, SQLDoor: b.Doors.SQL[0], FileDoor: b.Doors.File[0], Due: due, Waited: map[string]float64{}, stepped: due}
	l.note("fork", due)
	return l
}

// note takes a call that has just ended.
func (l *life) note(name string, start time.Time) {
	if l == nil {
		return
	}
	now := time.Now()
	opening := l.Ready.IsZero()
	if opening {
		start, l.stepped = l.stepped, now
	}
	wait := milliseconds(now.Sub(start))
	if now.Sub(start) >= slowCall {
		l.Slow = append(l.Slow, call{name, wait, now})
	}
	if opening {
		l.Opening = append(l.Opening, call{Name: name, MS: wait})
		return
	}
	l.Waited[name] += wait
	if wait > l.Slowest.MS {
		l.Slowest = call{name, wait, now}
	}
}

func (l *life) isReady() {
	if l != nil {
		l.Ready = time.Now()
	}
}

func (t *Trace) end(l *life) {
	if t == nil {
		return
	}
	l.Ended = time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.err == nil {
		t.err = t.lines.Encode(l)
	}
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
