// Package fsmonitor tells git which files of a local mount have changed, by version 2 of the hook that githooks(5) calls fsmonitor-watchman.
package fsmonitor

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/tinedb/tine/internal/files/mount"
)

// Command is the argument that makes the tine program print Answer.
const Command = "fsmonitor"

const (
	// everything has git look at every file. Its token is never taken for one of a mount's.
	everything = "tine0\x00/\x00"
	// anyName stands for a change in a directory, which git then reads again.
	anyName = "_"
)

// Configure adds the hook to an environment, in which the last value of a name counts. It leaves alone one that already sets core.fsmonitor.
// core.untrackedCache is left to the repository: if only this environment had it, git would warn wherever else the index was used.
func Configure(environ []string, program string) []string {
	count := 0
	for _, variable := range environ {
		name, value, _ := strings.Cut(variable, "=")
		var err error
		if name == "GIT_CONFIG_COUNT" {
			count, err = strconv.Atoi(cmp.Or(value, "0"))
		}
		if err != nil || strings.HasPrefix(name, "GIT_CONFIG_KEY_") && strings.EqualFold(value, "core.fsmonitor") {
			return environ
		}
	}
	// In a sandbox that lacks the program the hook fails, and git looks at every file. That deserves no message.
	hook := "exec 2>/dev/null '" + strings.ReplaceAll(program, "'", `'\''`) + "' " + Command
	for _, setting := range [][2]string{{"core.fsmonitor", hook}, {"core.fsmonitorHookVersion", "2"}} {
		environ = append(environ, fmt.Sprintf("GIT_CONFIG_KEY_%d=%s", count, setting[0]), fmt.Sprintf("GIT_CONFIG_VALUE_%d=%s", count, setting[1]))
		count++
	}
	return append(environ, fmt.Sprint("GIT_CONFIG_COUNT=", count))
}

// Answer returns the hook's output for a token. Git runs it at the top of the working tree.
func Answer(token string) string {
	dir, err := syscall.Getwd() // which has no symbolic link in it
	if err != nil {
		return everything
	}
	index := cmp.Or(os.Getenv("GIT_INDEX_FILE"), cmp.Or(os.Getenv("GIT_DIR"), ".git")+"/index")
	changes, err := mount.Changed(dir, token, index)
	if err != nil {
		return everything
	}
	var paths []string
	if !changes.Unknown {
		paths = append(forGit(changes.Paths), submodules()...)
	} else if paths, err = spellOut(changes.Paths); err != nil {
		return everything
	}
	return strings.Join(slices.Concat([]string{changes.Token}, paths, []string{""}), "\x00")
}

// spellOut names every tracked file, and something in every directory. "/" would not do beside a real token: git then ignores its cache of
// untracked files for one command, but does not empty it. If that command is `git add`, the next trusts what the cache had before.
func spellOut(dirs []string) ([]string, error) {
	tracked, err := exec.Command("git", "-c", "core.fsmonitor=", "ls-files", "-z").Output()
	paths := strings.Split(string(tracked)+anyName, "\x00")
	for _, dir := range dirs {
		paths = append(paths, dir+"/"+anyName)
	}
	return paths, err
}

// submodules returns the paths of all, since a commit in one may change nothing below its directory. Git 2.35 would then take it for unchanged.
func submodules() (paths []string) {
	if _, err := os.Lstat(".gitmodules"); err != nil {
		return nil
	}
	settings, _ := exec.Command("git", "config", "-z", "--file", ".gitmodules", "--get-regexp", `^submodule\..*\.path$`).Output() // it fails if there is none
	for setting := range strings.SplitSeq(string(settings), "\x00") {
		if _, dir, _ := strings.Cut(setting, "\n"); filepath.IsLocal(dir) {
			paths = append(paths, dir)
		}
	}
	return paths
}

// forGit adds the inner repositories that changed paths lie in, since the outer one knows each by its directory alone. Git ignores any path through a .git.
func forGit(changed []string) []string {
	paths, seen := map[string]bool{}, map[string]bool{".": true}
	for _, file := range changed {
		if outside, _, inner := strings.Cut("/"+file+"/", "/.git/"); inner && outside == "" {
			continue
		} else if inner {
			file, paths[outside[1:]] = outside[1:]+"/"+anyName, true
		}
		paths[file] = true
		for dir := path.Dir(file); !seen[dir]; dir = path.Dir(dir) {
			seen[dir] = true
			if _, err := os.Lstat(dir + "/.git"); err == nil {
				paths[dir] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(paths))
}
