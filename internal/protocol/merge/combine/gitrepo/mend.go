package gitrepo

import (
	"cmp"
	"fmt"

	"github.com/tinedb/tine/internal/branch"
)

// MendRefs returns what to add to a landing file by file, so that each ref gets the value that was meant, in whichever file it lies.
// It is for a revert, and for choices among those files. Chosen returns the side that was taken for one, or "".
func MendRefs(r Request, chosen func(file string) branch.Side) (Result, error) {
	m, err := readRefs(r)
	landed := state{dir: overlay{r}}
	if err = cmp.Or(err, m.loadRefs(&landed)); err != nil {
		return Result{}, fmt.Errorf("%w: %w", ErrFormat, err)
	}
	refs := map[string]string{}
	for _, name := range keys(m.ours.refs, m.theirs.refs) {
		value, plain := choose(m.base.refs[name], m.ours.refs[name], m.theirs.refs[name])
		side := chosen(name)
		// Each move of a ref is in its log too. A target that keeps its own moves of HEAD also stays on its branch.
		if log := chosen("logs/" + name); !plain {
			side = cmp.Or(side, log, chosen("packed-refs"))
		} else if log == branch.Theirs && name == head {
			side = cmp.Or(side, log)
		}
		switch {
		case side == branch.Ours:
			value = m.ours.refs[name]
		case side == branch.Theirs:
			value = m.theirs.refs[name]
		case !plain:
			return Result{}, fmt.Errorf("both sides changed %q", name)
		}
		if value != "" {
			refs[name] = value
		}
	}
	m.Write, m.objects = map[string][]byte{}, &objects{} // which the caller supplies
	m.theirs = landed
	err = m.writeRefs(refs)
	return m.Result, err
}
