package combine

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var lists = flag.Int("lists", 1500, "how many random lists of records to join")

// author writes random texts, in which a share of the lines are a few that recur, as braces and blank lines do.
type author struct {
	*rand.Rand
	recurring float64
}

func (a author) lines(n int) (lines []string) {
	for range n {
		if a.Float64() < a.recurring {
			lines = append(lines, []string{"\n", "}\n", "\treturn nil\r\n"}[a.IntN(3)])
		} else {
			lines = append(lines, fmt.Sprintf("line %d\n", a.Uint32()))
		}
	}
	return lines
}

func (a author) edit(lines []string, edits int) []string {
	lines = slices.Clone(lines)
	for range edits {
		at := a.IntN(len(lines) + 1)
		lines = slices.Replace(lines, at, min(len(lines), at+a.IntN(3)), a.lines(a.IntN(3))...)
	}
	return lines
}

func (a author) text(lines []string) []byte {
	text := strings.Join(lines, "")
	if a.IntN(12) == 0 {
		text = strings.TrimSuffix(text, "\n")
	}
	return []byte(text)
}

func mergeFile(t *testing.T, dir string, base, ours, theirs []byte) (joined []byte, clean bool) {
	for name, text := range map[string][]byte{"base": base, "ours": ours, "theirs": theirs} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), text, 0o600))
	}
	cmd := exec.Command("git", "merge-file", "-p", "ours", "base", "theirs")
	cmd.Dir = dir
	joined, err := cmd.Output()
	if err != nil {
		require.NotEmpty(t, joined, "%v", err)
	}
	return joined, err == nil
}

// Where lines recur, two shortest diffs can differ, and so can what they join to.
func TestLinesAgreeWithGit(t *testing.T) {
	const rounds = 1000
	for _, recurring := range []float64{0, 0.3, 0.7, 1} {
		t.Run(fmt.Sprint(recurring), func(t *testing.T) {
			t.Parallel()
			a, dir := author{rand.New(rand.NewPCG(1, 2)), recurring}, t.TempDir()
			verdicts := map[[2]bool]int{}
			for range rounds {
				was := a.lines(a.IntN(60))
				both := a.edit(was, a.IntN(2))
				base, ours, theirs := a.text(was), a.text(a.edit(both, 1+a.IntN(3))), a.text(a.edit(both, 1+a.IntN(3)))
				want, clean := mergeFile(t, dir, base, ours, theirs)
				got, err := Lines(base, ours, theirs)
				verdicts[[2]bool{clean, err == nil}]++
				if clean && err == nil {
					require.Equal(t, string(want), string(got), "base %q\nours %q\ntheirs %q", base, ours, theirs)
				}
			}
			t.Logf("[git joined, we joined]: %v", verdicts)
			require.Greater(t, verdicts[[2]bool{true, true}], rounds/4)
			require.Greater(t, verdicts[[2]bool{false, false}], rounds/4)
			require.Zero(t, verdicts[[2]bool{true, false}]+verdicts[[2]bool{false, true}])
		})
	}
}

func TestListsOfSimilarRecordsJoinAsInGit(t *testing.T) {
	t.Parallel()
	random, dir := rand.New(rand.NewPCG(5, 6)), t.TempDir()
	field := func(i int) string { return fmt.Sprintf("field%d: %d\n", i%5, random.IntN(5)/4) }
	record := func() []string {
		return []string{fmt.Sprintln("- name:", random.Uint32()), field(1), field(2), field(3), "\n"}
	}
	change := func(lines []string) []byte {
		lines = slices.Clone(lines)
		for range 1 + random.IntN(3) {
			switch at := random.IntN(len(lines)); random.IntN(5) {
			case 0, 1:
				lines = slices.Insert(lines, (at+4)/5*5, record()...)
			case 2:
				lines = slices.Delete(lines, at/5*5, at/5*5+5)
			default:
				lines[at] = field(at)
			}
		}
		return []byte(strings.Join(lines, ""))
	}
	for range *lists {
		var was []string
		for range 4 + random.IntN(5) {
			was = append(was, record()...)
		}
		base, ours, theirs := []byte(strings.Join(was, "")), change(was), change(was)
		want, clean := mergeFile(t, dir, base, ours, theirs)
		got, err := Lines(base, ours, theirs)
		require.Equal(t, clean, err == nil, "base %q\nours %q\ntheirs %q", base, ours, theirs)
		if clean {
			require.Equal(t, string(want), string(got), "base %q\nours %q\ntheirs %q", base, ours, theirs)
		}
	}
}

