package merge

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/protocol/merge/combine"
)

// maxJoined bounds the contents that one merge makes in one store, since it holds them until it is sure to stage.
const maxJoined = 512 << 20

var (
	errTooMuch    = fmt.Errorf("a merge joins at most %d MiB in one store", maxJoined>>20)
	errAttributes = errors.New("both sides changed its attributes, or it has hard links")
	errUnshared   = errors.New(branch.NoSharedBase)
	errCrossed    = errors.New(branch.BaseInDoubt)
)

// joiner settles keys of one space that both sides wrote, by what they hold. It serves one run of a transaction.
//
// What it makes lands with no origin, as the target's own write. No other branch's history holds
// that, so no later merge replaces it unasked. The next join starts from the source as the target
// last received it, and so brings only what is new.
//
// After a criss-cross there are two bases, each of which lacks something. From one that lacks a change,
// a side's undoing of that change would go unseen. So a key is settled only if every base gives one result.
type joiner struct {
	*Merger
	offer
	txn   index.Txn
	plan  *branch.Merge
	space Space
	pasts *pasts
	keys  map[string]*judged

	landing   map[string]index.Record
	conflicts map[string]branch.Conflict
	joined    []branch.Joined
	made      map[string][]byte       // the contents of landing entries that have no extents yet
	size      int                     // of made
	staged    map[*index.Entry]string // the digests of the git indexes that have been read
	unstored  map[*index.Entry][]byte // the contents of a base that joinShifted has made

	repositories   map[string]bool        // the git directories that have been joined or refused
	layered        map[string]bool        // those whose working trees have been merged in layers
	diverged       map[string]bool        // those in which the target's refs or index have changed too
	oneSided       map[string]bool        // the databases that one side has at most read, by their files' keys
	decided        map[string]branch.Side // the keys that choices for renames, or for the tree's shape, have settled
	foreseen       map[string]branch.Side // the same, from an earlier pass
	apart          []index.Record         // in a rebase; see readApart
	databasesApart []index.Record         // the same, by families
}

// joinedText is what came of joining a key's lines with one version of the target's.
type joinedText struct {
	theirs   index.Stamp
	entry    *index.Entry
	contents []byte
	refusal  error
}

// outcome is what a merge does in one space.
type outcome struct {
	branch.Staging
	landing   []index.Record
	contested []index.Record // ours, for each of the conflicts
	made      map[string][]byte
	misfits   map[string]misfit
	decided   map[string]branch.Side // as in joiner
}

// settle takes from the outcome each conflict that is none, and with Combine each that can be joined.
func (m *Merger) settle(ctx context.Context, txn index.Txn, offer offer, pasts *pasts, keys map[string]*judged, o *outcome) (err error) {
	rebasesFiles := pasts.plan.Rebasing && pasts.space.id == index.Files
	if len(offer.news) == 0 && !rebasesFiles {
		return nil
	}
	j := &joiner{Merger: m, offer: offer, txn: txn, plan: pasts.plan, space: pasts.space, pasts: pasts, keys: keys, staged: map[*index.Entry]string{}}
	if rebasesFiles {
		if err := j.readApart(ctx); err != nil {
			return err
		}
	}
	misfits, err := j.join(ctx, o)
	if err == nil && len(j.decided) > 0 && len(j.repositories) > 0 { // their commits and indexes must follow those choices
		j.foreseen = j.decided
		misfits, err = j.join(ctx, o)
	}
	if err == nil && rebasesFiles {
		err = j.respell(ctx)
	}
	if err != nil {
		return err
	}
	*o = outcome{Staging: branch.Staging{Joined: j.joined[:min(len(j.joined), branch.MaxConflicts)]}, made: j.made, misfits: misfits, decided: j.decided}
	for _, key := range slices.Sorted(maps.Keys(j.conflicts)) {
		o.Conflicts = append(o.Conflicts, j.conflicts[key])
	}
	for _, key := range slices.Sorted(maps.Keys(j.landing)) {
		o.landing = append(o.landing, j.landing[key])
		if j.landing[key].Entry != nil || j.theirs(key) != nil {
			o.Changes++
		}
	}
	return nil
}

