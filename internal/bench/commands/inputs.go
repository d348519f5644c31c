package commands

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
)

const (
	filesInDir     = 9
	filesInPackage = 20
	medianBytes    = 5000
)

// generator makes text that compresses about as well as source code.
type generator struct {
	*rand.Rand
	words []string
}

func newGenerator(seed int) *generator {
	g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 0))} //nolint:gosec // any seed will do
	for range 4000 {
		word := make([]byte, 2+g.IntN(9))
		for i := range word {
			word[i] = byte('a' + g.IntN(26))
		}
		g.words = append(g.words, string(word))
	}
	return g
}

func (g *generator) word() string { return g.words[g.IntN(1+g.IntN(len(g.words)))] }

func (g *generator) text() []byte {
	var text bytes.Buffer
	for size := min(int(medianBytes*math.Exp(1.3*g.NormFloat64())), 4<<20); text.Len() < size; {
		text.WriteString(g.word())
		text.WriteByte(" \n"[g.IntN(8)/7])
	}
	return text.Bytes()
}

// tree writes files into directories that nest at random, and returns their paths.
func (g *generator) tree(root string, files int) (paths []string, err error) {
	dirs := []string{root}
	for i := range files / filesInDir {
		dirs = append(dirs, filepath.Join(dirs[g.IntN(len(dirs))/4], fmt.Sprint(g.word(), i)))
	}
	for i := range files {
		path := filepath.Join(dirs[g.IntN(len(dirs))], fmt.Sprint(g.word(), i, ".js"))
		if err := writeFile(path, g.text()); err != nil {
			return nil, err
		}
		paths = append(paths, path)
	}
	return paths, nil
}

func writeFile(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o644) //nolint:gosec // as source files are
}

func writeJSON(path string, value map[string]any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return writeFile(path, text)
}

// generate makes, in the work directory, a repository, an archive and the packages that the repository depends on.
// A third of the repository is in vendor, and its branch "other" differs in a quarter of the rest.
func (r *run) generate(ctx context.Context) error {
	g, repo, third := newGenerator(r.Seed), filepath.Join(r.work, "repo"), r.Files/3
	sources, err := g.tree(filepath.Join(repo, "src"), r.Files-third)
	if err != nil {
		return err
	}
	for _, dir := range []string{filepath.Join(repo, "vendor"), filepath.Join(r.work, "archive")} {
		if _, err := g.tree(dir, third); err != nil {
			return err
		}
	}
	dependencies := map[string]string{}
	for i := range max(third/filesInPackage, 1) {
		name := fmt.Sprint("package", i)
		dir := filepath.Join(r.work, "packages", name, "package")
		if _, err := g.tree(dir, filesInPackage); err != nil {
			return err
		}
		if err := writeJSON(filepath.Join(dir, "package.json"), map[string]any{"name": name, "version": "1.0.0"}); err != nil {
			return err
		}
		dependencies[name] = "file:packages/" + name + ".tgz"
	}
	if err := writeJSON(filepath.Join(repo, "package.json"), map[string]any{"name": "bench", "dependencies": dependencies}); err != nil {
		return err
	}
	_, err = r.sh(ctx, repo, `tar -cf "$WORK/archive.tar" -C "$WORK" archive
		mkdir packages
		for dir in "$WORK"/packages/*; do tar -czf "packages/${dir##*/}.tgz" -C "$dir" package; done
		npm install --package-lock-only
		git init -q -b main; git add -A; git commit -qm first; git checkout -qb other`)
	for i := 0; i < len(sources) && err == nil; i += 4 {
		err = writeFile(sources[i], g.text())
	}
	if err == nil {
		_, err = r.sh(ctx, repo, `git commit -qam second; git checkout -q main; git gc -q
			git ls-files src vendor | shuf -n 300 --random-source="$WORK/archive.tar" >"$WORK/light"`)
	}
	return err
}