func TestThousandsOfEditsJoin(t *testing.T) {
	var base, ours, theirs, want strings.Builder
	for i := range 3000 {
		line := fmt.Sprintf("%d\n", i)
		base.WriteString(line + "a\n" + line + "b\n")
		ours.WriteString(line + "b\n" + line + "b\n")
		theirs.WriteString(line + "a\n" + line + "new\n")
		want.WriteString(line + "b\n" + line + "new\n")
	}
	got, err := Lines([]byte(base.String()), []byte(ours.String()), []byte(theirs.String()))
	require.NoError(t, err)
	require.Equal(t, want.String(), string(got))
}

func TestWhatIsNotJoined(t *testing.T) {
	for reason, texts := range map[string][3]string{
		"beside line 2": {"a\nb\nc\n", "a\nB\nc\n", "a\nb\nC\n"},
		"beside line 1": {"", "a\n", "b\n"},
		"binary":        {"a\n\x00\nc\n", "A\n\x00\nc\n", "a\n\x00\nC\n"},
		"8 MiB":         {"a\nb\n", "A\nb\n", "a\nb\n" + strings.Repeat("c\n", MaxText/2)},
	} {
		_, err := Lines([]byte(texts[0]), []byte(texts[1]), []byte(texts[2]))
		require.ErrorContains(t, err, reason)
	}
}

func TestPatchesApply(t *testing.T) {
	a := author{rand.New(rand.NewPCG(3, 4)), 0.3}
	text := func(contents string) File { return File{Mode: 0o100644, Contents: []byte(contents)} }
	link := func(to string) File { return File{Mode: 0o120000, Contents: []byte(to)} }
	changes := map[string][2]File{
		"added": {{}, text("x\n")}, "added empty": {{}, text("")}, "deleted": {text("x"), {}}, "deleted empty": {text(""), {}},
		"emptied": {text("x\n"), text("")}, "a \"quoted\"\tnamé\n": {text("x\n"), text("y\n")}, "mode": {text("x\n"), {Mode: 0o100755, Contents: []byte("x\n")}},
		"link": {link("a"), link("b")}, "new link": {{}, link("b")}, "was a file": {text("x\n"), link("b")},
	}
	for i := range 200 {
		was := a.lines(a.IntN(60))
		changes[fmt.Sprint(i)] = [2]File{text(string(a.text(was))), text(string(a.text(a.edit(was, 4))))}
	}
	var patch strings.Builder
	for name, change := range changes {
		patch.WriteString(Patch(name, change[0], change[1]) + Patch("image", text("\x00"), text("\x00\x01")))
	}
	write := func(side int) string {
		dir := t.TempDir()
		for name, change := range changes {
			if f, path := change[side], filepath.Join(dir, name); f.Mode == 0o120000 {
				require.NoError(t, os.Symlink(string(f.Contents), path))
			} else if f.Mode != 0 {
				require.NoError(t, os.WriteFile(path, f.Contents, os.FileMode(f.Mode&0o777)))
			}
		}
		return dir
	}
	for _, tool := range []string{"git apply", "patch -p1 --batch --forward"} {
		cmd := exec.Command("sh", "-c", tool+` && test -x mode && diff -r --no-dereference . "$0"`, write(1))
		cmd.Dir, cmd.Stdin = write(0), strings.NewReader(patch.String())
		said, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s: %s", tool, said)
	}
}