// join begins afresh from what the rule has made of each key. It returns the misfits that remain.
func (j *joiner) join(ctx context.Context, o *outcome) (map[string]misfit, error) {
	j.landing, j.conflicts, j.joined = map[string]index.Record{}, map[string]branch.Conflict{}, nil
	j.made, j.size, j.repositories, j.decided = map[string][]byte{}, 0, map[string]bool{}, map[string]branch.Side{}
	j.layered, j.diverged, j.oneSided = map[string]bool{}, map[string]bool{}, map[string]bool{}
	j.pasts.renewed = map[string][]byte{}
	for _, k := range j.keys {
		k.absorbed, k.overruled, k.residue, k.draft = false, false, false, nil
	}
	for _, record := range o.landing {
		j.landing[record.Key] = record
	}
	for i, ours := range o.contested {
		conflict := o.Conflicts[i]
		settled, err := j.settleKey(ctx, ours, j.keys[ours.Key].bases, &conflict)
		if err != nil {
			return nil, err
		} else if !settled {
			j.conflicts[ours.Key] = conflict
		}
	}
	if j.space.id != index.Files {
		return nil, nil
	}
	families, err := j.families(ctx)
	if err == nil {
		err = j.discountReaders(ctx, families)
	}
	if err != nil {
		return nil, err
	}
	if err := j.settleLocks(); err != nil {
		return nil, err
	}
	if j.plan.Undo != nil {
		j.spareTouchedObjects()
	}
	if !j.plan.Tangled {
		if err := j.joinRepositories(ctx); err != nil {
			return nil, err
		}
		if err := j.checkUndone(ctx); err != nil {
			return nil, err
		}
	}
	if err := j.checkSparse(ctx); err != nil {
		return nil, err
	}
	if err := j.withholdDanglingLinks(ctx); err != nil {
		return nil, err
	}
	if err := j.traceRenames(ctx); err != nil {
		return nil, err
	}
	if err := j.keepRepositoriesWhole(ctx); err != nil {
		return nil, err
	}
	if err := j.guardUncommitted(ctx); err != nil {
		return nil, err
	}
	if err := j.keepDatabasesWhole(ctx, families); err != nil {
		return nil, err
	}
	if err := j.guardObjects(ctx); err != nil {
		return nil, err
	}
	j.keepOwnObjects()
	j.keepOwnResidue()
	j.partObjects()
	j.spareDirectories()
	misfits, err := j.reshape(ctx)
	if err != nil {
		return nil, err
	}
	return misfits, j.respectLocks(ctx)
}

func (j *joiner) theirs(key string) *index.Entry { return j.txn.Get(j.space.id, key).Entry }

// settleKey decides a key that both sides wrote, or gives its conflict the reason why not.
func (j *joiner) settleKey(ctx context.Context, ours index.Record, bases []*index.Entry, conflict *branch.Conflict) (settled bool, err error) {
	theirs, name, k := j.theirs(ours.Key), conflict.Key, j.keys[ours.Key]
	conflict.Base = j.space.describe(cmp.Or(bases...))
	if k.shifted != nil && j.space.joinable(name) {
		if settled, err := j.joinShifted(ctx, k.shifted, ours, theirs); settled || err != nil {
			return settled, err
		}
	}
	resembles := func(entry *index.Entry, others ...*index.Entry) (alike bool) {
		for _, other := range others {
			if err == nil {
				alike, err = j.alike(ctx, name, entry, other)
			}
			if !alike || err != nil {
				return false
			}
		}
		return alike
	}
	untouched := func(entry *index.Entry) bool {
		return entry == nil && cmp.Or(bases...) == nil || resembles(entry, bases...)
	}
	switch {
	case j.space.id == index.Files && isGitIndex(name) && resembles(ours.Entry, theirs):
		return true, nil
	case j.space.needsTimes(name, ours.Entry, theirs):
		return false, err
	case bases == nil:
		if j.plan.Options.Combine {
			conflict.Detail = k.noBase
		}
		return false, err
	case j.plan.Undo == nil && k.Source.IsEqualChange() && untouched(ours.Entry):
		return true, nil
	case j.plan.Undo == nil && (k.LeavesOut() || k.Target.IsEqualChange()) && untouched(theirs):
		j.take(ours)
		return true, nil
	case j.space.id != index.Files && !j.plan.Options.Combine:
		return false, err
	case resembles(ours.Entry, bases...):
		return true, nil
	case j.plan.Undo != nil && k.Target.Copies != nil && !isGitIndex(name):
		return false, err // a later merge wants it as it is
	case resembles(theirs, bases...):
		j.take(ours)
		return true, nil
	case err != nil || !j.plan.Options.Combine || !j.space.joinable(name):
		return false, err
	}
	refusal, err := j.joinLines(ctx, ours.Key, bases, ours.Entry, theirs)
	if err != nil || refusal != nil {
		conflict.Detail = fmt.Sprint(refusal)
		return false, err
	}
	j.joined = append(j.joined, branch.Joined{Store: j.space.store, Kind: branch.Lines, Key: name})
	return true, nil
}

// take lands ours at a key where the target has what the base does. That is a join which needs no lines.
func (j *joiner) take(ours index.Record) {
	if k := j.keys[ours.Key]; j.plan.Undo == nil && k.LeavesOut() {
		ours.Origin = index.Stamp{}
	} else {
		ours.Origin = originOf(j.plan, ours)
	}
	j.landing[ours.Key] = ours
}

