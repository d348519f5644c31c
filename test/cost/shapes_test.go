package cost

import (
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/test/grammar"
)

const (
	// keptDraws is enough for the door to start fetching whatever it would for a busy table.
	keptDraws = 128
	// lateOrders is how far from the end a {late} order can be.
	lateOrders = 200
)

// A statement is SQL, and after \bind its parameters.
type statement string

func (s statement) parts() (sql string, params [][]byte) {
	sql, bound, _ := strings.Cut(string(s), ` \bind `)
	for _, param := range strings.Fields(bound) {
		params = append(params, []byte(param))
	}
	return sql, params
}

var writing = regexp.MustCompile(`^(INSERT|UPDATE|DELETE|MERGE) `)

func (s statement) writes() bool { return writing.MatchString(string(s)) }

// A shape is one statement, or for the door's own answers many that differ in their constants.
type shape struct {
	name  string
	draws []statement
}

func (s shape) is(family string) bool { return strings.HasPrefix(s.name, family+"/") }

// The turns in which shapes run. The later ones leave something behind: rows in the door, and dead rows.
const (
	reads = iota
	keptReads
	rolledBack
)

func (s shape) turn() int {
	switch {
	case s.draws[0].writes():
		return rolledBack
	case s.is("kept"):
		return keptReads
	}
	return reads
}

// drawShapes returns those that the flags ask for. They are the same at every size, but for {late} and the constants of kept ones.
func drawShapes(t *testing.T, at size) (shapes []shape) {
	g := grammar.Read(t, "testdata/shapes.txt")
	for n := range min(*writes/10, *rows/10-lateOrders) {
		g["order"] = append(g["order"], fmt.Sprint(1+n))
		g["customer"] = append(g["customer"], fmt.Sprint(1+n/800*100+n%100))
		g["time"] = append(g["time"], fmt.Sprintf("timestamp '2020-01-01' + interval '%d minutes'", 1+n))
	}
	for n := range lateOrders {
		g["late"] = append(g["late"], fmt.Sprint(at.rows-n))
	}
	for n := range *generated {
		g[fmt.Sprint("generated/", 1+n)] = g["generated"]
	}
	wanted, err := regexp.Compile(*only)
	require.NoError(t, err, "-shapes")
	for _, name := range slices.Sorted(maps.Keys(g)) {
		if !strings.Contains(name, "/") || !wanted.MatchString(name) {
			continue
		}
		// Each has its own stream, so that a new shape changes no other.
		s, stream := shape{name: name}, uint64(crc32.ChecksumIEEE([]byte(name)))
		if s.is("kept") { // or the door would only repeat what it said before the last writes
			stream += uint64(at.writes)
		}
		random := rand.New(rand.NewPCG(*seed, stream))
		for len(s.draws) == 0 || s.is("kept") && len(s.draws) < keptDraws {
			s.draws = append(s.draws, statement(g.Expand(random, g[name][random.IntN(len(g[name]))])))
		}
		shapes = append(shapes, s)
	}
	require.NotEmpty(t, shapes, "-shapes matches none")
	return shapes
}
