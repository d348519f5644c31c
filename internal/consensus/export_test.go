package consensus

// LogLength returns the number of entries that g holds in memory.
func LogLength(g *Group) uint64 { return must(g.log.LastIndex()) + 1 - must(g.log.FirstIndex()) }