// joinLines lands a key's text with both sides' edits, or returns a refusal. The error is the store's.
func (j *joiner) joinLines(ctx context.Context, key string, bases []*index.Entry, ours, theirs *index.Entry) (refusal, err error) {
	stamp := j.txn.Get(j.space.id, key).Stamp
	text, known := j.space.joins[key]
	if !known || text.theirs != stamp {
		if text, err = j.joinText(ctx, bases, ours, theirs); err != nil {
			return nil, err
		}
		if j.size+len(text.contents) > maxJoined {
			text = joinedText{refusal: errTooMuch}
		}
		text.theirs = stamp
		j.space.joins[key] = text
	}
	if text.refusal != nil {
		return text.refusal, nil
	}
	entry := *text.entry
	return j.make(key, &entry, text.contents), nil
}

func (j *joiner) joinText(ctx context.Context, bases []*index.Entry, ours, theirs *index.Entry) (_ joinedText, err error) {
	sides := append([]*index.Entry{ours, theirs}, bases...)
	texts := make([][]byte, len(sides))
	for i, side := range sides {
		if side == nil || !side.Mode.IsRegular() {
			return joinedText{refusal: combine.ErrNotEdited}, nil
		} else if side.Size > combine.MaxText {
			return joinedText{refusal: combine.ErrTooLarge}, nil
		}
		if text, unstored := j.unstored[side]; unstored {
			texts[i] = text
		} else if texts[i], err = j.space.contents(ctx, side); err != nil {
			return joinedText{}, err
		}
	}
	var joined *index.Entry
	var contents []byte
	for i, base := range bases {
		text, refusal := combine.Lines(texts[2+i], texts[0], texts[1])
		if refusal != nil {
			return joinedText{refusal: refusal}, nil
		}
		entry := j.space.joinEntry(base, ours, theirs, text)
		if entry == nil {
			return joinedText{refusal: errAttributes}, nil
		}
		if joined != nil {
			if same, err := j.space.same(ctx, withoutContents(joined), withoutContents(entry)); !same || !bytes.Equal(contents, text) {
				return joinedText{refusal: errCrossed}, err
			}
		}
		joined, contents = entry, text
	}
	return joinedText{entry: joined, contents: contents}, nil
}

func withoutContents(entry *index.Entry) *index.Entry {
	bare := *entry
	bare.Size, bare.Extents = 0, nil
	return &bare
}

// make lands an entry whose contents are yet to be stored, unless there are too many of those.
func (j *joiner) make(key string, entry *index.Entry, contents []byte) (refusal error) {
	j.size += len(contents)
	if j.size > maxJoined {
		return errTooMuch
	}
	entry.Size, entry.Extents = int64(len(contents)), nil
	j.landing[key], j.made[key] = index.Record{Key: key, Entry: entry}, contents
	return nil
}

// chosen returns the side that the plan takes at a key, or "". A key that is still in conflict
// refuses the merge whatever else is done with it, and so counts as the target's.
func (j *joiner) chosen(key string) branch.Side {
	if _, refused := j.conflicts[key]; refused {
		return branch.Theirs
	}
	return j.sideAt(key)
}

// sideAt returns the side that a choice has taken at a key, or "".
func (j *joiner) sideAt(key string) branch.Side {
	if j.plan.Options.Choices == nil {
		return ""
	}
	return cmp.Or(j.decided[key], j.choice(j.conflictID(key)))
}

// conflictID is that of a conflict between the two sides' versions of a key.
func (j *joiner) conflictID(key string) string {
	return branch.ConflictID(j.space.store, "", j.space.name(key), fmt.Sprint(j.txn.Get(j.space.id, key).Stamp))
}

func (j *joiner) choice(conflict string) (side branch.Side) {
	for _, choice := range j.plan.Options.Choices {
		if choice.Conflict == conflict {
			side = choice.Take
		}
	}
	return side
}

// storeMade stores the contents that a join has made, packed together, and points their landed entries at them.
//
// It is the last step before staging, so a refusal or a dry run stores nothing. They are the target's
// uploads: unstaging releases them, and if they are never staged they expire like any other.
func (s Space) storeMade(ctx context.Context, txn index.Txn, target branch.ID, made map[string][]byte) error {
	if len(made) == 0 {
		return nil
	}
	keys := slices.Sorted(maps.Keys(made))
	var all bytes.Buffer
	for _, key := range keys {
		all.Write(made[key])
	}
	stored, err := s.blobs.Write(ctx, target, &all)
	if err != nil {
		return fmt.Errorf("storing joined %s: %w", s.store, err)
	}
	txn.Upload(stored)
	fault.Point("merge.joins-stored")
	var offset int64
	for _, key := range keys {
		record := txn.Get(s.id, key)
		entry := *record.Entry
		entry.Extents = blob.Slice(stored, offset, entry.Size)
		txn.Land(s.id, key, &entry, record.Origin)
		offset += entry.Size
	}
	return nil
}

func (s Space) contents(ctx context.Context, entry *index.Entry) ([]byte, error) {
	contents := bytes.NewBuffer(make([]byte, 0, entry.Size))
	err := s.blobs.Read(ctx, contents, entry.Extents, 0, entry.Size)
	return contents.Bytes(), err
}
