package consensus

// LogLength returns the number of entries that g holds in memory.
func LogLength(g *Group) uint64 { return must(g.log.LastIndex()) + 1 - must(g.log.FirstIndex()) }

// Swamped reports whether g has stopped taking entries.
func Swamped(g *Group) (swamped bool) {
	g.inLoop(func(r *replica) { swamped = r.swamped })
	return swamped
}
