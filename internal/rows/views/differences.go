package views

import "slices"

// Differs notes that what is being defined, or else the statement, answers otherwise than PostgreSQL would.
// Like a need, that passes to whatever uses the object, even once it has been built.
func (b *Builder) Differs(name string) { b.needs[need{difference: name}] = true }

// Differences returns all that Differs has been told of the statement and what it uses, in order.
func (b *Builder) Differences() (names []string) {
	for n := range b.needs {
		if n.difference != "" {
			names = append(names, n.difference)
		}
	}
	slices.Sort(names)
	return names
}
