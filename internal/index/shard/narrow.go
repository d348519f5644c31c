package shard

import (
	"bytes"
	"encoding/binary"

	"github.com/tinedb/tine/internal/branch"
)

// Narrow is the two cuts of main that one merge keeps for its revert. Were they kept like any other, frequent merges would
// between them keep all that main overwrites. So they stay intact only for
//
//   - the keys that were written between the two, which are the merge's;
//   - those of Around, and all that go on from one of these with a slash or a NUL;
//   - pasts and deletions, since a past names every write that the oldest cut does not see.
//
// Any other key may read as absent once main has written it again, but never as another version.
// One merge is closed at a time, so no two of them overlap. See journal/history-under-reverts.md.
type Narrow struct {
	Before branch.Version `cbor:"1,keyasint"`
	After  branch.Version `cbor:"2,keyasint"`
	Around []string       `cbor:"3,keyasint,omitempty"`
	// Wide has both cuts kept whole, unless the shard has them as narrow ones already.
	Wide bool `cbor:"4,keyasint,omitempty"`
}

func aroundPrefix(key string) []byte { return append(around.key(uint64(len(key))), key...) }

func aroundKey(key string, before branch.Version) []byte {
	return binary.BigEndian.AppendUint64(aroundPrefix(key), uint64(before))
}

// planNarrow adds the merges that the horizon passes to a plan, and those that are no longer kept. It returns the cuts to keep whole.
func (s State) planNarrow(plan *Retain, horizon branch.Version, merges []Narrow) (wide []Cut) {
	unlisted := map[branch.Version]bool{}
	for key := range s.under(narrows.key()) {
		unlisted[branch.Version(number(key, 0))] = true
	}
	for _, n := range merges {
		switch {
		case unlisted[n.Before]:
			delete(unlisted, n.Before)
		case !n.Wide && plan.From <= n.Before && n.Before < plan.Horizon:
			plan.Narrow = append(plan.Narrow, n)
		default:
			wide = append(wide, Cut{Branch: branch.Main, At: n.Before}, Cut{Branch: branch.Main, At: n.After})
		}
	}
	for before := range unlisted {
		if before < horizon {
			plan.Ended = append(plan.Ended, before)
		}
	}
	return wide
}

func (s *step) keepNarrow(n Narrow) {
	after := binary.BigEndian.AppendUint64(nil, uint64(n.After))
	s.w.Set(narrows.key(uint64(n.Before)), after)
	for _, key := range n.Around {
		s.w.Set(aroundKey(key, n.Before), after)
		s.w.Set(append(aroundOf.key(uint64(n.Before)), key...), nil)
	}
}

func (s *step) releaseNarrow(before branch.Version) {
	for _, key := range s.keysUnder(aroundOf.key(uint64(before))) {
		s.w.Delete(aroundKey(tail(key, 1), before))
		s.w.Delete(key)
	}
	s.w.Delete(narrows.key(uint64(before)))
	s.w.Set(Cut{Branch: branch.Main, At: before}.key(unpinned), nil)
}

// lastBefore returns the last merge that is listed under a prefix and was closed before a version, or else zeros.
func (s State) lastBefore(prefix []byte, to branch.Version) (before, after branch.Version) {
	hi := binary.BigEndian.AppendUint64(bytes.Clone(prefix), uint64(to))
	cursor := s.KV.Cursor(prefix, hi)
	defer cursor.Close()
	if !cursor.SeekLT(hi) {
		return 0, 0
	}
	return branch.Version(binary.BigEndian.Uint64(cursor.Key()[len(prefix):])), branch.Version(binary.BigEndian.Uint64(cursor.Value()))
}

// IntactFor is Intact, for a reader that may be a revert and so need only what a Narrow keeps.
func (s State) IntactFor(revert bool, id branch.ID, b *Branch, at branch.Version) error {
	if revert && id == branch.Main {
		if before, after := s.lastBefore(narrows.key(), at+1); before != 0 && (at == before || at == after) {
			return nil
		}
	}
	return s.Intact(id, b, at)
}

// narrowHolder returns a Narrow, by its first cut, that needs a version of main's which was current in [from, to).
// A from of zero stands for the deletion that is now current.
func (s State) narrowHolder(key string, from, to branch.Version) (Cut, bool) {
	held := func(before branch.Version) (Cut, bool) { return Cut{Branch: branch.Main, At: before}, true }
	before, after := s.lastBefore(narrows.key(), to)
	if before == 0 || after < from {
		return Cut{}, false
	}
	if from == 0 || key[0] >= FilePasts || to <= after {
		return held(before)
	}
	if before, after := s.lastBefore(narrows.key(), from); from <= after {
		return held(before)
	}
	for n := len(key); n > 0 && key[0] == Files; n-- {
		if n == len(key) || key[n] == '/' || key[n] == 0 {
			if before, after := s.lastBefore(aroundPrefix(key[:n]), to); from <= after {
				return held(before)
			}
		}
	}
	return Cut{}, false
}
