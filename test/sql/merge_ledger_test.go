package sql

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

// ledgerWrite adds or removes copies of one row.
type ledgerWrite struct{ value, copies int }

// ledgerBranch holds the sum of the writes that it has received.
type ledgerBranch struct {
	client.Branch
	writes map[*ledgerWrite]bool
}

const ledgerValues = 3

func copiesOf(writes map[*ledgerWrite]bool) []int {
	copies := make([]int, ledgerValues)
	for w := range writes {
		copies[w.value] += w.copies
	}
	return copies
}

// Branches write a table with no key, and merge in every direction. Each write must arrive once, and
// a row is missing only if the two sides together have removed more copies than there were.
func TestRandomLedgers(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*mergeSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			prepare(t, `CREATE TABLE trail (n int)`)
			random := rand.New(rand.NewPCG(uint64(seed), 1))
			branches := []*ledgerBranch{{shared.Branch(t, "main"), map[*ledgerWrite]bool{}}}
			for range 60 {
				b, other := branches[random.IntN(len(branches))], branches[random.IntN(len(branches))]
				switch n := random.IntN(12); {
				case len(branches) < 3 || n == 0 && len(branches) < 6:
					branches = append(branches, &ledgerBranch{shared.Fork(t, b.Name), maps.Clone(b.writes)})
					t.Log(branches[len(branches)-1].Name, "is forked from", b.Name)
				case n == 1 && b.Name != "main":
					t.Log(b.Name, "is discarded")
					require.NoError(t, shared.Client.Discard(t.Context(), api.DiscardRequest{Branches: []string{b.Name}}))
					branches = slices.DeleteFunc(branches, func(live *ledgerBranch) bool { return live == b })
				case n < 6:
					b.write(t, random.IntN(ledgerValues), random.IntN(3) == 0)
				case b != other:
					b.take(t, other)
				}
			}
		})
	}
}

func (b *ledgerBranch) write(t *testing.T, value int, remove bool) {
	statement, write := fmt.Sprintf(`INSERT INTO trail VALUES (%d)`, value), ledgerWrite{value, 1}
	if remove {
		statement, write.copies = fmt.Sprintf(`DELETE FROM trail WHERE n = %d`, value), -copiesOf(b.writes)[value]
	}
	t.Log(b.Name, statement, write.copies)
	change(t, b.Branch, statement)
	b.writes[&write] = true
}

func (b *ledgerBranch) take(t *testing.T, source *ledgerBranch) {
	merged := maps.Clone(b.writes)
	maps.Copy(merged, source.writes)
	reply := tryInto(t, source.Branch, b.Branch)
	t.Log(b.Name, "takes", source.Name, reply.Landed)
	for _, c := range reply.Conflicts {
		if !strings.HasPrefix(c.Detail, "main took this change") || !b.wroteApartFrom(source) {
			require.Negative(t, slices.Min(copiesOf(merged)), "%s: %s", c.Key, c.Detail)
		}
	}
	if reply.Landed {
		b.writes = merged
	}
	var want []string
	for value, copies := range copiesOf(b.writes) {
		require.GreaterOrEqual(t, copies, 0)
		want = append(want, slices.Repeat([]string{fmt.Sprintf("(%d)", value)}, copies)...)
	}
	requireRows(t, b.Branch, `TABLE trail`, strings.Join(want, " "))
}

// wroteApartFrom reports whether the branch has writes that another lacks.
func (b *ledgerBranch) wroteApartFrom(other *ledgerBranch) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(b.writes)), func(w *ledgerWrite) bool { return !other.writes[w] })
}
