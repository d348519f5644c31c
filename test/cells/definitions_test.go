package cells

import (
	"fmt"
	"maps"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

// The model of definitions gives each drop of one thing an identity, where the schema shows only that it is gone. Several forks
// drop it, take each other and land, and main reverts. No landing may bring it back over a drop that was not seen and undone.

type writes map[string]bool

// side is what the model knows of a branch.
type side struct {
	client.Branch
	name   string
	seen   writes // the drops in its past
	undone writes // those of them that a revert has overruled
}

// standing reports whether some drop that one of the sides has seen is undone in none.
func standing(sides ...*side) bool {
	drops := writes{}
	for _, s := range sides {
		maps.Copy(drops, s.seen)
	}
	for _, s := range sides {
		maps.DeleteFunc(drops, func(drop string, _ bool) bool { return s.undone[drop] })
	}
	return len(drops) > 0
}

// landed is a merge into main that can be reverted.
type landed struct {
	id      uint64
	brought writes // the drops that were new to main
	had     bool   // main had the thing before it
	has     bool   // and after
}

var droppable = []struct{ drop, exists string }{
	{`DROP TABLE t`, `SELECT FROM pg_class WHERE oid = to_regclass('t')`},
	{`DROP INDEX by_n`, `SELECT FROM pg_class WHERE oid = to_regclass('by_n')`},
	{`ALTER TABLE t DROP CONSTRAINT positive`, `SELECT FROM pg_constraint WHERE conrelid = 't'::regclass AND conname = 'positive'`},
	{`ALTER TABLE t DROP note`, `SELECT FROM pg_attribute WHERE attrelid = 't'::regclass AND attname = 'note'`},
}

func playDefinitions(h *history) {
	thing := droppable[h.seed%uint64(len(droppable))]
	h.run(h.main, `CREATE TABLE t (id int PRIMARY KEY, n int CONSTRAINT positive CHECK (n > 0), note text); CREATE INDEX by_n ON t (n); INSERT INTO t VALUES (1, 1), (2, 2)`)
	has := func(s *side) bool { return len(h.run(s.Branch, thing.exists).Rows) > 0 }
	main := &side{h.main, "main", writes{}, writes{}}
	sides := []*side{main}
	for i := range 3 {
		fork := &side{h.Fork(h.t, "main"), fmt.Sprint("fork", i), writes{}, writes{}}
		sides = append(sides, fork)
		if i < 2 {
			h.note("%s: %s", fork.name, thing.drop)
			h.run(fork.Branch, thing.drop)
			fork.seen[fork.name] = true
		}
	}
	var log []landed
	for range 8 {
		if len(log) > 0 && h.IntN(3) == 0 {
			i := h.IntN(len(log))
			undone, had := log[i], has(main)
			h.pause()
			reply, err := h.Client.Revert(h.t.Context(), api.RevertRequest{Merge: undone.id, KeepSeconds: new(keepSeconds)})
			h.note("the revert of the merge of %v lands: %v", undone.brought, reply.Landed)
			h.require(err == nil, "it fails: %v", err)
			if !reply.Landed {
				continue
			}
			maps.Copy(main.undone, undone.brought)
			log[i] = landed{reply.ID, writes{}, had, has(main)}
			if !undone.had && undone.has { // it drops the thing again
				drop := h.fresh("revert")
				log[i].brought[drop], main.seen[drop] = true, true
			}
			h.require(log[i].has != standing(main), "main has it: %v", log[i].has)
			continue
		}
		order := h.Perm(len(sides))
		source, target := sides[order[0]], sides[order[1]]
		if source != main && h.IntN(3) == 0 {
			target = main
		}
		had := has(target)
		reply, err := h.Client.Merge(h.t.Context(), api.MergeRequest{Branch: source.Name, Into: target.Name, KeepSeconds: new(keepSeconds)})
		h.note("%s into %s lands: %v", source.name, target.name, reply.Landed)
		h.require(err == nil, "it fails: %v", err)
		if !reply.Landed {
			h.require(had == has(target) && len(source.undone)+len(target.undone) > 0, "it conflicts: %v", reply.Conflicts)
			continue
		}
		h.require(has(target) != standing(source, target), "%s has it: %v", target.name, has(target))
		brought := maps.Clone(source.seen)
		maps.DeleteFunc(brought, func(drop string, _ bool) bool { return target.seen[drop] })
		if target == main && len(brought) > 0 {
			log = append(log, landed{reply.ID, brought, had, has(main)})
		}
		maps.Copy(target.seen, source.seen)
		maps.Copy(target.undone, source.undone)
	}
}
