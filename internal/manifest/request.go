package manifest

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sort"
	"time"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// OutcomeLifetime is how long a request's outcome is kept for retries.
const OutcomeLifetime = time.Hour

// Request identifies one control call across its retries.
type Request struct {
	ID      [16]byte `cbor:"1,keyasint"`
	Digest  [8]byte  `cbor:"2,keyasint"`          // of the call, to catch an id used for two
	AsGiven [8]byte  `cbor:"3,keyasint,omitzero"` // the same with its lists in their own order, which is what 0.6.0 stored
}

// NewRequest identifies call by the client's id, or by a random one if that is empty.
func NewRequest(id string, call any) *Request {
	if id == "" {
		id = rand.Text()
	}
	name := sha256.Sum256([]byte(id))
	return &Request{ID: [16]byte(name[:]), Digest: digestOf(withListsSorted(call)), AsGiven: digestOf(call)}
}

func jsonOf(value any) []byte {
	encoded, _ := json.Marshal(value) // sorts map keys, and cannot fail on a decoded call
	return encoded
}

func digestOf(call any) [8]byte {
	digest := sha256.Sum256(fmt.Appendf(jsonOf(call), "%T", call))
	return [8]byte(digest[:])
}

// withListsSorted returns a copy of a call. Its lists are sets, which a client may give in another order each time.
func withListsSorted(call any) any {
	given := reflect.ValueOf(call)
	if given.Kind() != reflect.Struct {
		return call
	}
	sorted := reflect.New(given.Type()).Elem()
	sorted.Set(given)
	for i := range sorted.NumField() {
		if list := sorted.Field(i); list.Kind() == reflect.Slice && list.Len() > 1 {
			list.Set(reflect.AppendSlice(reflect.Zero(list.Type()), list))
			sort.Slice(list.Interface(), func(a, b int) bool {
				return bytes.Compare(jsonOf(list.Index(a).Interface()), jsonOf(list.Index(b).Interface())) < 0
			})
		}
	}
	return sorted.Interface()
}

type remembered struct {
	Digest  [8]byte `cbor:"1,keyasint"`
	Outcome Outcome `cbor:"2,keyasint"`
	// Labels are those of every branch in the outcome. With a copy for each, one call's would take 80 MB.
	Labels map[string]string `cbor:"3,keyasint,omitempty"`
}

func newRemembered(digest [8]byte, outcome Outcome) remembered {
	r, made := remembered{Digest: digest, Outcome: outcome}, outcome.Branches
	if len(made) < 2 || slices.ContainsFunc(made, func(b Branch) bool { return !maps.Equal(b.Labels, made[0].Labels) }) {
		return r
	}
	r.Labels = made[0].Labels
	if len(r.Labels) > 0 {
		r.Outcome.Branches = withLabels(made, nil)
	}
	return r
}

func (r remembered) outcome() Outcome {
	if len(r.Labels) > 0 {
		r.Outcome.Branches = withLabels(r.Outcome.Branches, r.Labels)
	}
	return r.Outcome
}

func withLabels(branches []Branch, labels map[string]string) []Branch {
	branches = slices.Clone(branches)
	for i := range branches {
		branches[i].Labels = labels
	}
	return branches
}

var errRequestReused = branch.ErrInvalid.Withf("this request id was already used for a different call; give each call its own")

func outcomeKey(id []byte) []byte { return append(key(outcomeRecord), id...) }

// recall finds the outcome of an earlier copy of the request. Outcomes are only
// ever on disk, so an hour of calls costs no memory.
func recall(r consensus.Reader, request *Request) (Outcome, bool) {
	if request == nil {
		return Outcome{}, false
	}
	stored, ok := r.Get(outcomeKey(request.ID[:]))
	if !ok {
		return Outcome{}, false
	}
	var record remembered
	if err := codec.Unmarshal(stored, &record); err != nil {
		panic(fmt.Errorf("manifest outcome: %w", err))
	}
	if record.Digest != request.Digest && record.Digest != request.AsGiven {
		return Outcome{Err: errRequestReused}, true
	}
	return record.outcome(), true
}

func (s *State) remember(w consensus.Writer, request *Request, outcome Outcome) {
	if request != nil {
		put(w, outcomeKey(request.ID[:]), newRemembered(request.Digest, outcome))
		w.Set(append(key(ageRecord, uint64(s.Clock)), request.ID[:]...), nil)
	}
}

// forgetOutcomes drops the outcomes remembered while the clock was in [from, to).
func forgetOutcomes(w consensus.Writer, from, to time.Duration) {
	start := key(ageRecord, uint64(max(from, 0)))
	var old [][]byte
	cursor := w.Cursor(start, key(ageRecord, uint64(max(to, 0))))
	for ok := cursor.First(); ok; ok = cursor.Next() {
		old = append(old, append([]byte(nil), cursor.Key()...), outcomeKey(cursor.Key()[len(start):]))
	}
	cursor.Close()
	for _, k := range old {
		w.Delete(k)
	}
}
