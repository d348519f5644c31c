package bench

import (
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Times holds a histogram of waits for each kind of operation. A nil Times keeps nothing.
type Times struct {
	kinds sync.Map
	// recent, if set, also gets each wait. A sample takes it, and leaves an empty one.
	recent atomic.Pointer[Times]
}

type histogram struct {
	sync.Mutex
	micros *hdrhistogram.Histogram
}

// Wait sums up one kind of operation. Times are in milliseconds, and right to within 1%.
type Wait struct {
	Name  string  `json:"name"`
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	Max   float64 `json:"max_ms"`
}

func (t *Times) of(name string) *histogram {
	found, ok := t.kinds.Load(name)
	if !ok {
		found, _ = t.kinds.LoadOrStore(name, &histogram{micros: hdrhistogram.New(1, 24*time.Hour.Microseconds(), 2)})
	}
	return found.(*histogram)
}

// Add notes one wait.
func (t *Times) Add(name string, wait time.Duration) {
	if t == nil {
		return
	}
	t.recent.Load().Add(name, wait)
	h := t.of(name)
	h.Lock()
	defer h.Unlock()
	_ = h.micros.RecordValue(wait.Microseconds())
}

// merge adds the waits of another. Neither may be in use.
func (t *Times) merge(other *Times) {
	for name, found := range other.kinds.Range {
		t.of(name.(string)).micros.Merge(found.(*histogram).micros)
	}
}

// Waits returns a summary of each kind, by name.
func (t *Times) Waits() (waits []Wait) {
	for name, found := range t.kinds.Range {
		h := found.(*histogram)
		h.Lock()
		at := func(percentile float64) float64 { return float64(h.micros.ValueAtPercentile(percentile)) / 1000 }
		waits = append(waits, Wait{name.(string), h.micros.TotalCount(), at(50), at(99), at(100)})
		h.Unlock()
	}
	slices.SortFunc(waits, func(a, b Wait) int { return strings.Compare(a.Name, b.Name) })
	return waits
}

// saved is a Wait with its whole histogram, so that the times of several processes can be added up.
type saved struct {
	Wait
	Histogram string `json:"histogram"`
}

// MarshalJSON encodes Waits.
func (t *Times) MarshalJSON() ([]byte, error) {
	all := []saved{}
	for _, wait := range t.Waits() {
		encoded, err := t.of(wait.Name).micros.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
		if err != nil {
			return nil, err
		}
		all = append(all, saved{wait, string(encoded)})
	}
	return json.Marshal(all)
}

// UnmarshalJSON adds to the times that t has.
func (t *Times) UnmarshalJSON(data []byte) error {
	var all []saved
	if err := json.Unmarshal(data, &all); err != nil {
		return err
	}
	for _, kind := range all {
		more, err := hdrhistogram.Decode([]byte(kind.Histogram))
		if err != nil {
			return err
		}
		t.of(kind.Name).micros.Merge(more)
	}
	return nil
}
