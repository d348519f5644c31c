package gitrepo

import (
	"cmp"
	"fmt"

	"github.com/tinedb/tine/internal/protocol/merge/combine"
)

// checkPulledRenames refuses a file that both sides have pulled, and of which one has then renamed what the other has removed, or renamed
// differently. The caller traces all other renames, but this file is not in its base.
func (m *merger) checkPulledRenames() error {
	c := m.checkout
	gone, added := map[string]item{}, [2]map[string]item{{}, {}}
	for name := range m.stirred {
		l, err := m.committed(name)
		if err == nil && l.pulled && l.below == (trio{}) {
			gone[name], err = m.objects.leaf(c.shared, name)
		}
		if err != nil {
			return err
		}
	}
	if len(gone) == 0 {
		return nil
	}
	err := m.objects.eachChange("", trio{c.shared, c.ours, c.theirs}, func(name string, s trio) {
		for i, version := range []item{s.ours, s.theirs} {
			if !s.base.isFile() && version.isFile() {
				added[i][name] = version
			}
		}
	})
	tallies := map[item]combine.Tally{}
	tally := func(file item) combine.Tally {
		if tallies[file] == nil && err == nil && file.isFile() {
			var blob loaded
			blob, err = m.objects.read(file.hash)
			tallies[file] = combine.TallyOf(blob.contents)
		}
		return tallies[file]
	}
	for _, old := range keys(gone) {
		var names [2]string
		for i, files := range added {
			most := 0.0
			for _, name := range keys(files) {
				if share := tally(gone[old]).Similarity(tally(files[name])); share >= combine.Renamed && share > most {
					names[i], most = fmt.Sprintf("renamed it to %q", name), share
				}
			}
		}
		if names[0] != names[1] {
			return cmp.Or(err, fmt.Errorf("both sides pulled %q; the source has %s, and the target has %s", old, cmp.Or(names[0], "removed it"), cmp.Or(names[1], "removed it")))
		}
	}
	return err
}
